package late

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

func TestACopyWaitsForNoVerdictOnASlotThatTheArchivesHaveNoUseFor(t *testing.T) {
	var first, second Book
	key, c := Key{Channel: 1, Slot: 7}, Copy{Value: outcome.Of([]byte("published"))}
	first.Take(key, c, Origin{Unsure: true}, 0)
	second.Take(key, c, Origin{Unsure: true, Second: true, Verdict: Doubted}, 0)
	first.Discard(key, 0)

	question, _ := second.Unjudged(key)
	if answer, knows := first.Judged(key, &question); knows {
		second.Rejudge(key, &answer, 0)
	}
	if due := second.DueTo(Archive{"north", 1}, key.Channel, nil); len(due) != 1 || !due[0].Doubted {
		t.Errorf("the archives are offered %+v", due)
	}
}

// Its neighbours went to the third site, and this one only heard of them.
func TestALoneSecondCopyReachesTheArchivesThoughItsFirstIsLost(t *testing.T) {
	for gains, isBacklog := range map[time.Duration]bool{time.Second: true, 0: false} {
		var book Book
		key, c := Key{Channel: 1, Slot: 7}, Copy{Value: outcome.Of([]byte("late"))}
		offerOf := func(n timeline.Slot) *wire.LateOffer {
			upload := wire.LateUpload{Behind: time.Hour - time.Duration(n)*gains, Segment: time.Second, Parts: 1}
			return &wire.LateOffer{LateCopy: wire.LateCopy{Slot: n, Value: c.Value}, Unjudged: true, Upload: upload}
		}
		for n := key.Slot - 2; n <= key.Slot+2; n++ {
			book.NoteUpload(Key{Channel: 1, Slot: n}, offerOf(n))
		}
		book.Take(key, c, OriginOf(offerOf(key.Slot)), 0)
		book.HearOffer(key, "first", offerOf(key.Slot), 0)
		book.LoseStore("first", time.Second)
		book.Visit(key, Scene{Now: 30 * time.Second, Patience: 5 * time.Minute})
		if due := book.DueTo(Archive{"north", 1}, key.Channel, nil); (len(due) == 1 && !due[0].Doubted) != isBacklog {
			t.Errorf("where each upload gains %v, the archives are offered %+v", gains, due)
		}
	}
}

func TestTheUploadsThatAreHeardOfAreBounded(t *testing.T) {
	var book Book
	for n := range timeline.Slot(3 * mostHeard) {
		book.NoteUpload(Key{Slot: n}, &wire.LateOffer{Unjudged: true, Upload: wire.LateUpload{Segment: time.Second}})
	}
	_, knowsRecent := book.uploadOf(upload{Key: Key{Slot: 2 * mostHeard}})
	if kept := len(book.heard.newer) + len(book.heard.older); kept > 2*mostHeard || !knowsRecent {
		t.Errorf("%d are kept, and a recent one is: %v", kept, knowsRecent)
	}
}

package late

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/test/openbug"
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

// Its neighbours went to the third site, so nothing here shows that it was part of a backlog.
func TestALoneSecondCopyReachesTheArchivesThoughItsFirstIsLost(t *testing.T) {
	bug := openbug.Expect(t, "lone-second-copy-stays-doubted", "is offered to no archive")
	var book Book
	key, c := Key{Channel: 1, Slot: 7}, Copy{Value: outcome.Of([]byte("late"))}
	book.Take(key, c, Origin{Second: true, Verdict: Doubted, Upload: wire.LateUpload{Behind: time.Hour, Segment: time.Second, Parts: 1}}, 0)
	book.HearOffer(key, "first", &wire.LateOffer{LateCopy: wire.LateCopy{Slot: key.Slot, Value: c.Value}, Unjudged: true}, 0)
	book.LoseStore("first", time.Second)
	book.Visit(key, Scene{Now: 30 * time.Second, Patience: 5 * time.Minute})
	if due := book.DueTo(Archive{"north", 1}, key.Channel, nil); len(due) == 0 {
		bug.Error("after 30 s the copy is offered to no archive")
	}
}

package late

import (
	"testing"

	"lockstep/internal/outcome"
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

package uploader

import (
	"net/http"
	"testing"
)

func TestTheBacklogIsPacedByWhatTheStoreSays(t *testing.T) {
	s := new(store)
	// round starts all the uploads of a class that have room, has them answered, and returns how many they were.
	round := func(c class, status int) (started int) {
		for ; s.room(c); started++ {
			s.busy[c]++
		}
		for range started {
			s.ended(&Upload{class: c}, status, 0)
		}
		return started
	}
	for _, want := range []int{1, 2, 4, 8, 16, 32, 64, maxBacklog} {
		if got := round(old, http.StatusOK); got != want {
			t.Fatalf("a store with time to spare was sent %d old segments at once; want %d", got, want)
		}
	}
	round(old, Overloaded)
	for c, want := range map[class]int{live: MaxUploads, recent: 1, old: 1, expiring: maxBacklog} {
		if got := round(c, Overloaded); got != want {
			t.Errorf("a store that is behind was sent %d of class %d at once; want %d", got, c, want)
		}
	}
}

func TestEveryTrackSendsItsInitSegmentAgainToAStoreThatIsBack(t *testing.T) {
	const channels = 3
	r := newCrowdRig(channels, func(int) int { return 0 })
	r.Failed = func(*Upload, int, string) {}
	r.endSlot(0)
	r.take(channels, NoAnswer)
	inits := 0
	for range 20 {
		r.now += probeEvery
		for r.Tick(r.now); len(r.queue) > 0; r.take(1, http.StatusOK) {
			if r.queue[0].Init {
				inits++
			}
		}
	}
	if inits != channels {
		t.Errorf("%d channels sent %d init segments", channels, inits)
	}
}

func TestAStoreThatIsBackIsRemindedOfAFewInitSegmentsAtATime(t *testing.T) {
	s := &store{inits: maxReminders}
	if s.admitInit(&route{hasInit: true}, 0) || !s.admitInit(&route{}, 0) {
		t.Error("only an init segment that the store has never had should go now")
	}
	if s.ended(&Upload{Init: true}, http.StatusOK, 0); !s.admitInit(&route{hasInit: true}, 0) {
		t.Error("an answer did not make room for the next")
	}
}

package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// encoderDown is the delay of a site whose encoder says nothing.
const encoderDown time.Duration = -1

// lagged runs the slots [from, to) with differing encoders, whose inputs are so late. It returns whose copy each slot got.
func (r *trio) lagged(from, to timeline.Slot, delays map[string]time.Duration) (chosen string) {
	copyOf := func(h *host, n timeline.Slot) outcome.Value { return outcome.Of(fmt.Append(nil, n, h.name)) }
	for end := r.ch.Start(to).Add(300 * time.Millisecond); r.now.Wall.Before(end); r.run(TickEvery) {
		for _, h := range r.hosts {
			if delays[h.name] == encoderDown {
				continue
			}
			now := r.now.Wall.Sub(r.ch.Epoch) - delays[h.name]
			h.State(r.ch, ProgressReport{Now: now}, r.now)
			if n := r.ch.Segment.Into(now - TickEvery); n >= from && n < r.ch.Segment.Into(now) {
				_, err := h.Begin(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
				r.check(err)
				r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: n}, Copy{Value: copyOf(h, n), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
			}
		}
	}
	for n := from; n < to; n++ {
		for _, h := range r.hosts {
			if r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0].Digest == copyOf(h, n).Digest {
				chosen += h.name
			}
		}
	}
	return chosen
}

func TestASiteWhoseInputLagsStopsSendingAndStartsAgainOnceItHasCaughtUp(t *testing.T) {
	r := newTrio(t)
	clear(r.ch.Order[:])
	order := r.cluster.Preference(r.ch, 100)
	first, second := r.hosts[order[0]], r.hosts[order[1]]
	expect := func(from, to timeline.Slot, delay time.Duration, want ...string) {
		t.Helper()
		chosen := r.lagged(from, to, map[string]time.Duration{first.name: delay})
		if turns := string(slices.Compact([]byte(chosen))); len(chosen) != int(to-from) || turns != strings.Join(want, "") {
			t.Fatalf("with %s %v late, slots are %q's; want %q in turn", first.name, delay, chosen, want)
		}
	}
	r.lagged(100, 101, nil) // shows that the encoders differ
	expect(101, 110, 40*time.Millisecond, first.name)
	ballots := first.counters.Ballots
	expect(110, 120, 140*time.Millisecond, first.name, second.name)
	if last := first.streamed[len(first.streamed)-1]; last.From != second.name || last.Slot != 120 {
		t.Fatalf("the laggard is no receiver: it streams %+v", last)
	}
	expect(120, 130, 40*time.Millisecond, second.name)
	expect(130, 140, 0, second.name, first.name)
	if more := first.counters.Ballots - ballots; more != 0 {
		t.Fatalf("the turns took %d ballots", more)
	}
}

func TestAChannelsOwnOrderIsKeptThoughItsFirstSiteLags(t *testing.T) {
	r := newTrio(t)
	r.lagged(100, 101, nil)
	if chosen := r.lagged(101, 113, map[string]time.Duration{"a": 140 * time.Millisecond}); chosen != strings.Repeat("a", 12) {
		t.Fatalf("slots are %q's", chosen)
	}
}

func TestTheRouteTurnsAsSoonAsACopyIsIncompleteAndForThatSlotOnly(t *testing.T) {
	r := newTrio(t)
	r.lagged(100, 103, map[string]time.Duration{"b": 50 * time.Millisecond, "c": 50 * time.Millisecond}) // so a never sees another's copy
	a := r.hosts[0]
	a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Incomplete: []wire.Incomplete{{Slot: 103}}}, r.now)
	r.run(2 * TickEvery)
	if len(a.streamed) != 1 || a.streamed[0].From != "b" || a.streamed[0].Slot != 103 {
		t.Fatalf("in the middle of the slot, its first sender streams %+v", a.streamed)
	}
	ballots := a.counters.Ballots
	if chosen := r.lagged(103, 105, nil); chosen != "ba" || a.counters.Ballots != ballots {
		t.Fatalf("slots are %q's, after %d ballots", chosen, a.counters.Ballots-ballots)
	}
}

func TestAPeerThatMissedAnInitSegmentHasItBeforeTheRouteTurns(t *testing.T) {
	r := newTrio(t)
	r.lagged(100, 103, nil)
	b, c, segment := r.hosts[1], r.hosts[2], []byte("another moov")
	c.losing = true
	r.run(policy.EchoWithin + policy.HeardWithin + 2*TickEvery)
	c.AnnounceInit(r.ch, 0, segment, r.now)
	r.run(policy.HeardWithin)
	c.losing = false
	r.run(policy.HeardWithin)
	if b.Init(r.ch, 0, outcome.DigestOf(segment)) == nil {
		t.Fatal("it would have to ask")
	}
}

func TestASenderStillKnowsThatEncodersDifferAfterItsCopyWasChosenAgainstTheRoute(t *testing.T) {
	r := newTrio(t)
	r.lagged(100, 103, nil)
	a := r.hosts[0]
	r.run(r.ch.Start(104).Add(-TickEvery).Sub(r.now.Wall))
	for _, h := range r.hosts {
		h.stalled = true
	}
	r.lagged(103, 104, nil)
	a.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Incomplete: []wire.Incomplete{{Slot: 103}}}, r.now)
	b := r.hosts[1]
	b.finishFetch(b.fetched[len(b.fetched)-1])
	if r.run(4 * TickEvery); r.stateOf(103) != "media" || a.channels[r.ch.ID()].Differing() == 0 {
		t.Fatalf("the slot is %s, and the sender would take no stream", r.stateOf(103))
	}
}

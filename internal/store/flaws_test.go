package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// contest has the named sites complete slot n in turn, with copies that differ. Those in capitals have a flaw.
// It returns the site whose copy was chosen, and how long after the last copy.
func (r *trio) contest(n timeline.Slot, sites string, apart time.Duration) (chosen byte, took time.Duration) {
	ref := Ref{Channel: r.ch, Track: 0, Slot: n}
	r.feed(r.ch.Start(n + 1).Add(-StateEvery).Sub(r.now.Wall))
	r.deliver(n)
	makers := map[outcome.Digest]byte{}
	for i, site := range []byte(sites) {
		h, v := r.hosts[site|' '-'a'], outcome.Of(fmt.Append(nil, n, site))
		makers[v.Digest] = site
		if i > 0 {
			r.run(apart)
		}
		_, err := h.Begin(ref, r.now)
		r.check(err)
		if site < 'a' {
			h.NoteFlaws(ref, outcome.UnprovenJoin)
		}
		r.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
	}
	for ; r.stateOf(n) == "open" && took < 4*time.Second; took += TickEvery {
		r.run(TickEvery)
	}
	return makers[r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0].Digest], took
}

func TestAFlawedCopyIsChosenOnlyIfNoSiteHasABetter(t *testing.T) {
	for _, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		for flawed := range 8 {
			sites := []byte(order)
			for i := range sites {
				sites[i] -= byte(flawed>>i&1) * ('a' - 'A')
			}
			for _, differed := range []bool{false, true} {
				r := newTrio(t)
				r.encode(100, 103, differed)
				chosen, took := r.contest(103, string(sites), 2*TickEvery)
				if chosen == 0 || chosen < 'a' && flawed != 7 || took > r.ch.Duration()/8 {
					t.Errorf("of %s, with earlier copies differing %v, %q is chosen after %v", sites, differed, chosen, took)
				}
			}
		}
	}
}

func TestAFlawedCopyWaitsOnlyBrieflyForABetter(t *testing.T) {
	for _, sites := range []string{"A", "B", "C", "AB", "CA"} {
		r, flawless := newTrio(t), newTrio(t)
		r.encode(100, 103, true)
		flawless.encode(100, 103, true)
		chosen, took := r.contest(103, sites, TickEvery)
		_, usual := flawless.contest(103, strings.ToLower(sites), TickEvery)
		if !strings.Contains(sites, string(chosen)) || took > usual+2*r.cluster.RepairAfter+r.ch.Duration()/8 {
			t.Errorf("of %s, %q is chosen after %v, and without flaws one is after %v", sites, chosen, took, usual)
		}
	}
}

func TestAFlawOutlastsARestart(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.deliver(101)
	a.losing = true
	a.NoteFlaws(Ref{Channel: r.ch, Track: 0, Slot: 101}, outcome.MissingStyp)
	a.complete(r.ch, 101, 1)
	r.run(10 * TickEvery)
	a.mustOpen()
	if got := a.channels[r.ch.ID()].tracks[0].Open().At(101).Val.Flaws[0]; got != outcome.MissingStyp {
		t.Errorf("its flaws are %b", got)
	}
}

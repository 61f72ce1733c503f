package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// streamsOf returns whom a host has asked for a slot, with a minus for each stream that it ended.
func (h *host) streamsOf(n timeline.Slot) (from []string) {
	for _, s := range h.streamed {
		if s.Slot == n && s.Cancel {
			from = append(from, "-"+s.From)
		} else if s.Slot == n {
			from = append(from, s.From)
		}
	}
	return from
}

func TestAStalledDiskIsPassedOverBeforeAnySlotIsLate(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	a.SetRoom(Room{Writing: time.Second})
	r.run(policy.Heartbeat + 4*TickEvery)
	if atB, atC := b.streamsOf(103), c.streamsOf(103); !slices.Equal(atB, []string{"a", "-a"}) || atC[len(atC)-1] != "b" {
		t.Fatalf("b streams %q and c %q", atB, atC)
	}
	r.expectRoute(103, 105, "b", "c")
	a.SetRoom(Room{})
	r.expectRoute(105, 110, "a", "b")
}

func TestASiteOnStandbyHasNothingToAskForAfterADeath(t *testing.T) {
	for dead := range 2 {
		r := newTrio(t)
		r.cluster.Standby = true
		r.encode(100, 103, true)
		c := r.hosts[2]
		before := c.streamsOf(103)
		if slices.Sort(before); !slices.Equal(before, []string{"a", "b"}) {
			t.Fatalf("the third site streams %q", before)
		}
		ended := "-" + r.hosts[dead].name
		r.hosts = slices.Delete(slices.Clone(r.hosts), dead, dead+1)
		r.run(policy.Suspect + 4*TickEvery)
		if after := c.streamsOf(103)[2:]; !slices.Equal(after, []string{ended}) {
			t.Fatalf("after a death it streams %q", after)
		}
	}
}

func TestASiteOnStandbyStepsInForASlowReceiver(t *testing.T) {
	r := newTrio(t)
	r.cluster.Standby = true
	r.encode(100, 103, true)
	r.hosts[1].stalled = true
	if chosen, took, _ := r.encode(103, 104, true); chosen != "a" || took >= policy.Suspect {
		t.Fatalf("the slot is %q's after %v", chosen, took)
	}
}

func TestBeingCutOffDoesNotLengthenAPeersNextEjection(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	all := r.hosts
	for _, running := range [][]*host{all[:1], {all[0], all[2]}} {
		r.hosts = running
		r.run(900 * time.Millisecond)
		r.hosts = all
		r.run(policy.FirstSuspicion + time.Second)
	}
	if all[0].peers.Named("b").Ejection.Applies(r.now.Mono) {
		t.Error("b is still ejected")
	}
}

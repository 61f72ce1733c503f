package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestAnOwnerThatMissedItsHandoverKeepsItsOwnSlots(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	next := r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(106), r.ch.Start(106)
	}, "a2")
	r.hosts = r.hosts[1:]
	r.join(next...)
	r.play(101, 110)
	r.join(a)
	r.play(110, 116)
	r.expectVoters(105, "a", "b", "c")
	r.expectVoters(115, "a2", "b", "c")
}

// missHandover returns a trio in which a was down while b and c gave its membership to a2, from slot 106 on.
// It has come back and not heard of that, and the slot has just ended short at b and c.
func missHandover(t *testing.T) (r *trio, a *host) {
	r = afterOneSlot(t)
	a = r.hosts[0]
	a2 := r.moveFirstSite(106)
	r.hosts = r.hosts[1:]
	r.join(a2)
	r.play(101, 105)
	r.join(a)
	r.play(105, 106)
	r.deliver(106, "", "")
	return r, a
}

func TestACopyConfirmedInAMembershipThatWasLostIsPublished(t *testing.T) {
	hear := func(r *trio, a *host) {
		r.hosts[0].channels[r.ch.ID()].voters.RemindOfVoterSets(r.hosts[0].peers.Named(a.name))
		r.run(3 * TickEvery)
	}
	for name, c := range map[string]struct{ during, after func(*trio, *host) }{
		"it hears of the move by offering the copy": {},
		"it hears during the upload":                {during: hear},
		"it restarts before it hears": {after: func(r *trio, a *host) {
			a.losing = true
			r.run(3 * TickEvery)
			a.losing = false
			a.mustOpen()
		}},
		"it restarts after it has heard": {during: hear, after: func(r *trio, a *host) {
			a.losing = true
			r.run(3 * TickEvery)
			a.losing = false
			a.mustOpen()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := missHandover(t)
			if keep, err := a.Begin(Ref{Channel: r.ch, Track: 0, Slot: 106}, r.now); !keep {
				t.Fatal("it has heard of the move already:", err)
			}
			if r.run(3 * TickEvery); c.during != nil {
				if c.during(r, a); a.channels[r.ch.ID()].MembershipAt(106).Mine {
					t.Fatal("it has not heard of the move")
				}
			}
			if a.complete(r.ch, 106, 1); c.after != nil {
				c.after(r, a)
			}
			r.run(10 * time.Second)
			r.expectPublished(106)
			a.mustOpen()
			r.expectPublished(106)
		})
	}
}

func TestACopyConfirmedForAMoveThatIsThenPutOffIsPublished(t *testing.T) {
	r := afterOneSlot(t)
	a2 := r.moveFirstSite(106)
	a2.losing = true
	r.join(a2)
	r.play(101, 106)
	r.deliver(106, "", "", "")
	a2.complete(r.ch, 106, 1)
	r.run(3 * TickEvery)
	r.replan(func(c *config.Cluster) {
		c.Sites[0].Stores[0].Until, c.Sites[0].Stores[1].From = r.ch.Start(200), r.ch.Start(200)
	})
	a2.losing = false
	r.run(10 * time.Second)
	r.expectPublished(106)
}

// expectPublished demands that every running store knows slot n to have media.
func (r *trio) expectPublished(n timeline.Slot) {
	r.tb.Helper()
	for _, h := range r.hosts {
		if e := h.channels[r.ch.ID()].tracks[0].Ledger().At(n); e == nil || e.Val.IsGap() {
			r.tb.Errorf("%s has no media for slot %d; it is decided there: %t", h.name, n, e != nil)
		}
	}
}

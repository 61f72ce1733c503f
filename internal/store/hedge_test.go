package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// beforeEndOf104 returns a trio of differing encoders, whose route is from a to b, so long before that slot ends.
func beforeEndOf104(t *testing.T, left time.Duration) *trio {
	r := newTrio(t)
	r.encode(100, 104, true)
	r.feedUntil(104, left)
	return r
}

func (r *trio) feedUntil(n timeline.Slot, left time.Duration) {
	until := r.ch.Start(n + 1).Add(-left)
	r.feed(until.Sub(r.now.Wall) - StateEvery)
	r.run(until.Sub(r.now.Wall))
}

func (h *host) ownCopy(n timeline.Slot) outcome.Value { return outcome.Of(fmt.Append(nil, n, h.name)) }

func (h *host) completeOwn(n timeline.Slot) {
	ref := Ref{Channel: h.ch, Track: 0, Slot: n}
	_, err := h.Begin(ref, h.now)
	h.check(err)
	h.check(h.Complete(ref, Copy{Value: h.ownCopy(n), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, h.now))
}

// streamOrders lists what the host was asked to stream of slot n, such as "+a" and then "-a".
func (h *host) streamOrders(n timeline.Slot) (orders string) {
	for _, s := range h.streamed {
		if s.Slot == n {
			orders += map[bool]string{false: "+", true: "-"}[s.Cancel] + s.From
		}
	}
	return orders
}

// fallSilent loses all that h sends from just after a heartbeat, for so long.
func (r *trio) fallSilent(h *host, d time.Duration) {
	for _, p := range h.peers.All() {
		h.beat(p, 0)
	}
	h.losing = true
	r.run(d)
}

func TestTheThirdSiteStreamsFromTheReceiverWhileTheSenderIsQuiet(t *testing.T) {
	const hiccup = policy.Quiet + 3*TickEvery
	r := beforeEndOf104(t, 260*time.Millisecond)
	a, c := r.hosts[0], r.hosts[2]
	for i, want := range []string{"+b-b", ""} { // the second hiccup comes too soon after a false alarm
		n := timeline.Slot(104 + i)
		r.fallSilent(a, hiccup)
		a.losing = false
		r.deliver(n)
		for _, h := range r.hosts {
			h.completeOwn(n)
		}
		r.run(3 * TickEvery)
		if got := c.streamOrders(n); got != want {
			t.Errorf("c's streams of slot %d were %q; want %q", n, got, want)
		}
		if a.Slots(r.ch, n, n+1)[0].Tracks[0].Digest != a.ownCopy(n).Digest {
			t.Errorf("slot %d does not have a's pictures", n)
		}
		r.feedUntil(n+1, 260*time.Millisecond)
	}
}

func TestTheThirdSiteTakesAQuietReceiversPlaceBeforeItIsSuspected(t *testing.T) {
	r := beforeEndOf104(t, TickEvery)
	r.fallSilent(r.hosts[1], TickEvery)
	r.hosts[0].completeOwn(104)
	r.run(policy.Suspect - 2*TickEvery)
	if got := r.stateOf(104); got != "media" {
		t.Errorf("the slot is %s", got)
	}
}

func TestAStreamThatHasTurnedWaitsForTheSlotBefore(t *testing.T) {
	r := beforeEndOf104(t, 0)
	b, c := r.hosts[1], r.hosts[2]
	r.hosts, c.stalled = r.hosts[1:], true
	b.completeOwn(104)
	r.feed(400 * time.Millisecond)
	if got := c.streamOrders(105); got != "" {
		t.Errorf("c's streams of the next slot were %q while this one crossed; want none", got)
	}
	c.finishFetch(c.fetched[len(c.fetched)-1])
	r.run(policy.Chores + 2*TickEvery)
	if got := c.streamOrders(105); got != "+b" {
		t.Errorf("they were %q afterwards; want one from b", got)
	}
}

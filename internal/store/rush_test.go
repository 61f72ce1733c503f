package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

func TestALiveFetchBeginsAsSoonAsThereIsRoom(t *testing.T) {
	r := newTrio(t)
	r.addChannels(policy.LiveFetches)
	r.restartAllAfter(time.Second)
	a, b := r.hosts[0], r.hosts[1]
	b.putInits()
	r.run(3 * time.Second)
	r.hosts, b.stalled = r.hosts[:2], true
	r.deliver(100)
	for _, ch := range r.cluster.Channels {
		a.complete(ch, 100, 1)
	}
	r.run(2 * TickEvery)
	if len(b.fetched) != policy.LiveFetches || !b.fetched[0].IsLive() {
		t.Fatalf("b began %d fetches; want %d live ones", len(b.fetched), policy.LiveFetches)
	}
	b.finishFetch(b.fetched[0])
	r.run(TickEvery)
	if len(b.fetched) != len(r.cluster.Channels) {
		t.Errorf("b had begun %d fetches once one had ended; want one more", len(b.fetched))
	}
}

func TestCopiesAreSpareOnlyWhileAnotherSiteIsSendingTheSlot(t *testing.T) {
	ref := func(r *trio) Ref { return Ref{Channel: r.ch, Track: 0, Slot: 104} }
	for name, test := range map[string]struct {
		then     func(*trio)
		unneeded []string
	}{
		"before the slot's end": {func(*trio) {}, []string{"b", "c"}},
		"as it ends":            {func(r *trio) { r.deliver(104) }, []string{"b", "c"}},
		"the sender's input drops out": {func(r *trio) {
			r.hosts[0].MarkIncomplete(ref(r), r.now)
			r.deliver(104)
		}, nil},
		"the third site's disk refuses a copy": {func(r *trio) {
			r.hosts[2].Refused(ref(r), r.now)
			r.deliver(104)
		}, []string{"b"}},
		"the sender dies": {func(r *trio) {
			r.hosts = r.hosts[1:]
			r.deliver(104)
		}, []string{"c"}},
		"the sender is late": {func(r *trio) {
			r.deliver(104)
			r.run(2 * r.cluster.RepairAfter)
		}, nil},
		"it is decided": {func(r *trio) {
			r.deliver(104, "a's")
			r.run(2 * r.cluster.RepairAfter)
		}, []string{"a", "b", "c"}},
		"and long over": {func(r *trio) {
			r.deliver(104, "a's")
			r.run(3 * r.cluster.RepairAfter)
		}, nil},
	} {
		r := beforeEndOf104(t, 400*time.Millisecond)
		for _, h := range r.hosts {
			h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
			_, err := h.Begin(ref(r), r.now)
			r.check(err)
		}
		test.then(r)
		var unneeded []string
		for _, h := range r.hosts {
			if h.MayLeaveUnread(r.ch, 104, r.now) {
				unneeded = append(unneeded, h.name)
			}
		}
		if !slices.Equal(unneeded, test.unneeded) {
			t.Errorf("%s: the copies of %q are spare; want %q", name, unneeded, test.unneeded)
		}
	}
}

func TestASpareCopyIsDroppedOnlyOnceMediaIsDecided(t *testing.T) {
	r := beforeEndOf104(t, 0)
	c, before := r.hosts[2], r.hosts[2].counters.Complete
	drops := func(n timeline.Slot) bool { return c.DropUnread(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now) }
	if drops(104) {
		t.Error("it was dropped before the slot was decided")
	}
	r.deliver(104, "a's")
	r.run(2 * r.cluster.RepairAfter)
	if !drops(104) || c.counters.Complete != before+1 {
		t.Error("it was not dropped afterwards, and counted as complete")
	}
	r.deliver(105, "", "", "")
	r.feed(5 * time.Second)
	if r.stateOf(105) != "gap" || drops(105) {
		t.Errorf("the next slot is %s; want a gap, which keeps its copy", r.stateOf(105))
	}
}

func TestSomeSpareCopiesAreReadAllTheSame(t *testing.T) {
	r, read := beforeEndOf104(t, 0), 0
	for n := timeline.Slot(104); n < 104+policy.SampleCopiesEvery; n++ {
		r.encode(n, n+1, true)
		c := r.hosts[2]
		c.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		if !c.MayLeaveUnread(r.ch, n+1, r.now) {
			read++
		}
	}
	if read != 1 {
		t.Errorf("%d slots in %d were read; want 1", read, policy.SampleCopiesEvery)
	}
}

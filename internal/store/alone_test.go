package store

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// steadyMix returns a mix of channels with six tracks that has run for longer than the default retention.
func steadyMix(tb testing.TB, channels int) *mix {
	m := newMix(tb, channels, 6)
	m.cluster.Retention, m.restarts = config.DefaultRetention, true
	for _, h := range m.hosts {
		h.Reconfigure(m.cluster, m.now)
	}
	m.run(config.DefaultRetention + time.Minute)
	return m
}

// endFirstStore returns how much memory that frees.
func (m *mix) endFirstStore() float64 {
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // pools keep their contents through one
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	defer runtime.KeepAlive(m)
	before := inUse()
	m.hosts[0].Store = nil
	return before - inUse()
}

// memoryAlone returns a store's memory when all is well, after an hour with no other site and no region, and after a restart then.
// each is called once a minute of that hour.
func memoryAlone(tb testing.TB, channels int, each func(*host)) (steady, alone, restarted float64) {
	m := steadyMix(tb, channels)
	steady = m.endFirstStore()
	m.hosts[0].mustOpen()
	m.run(10 * time.Second)
	m.hosts, m.paused = m.hosts[:1], true
	for range 60 {
		each(m.hosts[0])
		m.run(time.Minute)
	}
	alone = m.endFirstStore()
	m.hosts[0].mustOpen()
	m.run(10 * time.Second)
	return steady, alone, m.endFirstStore()
}

// BenchmarkAloneForAnHour gives the core's memory. The process has its host's too, which does not grow.
func BenchmarkAloneForAnHour(b *testing.B) {
	for b.Loop() {
		steady, alone, restarted := memoryAlone(b, 250, func(*host) {})
		b.ReportMetric(steady/(1<<20), "MiB-steady")
		b.ReportMetric(alone/(1<<20), "MiB-alone")
		b.ReportMetric(restarted/(1<<20), "MiB-restarted")
	}
}

func TestAStoreThatIsAloneForAnHourTakesLittleMoreMemory(t *testing.T) {
	steady, alone, restarted := memoryAlone(t, 2, (*host).planCheckpoint) // as often as with hundreds of channels
	if max(alone, restarted) > 1.5*steady {
		t.Errorf("it takes %.0f bytes, and %.0f after a restart; expected at most 1.5 times the %.0f of before", alone, restarted, steady)
	}
}

const backlogEnd timeline.Slot = 101 + 20*policy.OldRanges

// withBacklogOnDisk returns a trio in which a has been alone from slot 101 to backlogEnd, and has had two checkpoints since.
func withBacklogOnDisk(t *testing.T, gate outcome.Version) (r *trio, a *host, all []*host) {
	r = newTrio(t)
	r.cluster.Gate = config.GateAt(gate)
	for _, h := range r.hosts {
		h.saved, h.drafted = Saved{Batches: [][]byte{Format().Records}}, nil
		h.mustOpen()
	}
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	a, all = r.hosts[0], r.hosts
	r.hosts = all[:1]
	for n := timeline.Slot(101); n < backlogEnd; n++ {
		r.deliver(n)
		ref := Ref{Channel: r.ch, Slot: n}
		r.check(a.Complete(ref, Copy{Value: valueAt(0, ref), At: Location{First: 5, File: 5, Offset: uint32(n)}}, initSegment, r.now))
	}
	for range 2 {
		a.planCheckpoint()
		r.run(time.Second)
	}
	if open := len(a.channelList[0].Lead().Open()); open > policy.OldRanges {
		t.Fatalf("%d ranges are not folded", open)
	}
	return r, a, all
}

func TestAFoldedBacklogIsServedAndPublished(t *testing.T) {
	for name, c := range map[string]struct {
		gate    outcome.Version
		restart bool
	}{"in one run": {outcome.Newest, false}, "after a restart": {outcome.Newest, true}, "during an upgrade": {outcome.OldestPeer, true}} {
		t.Run(name, func(t *testing.T) {
			r, a, all := withBacklogOnDisk(t, c.gate)
			if c.restart {
				a.mustOpen()
				r.run(time.Second)
			}
			isPaged := slices.ContainsFunc(a.saved.Ledgers, func(l Ledger) bool { return len(l.Records) > 10_000 })
			if isPaged != (c.gate >= outcome.Accounted) {
				t.Errorf("the ledgers have pages: %v", isPaged)
			}
			for n := timeline.Slot(101); n < backlogEnd; n++ {
				ref := Ref{Channel: r.ch, Slot: n}
				_, found := a.Lookup(ref, valueAt(0, ref).Digest)
				if again, _ := a.Begin(ref, r.now); !found || again {
					t.Fatalf("slot %d is found: %v; is wanted again: %v", n, found, again)
				}
			}
			if open := a.Status(r.now).Channels[0].Open; open < backlogEnd-101 {
				t.Errorf("the status has %d open slots", open)
			}
			r.hosts = all[:2]
			all[1].mustOpen()
			r.run(time.Minute)
			for n := timeline.Slot(101); n < backlogEnd; n++ {
				for _, h := range r.hosts {
					e := h.channelList[0].Lead().Decided(n)
					if e == nil || !e.Val.Held() || e.Val.Digest != valueAt(0, Ref{Channel: r.ch, Slot: n}).Digest {
						t.Fatalf("slot %d at %s is %+v", n, h.name, e)
					}
				}
			}
		})
	}
}

func TestAFoldedOfferIsNeverReplaced(t *testing.T) {
	r, a, _ := withBacklogOnDisk(t, outcome.Newest)
	ref := Ref{Channel: r.ch, Slot: 200}
	a.mustOpen()
	a.complete(r.ch, ref.Slot, 1)
	r.run(time.Second)
	if offer := a.channelList[0].Lead().Peek(ref.Slot).Val.Mine().Offer; offer.Digest != valueAt(0, ref).Digest {
		t.Errorf("it now offers %+v", offer)
	}
}

func TestTheMediaFilesOfAFoldedBacklogAreKeptUntilItIsClosed(t *testing.T) {
	r, a, _ := withBacklogOnDisk(t, outcome.Newest)
	a.mustOpen()
	r.run(time.Second)
	listed := slices.Collect(a.book.PlacesIn(5))
	if len(listed) != int(backlogEnd-101) {
		t.Errorf("the file lists %d slots", len(listed))
	}
	track := a.channelList[0].Lead()
	for _, to := range []timeline.Slot{150, backlogEnd - 1, backlogEnd} {
		track.Close(slots.BeforeAll, to)
		r.run(TickEvery)
		if inUse, _ := a.book.Media.InUse(a.book.Room); inUse[5] != (to < backlogEnd) || track.Peek(to-1) != nil {
			t.Errorf("with the slots below %d closed, the files in use are %v", to, inUse)
		}
	}
}

// The host fails that write, so nothing that rests on the blank ranges is recorded or said.
func TestAPageThatCannotBeReadHasAllElseWaitForAWrite(t *testing.T) {
	r, a, _ := withBacklogOnDisk(t, outcome.Newest)
	a.book.ReadLedger = func(Excerpt) []byte { return nil }
	_, found := a.Lookup(Ref{Channel: r.ch, Slot: 200}, outcome.Digest{})
	if found || !a.commits.NeedsWrite() {
		t.Errorf("found: %v; needs a write: %v", found, a.commits.NeedsWrite())
	}
}

func TestAFoldedBacklogWaitsWhileManyCopiesAreSetAside(t *testing.T) {
	r, a, _ := withBacklogOnDisk(t, outcome.Newest)
	ch, mark := a.channelList[0], &wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 400}}
	for i := range uint32(policy.MaxSetAside) {
		ch.Lead().Suspect(100, Copy{Value: outcome.Of(nil), At: Location{First: 6, File: 6, Offset: i}})
	}
	if ch.hearFact(mark); ch.LowWatermark.Below == mark.Below {
		t.Fatal("the mark is taken")
	}
	ch.NextSuspect(func(slots.Suspect) bool { return true })
	ch.hearFact(mark)
	ref := Ref{Channel: r.ch, Slot: 399}
	if _, kept := a.Lookup(ref, valueAt(0, ref).Digest); !kept || ch.LowWatermark.Below != mark.Below {
		t.Errorf("with room, the mark is at %d, and the last copy below it is kept: %v", ch.LowWatermark.Below, kept)
	}
}

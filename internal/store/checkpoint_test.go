package store

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// withLargeSnapshots returns a trio whose stores each take some ten ticks over a snapshot.
func withLargeSnapshots(tb testing.TB) *trio {
	r := newTrio(tb)
	r.addChannels(19)
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
		for _, ch := range r.cluster.Channels {
			h.check(h.PutInit(ch, 0, make([]byte, policy.SnapshotEffort/2), r.now))
		}
		h.putInits()
	}
	r.uploadEverywhere(100, true)
	r.run(time.Second)
	return r
}

// recovered describes all that a store would have after a start from that disk, and its first checkpoint.
func (h *host) recovered(saved Saved) string {
	var s *Store
	for range 2 {
		s = newStore(h.name, h.site, nil, h.now)
		s.log = slog.New(slog.DiscardHandler)
		h.check(s.load(saved))
		s.commits.CheckpointDue = true
		saved = savedAfter(saved, s.beginWrite())
	}
	all := fmt.Appendf(nil, "position %d\n", s.history.Now.Position)
	for _, ch := range s.channelList {
		all = fmt.Appendf(all, "%x: %v\n", ch.ID, outcome.DigestOf(ch.appendSnapshot(nil, new(slots.Paging))))
		for _, t := range ch.tracks {
			for _, e := range t.Ledger() {
				all = fmt.Appendln(all, e.From, e.To, e.Val.Choice, e.Val.Copy())
			}
		}
	}
	return string(all)
}

func TestASnapshotTakenWhileSlotsAreDecidedReadsBackAsTheLogDoes(t *testing.T) {
	for ticksBefore := range 12 {
		r := withLargeSnapshots(t)
		a := r.hosts[0]
		a.slowDraft = true
		r.runTo(102)
		a.planCheckpoint()
		r.run(time.Duration(ticksBefore) * TickEvery)
		for _, h := range r.hosts {
			h.stalled = true
		}
		for i, ch := range r.cluster.Channels {
			a.check(a.PutInit(ch, 0, []byte("another"), r.now))
			a.complete(ch, 101, 1)
			if i%2 == 0 { // the others stay open
				r.hosts[1].complete(ch, 101, 1)
			}
		}
		r.run(time.Second)
		if a.drafted == nil {
			t.Fatal("there is no draft")
		}
		for n := timeline.Slot(102); n < 104; n++ {
			if log, draft := a.recovered(a.saved), a.recovered(*a.drafted); log != draft {
				t.Fatalf("after %d ticks the log has\n%s\nand the draft\n%s", ticksBefore, log, draft)
			}
			r.uploadEverywhere(n, false)
			r.run(time.Second)
		}
	}
}

func TestATickTakesOnlyItsShareOfASnapshot(t *testing.T) {
	r := withLargeSnapshots(t)
	a := r.hosts[0]
	a.planCheckpoint()
	r.run(TickEvery)
	if taken := len(a.snapshot.channels); taken != 2 {
		t.Errorf("it took %d channels", taken)
	}
}

func TestACrashBeforeADraftIsWrittenLosesNoOutcome(t *testing.T) {
	for name, meanwhile := range map[string]func(*trio){
		"the store saves itself": func(r *trio) { r.hosts[0].saveSelf() },
		"a channel is added": func(r *trio) {
			ch, cluster := *r.ch, *r.cluster
			ch.Name, cluster.Channels = "added", append(slices.Clone(cluster.Channels), &ch)
			r.cluster = &cluster
			r.hosts[0].Reconfigure(r.cluster, r.now)
		},
	} {
		r := afterOneSlot(t)
		a := r.hosts[0]
		a.slowDraft = true
		a.planCheckpoint()
		r.run(time.Second)
		meanwhile(r)
		gap := outcome.Choice{}
		for _, ch := range a.channelList {
			ch.tracks[0].Enter(101, 102, gap, false)
		}
		a.Flush(r.now)
		if got := a.recovered(a.saved); strings.Count(got, "\n101 102 ") != len(a.channelList) {
			t.Errorf("%s, and it recovers\n%s", name, got)
		}
	}
}

// BenchmarkCheckpoint reports the longest tick of a checkpoint of 6,000 tracks, with a backlog of ten slots on each.
func BenchmarkCheckpoint(b *testing.B) {
	r := newTrio(b)
	r.addChannels(5999)
	h := r.hosts[0]
	r.hosts = r.hosts[:1]
	h.Reconfigure(r.cluster, r.now)
	for _, ch := range r.cluster.Channels {
		h.check(h.PutInit(ch, 0, make([]byte, 4<<10), r.now))
	}
	h.eachTrack(func(t *track) {
		for n := range timeline.Slot(10) {
			t.KeepOpen(t.RangeOf(100+n), Copy{Value: outcome.Of(initSegment), At: Location{First: 1, File: 1}}, true)
		}
	})
	r.run(TickEvery)
	var longest time.Duration
	for b.Loop() {
		for h.planCheckpoint(); h.snapshot != nil; {
			began := time.Now()
			if h.tickCheckpoint(); h.snapshot.whole {
				h.beginWrite()
			}
			longest = max(longest, time.Since(began))
		}
		h.commits.Discard(h.commits.Durable())
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}

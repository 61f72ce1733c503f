package controlnode

// This file has nodes' reports of their health and load, and the members' side of them.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"lockstep/internal/base/usage"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const reportPath = Prefix + "report"

// KeepReporting tells every member how the node is, until ctx ends. Each of them places channels, and any may lead next.
// describe, which may be nil, adds what only the node's role knows. If it hangs the node falls silent, as it should.
func (n *Node) KeepReporting(ctx context.Context, describe func(*load.Report)) {
	n.KeepReportingNews(ctx, describe, nil)
}

// KeepReportingNews is KeepReporting with one more report whenever there is news.
func (n *Node) KeepReportingNews(ctx context.Context, describe func(*load.Report), news <-chan struct{}) {
	var calls sync.WaitGroup
	defer calls.Wait()
	boot, used, at := rand.Uint64(), n.processorTime(), time.Now()
	troubledAt := at
	var takenBy sync.Map // by member
	var lapses lapses
	var stalls usage.Stalls
	calls.Go(func() { stalls.Watch(ctx) })
	report := func() {
		r := load.Report{Boot: boot, Cores: float64(usage.Cores), Stalled: stalls.Share(), Behind: stalls.Longest(), Reads: outcome.Newest, Expires: n.creds.Expires()}
		usedBefore, before := used, at
		used, at = n.processorTime(), time.Now()
		r.Busy = max(0, used-usedBefore).Seconds() / max(at.Sub(before), load.ReportEvery).Seconds()
		if describe != nil {
			describe(&r)
		}
		r.Releases = r.Releases[:min(len(r.Releases), load.MaxReleases)]
		if r.Trouble != "" || at.Sub(before) >= load.SilentAfter {
			troubledAt = at
		}
		r.WellFor, r.Lapses = at.Sub(troubledAt), lapses.at(at)
		for _, member := range MembersOf(n.known()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, load.SilentAfter)
				defer cancel()
				r := r
				_, r.Known = takenBy.Load(member)
				var receipt load.Receipt
				if raftlog.CallJSON(ctx, n.client, member, reportPath, r, &receipt) == nil { // or else the next may get through
					takenBy.Store(member, true)
					lapses.note(receipt, time.Now())
				}
			})
		}
	}
	report()
	timeline.Sleep(ctx, rand.N(load.ReportEvery)) // nodes that start together do not report together
	ticker := time.NewTicker(load.ReportEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-news:
			report()
		case <-ticker.C:
			report()
		}
	}
}

// lapses is the last receipt that told a node of any. One with none may be from a member that has just started.
type lapses struct {
	mu      sync.Mutex
	receipt load.Receipt
	heardAt time.Time
}

func (l *lapses) note(receipt load.Receipt, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(receipt.Lapses) > 0 {
		l.receipt, l.heardAt = receipt, now
	}
}

func (l *lapses) at(now time.Time) []time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.receipt.Aged(max(0, now.Sub(l.heardAt)))
}

func (n *Node) processorTime() time.Duration {
	if n.Role == "encoder" { // it runs ffmpeg
		return usage.Own() + usage.Children()
	}
	return usage.Own()
}

func (m *member) serveReport(w http.ResponseWriter, r *http.Request) {
	var report load.Report
	if !raftlog.Decode(w, r, load.MaxReport, &report) {
		return
	}
	err := report.Check()
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	m.node.creds.NoteEnd(pki.Peer(r), report.Expires)
	m.loads.Hear(pki.Peer(r).Name, report)
	if len(report.Holdups) > 0 {
		select {
		case m.mending.heldUp <- struct{}{}:
		default: // the round that is due will see this report too
		}
	}
	mtls.Reply(w, m.mending.receipt(pki.Peer(r).Name))
}

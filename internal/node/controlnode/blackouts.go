package controlnode

// This file takes the voters' word that a blackout has begun to the control log.

import (
	"context"
	"net/http"
	"sync"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	blackoutsPath = Prefix + "blackouts"
	// blackoutReportLasts is how long a member counts a store's report, and a store waits for a member to take it.
	blackoutReportLasts = 2 * time.Second
	// maxBlackoutReports is the most bytes of one store's reports as JSON.
	maxBlackoutReports = 16 << 20
)

// KeepReportingBlackouts tells every member of the blackouts that have begun at this store, until its plan shows that the log has them.
func (n *Node) KeepReportingBlackouts(ctx context.Context, reports func() []presentation.BlackoutReport) {
	var calls sync.WaitGroup
	defer calls.Wait()
	timeline.Every(ctx, choresEvery, func() {
		all := reports()
		if len(all) == 0 {
			return
		}
		for _, member := range MembersOf(n.known()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, blackoutReportLasts)
				defer cancel()
				_ = raftlog.CallJSON(ctx, n.client, member, blackoutsPath, all, &struct{}{}) // the next may get through
			})
		}
	})
}

// blackoutReports is the last that each store has sent to a member.
type blackoutReports struct {
	mu      sync.Mutex
	byStore map[string][]presentation.BlackoutReport
	heardAt map[string]time.Time
}

func (b *blackoutReports) serve(w http.ResponseWriter, r *http.Request) {
	var all []presentation.BlackoutReport
	if !raftlog.Decode(w, r, maxBlackoutReports, &all) {
		return
	}
	b.hear(pki.Peer(r).Name, all)
	mtls.Reply(w, struct{}{})
}

func (b *blackoutReports) hear(store string, all []presentation.BlackoutReport) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byStore == nil {
		b.byStore, b.heardAt = map[string][]presentation.BlackoutReport{}, map[string]time.Time{}
	}
	b.byStore[store], b.heardAt[store] = all, time.Now()
}

func (b *blackoutReports) agreed() []presentation.BlackoutReport {
	b.mu.Lock()
	defer b.mu.Unlock()
	for store, at := range b.heardAt {
		if time.Since(at) > blackoutReportLasts {
			delete(b.byStore, store)
			delete(b.heardAt, store)
		}
	}
	return presentation.AgreedStarts(b.byStore)
}

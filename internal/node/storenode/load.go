package storenode

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// keepReporting tells the control members how the store is, and at once when a peer begins to make its slots late.
func (n *node) keepReporting(ctx context.Context) {
	news := make(chan struct{}, 1)
	var looking sync.WaitGroup
	defer looking.Wait()
	looking.Go(func() {
		timeline.Every(ctx, policy.HoldupEvery, func() {
			n.voter.current().read(func(core *store.Store, now timeline.Instant) {
				if core.LookForHoldups(now) {
					wake(news)
				}
			})
		})
	})
	n.control.KeepReportingNews(ctx, n.describe, news)
}

// describe fills in the store's report to the control members. It looks at no channel, since votes wait meanwhile.
func (n *node) describe(r *load.Report) {
	space := n.media.Space()
	r.Cores = n.partOfCores(r.Cores, time.Now())
	r.Disk, r.Used = space.Used+max(space.Free, 0), space.Used
	r.Trouble = message(cmp.Or(n.voter.trouble(), n.media.Refusal(medialog.Ingest)))
	r.WriteTime = max(space.Writing, n.voter.writeTime(timeline.Mono()))
	n.voter.current().read(func(core *store.Store, now timeline.Instant) {
		r.Locked, r.Behind = n.voter.mu.share(now.Mono), core.Behind(now)
		r.Holdups = map[string]load.Holdup{}
		for name, h := range core.Holdups() {
			r.Holdups[name] = load.Holdup(h)
		}
		r.Hears, r.Releases = core.HeardEncoders(), core.Releases()
		for _, peer := range core.Peers() {
			if peer.Role == "store" && peer.Live {
				r.Hears = append(r.Hears, peer.Name)
			}
		}
	})
	r.Releases = n.withoutOwed(r.Releases)
}

// writeTime returns how long the write under way has taken, or the last if that is recent and was longer.
// An idle store writes nothing, so one slow write would otherwise keep it sick for ever.
func (v *voter) writeTime(now time.Duration) (took time.Duration) {
	if now-time.Duration(v.lastWriteAt.Load()) < load.FailedAfter/2 {
		took = time.Duration(v.lastWrite.Load())
	}
	if since := v.writingSince.Load(); since != 0 {
		took = max(took, now-time.Duration(since))
	}
	return took
}

func (n *node) blackoutReports() (all []presentation.BlackoutReport) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { all = core.BlackoutReports() })
	return all
}

package storenode

import (
	"cmp"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

// describe fills in the store's report to the control members. It looks at no channel, since votes wait meanwhile.
func (n *node) describe(r *load.Report) {
	space := n.media.Space()
	r.Disk, r.Used = space.Used+max(space.Free, 0), space.Used
	r.Trouble = message(cmp.Or(n.voter.trouble(), n.media.Refusal(medialog.Ingest)))
	r.WriteTime = max(space.Writing, time.Duration(n.voter.lastWrite.Load()))
	since := n.voter.writingSince.Load()
	if since != 0 {
		r.WriteTime = max(r.WriteTime, timeline.Mono()-time.Duration(since))
	}
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		r.Hears = core.HeardEncoders()
		for _, peer := range core.Peers() {
			if peer.Role == "store" && peer.Live {
				r.Hears = append(r.Hears, peer.Name)
			}
		}
	})
}

func (n *node) blackoutReports() (all []presentation.BlackoutReport) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { all = core.BlackoutReports() })
	return all
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/report"
)

// spreadEpochs has the channels end their slots at eight moments, with each route at several of them.
func spreadEpochs(w *world, c *config.Cluster) {
	for i, ch := range c.Channels {
		ch.Epoch = ch.Epoch.Add(time.Duration((i+i/6)%8) * 250 * ms)
		ch.First = ch.SlotFrom(w.began.Add(2 * time.Second))
	}
}

// expectCaughtUp fails unless a site's store knows the outcomes of the last minute, but for the newest.
func (w *world) expectCaughtUp(t *testing.T, site outcome.Site) {
	t.Helper()
	for _, ch := range w.channels {
		to := w.liveSlot(ch) - 1
		for _, slot := range w.storeAt(site).core.Slots(ch.Channel, to-30, to) {
			if slices.ContainsFunc(slot.Tracks, func(r report.TrackReport) bool { return r.State == "open" }) {
				t.Errorf("slot %d of %s is still open at site %d", slot.Slot, ch.Name, site)
			}
		}
	}
}

// Each channel here stands for more than a helping of real ones, so the pair answers for all that was missed at once.
func TestASitesReturnDelaysLiveOnBusyStoresAboutAsMuchAsItsLoss(t *testing.T) {
	const allowed = 50 * ms
	for site := range outcome.Sites {
		t.Run(fmt.Sprint("site ", site), func(t *testing.T) {
			t.Parallel()
			lagsOf(t, 1, func(w *world) lags {
				w.weight = 20
				w.fillProcessors(0.45)
				w.catchUp = time.Hour // lag is judged here
				w.runFor(6 * time.Second)
				heal := w.harm(site, true, true, 1, cut)
				w.observe()
				lost := w.lagsIn(4 * time.Second)
				w.runFor(36 * time.Second)
				heal()
				w.observe()
				back := w.lagsIn(12 * time.Second)
				t.Logf("lost: %v; back: %v", lost, back)
				if back.worst() > lost.worst()+allowed {
					t.Errorf("that is over %v worse", allowed)
				}
				w.expectCaughtUp(t, outcome.Site(site))
				return back
			}, spreadEpochs)
		})
	}
}

package storenode

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/test/sample"
)

// afterSilence is a host whose clock is a minute ahead. It keeps what a progress source states.
type afterSilence struct {
	ingest.Host
	ingest.Store
	stated store.ProgressReport
}

func (h *afterSilence) Now() timeline.Instant {
	now := timeline.Now()
	now.Mono += time.Minute
	return now
}
func (h *afterSilence) Incarnation() ingest.Incarnation { return h }
func (h *afterSilence) Do(call func(ingest.Store, timeline.Instant) error) error {
	return call(h, h.Now())
}
func (h *afterSilence) State(_ *config.Channel, st store.ProgressReport, _ timeline.Instant) {
	h.stated = st
}

func TestAStoreKnowsWhetherAnOutsideEncoderIsStillConnected(t *testing.T) {
	c, own, other := startSite(t)
	isStalled := func() bool {
		h := new(afterSilence)
		own.node.Load().lineup.Load().channels[c.ch.Name].progressSource.Tick(h, c.ch, time.Hour)
		return h.stated.Stalled
	}
	for i, via := range []*site{own, other} {
		via.expect(http.StatusOK, "", via.put(sample.Init(c.track())))
		via.deliver(sample.Segment{Track: c.track(), Slot: max(c.ch.First, own.now()) + timeline.Slot(i), Size: 10 << 10})
		if !isStalled() {
			t.Errorf("an encoder that is connected to %s is taken for dead", via.Name)
		}
		eventually(t, "the store sees the encoder hang up", func() bool {
			via.encoder.CloseIdleConnections()
			return !isStalled()
		})
	}
}

package transcoder_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

func concealingHeadEnd(t *testing.T) *headEnd {
	h := newHeadEnd(t)
	next, feed := *h.cfg, *h.cfg.Feed
	feed.Conceal, next.Feed = true, &feed
	h.cfg = &next
	h.Configure(h.cfg, time.Minute, tenures)
	return h
}

func TestSoundThatCannotBeDecodedIsReportedAndHoldsUpNoSlot(t *testing.T) {
	for _, complains := range []bool{true, false} { // or else it is only short of processor time
		h := concealingHeadEnd(t).withSound(func(float64) bool { return true })
		h.repeatTables()
		h.send(3*perSlot, nil)
		sound := h.ffmpegs[1]
		for sound.paused = true; h.frame < 6*perSlot; h.send(h.frame+1, nil) {
			if complains {
				sound.run.Complained("channel element 0.0 is not allocated\n", h.now().Mono)
			}
		}
		isAwaited := false
		h.uploader.State = func(_ string, all []wire.ProgressReport) {
			isAwaited = len(all[0].Pending[1]) > 0 && all[0].Pending[1][0].From < first+5
		}
		h.uploader.Report(h.now().Mono)
		status := h.Transcoder.Status(anchor.Primary)
		if isTold := status.Condition == transcoder.FFmpegFailing && strings.Contains(status.Detail, "not allocated"); isTold != complains || isAwaited == complains {
			t.Errorf("if ffmpeg complains: %v, the status is %+v, and old slots are awaited: %v", complains, status, isAwaited)
		}
		sound.paused = false
		if h.send(9*perSlot, nil); !slices.Contains(h.complete(1, first), 7) || h.Transcoder.Status(anchor.Primary).Condition != transcoder.Working {
			t.Errorf("once it decodes, sound has %v, and the status is %+v", h.complete(1, first), h.Transcoder.Status(anchor.Primary))
		}
	}
}

func TestSoundOnAnotherClockIsReportedThoughTheFeedConceals(t *testing.T) {
	h, sound := concealingHeadEnd(t), &mpegts.Stream{PID: 257, Type: 0x0f}
	h.beside = func() []byte {
		pts := firstPTS + timeline.PTS(h.frame*frameTicks) + timeline.PTSOf(time.Hour)
		return h.muxer.AppendUnit(nil, mpegts.Unit{Stream: sound, Timed: true, PTS: pts, DTS: pts, Data: []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, 0}}, 0)
	}
	h.repeatTables()
	h.send(4*perSlot, nil)
	if status := h.Transcoder.Status(anchor.Primary); status.Condition != transcoder.NoStream || !strings.Contains(status.Detail, "1h0m0s from its pictures") {
		t.Errorf("the status is %+v", status)
	}
	h.beside = func() []byte { return nil } // a venue that sends no sound is well
	if h.send(7*perSlot, nil); h.Transcoder.Status(anchor.Primary).Condition != transcoder.Working {
		t.Errorf("with no sound the status is %+v", h.Transcoder.Status(anchor.Primary))
	}
}

package store

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

func TestAStoreTellsAFeedsEncoderWhatIsPublished(t *testing.T) {
	r := newTrio(t)
	r.ch.Feed, r.ch.Tracks[0].Width, r.ch.Tracks[0].Height = &config.Feed{}, 720, 576
	told := func() config.Format {
		reply, _ := r.hosts[0].Reply(r.ch)
		heard, err := wire.ParseReplies(wire.AppendReplies(nil, []wire.Reply{reply}))
		r.check(err)
		return heard[0].Published[0]
	}
	if got := told(); got != (config.Format{}) {
		t.Errorf("before any media it states %+v", got)
	}
	// The sample entry gains its boxes in the place of a padded parameter set, so that no size changes.
	const boxes = "\x00\x00\x00\x13colrnclx\x00\x09\x00\x12\x00\x09\x00" + "\x00\x00\x00\x10pasp\x00\x00\x00\x40\x00\x00\x00\x2d"
	padding := bytes.Repeat([]byte{0xee}, len(boxes))
	init := cmaf.AVC{Timescale: 25000, Width: 720, Height: 576, SPS: []byte{0x67, 0x42, 0xc0, 0x1e, 1}, PPS: append([]byte{0x68, 1}, padding...)}.Init()
	at := bytes.Index(init, padding)
	copy(init[at:], boxes)
	init[at-3] -= byte(len(boxes))
	init[bytes.Index(init, []byte("avcC"))-1] -= byte(len(boxes))

	r.run(r.ch.Start(101).Sub(r.now.Wall))
	for _, h := range r.hosts {
		r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: 100}, Copy{Value: outcome.Of([]byte("media")), At: Location{First: 1, File: 2}}, init, r.now))
	}
	r.run(time.Second)
	for n := range 2 * r.cluster.Window {
		r.deliver(101+n, "", "", "")
	}
	if got, want := told(), (config.Format{Colour: config.HLG, Aspect: config.Aspect{Width: 16, Height: 9}}); got != want {
		t.Errorf("after media and a long outage it states %+v, want %+v", got, want)
	}
}

//go:build system

package players

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/local"
	"lockstep/internal/pki"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// TestTheSlateFillsAGapBetweenAnotherEncodersPictures makes players change the init segment, and back.
func TestTheSlateFillsAGapBetweenAnotherEncodersPictures(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := local.ReferenceChannel(1, 1, c.Channels[0].Start(c.Channels[0].First+2))
		ch.Tracks = []config.Track{ch.Tracks[ch.Track("360p")], ch.Tracks[ch.Track("audio")]}
		ch.External, ch.Slate = true, true
		c.Channels[0] = ch
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
	encode := func() (ffmpegs local.Processes) {
		for _, site := range c.Config.Sites {
			ffmpegs = append(ffmpegs, rig.Background(t, filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"),
				"https://"+site.Stores[0].Address+"/ingest/"+h.channel.Name, "30000/1001",
				pki.TrustFile(c.Config.Credentials), pki.NodeFile(c.Config.Credentials, config.IngestName(site.Name))))
		}
		return ffmpegs
	}
	time.Sleep(time.Until(h.channel.Start(h.channel.First - 2)))
	ffmpegs := encode()
	h.awaitSlots(settled + 2)
	h.seat(h.Viewers(0), audience.Players...)

	time.Sleep(time.Until(h.channel.Start(h.now() + 1).Add(time.Second)))
	ffmpegs.Kill()
	encode()
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilPastSlate(ctx) })
	h.leave(seamless)
}

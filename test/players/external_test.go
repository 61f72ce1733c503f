//go:build system

package players

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// TestTheSlateFillsAGapBetweenAnotherEncodersPictures makes players change the init segment, and back.
func TestTheSlateFillsAGapBetweenAnotherEncodersPictures(t *testing.T) {
	t.Parallel()
	h := restartFFmpeg(t, true, audience.Players...)
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilPastSlate(ctx) })
	h.leave(seamless)
}

// TestDASHPlayersCrossAGapBetweenAnotherEncodersPictures has a gap whose codec differs from the media's.
func TestDASHPlayersCrossAGapBetweenAnotherEncodersPictures(t *testing.T) {
	t.Parallel()
	h := restartFFmpeg(t, false, audience.DashJS, audience.ShakaDASH)
	const longestRestart = 3 // slots
	after := fmt.Sprintf("record.pictures.at(-1).time > %d", h.channel.Start(h.now()+longestRestart+1).Unix())
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.Until(ctx, after) })
	h.leave(h.crossed(longestRestart))
}

// restartFFmpeg seats players on a channel that ffmpeg encodes, and then restarts it at all sites at once.
func restartFFmpeg(t *testing.T, slate bool, players ...audience.Player) *house {
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := local.ReferenceChannel(1, 1, c.Channels[0].Start(c.Channels[0].First+2))
		ch.Tracks = []config.Track{ch.Tracks[ch.Track("360p")], ch.Tracks[ch.Track("audio")]}
		ch.External, ch.Slate = true, slate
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
	h.seat(h.Viewers(0), players...)

	time.Sleep(time.Until(h.channel.Start(h.now() + 1).Add(time.Second)))
	ffmpegs.Kill()
	encode()
	return h
}

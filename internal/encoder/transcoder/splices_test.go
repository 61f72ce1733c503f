//go:build system

package transcoder_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// The feed's keyframes are at frames 0, 15, 30 and so on of the first slot, which has 50. The cue comes once ffmpeg is running.
func TestASpliceGetsAKeyframe(t *testing.T) {
	const frame = 40 * time.Millisecond
	stream := makeFeed(t, "25", "-c:v libx264 -preset veryfast -g 15 -sc_threshold 0 -c:a mp2")
	for name, c := range map[string]struct {
		heard        int
		starts, ends time.Duration // in frames
		preset       config.Preset
		want         []int64
	}{
		"with notice":                     {heard: 5, starts: 37, ends: 71, want: []int64{0, 15, 37, 50, 71}},
		"with B-frames":                   {heard: 5, starts: 37, ends: 71, preset: "fast", want: []int64{0, 15, 37, 50, 71}},
		"at the feed's next keyframe":     {heard: 20, starts: 30, ends: 71, want: []int64{0, 30, 50, 71}},
		"before the feed's next keyframe": {heard: 17, starts: 24, ends: 71, want: []int64{0, 30, 50, 71}},
		"on the slots' boundaries":        {heard: 5, starts: 50, ends: 100, want: []int64{0, 50}},
	} {
		t.Run(name, func(t *testing.T) {
			withEachFFmpeg(t, func(t *testing.T) {
				slot := time.Now().Unix() / 2
				s, feed := siteFor(t, stream, timeline.NewRatio(25, 1), slot, func(*mpegts.Unit, timeline.PTS) bool { return true })
				s.cfg.Tracks[0].Preset = c.preset
				heard := packetOfPicture(feed, 15+c.heard)
				s.give(feed[:heard])
				cued, start := *s.cfg, s.cfg.Start(slot)
				cued.Cues = []config.Cue{{Event: 1, Fired: start, Start: start.Add(c.starts * frame), End: start.Add(c.ends * frame)}}
				s.Lock()
				s.Configure(&cued, time.Minute, tenures)
				s.Unlock()
				s.give(feed[heard:])
				s.await(t, "two slots", func() bool { return s.copies[0][slot] != nil && s.copies[0][slot+1] != nil })
				samples, err := cmaf.Samples(bytes.Join(slices.Concat(s.copies[0][slot][1:], s.copies[0][slot+1][1:]), nil), cmaf.Init{TrackID: 1})
				rig.Must(t, err)
				var got []int64
				for k, sample := range samples {
					if sample.Sync {
						got = append(got, int64(k))
					}
				}
				if !slices.Equal(got, c.want) {
					t.Errorf("the keyframes are %v, want %v", got, c.want)
				}
			})
		})
	}
}

// packetOfPicture returns where the packet lies that starts a picture, counted in the order of decoding.
func packetOfPicture(feed []byte, picture int) (at int) {
	for ; picture >= 0; at += mpegts.PacketSize {
		if feed[at+1] == 0x41 && feed[at+2] == 0 {
			picture--
		}
	}
	return at - mpegts.PacketSize
}

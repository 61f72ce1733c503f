//go:build system

package transcoder_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
)

func concealing(ch *config.Channel) { ch.Feed.Conceal = true }

func TestAMissingPictureIsTheOneBefore(t *testing.T) {
	const numbered = "-f lavfi -i color=s=192x144:r=25:d=9,geq=30+8*mod(N\\,20):128:128,setdar=16/9 -f lavfi -i sine=r=48000:d=9 -threads 1 -c:a mp2 -pes_payload_size 0 -muxdelay 0.1"
	isMissing := func(n int) bool { return n == 79 || 100 <= n && n < 135 }
	stream := pipe(t, nil, "ffmpeg", "%s %s -bf 2 -vf select=not(eq(n\\,79)+between(n\\,100\\,134)) -fps_mode passthrough -f mpegts -", numbered, avc)
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, stream, concealing)
		frames, _ := s.seen(t, 0, 1, 2)
		for i, got := range frames {
			want := 30 + i
			for isMissing(want) {
				want--
			}
			if got.number() != want%20 {
				t.Fatalf("frame %d shows picture %d, want %d", i, got.number(), want%20)
			}
		}
		s.Lock()
		defer s.Unlock()
		if said := s.Status().Detail; !strings.Contains(said, "concealed 36 missing pictures") {
			t.Errorf("status says %q", said)
		}
	})
}

func TestDamageCostsAConcealingFeedNoSlot(t *testing.T) {
	for name, codec := range map[string]string{"H.264": avc, "HEVC": h265, "MPEG-2": mpeg2} {
		t.Run(name, func(t *testing.T) {
			var damaged []byte
			for i, packet := range slices.Collect(slices.Chunk(makeFeed(t, "25", codec+" -t 9 -c:a aac -pes_payload_size 0 -muxdelay 0.1"), mpegts.PacketSize)) {
				if i < 400 || i%97 != 0 {
					damaged = append(damaged, packet...)
				}
			}
			withEachFFmpeg(t, func(t *testing.T) { play(t, damaged, concealing).seen(t, 0, 1, 2) })
		})
	}
}

func TestATrackWithNoSoundIsSilent(t *testing.T) {
	for name, sound := range map[string]string{"none": "-an", "it stops": "-c:a aac -af atrim=end=2.5 -max_interleave_delta 100000"} {
		t.Run(name, func(t *testing.T) {
			stream := makeFeed(t, "25", avc+"-t 9 -pes_payload_size 0 -muxdelay 0.1 "+sound)
			withEachFFmpeg(t, func(t *testing.T) {
				const bytesASecond = 2 * 48000
				heard := pipe(t, play(t, stream, concealing).file(t, 1), "ffmpeg", "-xerror -i - -ac 1 -f s16le -")
				if lasts := float64(len(bytes.TrimRight(heard, "\x00"))) / bytesASecond; lasts > 1.4 || (lasts < 1.2) != (sound == "-an") {
					t.Errorf("its sound lasts %.2f s", lasts)
				}
			})
		})
	}
}

//go:build system

package transcoder_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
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

// The sender leaves before picture 90, and is back with picture 105. Slot 1 has those from 80 to 129.
func TestAHeldSlotGoesOnWithTheNextSender(t *testing.T) {
	const left, back = 90, 105
	const numbered = "-f lavfi -i color=s=%s:r=25,geq=30+8*mod(N+%d\\,20):128:128,setdar=16/9 -threads 1 -frames:v %d %s -output_ts_offset %v -f mpegts -"
	for name, c := range map[string]struct {
		size   string
		preset config.Preset
	}{"alike": {"192x144", ""}, "another size": {"256x144", ""}, "with B-frames": {"192x144", "medium"}, "with both": {"256x144", "medium"}} {
		t.Run(name, func(t *testing.T) {
			both := slices.Concat(pipe(t, nil, "ffmpeg", numbered, "192x144", 0, left, avc, 10), pipe(t, nil, "ffmpeg", numbered, c.size, back, 120, avc, 10+back*0.04))
			stream := pipe(t, both, "ffmpeg", "-i - -f lavfi -i sine=r=48000:d=9 -af aselect=not(between(t\\,3.55\\,4.25)) -c:v copy -c:a aac -pes_payload_size 0 -muxdelay 0.1 -f mpegts -")
			withEachFFmpeg(t, func(t *testing.T) {
				picture := 15
				s := playWith(t, stream, func(s *site) { s.cfg.Feed.Conceal, s.cfg.Tracks[0].Preset = true, c.preset }, func(s *site, u mpegts.Unit, now timeline.Instant) {
					if u.Stream.Kind == mpegts.Pictures {
						if picture++; picture == left {
							s.End(s.Addresses()[0], now)
						}
					}
				})
				frames, _ := s.seen(t, 0, 1, 2)
				for i, got := range frames {
					want := 30 + i
					if want == back-1 && name == "with both" {
						want = left - 15 // the old ffmpeg ends with its last keyframe
					} else if left <= want && want < back {
						want = left - 1
					}
					if got.number() != want%20 {
						t.Fatalf("frame %d shows picture %d, want %d", i, got.number(), want%20)
					}
				}
				const bytesASecond = 2 * 48000
				heard := pipe(t, s.file(t, 1), "ffmpeg", "-xerror -i - -ac 1 -f s16le -")
				if rest := heard[bytesASecond*7/2:][:bytesASecond/10]; bytes.Count(rest, []byte{0}) > len(rest)/4 {
					t.Error("the rest of the slot is silent")
				}
			})
		})
	}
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

//go:build system

package transcoder_test

import (
	"bytes"
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/transcodernode"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

const (
	avc    = " -c:v libx264 -preset veryfast -g 15 -sc_threshold 0 -bf 0 "
	mpeg2  = " -c:v mpeg2video -g 15 -q:v 2 "
	h265   = " -c:v libx265 -preset ultrafast -x265-params keyint=15:bframes=0:scenecut=0:log-level=none:pools=none"
	fields = " -flags +ildct+ilme "
	bt601  = ",scale=out_color_matrix=bt601 -colorspace bt470bg -color_primaries bt470bg -color_trc bt709"
	bt709  = ",scale=out_color_matrix=bt709 -colorspace bt709 -color_primaries bt709 -color_trc bt709"
	hlg    = ",scale=out_color_matrix=bt2020 -colorspace bt2020nc -color_primaries bt2020 -color_trc arib-std-b67"
	// wide is SDR, unless an SEI message says otherwise.
	wide = ",scale=out_color_matrix=bt2020 -colorspace bt2020nc -color_primaries bt2020 -color_trc bt2020-10"
	// avcHLG and h265HLG add that message.
	avcHLG  = avc + "-x264-params alternative-transfer=arib-std-b67"
	h265HLG = h265 + ":atc-sei=18"
)

func pipe(t testing.TB, input []byte, program, format string, args ...any) []byte {
	cmd := exec.Command(program, strings.Fields("-v error "+fmt.Sprintf(format, args...))...)
	cmd.Stdin = bytes.NewReader(input)
	out, err := cmd.Output()
	rig.Must(t, err)
	return out
}

// green returns a feed of that colour, in parts of the given seconds and options, with a tone.
func green(t *testing.T, seconds []float64, options ...string) []byte {
	var parts []byte
	from := 10.0
	for i, o := range options {
		parts = append(parts, pipe(t, nil, "ffmpeg", "-f lavfi -i color=0x20c040:s=192x144:r=25,format=rgb24 -t %v -pix_fmt yuv420p -threads 1 -vf %s -output_ts_offset %v -f mpegts -", seconds[i], o, from)...)
		from += seconds[i]
	}
	return pipe(t, parts, "ffmpeg", "-i - -f lavfi -i sine=r=48000:d=%v -c:v copy -c:a mp2 -pes_payload_size 0 -muxdelay 0.1 -f mpegts -", from-10)
}

// play gives a site the feed in its own time, from the second keyframe on, which lies 0.6 s before slot first.
func play(t *testing.T, stream []byte) *site {
	var units []mpegts.Unit
	var keys []timeline.PTS
	var tables []byte
	var muxer mpegts.Muxer
	demuxer := mpegts.Demuxer{OnProgramme: func(all []*mpegts.Stream) { tables = muxer.AppendTables(nil, all) }, OnUnit: func(u mpegts.Unit) {
		if u.Key {
			keys = append(keys, u.PTS)
		}
		if len(keys) > 1 {
			units = append(units, u)
		}
	}}
	_, _ = demuxer.Write(stream)
	began := timeline.Now().Mono + 2*time.Second
	at := func(u mpegts.Unit) timeline.Instant {
		since := mpegts.Between(keys[1]+54000, u.DTS)
		return timeline.Instant{Mono: began + since, Wall: time.Unix(2*first, 0).Add(since)}
	}
	s := newSite(t, timeline.NewRatio(25, 1), (timeline.PTS(2*first*timeline.PTSRate)-54000-keys[1])&(timeline.PTSWrap-1), at(units[0]),
		func(s *site, r *transcoder.Run) transcoder.Process { return transcodernode.Launch(t.Context(), s, r) })
	s.Lock()
	defer s.Unlock()
	s.Receive(tables, at(units[0]))
	for _, u := range units {
		s.Tick(at(u))
		s.Receive(muxer.AppendUnit(nil, u, 0), at(u))
	}
	return s
}

// seen demands that a slot is green all over, and returns what its init segment states.
func (s *site) seen(t testing.TB, n timeline.Slot) string {
	s.Lock()
	segment := bytes.Join(s.copies[0][first+n], nil)
	s.Unlock()
	for p := range slices.Chunk(pipe(t, segment, "ffmpeg", "-i - -vf scale=8:6:flags=area+accurate_rnd -pix_fmt rgb24 -f rawvideo -"), 3) {
		if off := func(i, want int) int { return max(int(p[i])-want, want-int(p[i])) }; max(off(0, 0x20), off(1, 0xc0), off(2, 0x40)) > 8 {
			t.Errorf("slot %d has the colour %x, want 20c040", n, p)
			break
		}
	}
	return strings.TrimSpace(string(pipe(t, segment, "ffprobe", "-show_entries stream=display_aspect_ratio,color_space,color_transfer,color_range -of csv=p=0 -")))
}

// The change comes within slot 1, or at the start of slot 2. From slot 2 on, a site must make what it would have if it had started with the new video format.
func TestAChangeOfVideoFormatIsFollowed(t *testing.T) {
	for _, c := range []struct {
		name, before, after string
		keeps               [2]bool // slot 1, by when the change comes
	}{
		{"8 to 10 bits", "null" + avc, "null" + avc + "-pix_fmt yuv420p10le", [2]bool{true, true}},
		{"interlaced 4:2:0 to 4:2:2", "null" + avc + fields, "null" + avc + fields + "-pix_fmt yuv422p", [2]bool{true, true}},
		{"HEVC in 10 to 8 bits", "null" + h265 + " -pix_fmt yuv420p10le", "null" + h265, [2]bool{true, true}},
		{"SD to HD", "setdar=16/9" + bt601 + avc + fields, "scale=384:216,setsar=1" + bt709 + avc + fields, [2]bool{true, true}},
		{"another matrix", "null" + bt709 + mpeg2, "null" + bt601 + mpeg2, [2]bool{true, true}},
		{"16:9 to 4:3", "setdar=16/9" + avc, "setdar=4/3" + avc, [2]bool{false, true}},
		{"SDR to HLG", "null" + bt709 + avc, "null" + hlg + avc, [2]bool{false, true}},
		{"to HLG by SEI", "null" + wide + avc, "null" + wide + avcHLG, [2]bool{false, true}},
		{"from HLG by SEI", "null" + wide + avcHLG, "null" + wide + avc, [2]bool{false, true}},
		{"HEVC to HLG by SEI", "null" + wide + h265, "null" + wide + h265HLG, [2]bool{false, true}},
		{"HEVC from HLG by SEI", "null" + wide + h265HLG, "null" + wide + h265, [2]bool{false, true}},
		{"to full range", "null" + avc, "null" + avc + "-pix_fmt yuvj420p", [2]bool{true, true}},
		{"from full range", "null" + bt709 + avc + "-pix_fmt yuvj420p", "null" + bt709 + avc, [2]bool{false, true}},
		{"HEVC to full range", "null" + h265, "null" + h265 + " -pix_fmt yuvj420p", [2]bool{true, true}},
		{"HEVC from full range", "null" + h265 + " -pix_fmt yuvj420p", "null" + h265, [2]bool{true, true}},
		{"10 bits to full range", "null" + avc + "-pix_fmt yuv420p10le", "scale=out_range=pc -color_range pc" + avc + "-pix_fmt yuv420p10le", [2]bool{true, true}},
		{"MPEG-2 in 4:2:2 to 4:2:0", "null" + mpeg2 + "-pix_fmt yuv422p", "null" + mpeg2, [2]bool{}},
		{"MPEG-2 in 4:3 to 16:9", "setdar=4/3" + mpeg2 + fields, "setdar=16/9" + mpeg2 + fields, [2]bool{}},
	} {
		t.Run(c.name, func(t *testing.T) {
			fresh := green(t, []float64{5}, c.after)
			feeds := [2][]byte{green(t, []float64{4.2, 4.8}, c.before, c.after), green(t, []float64{5.2, 3.8}, c.before, c.after)}
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, fresh)
				s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
				want := s.seen(t, 0)
				for when, stream := range feeds {
					s, slots := play(t, stream), []int64{0, 2}
					if c.keeps[when] {
						slots = []int64{0, 1, 2}
					}
					s.await(t, fmt.Sprint("three slots of sound, and pictures in just ", slots), func() bool {
						return slices.Equal(s.complete(0, first), slots) && slices.Equal(s.complete(1, first), []int64{0, 1, 2})
					})
					for _, n := range slots {
						if got := s.seen(t, n); n == 2 && got != want {
							t.Errorf("after the change a slot states %s, want %s", got, want)
						}
					}
					s.Lock()
					lost := s.copies[0][first+1] == nil
					s.Unlock()
					if lost {
						openbug.Expect(t, "feed-change-of-look-costs-a-slot", "has no pictures").Errorf("slot 1 has no pictures")
					}
				}
			})
		})
	}
}

func TestHEVCFieldsKeepTheShapeOfTheirFrames(t *testing.T) {
	for name, filters := range map[string]string{"fields": "scale=192:72,setsar=1", "fields with tall pixels": "scale=192:72", "frames that are flagged as fields": "null"} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{5}, filters+h265+":interlace=tff")
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream)
				s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
				if got := s.seen(t, 0); !strings.HasPrefix(got, "4:3,") {
					t.Errorf("the slot states %s, want 4:3", got)
				}
			})
		})
	}
}

func TestInterlacedPicturesOf486RowsAreEncoded(t *testing.T) {
	stream := green(t, []float64{5}, "scale=720:486"+bt601+mpeg2+fields)
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, stream)
		s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
		s.seen(t, 0)
	})
}

// One keyframe in four states the video format, and the run after the loss in slot 1 starts at one that does not.
func TestAVideoFormatThatFewKeyframesStateOutlastsItsRun(t *testing.T) {
	const wideHLG = "scale=out_color_matrix=bt2020"
	for name, c := range map[string]struct{ stating, silent string }{
		"H.264":      {"setdar=16/9" + hlg + avc, wideHLG + ",setsar=0" + avc},
		"HEVC":       {"setdar=16/9" + hlg + h265, wideHLG + ",setsar=0" + h265},
		"full range": {"null" + avc + "-pix_fmt yuvj420p", "scale=out_range=pc,setparams=range=tv" + avc},
	} {
		t.Run(name, func(t *testing.T) {
			stating, silent := c.stating, c.silent
			fresh := green(t, []float64{5}, stating)
			whole := green(t, []float64{1.2, 1.8, 0.6, 1.8, 0.6, 1.8, 1.2}, stating, silent, stating, silent, stating, silent, stating)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, fresh)
				s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
				want := s.seen(t, 0)
				for lost, stream := range [][]byte{whole, withoutPicture(whole, 95)} {
					s := play(t, stream)
					for _, n := range []int64{1, 2}[lost:] {
						s.await(t, fmt.Sprint("slot ", n), func() bool { return s.copies[0][first+n] != nil })
						if got := s.seen(t, n); got != want {
							t.Errorf("slot %d states %s, want %s", n, got, want)
						}
					}
				}
			})
		})
	}
}

// The feed states no colour for a while in slots 0 and 1. It changes its matrix in slot 4, ten keyframes later.
func TestAShortSpellWithNoStatedColourIsForgotten(t *testing.T) {
	stream := green(t, []float64{3, 1.2, 6, 4.2}, "null"+bt709+h265, "null"+h265, "null"+bt709+h265, "null"+bt601+h265)
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, stream)
		for _, n := range []int64{3, 4, 5} {
			s.await(t, fmt.Sprint("slot ", n), func() bool { return s.copies[0][first+n] != nil })
			s.seen(t, n)
		}
	})
}

// The feed stops stating its colour in slot 0, before it has a habit, and the last progress report lapses in slot 5.
func TestHEVCThatSeldomStatesItsColourKeepsItsSlots(t *testing.T) {
	stream := green(t, []float64{1.8, 12.6}, "null"+bt709+h265, "scale=out_color_matrix=bt709"+h265)
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, stream)
		for _, n := range []int64{1, 2, 3, 4, 5} {
			s.await(t, fmt.Sprint("slot ", n), func() bool { return s.copies[0][first+n] != nil })
			s.seen(t, n)
		}
		s.await(t, "slot 0", func() bool { return s.copies[0][first] != nil })
	})
}

// The feed states no more from within slot 1, or from the start of slot 2. No slot is lost.
func TestAFeedThatStopsStatingItsVideoFormatIsFollowedAtNoCost(t *testing.T) {
	for name, c := range map[string]struct {
		stating  string
		followed [2]timeline.Slot // by when the change comes
	}{
		"HLG":        {"null" + hlg + avc, [2]timeline.Slot{2, 3}},
		"full range": {"null" + avc + "-pix_fmt yuvj420p", [2]timeline.Slot{2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			fresh := green(t, []float64{5}, "null"+avc)
			feeds := [2][]byte{green(t, []float64{4.2, 6.8}, c.stating, "null"+avc), green(t, []float64{5.2, 5.8}, c.stating, "null"+avc)}
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, fresh)
				s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
				want := s.seen(t, 0)
				for when, stream := range feeds {
					s, slots := play(t, stream), []int64{0, 1, 2, 3}
					s.await(t, "four slots", func() bool {
						return slices.Equal(s.complete(0, first), slots) && slices.Equal(s.complete(1, first), slots)
					})
					for _, n := range slots {
						var judge testing.TB = t
						if n > int64(when) && n < c.followed[when] {
							judge = openbug.Expect(t, "feed-unstated-look-followed-late", fmt.Sprint("slot ", n, " "))
						}
						if got := s.seen(judge, n); n >= 2 && got != want {
							judge.Errorf("slot %d states %s, want %s", n, got, want)
						}
					}
				}
			})
		})
	}
}

// The first keyframe that leaves the video format out opens slot 1, or comes 0.6 s into it. The second opens slot 5.
func TestAVideoFormatThatIsLeftOutOfSingleKeyframesCostsNoSlot(t *testing.T) {
	for name, c := range map[string]struct {
		stating, silent string
		at              float64
	}{
		"HLG":   {"null" + hlg + avc, "scale=out_color_matrix=bt2020" + avc, 3.2},
		"shape": {"setdar=4/3" + avc, "setsar=0" + avc, 3.8},
	} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{c.at, 0.6, 10.6 - c.at, 0.6, 3}, c.stating, c.silent, c.stating, c.silent, c.stating)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream)
				var want string
				for n := range timeline.Slot(6) {
					s.await(t, fmt.Sprint("slot ", n), func() bool { return s.copies[0][first+n] != nil })
					got := s.seen(t, n)
					if want = cmp.Or(want, got); got != want {
						t.Errorf("slot %d states %s, want %s", n, got, want)
					}
				}
			})
		})
	}
}

// The change comes within slot 1, to a run that began with no colour, or with one that it had to be told.
func TestAColourThatIsSeldomStatedChangesWithinASlotAtNoCost(t *testing.T) {
	const silent = "scale=out_color_matrix=bt709" + h265
	for name, c := range map[string]struct {
		seconds []float64
		options []string
		toHDR   bool
	}{
		"first stated":        {[]float64{4.2, 4.8}, []string{"null" + avc, "null" + hlg + avc}, true},
		"first stated as SDR": {[]float64{4.2, 4.8}, []string{"null" + avc, "null" + wide + avc}, false},
		"another matrix":      {[]float64{1.2, 3, 4.8}, []string{"null" + bt709 + h265, silent, "null" + bt601 + h265}, false},
		"another range":       {[]float64{1.2, 3, 4.8}, []string{"null" + bt709 + h265, silent, "null" + bt709 + h265 + " -pix_fmt yuvj420p"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, c.seconds, c.options...)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream)
				var judge testing.TB = t
				slots, made := []int64{0, 1, 2}, []int64{0, 1, 2}
				if c.toHDR {
					judge, made = openbug.Expect(t, "feed-change-of-look-costs-a-slot", "has pictures in"), []int64{0, 2}
				}
				var got []int64
				s.await(t, fmt.Sprint("three slots of sound, and pictures in ", made), func() bool {
					got = s.complete(0, first)
					return slices.Equal(s.complete(1, first), slots) && (slices.Equal(got, made) || slices.Equal(got, slots))
				})
				if !slices.Equal(got, slots) {
					judge.Errorf("the site has pictures in slots %v, want %v", got, slots)
				}
				s.seen(t, 0)
				s.seen(t, 2)
			})
		})
	}
}

// The site starts on keyframes that state no colour, and the feed states HLG from 0.6 s into slot 0.
func TestAnHDRFeedThatIsJoinedAtAnUnstatedKeyframeMakesNoSDR(t *testing.T) {
	for name, codec := range map[string]string{"H.264": avc, "HEVC": h265} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{1.8, 4.8}, "scale=out_color_matrix=bt2020"+codec, "null"+hlg+codec)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream)
				var made []int64
				s.await(t, "two slots of sound, and pictures in slot 1", func() bool {
					made = s.complete(0, first)
					return slices.Contains(made, 1) && slices.Equal(s.complete(1, first), []int64{0, 1})
				})
				for _, n := range made {
					if got := s.seen(t, n); !strings.Contains(got, "arib-std-b67") {
						t.Errorf("slot %d states %s, want HLG", n, got)
					}
				}
			})
		})
	}
}

// The feed states HLG only from slot 1 on.
func TestAnHDRFeedThatStatesNothingForAWholeSlotMakesNoSDR(t *testing.T) {
	s := play(t, green(t, []float64{3.2, 4.8}, "scale=out_color_matrix=bt2020"+avc, "null"+hlg+avc))
	s.await(t, "slot 1", func() bool { return s.copies[0][first+1] != nil })
	for _, n := range []int64{0, 1} {
		var judge testing.TB = t
		if n == 0 {
			judge = openbug.Expect(t, "feed-unstated-look-followed-late", "slot 0 ")
			s.await(t, "slot 0", func() bool { return s.copies[0][first] != nil })
		}
		if got := s.seen(judge, n); !strings.Contains(got, "arib-std-b67") {
			judge.Errorf("slot %d states %s, want HLG", n, got)
		}
	}
}

func withoutPicture(stream []byte, lost int) (rest []byte) {
	pictures := 0
	for packet := range slices.Chunk(stream, mpegts.PacketSize) {
		isVideo := packet[1]&0x1f == 1 && packet[2] == 0
		if isVideo && packet[1]&0x40 != 0 {
			pictures++
		}
		if !isVideo || pictures != lost {
			rest = append(rest, packet...)
		}
	}
	return rest
}

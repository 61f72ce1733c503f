//go:build system

package transcoder_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/transcodernode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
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
	pq     = ",scale=out_color_matrix=bt2020 -colorspace bt2020nc -color_primaries bt2020 -color_trc smpte2084"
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
// declare, if given, may change the channel first.
func play(t *testing.T, stream []byte, declare ...func(*config.Channel)) *site {
	return playWith(t, stream, func(s *site) {
		for _, change := range declare {
			change(s.cfg)
		}
	})
}

// playWith calls each of after when a unit has been received.
func playWith(t *testing.T, stream []byte, prepare func(*site), after ...func(*site, mpegts.Unit, timeline.Instant)) *site {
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
	prepare(s)
	s.Receive(tables, at(units[0]))
	for _, u := range units {
		s.Tick(at(u))
		s.Receive(muxer.AppendUnit(nil, u, 0), at(u))
		for _, do := range after {
			do(s, u, at(u))
		}
	}
	return s
}

// picture is what a frame shows: the values in its middle, and whether it has bars at its sides.
type picture struct {
	rgb  [3]float64
	bars bool
}

// The feed's values are 20c040, and these are what they mean in BT.709 by each way of stating them. They were worked out
// from BT.2087, BT.2100 and BT.2408 with highlights bent in as docs/feeds.md says, and not with ffmpeg.
var (
	asIs     = [3]float64{0x20, 0xc0, 0x40}
	fromWide = [3]float64{0, 202, 0}
	sdrInHLG = [3]float64{102, 157, 74} // and these are its SDR in HLG
	fromHLG  = [3]float64{0, 243, 22}
)

func (p picture) near(o picture) bool {
	const tolerance = 10
	return p.bars == o.bars && max(math.Abs(p.rgb[0]-o.rgb[0]), math.Abs(p.rgb[1]-o.rgb[1]), math.Abs(p.rgb[2]-o.rgb[2])) <= tolerance
}

// seen waits for some slots of both tracks, and returns their frames and what the init segment states, which must be the same in all.
func (s *site) seen(t *testing.T, slots ...timeline.Slot) (frames []picture, stated string) {
	t.Helper()
	s.await(t, fmt.Sprint("the slots ", slots), func() bool {
		return !slices.ContainsFunc(slots, func(n timeline.Slot) bool { return s.copies[0][first+n] == nil || s.copies[1][first+n] == nil })
	})
	s.Lock()
	init := s.copies[0][first+slots[0]][0]
	file := slices.Clone(init)
	for _, n := range slots {
		if file = append(file, bytes.Join(s.copies[0][first+n][1:], nil)...); !bytes.Equal(s.copies[0][first+n][0], init) {
			t.Errorf("slot %d has another init segment", n)
		}
	}
	s.Unlock()
	const columns = 20
	for row := range slices.Chunk(pipe(t, file, "ffmpeg", "-xerror -i - -fps_mode passthrough -vf format=gbrp,scale=%d:1:flags=area+accurate_rnd -pix_fmt rgb24 -f rawvideo -", columns), 3*columns) {
		middle := row[3*columns/2:]
		frames = append(frames, picture{[3]float64{float64(middle[0]), float64(middle[1]), float64(middle[2])}, slices.Max(row[:3]) < 8})
	}
	if want := int(s.cfg.Tracks[0].Grid.Frames(first)) * len(slots); len(frames) != want {
		t.Fatalf("the slots %v decode to %d frames, want %d", slots, len(frames), want)
	}
	const entries = "codec_name,display_aspect_ratio,color_range,color_space,color_transfer"
	return frames, strings.TrimSpace(string(pipe(t, file, "ffprobe", "-show_entries stream=%s -of csv=p=0 -", entries)))
}

const inBT709 = "h264,16:9,tv,bt709,bt709"

func expectFrames(t *testing.T, frames []picture, want func(frame int) picture) {
	t.Helper()
	for i, got := range frames {
		if !got.near(want(i)) {
			t.Errorf("frame %d shows %v, want %v", i, got, want(i))
			return
		}
	}
}

// The change comes 1 s into slot 1, or at the start of slot 2. No slot is lost, and every frame is converted by its own format.
func TestAChangeOfVideoFormatIsFollowed(t *testing.T) {
	const full = "setdar=16/9"
	plain, narrow := picture{rgb: asIs}, picture{asIs, true}
	for i, c := range []struct {
		name, before, after string
		shown               [2]picture
	}{
		{"8 to 10 bits", full + avc, full + avc + "-pix_fmt yuv420p10le", [2]picture{plain, plain}},
		{"interlaced 4:2:0 to 4:2:2", full + avc + fields, full + avc + fields + "-pix_fmt yuv422p", [2]picture{plain, plain}},
		{"HEVC in 10 to 8 bits", full + h265 + " -pix_fmt yuv420p10le", full + h265, [2]picture{plain, plain}},
		{"SD to HD", full + bt601 + avc + fields, "scale=384:216,setsar=1" + bt709 + avc + fields, [2]picture{plain, plain}},
		{"another matrix", full + bt709 + mpeg2, full + bt601 + mpeg2, [2]picture{plain, plain}},
		{"16:9 to 4:3", full + avc, "setdar=4/3" + avc, [2]picture{plain, narrow}},
		{"4:3 to no stated shape", "setdar=4/3" + avc, "setsar=0" + avc, [2]picture{narrow, plain}},
		{"SDR to HLG", full + bt709 + avc, full + hlg + avc, [2]picture{plain, {rgb: fromHLG}}},
		{"no stated colour to HLG", full + avc, full + hlg + avc, [2]picture{plain, {rgb: fromHLG}}},
		{"HLG to no stated colour", full + hlg + avc, full + avc, [2]picture{{rgb: fromHLG}, plain}},
		{"to HLG by SEI", full + wide + avc, full + wide + avcHLG, [2]picture{{rgb: fromWide}, {rgb: fromHLG}}},
		{"HEVC from HLG by SEI", full + wide + h265HLG, full + wide + h265 + ":open-gop=0", [2]picture{{rgb: fromHLG}, {rgb: fromWide}}},
		{"to full range", full + avc, full + avc + "-pix_fmt yuvj420p", [2]picture{plain, plain}},
		{"from full range", full + bt709 + avc + "-pix_fmt yuvj420p", full + bt709 + avc, [2]picture{plain, plain}},
		{"HEVC from full range", full + h265 + " -pix_fmt yuvj420p", full + h265, [2]picture{plain, plain}},
		{"10 bits to full range", full + avc + "-pix_fmt yuv420p10le", full + ",scale=out_range=pc -color_range pc" + avc + "-pix_fmt yuv420p10le", [2]picture{plain, plain}},
		{"MPEG-2 in 4:2:2 to 4:2:0", full + mpeg2 + "-pix_fmt yuv422p", full + mpeg2, [2]picture{plain, plain}},
		{"MPEG-2 in 4:3 to 16:9", "setdar=4/3" + mpeg2 + fields, full + mpeg2 + fields, [2]picture{narrow, plain}},
		{"MPEG-2 to 486 rows", full + mpeg2 + fields, "scale=720:486,setdar=4/3" + bt601 + mpeg2 + fields, [2]picture{plain, narrow}},
		{"from HLG by SEI", full + wide + avcHLG, full + wide + avc, [2]picture{{rgb: fromHLG}, {rgb: fromWide}}},
		{"HEVC to HLG by SEI", full + wide + h265, full + wide + h265HLG, [2]picture{{rgb: fromWide}, {rgb: fromHLG}}},
		{"HEVC to full range", full + h265, full + h265 + " -pix_fmt yuvj420p", [2]picture{plain, plain}},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, at := range []int{75, 100}[:1+(i+1)%2] {
				seconds := 1.2 + float64(at)/25
				stream := green(t, []float64{seconds, 9 - seconds}, c.before, c.after)
				withEachFFmpeg(t, func(t *testing.T) {
					frames, stated := play(t, stream, declare(config.Format{Colour: config.BT709})).seen(t, 0, 1, 2)
					expectFrames(t, frames, func(i int) picture { return c.shown[min(i/at, 1)] })
					if stated != inBT709 {
						t.Errorf("the track states %s, want %s", stated, inBT709)
					}
				})
			}
		})
	}
}

// Each picture's brightness is its number. From a keyframe in slot 1 on the headers state 4:3, and nothing else changes,
// so in open groups the pictures around that keyframe are predicted across the change.
func TestNoPictureIsLostOrRepeatedAtAChangeOfShape(t *testing.T) {
	const numbered = "-f lavfi -i color=s=192x144:r=25:d=9,geq=30+8*mod(N\\,20):128:128,setdar=16/9 -f lavfi -i sine=r=48000:d=9 -threads 1 -c:a mp2 -pes_payload_size 0 -muxdelay 0.1"
	for name, c := range map[string]struct{ codec, narrowed string }{
		"MPEG-2 in open groups":  {mpeg2 + fields + "-bf 2 -sc_threshold 1000000000", "mpeg2_metadata=display_aspect_ratio=4/3"},
		"H.264 in open groups":   {avc + "-x264-params open-gop=1:bframes=3:b-adapt=0", "h264_metadata=sample_aspect_ratio=1/1"},
		"H.264 in closed groups": {avc + "-x264-params bframes=3:b-adapt=0", "h264_metadata=sample_aspect_ratio=1/1"},
		"HEVC in open groups":    {h265 + ":bframes=3:b-adapt=0", "hevc_metadata=sample_aspect_ratio=1/1"},
	} {
		t.Run(name, func(t *testing.T) {
			stream := pipe(t, nil, "ffmpeg", "%s %s -f mpegts -", numbered, c.codec)
			stream = withHeadersOf(stream, pipe(t, stream, "ffmpeg", "-i - -an -c copy -bsf:v %s -f mpegts -", c.narrowed), 7)
			withEachFFmpeg(t, func(t *testing.T) {
				for way := range 4 {
					doubled := 1 + way%2
					frames, _ := play(t, stream, func(ch *config.Channel) {
						ch.Tracks[0].Preset = []config.Preset{"", "veryfast"}[way/2]
						ch.Tracks[0].Grid, _ = timeline.NewGrid(ch.Segment, timeline.NewRatio(25*int64(doubled), 1), timeline.Ratio{}, 0)
					}).seen(t, 0, 1, 2)
					for i, got := range frames {
						number := got.number()
						if want := (30 + i/doubled) % 20; number != want || got.bars != (i/doubled >= 75) {
							t.Fatalf("at %d a second, frame %d shows picture %d, want %d; bars: %v", 25*doubled, i, number, want, got.bars)
						}
					}
				}
			})
		})
	}
}

// At a new size, ffmpeg 5.1's decoder drops the picture that it holds back for B-frames, so the old one must never see that keyframe.
func TestNoPictureOfMPEG2IsLostAtANewSizeAndChromaFormat(t *testing.T) {
	const numbered = "-f lavfi -i color=s=192x144:r=25:d=9,geq=30+8*mod(N\\,20):128:128,%s,setdar=16/9 -f lavfi -i sine=r=48000:d=9 -threads 1 -c:a mp2 -pes_payload_size 0 -muxdelay 0.1 %s -f mpegts -"
	const closedGroups = mpeg2 + "-bf 2 -flags +cgop+ildct -sc_threshold 1000000000"
	before, after := pipe(t, nil, "ffmpeg", numbered, "format=yuv420p", closedGroups), pipe(t, nil, "ffmpeg", numbered, "scale=256:150,format=yuv422p", closedGroups+" -an")
	frames, _ := play(t, withHeadersOf(before, after, 7)).seen(t, 0, 1, 2)
	for i, got := range frames {
		if want := (frames[0].number() + i) % 20; got.number() != want {
			t.Fatalf("frame %d shows picture %d, want %d", i, got.number(), want)
		}
	}
}

// number reads a picture whose brightness is 30, and 8 for each count.
func (p picture) number() int { return int(math.Round((p.rgb[1]*219/255 + 16 - 30) / 8)) }

// withHeadersOf replaces a feed's pictures from so many keyframes on with those of a copy.
func withHeadersOf(stream, other []byte, keys int) (mixed []byte) {
	var replacements []mpegts.Unit
	demuxer := mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { replacements = append(replacements, u) }}
	_, _ = demuxer.Write(other)
	var muxer mpegts.Muxer
	demuxer = mpegts.Demuxer{OnProgramme: func(all []*mpegts.Stream) { mixed = muxer.AppendTables(nil, all) }, OnUnit: func(u mpegts.Unit) {
		if u.Key {
			keys--
		}
		if u.Stream.Kind == mpegts.Pictures && len(replacements) > 0 {
			if keys < 0 {
				u.Data = replacements[0].Data
			}
			replacements = replacements[1:]
		}
		mixed = muxer.AppendUnit(mixed, u, 0)
	}}
	_, _ = demuxer.Write(stream)
	return mixed
}

func declare(f config.Format) func(*config.Channel) {
	return func(ch *config.Channel) { ch.Tracks[0].Format = f }
}

func TestATrackIsMadeInItsDeclaredFormat(t *testing.T) {
	const full, in2020 = "setdar=16/9", ",tv,bt2020nc,"
	for name, c := range map[string]struct {
		feed     string
		declared config.Format
		stated   string
		shown    picture
	}{
		"HLG stays HLG":        {full + hlg + avc, config.Format{Colour: config.HLG}, "h264,16:9" + in2020 + "arib-std-b67", picture{rgb: asIs}},
		"PQ stays PQ, in HEVC": {full + pq + avc, config.Format{Colour: config.PQ, Codec: config.HEVC}, "hevc,16:9" + in2020 + "smpte2084", picture{rgb: asIs}},
		"SDR to HLG":           {full + bt709 + avc, config.Format{Colour: config.HLG}, "h264,16:9" + in2020 + "arib-std-b67", picture{rgb: sdrInHLG}},
		"SDR to PQ":            {full + bt709 + avc, config.Format{Colour: config.PQ}, "h264,16:9" + in2020 + "smpte2084", picture{rgb: [3]float64{104, 128, 86}}},
		"HLG to PQ":            {full + hlg + avc, config.Format{Colour: config.PQ}, "h264,16:9" + in2020 + "smpte2084", picture{rgb: [3]float64{47, 149, 76}}},
		"PQ to HLG":            {full + pq + avc, config.Format{Colour: config.HLG}, "h264,16:9" + in2020 + "arib-std-b67", picture{rgb: [3]float64{20, 255, 49}}},
		"PQ to SDR":            {full + pq + avc, config.Format{Colour: config.BT709}, inBT709, picture{rgb: [3]float64{0, 255, 0}}},
		"4:3 in BT.601":        {"setdar=4/3" + bt709 + avc, config.Format{Colour: config.BT601PAL, Aspect: config.Aspect{Width: 4, Height: 3}}, "h264,4:3,tv,bt470bg,smpte170m", picture{rgb: asIs}},
	} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{5}, c.feed)
			withEachFFmpeg(t, func(t *testing.T) {
				frames, stated := play(t, stream, declare(c.declared)).seen(t, 0)
				expectFrames(t, frames, func(int) picture { return c.shown })
				if stated != c.stated {
					t.Errorf("the track states %s, want %s", stated, c.stated)
				}
			})
		})
	}
}

// The feed changes in slot 1. A site that restarts knows only what its store says.
func TestATrackThatDeclaresNothingKeepsWhatItOpenedWith(t *testing.T) {
	const full, inHLG = "setdar=16/9", "h264,16:9,tv,bt2020nc,arib-std-b67"
	for name, c := range map[string]struct {
		before, after string
		published     config.Format
		stated        string
		shown         [2][3]float64
	}{
		"HLG, and then SDR":                      {full + hlg, full + bt709, config.Format{}, inHLG, [2][3]float64{asIs, sdrInHLG}},
		"SDR, and then HLG":                      {full + bt601, full + hlg, config.Format{}, inBT709, [2][3]float64{asIs, fromHLG}},
		"a restart while it is SDR":              {full + bt709, full + hlg, config.Format{Colour: config.HLG, Aspect: config.Aspect{Width: 16, Height: 9}}, inHLG, [2][3]float64{sdrInHLG, asIs}},
		"pictures that are wider than the frame": {"setdar=2", "setsar=0", config.Format{}, "h264,2:1,tv,bt709,bt709", [2][3]float64{asIs, asIs}},
		"a restart while they state no shape":    {"setsar=0", "setdar=2", config.Format{Colour: config.BT709, Aspect: config.Aspect{Width: 2, Height: 1}}, "h264,2:1,tv,bt709,bt709", [2][3]float64{asIs, asIs}},
	} {
		t.Run(name, func(t *testing.T) {
			s := playWith(t, green(t, []float64{4.2, 4.8}, c.before+avc, c.after+avc), func(s *site) {
				s.uploader.Replied("store", []wire.Reply{{Channel: s.cfg.ID(), Published: []config.Format{c.published}}})
			})
			frames, stated := s.seen(t, 0, 1, 2)
			expectFrames(t, frames, func(i int) picture { return picture{rgb: c.shown[i/75]} })
			if detail := s.Status().Detail; strings.Contains(detail, "HDR is converted to SDR") != (c.shown[1] == fromHLG) {
				t.Errorf("its status is %q", detail)
			}
			if stated != c.stated {
				t.Errorf("the track states %s, want %s", stated, c.stated)
			}
		})
	}
}

func TestHEVCFieldsKeepTheShapeOfTheirFrames(t *testing.T) {
	for name, filters := range map[string]string{"fields": "scale=192:72,setsar=1", "fields with tall pixels": "scale=192:72", "frames that are flagged as fields": "null"} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{5}, filters+bt709+h265+":interlace=tff")
			withEachFFmpeg(t, func(t *testing.T) {
				frames, _ := play(t, stream).seen(t, 0)
				expectFrames(t, frames, func(int) picture { return picture{asIs, true} })
			})
		})
	}
}

// The site joins on keyframes that state nothing, and after a loss in slot 2 starts again at another such. One keyframe in four states the format.
func TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne(t *testing.T) {
	const silent = "scale=out_color_matrix=bt2020,setsar=0"
	for name, c := range map[string]struct{ stating, silent, codec string }{
		"H.264":          {"setdar=16/9" + hlg + avc, silent + avc, ""},
		"HEVC, to HEVC":  {"setdar=16/9" + hlg + h265, silent + h265, "hevc"},
		"HLG in its SEI": {"setdar=16/9" + wide + avcHLG, "setdar=16/9" + wide + avc, ""},
	} {
		t.Run(name, func(t *testing.T) {
			stream := withoutPicture(green(t, []float64{3.6, 0.6, 1.8, 0.6, 3, 1.8}, c.silent, c.stating, c.silent, c.stating, c.silent, c.stating), 168)
			withEachFFmpeg(t, func(t *testing.T) {
				frames, stated := play(t, stream, declare(config.Format{Colour: config.HLG, Codec: config.Codec(c.codec)})).seen(t, 0, 1, 3)
				expectFrames(t, frames, func(int) picture { return picture{rgb: asIs} })
				if want := cmp.Or(c.codec, "h264") + ",16:9,tv,bt2020nc,arib-std-b67"; stated != want {
					t.Errorf("the track states %s, want %s", stated, want)
				}
			})
		})
	}
}

// The track declares nothing. The site starts on keyframes that state no colour, and the feed states HLG from 0.6 s into slot 0.
func TestAnHDRFeedThatIsJoinedAtAnUnstatedKeyframeMakesNoSDR(t *testing.T) {
	for name, codec := range map[string]string{"H.264": avc, "HEVC": h265} {
		t.Run(name, func(t *testing.T) {
			stream := green(t, []float64{1.8, 4.8}, "setdar=16/9,scale=out_color_matrix=bt2020"+codec, "setdar=16/9"+hlg+codec)
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream)
				var slots []timeline.Slot
				s.await(t, "two slots of sound, and pictures in slot 1", func() bool {
					slots = s.complete(0, first)
					return slices.Contains(slots, 1) && slices.Equal(s.complete(1, first), []int64{0, 1})
				})
				frames, stated := s.seen(t, slots...)
				expectFrames(t, frames, func(int) picture { return picture{rgb: asIs} })
				if !strings.Contains(stated, "arib-std-b67") {
					t.Errorf("the track states %s, want HLG", stated)
				}
			})
		})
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

package transcoder

import (
	"fmt"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// FirstOutput is the file descriptor of ffmpeg's first output. The others follow it.
const FirstOutput = 3

const (
	fragments = "-f mp4 -use_editlist 0 -flush_packets 1 -movflags cmaf+empty_moov+default_base_moof+skip_trailer"
	// onTime has aresample pad and trim by the timestamps. Without min_comp, sound that starts within a millisecond of the anchor
	// is moved onto it, and is then out of phase with another site's. The two cancel where a viewer passes from one to the other.
	onTime = "async=1:min_comp=0:min_hard_comp=0.01"
)

// Arguments returns ffmpeg's. It reads the feed on its standard input, and writes each output of pictures as
// fragmented MP4. An output of sound is for another ffmpeg: see SoundArguments.
func (r *Run) Arguments() []string {
	// It must end at a frame that does not decode, and not guess. Nor may it rebuild the pictures' filters when
	// they change form, which would start their count of frames anew. It decodes on one thread, since with two
	// it sometimes fails to report damage.
	checks := "crccheck+explode"
	if r.listed.IsH264() {
		// An open group releases pictures from before the run, and with explode that is fatal at every keyframe.
		// A damaged picture still ends ffmpeg when it is to be shown, which a slot waits for.
		checks = "crccheck"
	}
	args := strings.Fields(`-nostdin -loglevel error -xerror -copyts -err_detect:a crccheck+explode -err_detect:v ` + checks + `
		-reinit_filter:v 0 -filter_threads 1 -threads 1 -fpsprobesize 0 -analyzeduration 3000000 -probesize 50000000 -f mpegts -i pipe:0`)
	var graph, outputs []string
	var ends string
	for j, c := range r.cutters {
		var output string
		if c.track.Kind == config.Audio {
			output = fmt.Sprintf("-map 0:0 %s -c:a pcm_f32le -f nut -flush_packets 1", c.mix())
		} else {
			filters, options := c.picture()
			ends, graph = ends+fmt.Sprintf("[in%d]", j), append(graph, fmt.Sprintf("[in%d]%s[out%[1]d]", j, filters))
			output = fmt.Sprintf("-map [out%d] %s %s", j, options, fragments)
		}
		outputs = append(outputs, strings.Fields(fmt.Sprintf("%s pipe:%d", output, FirstOutput+j))...)
	}
	if r.lane == picturesLane {
		split := fmt.Sprintf("[0:0]%s,settb=1/90000,split=%d%s;", r.frames(), len(graph), ends)
		args = append(args, "-filter_complex_threads", "1", "-filter_complex", split+strings.Join(graph, ";"))
	}
	return append(args, outputs...)
}

// SoundArguments returns those of the ffmpeg that turns an output of sound into fragmented MP4, from its standard input to
// its standard output. For an output of pictures it returns nil.
//
// At a change of the sound's layout or rate ffmpeg must rebuild its filters, and drops what they hold. Those before an AAC encoder hold
// part of a frame. So the run's first ffmpeg only mixes the sound to one form, and this one never sees a change.
func (r *Run) SoundArguments(output int) []string {
	c := r.cutters[output]
	if c.track.Kind != config.Audio {
		return nil
	}
	return strings.Fields(fmt.Sprintf(`-nostdin -loglevel error -xerror -copyts -probesize 32 -f nut -i pipe:0 -filter_complex_threads 1
		-filter_complex [0:0]asettb=1/90000[in];[in]asetpts=PTS-%d,aresample=%s:first_pts=0 -c:a aac -b:a %d -frag_duration 85000 %s pipe:1`,
		c.zero(), onTime, c.bitrate(), fragments))
}

func (c *cutter) bitrate() int64 { return c.run.cfg.BitrateAt(c.index, c.run.from) }

// frames returns the filters that make progressive frames, in the size, sampling and matrix of the run's first.
// Of ffmpeg's filters only scale follows a change in those. The others read new pictures as if they were old.
func (r *Run) frames() string {
	filters := "scale=iw:ih"
	if r.videoFormat.Halved {
		filters = "setfield=prog," + filters
	} else if scalesByFields(r.videoFormat) {
		filters += ":interl=-1"
	}
	if matrix, ok := matrices[r.videoFormat.Matrix]; ok {
		filters += ":out_color_matrix=" + matrix
	}
	filters += ":out_range=" + ranges[r.videoFormat.FullRange]
	if r.toldColour {
		filters += ":in_range=" + ranges[r.videoFormat.FullRange]
		if matrix, ok := matrices[r.videoFormat.Matrix]; ok {
			filters += ":in_color_matrix=" + matrix
		}
		filters += fmt.Sprintf(",setparams=color_primaries=%d:color_trc=%d:colorspace=%d:range=%s", r.videoFormat.Primaries, r.videoFormat.Transfer, r.videoFormat.Matrix, ranges[r.videoFormat.FullRange])
	}
	if r.toldPixel {
		filters += fmt.Sprintf(",setsar=%.9f:max=65535", r.videoFormat.Pixel)
	}
	if r.videoFormat.Halved && r.videoFormat.Pixel > 0 {
		filters += ",setsar=sar/2:max=65535"
	}
	if r.videoFormat.Transfer == hlg { // the run's first keyframe may lack the SEI message that says so
		filters += ",setparams=color_trc=arib-std-b67"
	}
	return filters + ",yadif=mode=send_field:deint=interlaced"
}

// zero returns the timestamp that ffmpeg sees at the anchor.
func (c *cutter) zero() int64 {
	return keyTicks + (c.track.Grid.FrameTime(c.anchor)-c.run.keyAt).Microseconds()*timeline.PTSRate/1e6
}

func (c *cutter) picture() (filters, options string) {
	g := &c.track.Grid
	// The fps filter shows the last picture that rounds to each frame. Three tenths of a frame keep that
	// from being a tie, which sites might break differently, when the feed has two, three or four times the rate.
	bias := 3 * timeline.PTSRate * g.Rate.Den / (10 * g.Rate.Num)
	filters = fmt.Sprintf("setpts=PTS-%d,fps=%s:start_time=0,scale=%d:%d,format=yuv420p", c.zero()-bias, g.Rate, c.track.Width, c.track.Height)

	// A frame starts a slot if it lies less than one frame into it.
	frame, slot := g.Rate.Den*g.Segment.Den, g.Segment.Num*g.Rate.Num
	into := (c.anchor%slot*frame + g.Phase.Num*g.Segment.Den*g.Rate.Num/g.Phase.Den) % slot
	options = fmt.Sprintf(`-fps_mode passthrough -c:v libx264 -preset veryfast -tune zerolatency -threads %d -b:v %d -maxrate %[2]d -bufsize %[2]d
		-g 9999 -sc_threshold 0 -forced-idr 1 -force_key_frames expr:lt(mod(n*%d+%d,%d),%[3]d) -video_track_timescale %[6]d -frag_duration 1`,
		1+c.track.Height/200, c.bitrate(), frame, into, slot, g.Timescale)
	if c.run.cfg.HasParts() {
		options += " -x264-params repeat-headers=1" // another site's part may come before this one's
	}
	return filters, options
}

// mix returns the options that make stereo at the track's rate, with timestamps that never step back.
//
// ffmpeg 5.1 takes the first frame of MPEG audio at a new rate for one of the old, and scales its timestamp by their ratio. Such a
// frame is known by following the one before once that is undone. If the change came while ffmpeg probed, it is the very first, and is dropped.
func (c *cutter) mix() string {
	const near = timeline.PTSRate / 20
	repaired := "PTS"
	for _, rate := range strings.Fields("16000 22050 24000 32000 44100 48000 SR") {
		repaired = fmt.Sprintf("if(lt(abs(PTS*SR/%s-PREV_INPTS-S/SR/TB),%d),PTS*SR/%[1]s,%[3]s)", rate, near, repaired)
	}
	return fmt.Sprintf(`-af asettb=1/90000,asetpts='%s',aresample=%d:%s,aformat=channel_layouts=stereo -bsf:a noise=amount=0:drop='not(n)*gt(pts*tb\,%d)'`,
		repaired, c.track.AACRate(), onTime, keyTicks/timeline.PTSRate+4)
}

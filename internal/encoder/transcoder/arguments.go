package transcoder

import (
	"cmp"
	"fmt"
	"strings"
	"time"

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
	// they state another colour, which would start their count of frames anew. It decodes on one thread, since with two
	// it sometimes fails to report damage.
	checks := "crccheck+explode"
	if r.listed.IsH264() {
		// An open group releases pictures from before the run, and with explode that is fatal at every keyframe.
		// A damaged picture still ends ffmpeg when it is to be shown, which a slot waits for.
		checks = "crccheck"
	}
	strictness := "-loglevel error -xerror -err_detect:a crccheck+explode -err_detect:v " + checks
	if r.cfg.Feed.Conceal {
		strictness = "-loglevel fatal -max_error_rate 1 -flags2:v +showall"
		if r.lane != picturesLane {
			strictness = "-loglevel repeat+error -max_error_rate 1" // see Complained
		}
	}
	args := strings.Fields(`-nostdin -copyts ` + strictness + `
		-reinit_filter:v 0 -filter_threads 1 -threads 1 -fpsprobesize 0 -analyzeduration 3000000 -probesize 50000000 -f mpegts -i pipe:0`)
	if r.lane != picturesLane && !r.outputs[0].cutter.track.Copy {
		const private = 0x06
		if r.listed.Type == private { // ffmpeg would probe PCM for 2,500 packets, though its descriptor names it
			args = append([]string{"-max_probe_packets", "4"}, args...)
		}
		return append(args, strings.Fields(fmt.Sprintf("-map 0:0 %s -c:a pcm_f32le -f nut -flush_packets 1 pipe:%d", r.outputs[0].cutter.mix(), FirstOutput))...)
	}
	var thumbnails []string
	if r.measuredOutput() >= 0 {
		graph, threads := r.pictureGraph()
		if r.meter != nil {
			graph, thumbnails = r.withThumbnails(graph)
		}
		args = append(args, "-filter_complex_threads", fmt.Sprint(threads), "-filter_complex", graph)
	}
	for j, o := range r.outputs {
		options := o.copyOptions()
		if !o.cutter.track.Copy {
			options = fmt.Sprintf("-map [out%d] %s %s", j, o.pictureOptions(), fragments)
		}
		args = append(args, strings.Fields(fmt.Sprintf("%s pipe:%d", options, FirstOutput+j))...)
	}
	return append(args, thumbnails...)
}

// SoundArguments returns those of the ffmpeg that turns an output of sound into fragmented MP4, from its standard input to
// its standard output. For an output of pictures, or one that is copied, it returns nil.
//
// At a change of the sound's layout or rate ffmpeg must rebuild its filters, and drops what they hold. Those before an AAC encoder hold
// part of a frame. So the run's first ffmpeg only mixes the sound to one form, and this one never sees a change.
func (r *Run) SoundArguments(output int) []string {
	o := r.outputs[output]
	c := o.cutter
	if c.track.Kind != config.Audio || c.track.Copy {
		return nil
	}
	zero, container := o.zero(), fragments
	if c.isDolby() {
		// Its encoder delays the sound by one block, and its init segment is made from its first frame.
		const block = 256
		zero, container = zero+block*timeline.PTSRate/c.sampleRate(), fragments+"+delay_moov"
	}
	tap, samples := r.soundTap()
	return strings.Fields(fmt.Sprintf(`-nostdin -loglevel error -xerror -copyts -probesize 32 -f nut -i pipe:0 -filter_complex_threads 1
		-filter_complex [0:0]asettb=1/90000[in];[in]asetpts=PTS-%d,aresample=%s:first_pts=0%s -map [encoded] -c:a %s -b:a %d -frag_duration 85000 %s pipe:1 %s`,
		zero, onTime, tap, c.declared().Codec, c.bitrate(), container, samples))
}

func (c *cutter) bitrate() int64 { return c.run.cfg.BitrateAt(c.index, c.run.from) }

func (c *cutter) isDolby() bool {
	return c.declared().Codec == config.AC3 || c.declared().Codec == config.EAC3
}

func (c *cutter) sampleRate() int64 {
	if c.isDolby() {
		return config.DolbyRate
	}
	return c.track.AACRate()
}

// zero returns the timestamp that ffmpeg sees at the anchor.
func (o *output) zero() int64 {
	return keyTicks + (o.cutter.track.Grid.FrameTime(o.anchor)-o.run.keyAt).Microseconds()*timeline.PTSRate/1e6
}

// biasOf is added to the pictures' times for the fps filter, which shows the last picture that rounds to each frame. Three tenths of
// a frame keep that from being a tie, which sites might break differently, when the feed has two, three or four times the rate.
func biasOf(rate timeline.Ratio) time.Duration { return frameOf(rate) * 3 / 10 }

func (c *cutter) bias() time.Duration { return biasOf(c.track.Grid.Rate) }

// mostLookAhead bounds the lag that a preset adds. lookAheads has the frames of those of x264's that could exceed it.
const mostLookAhead = 700 * time.Millisecond

var lookAheads = map[config.Preset]int{"faster": 20, "fast": 30, "medium": 40, "slow": 50}

// looksAhead reports whether the output has B-frames, and so holds frames back. Viewers of parts could not wait for that.
func (o *output) looksAhead() bool { return o.cutter.track.Preset != "" && !o.run.cfg.HasParts() }

// pictureOptions returns those of a video track's encoder.
func (o *output) pictureOptions() string {
	c := o.cutter
	g, threads := &c.track.Grid, 1+c.track.Height/200
	repeatHeaders := 0
	if c.run.cfg.HasParts() || c.run.cfg.EverSlate() || c.input.mends {
		repeatHeaders = 1 // another site's part may come before this one's, and some players keep the init segment of a slate or of copied pictures
	}
	tune, lookAhead := "-tune zerolatency", ""
	if o.looksAhead() {
		tune = ""
		if frames := int(mostLookAhead / frameOf(g.Rate)); frames < lookAheads[c.track.Preset] {
			lookAhead = fmt.Sprint(":rc-lookahead=", frames)
		}
	}
	encoder := fmt.Sprintf("libx264 -preset %s -threads %d -sc_threshold 0 -x264-params repeat-headers=%d%s",
		cmp.Or(c.track.Preset, "veryfast"), threads, repeatHeaders, lookAhead)
	if c.declared().Codec == config.HEVC {
		// A newer ffmpeg drops repeated parameter sets from hvc1, so it is asked for hev1, which Run.Init renames.
		encoder = fmt.Sprintf("libx265 -preset %s -tag:v %s -x265-params pools=%d:scenecut=0:open-gop=0:info=0:log-level=error:repeat-headers=%d",
			cmp.Or(c.track.Preset, "superfast"), []string{"hvc1", "hev1"}[repeatHeaders], threads, repeatHeaders)
	}
	// A frame starts a slot if it lies less than one frame into it.
	frame, slot := g.Rate.Den*g.Segment.Den, g.Segment.Num*g.Rate.Num
	into := (o.anchor%slot*frame + g.Phase.Num*g.Segment.Den*g.Rate.Num/g.Phase.Den) % slot
	return fmt.Sprintf(`-fps_mode passthrough -c:v %s -b:v %d -maxrate %[2]d -bufsize %[2]d -chroma_sample_location left
		-g 9999 -forced-idr 1 -force_key_frames expr:lt(mod(n*%d+%d,%d),%[3]d)%[7]s -video_track_timescale %[6]d -frag_duration 1`,
		encoder+" "+tune, c.bitrate(), frame, into, slot, g.Timescale, o.spliceTerms())
}

// mix returns the options that make the track's layout and rate, with timestamps that never step back.
//
// ffmpeg 5.1 takes the first frame of MPEG audio at a new rate for one of the old, and scales its timestamp by their ratio. Such a
// frame is known by following the one before once that is undone. If the change came while ffmpeg probed, it is the very first, and is dropped.
func (c *cutter) mix() string {
	const near = timeline.PTSRate / 20
	repaired := "PTS"
	for _, rate := range strings.Fields("16000 22050 24000 32000 44100 48000 SR") {
		repaired = fmt.Sprintf("if(lt(abs(PTS*SR/%s-PREV_INPTS-S/SR/TB),%d),PTS*SR/%[1]s,%[3]s)", rate, near, repaired)
	}
	half := ""
	if listed := &c.run.listed; listed.SecondLanguage != "" {
		channel, _ := halfFor(c.track, listed)
		// More channels are mixed down first, or the speech in the centre would be lost.
		half = fmt.Sprintf("aformat=channel_layouts=stereo,pan=stereo|c0=c%d|c1=c%[1]d,", channel)
	}
	return fmt.Sprintf(`-af asettb=1/90000,asetpts='%s',%saresample=%d:%s,aformat=channel_layouts=%s -bsf:a noise=amount=0:drop='not(n)*gt(pts*tb\,%d)'`,
		repaired, half, c.sampleRate(), onTime, c.declared().Layout, keyTicks/timeline.PTSRate+4)
}

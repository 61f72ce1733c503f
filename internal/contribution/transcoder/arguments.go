package transcoder

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// FirstOutput is the file descriptor of ffmpeg's first output. The others follow it.
const FirstOutput = 3

// Arguments returns ffmpeg's. It reads the feed on its standard input, and writes each output as fragmented MP4.
func (r *Run) Arguments() []string {
	// It must end at a frame that does not decode, and not guess. Nor may it rebuild its filters when the
	// feed changes form, which would start their count of frames anew. It decodes on one thread, since with two
	// it sometimes fails to report damage.
	checks := "crccheck+explode"
	if slices.ContainsFunc(r.inputs, func(in *input) bool { return in.stream.IsH264() }) {
		// An open group releases pictures from before the run, and with explode that is fatal at every keyframe.
		// A damaged picture still ends ffmpeg when it is to be shown, which a slot waits for.
		checks = "crccheck"
	}
	args := strings.Fields(`-nostdin -loglevel error -xerror -copyts -err_detect:a crccheck+explode -err_detect:v ` + checks + `
		-reinit_filter 0 -threads 1 -fpsprobesize 0 -analyzeduration 3000000 -probesize 50000000 -f mpegts -i pipe:0`)
	var graph, outputs []string
	for i, in := range r.inputs {
		filter, ends := r.frames()+",settb=1/90000,split", ""
		for j, c := range r.cutters {
			if c.input != in {
				continue
			}
			if ends += fmt.Sprintf("[in%d]", j); c.track.Kind == config.Audio {
				filter = "asettb=1/90000,asplit"
			}
		}
		graph = append(graph, fmt.Sprintf("[0:%d]%s=%d%s", i, filter, strings.Count(ends, "["), ends))
	}
	for j, c := range r.cutters {
		encode := c.picture
		if c.track.Kind == config.Audio {
			encode = c.sound
		}
		filters, options := encode(r.cfg.BitrateAt(c.index, r.from))
		graph = append(graph, fmt.Sprintf("[in%d]%s[out%[1]d]", j, filters))
		outputs = append(outputs, strings.Fields(fmt.Sprintf(`-map [out%d] %s -f mp4 -use_editlist 0 -flush_packets 1
			-movflags cmaf+empty_moov+default_base_moof+skip_trailer pipe:%d`, j, options, FirstOutput+j))...)
	}
	return slices.Concat(args, []string{"-filter_complex_threads", "1", "-filter_complex", strings.Join(graph, ";")}, outputs)
}

// frames returns the filters that make progressive frames, in the size, sampling and matrix of the run's first.
// Of ffmpeg's filters only scale follows a change in those. The others read new pictures as if they were old.
func (r *Run) frames() string {
	filters := "scale=iw:ih"
	if r.look.Halved {
		filters = "setfield=prog," + filters
	} else if scalesByFields(r.look) {
		filters += ":interl=-1"
	}
	if matrix, ok := matrices[r.look.Matrix]; ok {
		filters += ":out_color_matrix=" + matrix
	}
	if r.look.Halved && r.look.Pixel > 0 {
		filters += ",setsar=sar/2:max=65535"
	}
	return filters + ",yadif=mode=send_field:deint=interlaced"
}

// zero returns the timestamp that ffmpeg sees at the anchor.
func (c *cutter) zero() int64 {
	return keyTicks + (c.track.Grid.FrameTime(c.anchor)-c.run.keyAt).Microseconds()*timeline.PTSRate/1e6
}

func (c *cutter) picture(bitrate int64) (filters, options string) {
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
		1+c.track.Height/200, bitrate, frame, into, slot, g.Timescale)
	if c.run.cfg.HasParts() {
		options += " -x264-params repeat-headers=1" // another site's part may come before this one's
	}
	return filters, options
}

func (c *cutter) sound(bitrate int64) (filters, options string) {
	// Without min_comp, sound that starts within a millisecond of the anchor is moved onto it, and is then out
	// of phase with another site's. The two cancel where a viewer passes from one to the other.
	filters = fmt.Sprintf("asetpts=PTS-%d,aresample=%d:async=1:min_comp=0:min_hard_comp=0.01:first_pts=0,aformat=channel_layouts=stereo", c.zero(), c.track.AACRate())
	return filters, fmt.Sprintf("-c:a aac -b:a %d -frag_duration 85000", bitrate)
}

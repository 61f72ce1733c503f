package transcoder

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// conversion is what ffmpeg is told, to make a video track's declared format of a feed's pictures. It is never left to read
// their shape or colour itself: versions differ in what they notice, and in how long they remember it.
type conversion struct {
	from, to      colour
	width, height int // of the picture within the frame; the rest is black
}

// conversion returns the one from pictures of some format. Those of another shape get bars, and those that state none fill the frame.
func (o *output) conversion(feed mpegts.VideoFormat) conversion {
	c, f := o.cutter, o.format
	v := conversion{to: declaredColour(f.Colour.CodePoints()), width: c.track.Width, height: c.track.Height}
	v.from = statedColour(feed, declaredColour(cmp.Or(c.run.cfg.Feed.Colour, f.Colour).CodePoints()))
	wider := feed.Shape() / f.Aspect.Ratio()
	even := func(size float64) int { return max(2*int(math.Round(size/2)), 2) }
	switch {
	case wider == 0 || config.SameShape(wider, 1):
	case wider > 1:
		v.height = even(float64(v.height) / wider)
	default:
		v.width = even(float64(v.width) * wider)
	}
	return v
}

// converts reports whether the run's ffmpeg makes every track rightly of pictures in that format.
func (r *Run) converts(feed mpegts.VideoFormat) bool {
	return sameSamples(feed, r.videoFormat) && !slices.ContainsFunc(r.outputs, func(o *output) bool {
		return o.format != r.formatOf(o.cutter.index) || o.conversion(feed) != o.conversion(r.videoFormat)
	})
}

// sameSamples reports whether pictures of two formats lie alike in memory, as ffmpeg's filters take for granted.
func sameSamples(a, b mpegts.VideoFormat) bool {
	return a.Width == b.Width && a.Height == b.Height && a.Chroma == b.Chroma && a.Depth == b.Depth && a.Halved == b.Halved
}

// encoded gives the outputs that are not copied, with their numbers.
func (r *Run) encoded() iter.Seq2[int, *output] {
	return func(yield func(int, *output) bool) {
		for j, o := range r.outputs {
			if !o.cutter.track.Copy && !yield(j, o) {
				return
			}
		}
	}
}

// pictureGraph returns ffmpeg's filters for a run of pictures, with the outputs out0, out1 and so on, and how many threads they need.
func (r *Run) pictureGraph() (graph string, threads int) {
	// Side data of HDR would go into the init segment, and only in some versions and runs.
	graph = "[0:0]sidedata=delete:MASTERING_DISPLAY_METADATA,sidedata=delete:CONTENT_LIGHT_LEVEL,"
	if r.looksAhead() {
		graph += withoutLentKeyframe
	}
	if r.videoFormat.Halved {
		graph += "setfield=prog,"
	}
	graph += "yadif=mode=send_field:deint=interlaced,settb=1/90000,"

	// Light is dear to convert, so that is done once for all tracks of one colour, at the size of the largest.
	var colours []colour
	var branches, ends string
	for _, o := range r.encoded() {
		if to := o.conversion(r.videoFormat).to; !slices.Contains(colours, to) {
			colours = append(colours, to)
		}
	}
	threads = 1
	for i, to := range colours {
		var largest conversion
		var tracks, inputs string
		count := 0
		for j, o := range r.encoded() {
			v := o.conversion(r.videoFormat)
			if v.to != to {
				continue
			}
			largest = conversion{v.from, to, max(largest.width, v.width), max(largest.height, v.height)}
			if !v.from.sameLight(to) {
				v.from = to
			}
			count++
			inputs += fmt.Sprintf("[in%d]", j)
			tracks += fmt.Sprintf(";[in%d]%s[out%[1]d]", j, o.pictureFilters(v))
		}
		light := ""
		if !largest.from.sameLight(to) {
			threads = max(threads, 1+largest.height/200)
			light = fmt.Sprintf("scale=%d:%d:%s:out_range=pc,format=gbrp16le,%s,scale=in_range=pc:%s,format=yuv420p10le,",
				largest.width, largest.height, largest.from.from(), convertLight(largest.from, to), to.to())
		}
		ends += fmt.Sprintf("[colour%d]", i)
		branches += fmt.Sprintf(";[colour%d]%ssplit=%d%s%s", i, light, count, inputs, tracks)
	}
	return fmt.Sprintf("%ssplit=%d%s%s", graph, len(colours), ends, branches), threads
}

// pictureFilters returns those that put pictures on a track's grid, and into its frame.
func (o *output) pictureFilters(v conversion) string {
	t, f := o.cutter.track, o.format
	samples, codes := "yuv420p", f.Colour.CodePoints()
	if f.Codec == config.HEVC && v.to.wide {
		samples = "yuv420p10le"
	}
	return fmt.Sprintf("setpts=PTS-%d,fps=%s:start_time=0,scale=%d:%d:%s:%s,format=%s,",
		o.zero()-int64(timeline.PTSOf(o.cutter.bias())), t.Grid.Rate, v.width, v.height, v.from.from(), v.to.to(), samples) +
		fmt.Sprintf("pad=%d:%d:-1:-1,setsar=%d/%d:max=65535,setparams=field_mode=prog:range=tv:color_primaries=%d:color_trc=%d:colorspace=%d",
			t.Width, t.Height, f.Aspect.Width*int64(t.Height), f.Aspect.Height*int64(t.Width), codes.Primaries, codes.Transfer, codes.Matrix)
}

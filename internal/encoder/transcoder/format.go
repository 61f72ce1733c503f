package transcoder

import (
	"cmp"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
)

// opening is the colour and shape that the channel opens with, as this encoder has seen them: the last that the feed
// states before the channel starts, or else the first after. They count only until a store says what is published.
type opening struct {
	colour cmaf.Colour
	shape  float64
}

// note takes a keyframe's format.
func (o *opening) note(f mpegts.VideoFormat, started bool) {
	statesColour := f.Primaries != unstated || f.Transfer != unstated || f.Matrix != unstated
	if statesColour && (!started || o.colour == cmaf.Colour{}) {
		o.colour = cmaf.Colour{Primaries: f.Primaries, Transfer: f.Transfer, Matrix: f.Matrix}
	}
	if f.Shape() != 0 && (!started || o.shape == 0) {
		o.shape = f.Shape()
	}
}

// declared returns a track's declared format. One that declares no codec or layout is H.264, or stereo AAC.
func (r *Run) declared(track int) config.Format {
	f := r.cfg.FormatAt(track, r.from)
	if r.cfg.Tracks[track].Kind == config.Audio {
		f.Codec, f.Layout = cmp.Or(f.Codec, config.AAC), cmp.Or(f.Layout, config.Stereo)
	}
	f.Codec = cmp.Or(f.Codec, config.H264)
	return f
}

func (c *cutter) declared() config.Format { return c.run.declared(c.index) }

// formatOf returns what a track is to be made as. Where it declares no colour or shape, it keeps those that it is published
// in. So every site makes the same, whenever its encoder started. A track that is added goes by the others.
func (r *Run) formatOf(track int) config.Format {
	t, f := &r.cfg.Tracks[track], r.declared(track)
	if t.Kind != config.Video {
		return f
	}
	published := r.feed.out.Published(track)
	for i := range r.cfg.Tracks {
		if r.declared(i).Colour == "" {
			published = cmp.Or(published, r.feed.out.Published(i))
		}
	}
	kept := t.Undeclared(r.feed.opening.colour, r.feed.opening.shape)
	if published.Aspect.Height > 0 {
		kept = t.Undeclared(published.Colour.CodePoints(), published.Aspect.Ratio())
	}
	f.Colour, f.Aspect = cmp.Or(f.Colour, kept.Colour), cmp.Or(f.Aspect, kept.Aspect)
	return f
}

// losesHDR names a track that is made in SDR of HDR pictures, though the plan has not asked for that.
func (f *feed) losesHDR() (track string, loses bool) {
	for _, r := range f.runs {
		for _, o := range r.encoded() {
			if o.cutter.track.Kind != config.Video || r.ending || r.declared(o.cutter.index).Colour != "" {
				continue
			}
			if v := o.conversion(r.videoFormat); v.from.hdr != 0 && v.to.hdr == 0 {
				return o.cutter.track.Name, true
			}
		}
	}
	return "", false
}

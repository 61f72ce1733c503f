package config

import "slices"

// Encoding is how Lockstep's encoder makes a track of a feed. The zero Encoding is quick, and holds no frame back.
type Encoding struct {
	Copy   bool   // it takes the feed's own pictures or sound
	Preset Preset // video only
}

// Preset is one of x264's and x265's. With one, a track has B-frames and is encoded with a look ahead.
type Preset string

// Presets are in order, from the quickest to the best.
var Presets = []Preset{"ultrafast", "superfast", "veryfast", "faster", "fast", "medium", "slow"}

func readEncoding(field func(string) value, t *Track) Encoding {
	e := Encoding{Copy: field("copy").flag(), Preset: oneOf(field("preset"), Presets...)}
	switch {
	case e.Preset != "" && (t.Kind != Video || e.Copy):
		field("preset").failf("is only for pictures that are encoded")
	case e.Copy && (t.Kind == Text || t.Kind == Audio && t.Format.Codec != "" && t.Format.Codec != AAC):
		field("copy").failf("is only for pictures, and for AAC")
	}
	return e
}

// CopiesPictures reports whether the feed's own keyframes must start the channel's segments.
func (ch *Channel) CopiesPictures() bool {
	return slices.ContainsFunc(ch.Tracks, func(t Track) bool { return t.Copy && t.Kind == Video })
}

// checkEncodings takes the channel once it is cut into parts.
func checkEncodings(ch *Channel, where value) {
	for _, t := range ch.Tracks {
		rate := t.Grid.Rate
		switch {
		case where.r.failed() || t.Encoding == Encoding{}:
		case ch.Feed == nil:
			where.failf("track %s has `copy` or `preset`, which are for a channel with a feed", t.Name)
		case !t.Copy || t.Kind != Video:
		case ch.HasParts():
			where.failf("track %s is copied, so the channel can have no parts, each of which needs a keyframe", t.Name)
		case ch.Segment.Num*rate.Num%(ch.Segment.Den*rate.Den) != 0:
			where.failf("track %s is copied, so a segment must hold a whole number of its frames; at 30000/1001 or 60000/1001, set `segment` to 2.002", t.Name)
		case rate != ch.FinestGrid().Rate:
			where.failf("track %s is copied, so no track can have a higher rate", t.Name)
		}
	}
}

// keepsEncodings reports whether each track is made as it was, and the feed's anchors still suit them all.
func keepsEncodings(was, is *Channel) bool {
	return was.CopiesPictures() == is.CopiesPictures() && !slices.ContainsFunc(is.Tracks, func(t Track) bool {
		i := was.Track(t.Name)
		return i >= 0 && was.Tracks[i].Encoding != t.Encoding
	})
}

package config

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// Format is what an operator declares of a track's pictures or sound. Lockstep's encoder converts a feed to it, ingest
// holds other encoders to it, and slates follow it. A field at its zero value is not declared.
//
// It is no part of a channel's fingerprint: it may change between two segments, by a Change.
type Format struct {
	Codec  Codec
	Colour Colour // video only
	Aspect Aspect // video only
	Layout Layout // audio only
	// Delay is how late the track is presented, if HasDelay: in frames for pictures, and in ticks for sound. See Track.DelayTicks.
	Delay    int64
	HasDelay bool
}

// Codec is how pictures or sound are coded. A text track's is Track.Codec.
type Codec string

// The codecs that can be declared.
const (
	H264    Codec = "h264"
	HEVC    Codec = "hevc"
	AAC     Codec = "aac" // AAC-LC
	HEAAC   Codec = "he-aac"
	HEAACv2 Codec = "he-aac-v2"
	AC3     Codec = "ac3"
	EAC3    Codec = "eac3"
)

// Colour is a colour space with its transfer function.
type Colour string

// The colours that can be declared. All have limited range.
const (
	BT709     Colour = "bt709"
	BT601NTSC Colour = "bt601-525"
	BT601PAL  Colour = "bt601-625"
	BT2020    Colour = "bt2020" // wide gamut, without HDR
	PQ        Colour = "pq"
	HLG       Colour = "hlg"
)

var codePoints = map[Colour]cmaf.Colour{
	BT709:     {Primaries: 1, Transfer: 1, Matrix: 1},
	BT601NTSC: {Primaries: 6, Transfer: 6, Matrix: 6},
	BT601PAL:  {Primaries: 5, Transfer: 6, Matrix: 5},
	BT2020:    {Primaries: 9, Transfer: 14, Matrix: 9},
	PQ:        {Primaries: 9, Transfer: 16, Matrix: 9},
	HLG:       {Primaries: 9, Transfer: 18, Matrix: 9},
}

// CodePoints returns the colour in the numbers of ITU-T H.273, or the zero value if it is not declared.
func (c Colour) CodePoints() cmaf.Colour { return codePoints[c] }

// Aspect is the shape in which the whole picture is shown, such as 16:9, in lowest terms.
type Aspect struct{ Width, Height int64 }

func (a Aspect) String() string {
	if a == (Aspect{}) {
		return ""
	}
	return fmt.Sprintf("%d:%d", a.Width, a.Height)
}

// Layout is a set of loudspeakers.
type Layout string

// The layouts that can be declared. The names are also ffmpeg's.
const (
	Mono       Layout = "mono"
	Stereo     Layout = "stereo"
	Surround51 Layout = "5.1"
	Surround71 Layout = "7.1"
)

var channelCounts = map[Layout]int{Mono: 1, Stereo: 2, Surround51: 6, Surround71: 8}

// Channels returns how many channels the layout has, or 0 if it is not declared.
func (l Layout) Channels() int { return channelCounts[l] }

// MaxDelayFrames is the most frames by which pictures may be presented late.
const MaxDelayFrames = 8

// FormatChange gives a track another Format from a slot on. That slot starts a segment, and has a Change too.
type FormatChange struct {
	From   timeline.Slot
	Track  int
	Format Format
}

// FormatAt returns what is declared of a track in slot n.
func (ch *Channel) FormatAt(track int, n timeline.Slot) Format {
	for _, change := range slices.Backward(ch.FormatChanges) {
		if change.Track == track && change.From <= n {
			return change.Format
		}
	}
	return ch.Tracks[track].Format
}

// FormatSince returns the slot from which a track has had the Format that it has in slot n.
func (ch *Channel) FormatSince(track int, n timeline.Slot) timeline.Slot {
	since, _ := ch.Span(track)
	for _, change := range ch.FormatChanges {
		if change.Track == track && change.From <= n {
			since = change.From
		}
	}
	return since
}

// DelayTicks returns a format's Delay in the track's ticks.
func (t *Track) DelayTicks(f Format) int64 {
	if t.Kind == Video {
		return f.Delay * t.Grid.FrameTicks
	}
	return f.Delay
}

// MaxDelay returns the highest Delay that the track can have. It is less than a quarter of a slot, so that a late
// keyframe is not mistaken for one of another slot.
func (t *Track) MaxDelay() int64 {
	g := &t.Grid
	if t.Kind == Video {
		return max(0, min(MaxDelayFrames, (g.Frames(0)-2)/4))
	}
	return max(0, g.Timescale*g.Segment.Num/g.Segment.Den/4-1)
}

func readFormat(field func(string) value, kind Kind) (f Format) {
	var foreign []string
	switch kind {
	case Video:
		f.Codec = oneOf(field("codec"), H264, HEVC)
		f.Colour = readColour(field("colour"))
		f.Aspect = scalar(field("aspect"), Aspect{}, "a shape such as 16:9, from 1:4 to 4:1", parseAspect)
		f.Delay = field("delay").integer(0, 0, MaxDelayFrames)
		foreign = []string{"layout"}
	case Audio:
		f.Codec = oneOf(field("codec"), AAC, HEAAC, HEAACv2, AC3, EAC3)
		f.Layout = oneOf(field("layout"), Mono, Stereo, Surround51, Surround71)
		f.Delay = field("delay").integer(0, 0, timeline.MaxTimescale*int64(MaxSegment.Seconds()))
		foreign = []string{"colour", "aspect"}
	case Text:
		foreign = []string{"colour", "aspect", "layout", "delay"}
	}
	for _, key := range foreign {
		if field(key).present() {
			field(key).failf("does not apply to a track of kind %s", kind)
		}
	}
	if f.Codec == HEAACv2 && f.Layout != "" && f.Layout != Stereo || (f.Codec == AC3 || f.Codec == EAC3) && f.Layout == Surround71 {
		field("layout").failf("%s cannot be declared with the codec %s", f.Layout, f.Codec)
	}
	f.HasDelay = field("delay").present()
	return f
}

func readColour(v value) Colour { return oneOf(v, slices.Sorted(maps.Keys(codePoints))...) }

func oneOf[T ~string](v value, allowed ...T) T {
	names := make([]string, len(allowed))
	for i, name := range allowed {
		names[i] = string(name)
	}
	return scalar(v, "", "one of "+strings.Join(names, ", "), func(s string) (T, bool) { return T(s), slices.Contains(names, s) })
}

func parseAspect(s string) (Aspect, bool) {
	const longest = 4
	left, right, _ := strings.Cut(s, ":")
	width, widthErr := strconv.ParseUint(left, 10, 14)
	height, heightErr := strconv.ParseUint(right, 10, 14)
	if widthErr != nil || heightErr != nil || width == 0 || width > longest*height || height > longest*width {
		return Aspect{}, false
	}
	lowest := timeline.NewRatio(int64(width), int64(height))
	return Aspect{lowest.Num, lowest.Den}, true
}

// DolbyRate is the samples a second of AC-3 and E-AC-3 that are made from a feed, and dolbyFrames their frames a second.
const DolbyRate = 48000

var dolbyFrames = timeline.NewRatio(DolbyRate, 1536)

// checkFormats refuses what a channel's slots or its encoders rule out. It takes the channel once it is cut into parts.
func checkFormats(ch *Channel, where value) {
	if where.r.failed() {
		return // the tracks may have no grid
	}
	check := func(t *Track, f Format) {
		switch {
		case f.Delay > t.MaxDelay():
			where.failf("track %s has a delay of %d, and at most %d fits in the first quarter of a segment or part", t.Name, f.Delay, t.MaxDelay())
		case ch.Feed != nil && (f.Codec == HEAAC || f.Codec == HEAACv2 || f.Delay != 0):
			where.failf("track %s is made from a feed, so it can be neither HE-AAC nor presented with a delay", t.Name)
		case ch.Feed != nil && (f.Codec == AC3 || f.Codec == EAC3) && t.Grid.Rate != dolbyFrames:
			where.failf("track %s is made from a feed as %s at 48 kHz, so its rate must be %s", t.Name, f.Codec, dolbyFrames)
		case !ch.External && !f.fitsSynthetic():
			where.failf("track %s declares a format, and the synthetic encoder makes only h264 and stereo aac with no delay", t.Name)
		}
	}
	for i := range ch.Tracks {
		check(&ch.Tracks[i], ch.Tracks[i].Format)
	}
	for _, change := range ch.FormatChanges {
		check(&ch.Tracks[change.Track], change.Format)
	}
}

func (f Format) fitsSynthetic() bool {
	return slices.Contains([]Codec{"", H264, AAC}, f.Codec) && slices.Contains([]Layout{"", Stereo}, f.Layout) &&
		f.Colour == "" && f.Aspect == Aspect{} && f.Delay == 0
}

// marshalFormat adds the declared keys to a track's line.
func marshalFormat(m mapping, f Format) mapping {
	m.set("codec", f.Codec).set("colour", f.Colour).set("aspect", f.Aspect).set("layout", f.Layout)
	if f.HasDelay {
		m.set("delay", strconv.FormatInt(f.Delay, 10)) // as text, since set leaves out the number 0
	}
	return m
}

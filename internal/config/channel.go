package config

import (
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// Forever is the end of a range of slots that has none.
const Forever timeline.Slot = math.MaxInt64

// Kind is "video" or "audio".
type Kind string

// The kinds of track.
const (
	Video Kind = "video"
	Audio Kind = "audio"
)

// Channel is one programme: a timeline and a ladder of tracks.
type Channel struct {
	Name       string
	Epoch      time.Time
	Segment    timeline.Ratio // seconds
	Offset     timeline.Ratio // seconds added to the source's timestamps (REaP's STS)
	First, End timeline.Slot  // its slots are [First, End); End is Forever while it runs on
	Tracks     []Track

	External bool                        // fed by other encoders; the source and the stand-in skip it
	Slate    bool                        // viewers get a slate in place of a gap
	Order    [outcome.Sites]outcome.Site // whose pictures to prefer, best first
	Distrust []Distrust
}

// Track is one rendition.
type Track struct {
	Name          string
	Kind          Kind
	Grid          timeline.Grid
	Bitrate       int64 // bits a second
	Width, Height int   // video only
}

// Distrust rules out one site's pictures for the slots [From, To).
type Distrust struct {
	Site     outcome.Site
	From, To timeline.Slot
}

// ID stands for the channel's name on the wire and on disk.
func (ch *Channel) ID() uint64 { return NameID(ch.Name) }

// NameID is the number that stands for a node's or channel's name.
func NameID(name string) uint64 { return xxh3.HashString(name) }

// Fingerprint covers everything that must be the same at every site and may never change.
// Stores keep it on disk, so its input is a released format.
func (ch *Channel) Fingerprint() uint64 {
	text := fmt.Sprintln(ch.Name, ch.Epoch.UnixNano(), ch.Segment, ch.Offset, ch.First)
	for _, t := range ch.Tracks {
		text += fmt.Sprintln(t.Name, t.Kind, t.Grid.Rate, t.Grid.Phase, t.Grid.Timescale, t.Width, t.Height)
	}
	return xxh3.HashString(text)
}

// Track returns the position of the track with that name, or -1.
func (ch *Channel) Track(name string) int {
	for i := range ch.Tracks {
		if ch.Tracks[i].Name == name {
			return i
		}
	}
	return -1
}

// Duration returns the length of a slot, to a nanosecond.
func (ch *Channel) Duration() time.Duration { return ch.Segment.Times(1) }

// TargetDuration returns the channel's HLS target duration in seconds: its longest segment on any
// track, rounded to the nearest.
func (ch *Channel) TargetDuration() int64 {
	target := int64(1)
	for i := range ch.Tracks {
		g := &ch.Tracks[i].Grid
		perFrame := g.Segment.Den * g.Rate.Den
		ticks := (g.Segment.Num*g.Rate.Num + perFrame - 1) / perFrame * g.FrameTicks
		target = max(target, (2*ticks+g.Timescale)/(2*g.Timescale))
	}
	return target
}

// Start returns when slot n starts.
func (ch *Channel) Start(n timeline.Slot) time.Time { return ch.Epoch.Add(ch.Segment.Times(n)) }

// SlotAt returns the slot that t lies in.
func (ch *Channel) SlotAt(t time.Time) timeline.Slot { return ch.Segment.Into(t.Sub(ch.Epoch)) }

// SlotFrom returns the first slot that starts at or after t.
func (ch *Channel) SlotFrom(t time.Time) timeline.Slot { return -ch.Segment.Into(ch.Epoch.Sub(t)) }

// Trusts reports whether a site's own pictures may be published in slot n.
func (ch *Channel) Trusts(site outcome.Site, n timeline.Slot) bool {
	for _, d := range ch.Distrust {
		if d.Site == site && d.From <= n && n < d.To {
			return false
		}
	}
	return true
}

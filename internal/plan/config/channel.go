package config

import (
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Forever is the end of a range of slots that has none.
const Forever timeline.Slot = math.MaxInt64

// Kind is "video", "audio" or "text".
type Kind string

// The kinds of track.
const (
	Video Kind = "video"
	Audio Kind = "audio"
	Text  Kind = "text" // subtitles
)

// Channel is one programme: a timeline and a ladder of tracks.
type Channel struct {
	Name       string
	Epoch      time.Time
	Segment    timeline.Ratio // seconds in a slot: a segment, or with Parts one of those
	Parts      int64          // slots in a segment; 0 for a channel with no parts
	OfParts    bool           // it is what Joined has made of a channel with parts
	Offset     timeline.Ratio // seconds added to the source's timestamps (REaP's STS)
	First, End timeline.Slot  // its slots are [First, End); End is Forever while it runs on
	Tracks     []Track        // those that it opens with, and then those that Changes add
	Changes    []Change       // in order
	Rebooked   int64          // sets it apart from bookings that were alike but for the tracks that Changes add

	FormatChanges []FormatChange // in order; see FormatAt

	Feed *Feed // nil unless its encoders read MPEG-TS; it is then External too

	Group   string // the group that it starts in
	Moves   []Move // in order
	Pinning Pinning
	// Encoders labels the group whose encoders cut it, at the sites where that has any. It is "" for Group's.
	Encoders string

	External bool                        // fed by other encoders; the source and the synthetic encoder skip it
	Slate    bool                        // as it opens, viewers get a slate in place of a gap; see SlateIn
	Order    [outcome.Sites]outcome.Site // whose pictures to prefer, best first; zero leaves it to Preference
	Distrust []Distrust
	Priority int // under overload, channels with a higher one stay on time

	// LeavesEpoch says that its keys leave the epoch to the cluster. In a file, Epoch is then 1970 whatever the plan has.
	LeavesEpoch bool

	EncoderWaits
	Pictures
	Triggers

	Protect   Protection
	Blackouts []Blackout

	Archived         bool          // it has ended and left the stores, and End is the slot that was decided
	Deleted          bool          // it has also left the plan, so its recording only expires
	ArchiveRetention time.Duration // in place of every region's; 0 leaves it to them
	Holds            []Hold

	// These come from the control log, and are no part of a file.
	Creation       Creation
	Cues           []Cue
	BlackoutStarts []BlackoutStart
	Aired          Aired
	// BlackoutsEdition is that of the plan which last changed Blackouts, or 0 if they are those that the channel was created with.
	// Earlier plans may have had the same ones, with others between.
	BlackoutsEdition uint64
	Assigned         Assignments
	// Ahead is how far the voters have found its source to be ahead of the hosts' clocks, and is negative for a late one; see TimeAt.
	Ahead time.Duration
	// Gate is the cluster's, in a node's share.
	Gate Gate
	// OtherEncoders has, in a node's share, the groups but its own whose encoders have it in theirs. It is only for MayBeUnrecorded.
	OtherEncoders []string
}

// MaxPriority bounds a channel's priority, both above and below zero.
const MaxPriority = 1_000_000

// Track is one rendition.
type Track struct {
	Name          string
	Kind          Kind
	Grid          timeline.Grid
	Bitrate       int64         // bits a second, as it starts; see Channel.BitrateAt
	Width, Height int           // video only
	Codec         string        // text only: WebVTT or IMSC
	Format        Format        // as it starts; see Channel.FormatAt
	PID           uint16        // the feed's stream that it takes, or 0 to go by its Description
	Wait          time.Duration // text only, and 0 if it is not declared; see TextWait
	// From and Until are where a Change starts and ends it, or else 0; see Channel.Span.
	From, Until timeline.Slot
	Description
	Encoding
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

// Fingerprint covers everything that must be the same at every site and may never change once the channel
// has started. Tracks that are added later are not part of it.
// Stores keep it on disk, so its input is a released format.
func (ch *Channel) Fingerprint() uint64 {
	text := fmt.Sprintln(ch.Name, ch.Epoch.UnixNano(), ch.Segment, ch.Offset, ch.First)
	if ch.HasParts() {
		text += fmt.Sprintln(ch.Parts)
	}
	if ch.Protected() {
		text += fmt.Sprintln("protect", ch.Protect.Keys, int64(ch.Protect.Rotate))
	}
	if ch.Rebooked != 0 {
		text += fmt.Sprintln("rebooked", ch.Rebooked)
	}
	for _, t := range ch.Tracks {
		if t.From != 0 {
			break
		}
		text += fmt.Sprintln(t.Name, t.Kind, t.Grid.Rate, t.Grid.Phase, t.Grid.Timescale, t.Width, t.Height) + t.Codec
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
// track that it opens with, rounded to the nearest. HLS lets it never change.
func (ch *Channel) TargetDuration() int64 {
	if ch.HasParts() {
		return ch.Joined().TargetDuration()
	}
	target := int64(1)
	for i := range ch.Tracks {
		if t := &ch.Tracks[i]; t.From == 0 {
			target = max(target, t.targetDuration())
		}
	}
	return target
}

func (t *Track) targetDuration() int64 {
	return (2*t.mostTicks() + t.Grid.Timescale) / (2 * t.Grid.Timescale)
}

// mostTicks returns the length of the track's longest slot.
func (t *Track) mostTicks() int64 {
	g := &t.Grid
	perFrame := g.Segment.Den * g.Rate.Den
	return (g.Segment.Num*g.Rate.Num + perFrame - 1) / perFrame * g.FrameTicks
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

// NextTrustChange returns the first slot after n at which trust in a site may change, or Forever.
func (ch *Channel) NextTrustChange(site outcome.Site, n timeline.Slot) timeline.Slot {
	next := Forever
	for _, d := range ch.Distrust {
		for _, edge := range [...]timeline.Slot{d.From, d.To} {
			if d.Site == site && edge > n {
				next = min(next, edge)
			}
		}
	}
	return next
}

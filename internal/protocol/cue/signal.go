// Package cue turns the SCTE-35 that sites hear into the ad breaks that are decided with a channel's slots.
//
// A Signal is one section as it was heard. A store keeps all that any site has heard on a Board, and from
// that works out the Breaks to propose with a slot. Only what is decided reaches a manifest.
// Everything here is pure, and every time is since the channel's epoch.
package cue

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// MaxSignals is how many signals of a channel are kept or sent at once.
const MaxSignals = 64

// Reach is how far from the source's time a store takes a splice, unless its slot is undecided.
// It keeps signals for as long after their breaks are decided.
const Reach = time.Hour

// repeatsWithin is how far apart two hearings of the same bytes may put the splice, and be one signal.
// They differ only for a section with no time of its own.
const repeatsWithin = 5 * time.Second

// sameSpliceWithin allows for sites whose feeds were stamped anew, or whose encoders moved a splice to a frame.
const sameSpliceWithin = time.Second

// Signal is a section that starts, ends or cancels a break, or is a message.
type Signal struct {
	Section string
	At      time.Duration // the splice
	Sent    time.Duration // when it was heard, by the source's clock
	Lasts   time.Duration // what its carrier gave as a duration, for a section that gives none; or 0
	Source  Source
	// Decision is the number of the voters' decision by whose anchors it was placed. A later one may move its picture.
	Decision uint64
	Order    uint32 // among those that one fragment carries
	// Withdrawn is 0, or when its input was given another programme. The splice that it announced is then void.
	Withdrawn time.Duration
	// Ends has an entry for each of the section's scte35.Section.Durations. That is 0, or where a later anchor has put the picture
	// at which a break of that duration runs out.
	Ends [MaxBreaks]time.Duration
}

// Source is the input of a feed that a signal came in. It is 0 for any other, such as an outside encoder's or an operator's.
type Source uint8

// SourceOf returns an input's.
func SourceOf(input anchor.Input) Source { return Source(input) + 1 }

// bearsOn reports whether signals from the two are about the same events. Each input has events of its own.
func (s Source) bearsOn(other Source) bool { return s == other || s == 0 || other == 0 }

// FromSection reads a section that arrives now, in a stream whose timestamps are offset behind the channel's time.
// The Signal is zero if the section only keeps its stream alive.
func FromSection(section []byte, offset, now time.Duration) (Signal, error) {
	parsed, err := scte35.Parse(section)
	if len(parsed.Actions) == 0 {
		return Signal{}, err
	}
	s := Signal{Section: string(section), At: now, Sent: now}
	if parsed.Timed {
		s.At = parsed.Time.Unwrap(now-offset) + offset
	}
	return s, nil
}

// IsZero reports whether s says nothing.
func (s Signal) IsZero() bool { return s.Section == "" }

// repeats reports whether two signals say the same.
func (s Signal) repeats(other Signal) bool {
	return s.Section == other.Section && s.Source == other.Source && (s.At-other.At).Abs() < repeatsWithin
}

// Is reports whether one of two signals can stand for both. When a cue was repeated matters, since it may have been
// cancelled in between. Nothing undoes a message.
func (s Signal) Is(other Signal) bool {
	return s == other || s.repeats(other) && s.Decision == other.Decision && s.Withdrawn == other.Withdrawn && s.IsMessage()
}

// CodeSignals codes a list of signals.
func CodeSignals(c *codec.Coder, all *[]Signal) {
	codec.Slice(c, all, MaxSignals, func(c *codec.Coder, s *Signal) {
		defer c.EndFrame(c.BeginFrame())
		codec.Bytes(c, &s.Section)
		codec.Int(c, &s.At)
		codec.Int(c, &s.Sent)
		codec.Int(c, &s.Lasts)
		if c.Later() && (c.Reading() || s.Source != 0 || s.Order != 0) {
			codec.Uint(c, &s.Source)
			codec.Uint(c, &s.Decision)
			codec.Uint(c, &s.Order)
			codec.Int(c, &s.Withdrawn)
			for i := range s.Ends {
				if c.Later() && (c.Reading() || slices.Max(s.Ends[i:]) != 0) {
					codec.Int(c, &s.Ends[i])
				}
			}
		}
	})
	if c.Reading() && len(*all) == 0 {
		*all = nil
	}
}

// Ticks returns the count of 90 kHz ticks that is nearest to a time.
func Ticks(t time.Duration) int64 {
	const second = int64(time.Second)
	return int64(t)/second*timeline.PTSRate + (int64(t)%second*timeline.PTSRate+second/2)/second
}

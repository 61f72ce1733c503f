package cue

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/scte35"
	"lockstep/internal/outcome"
)

const (
	// MaxBreaks is how many breaks may touch one slot. They nest: a break may hold ads and opportunities.
	MaxBreaks = 8
	// Longest is when a break ends that nothing has ended sooner.
	Longest = 4 * time.Hour
)

// Break is an ad break, as a slot's outcome has it. Every slot from the one that holds Opens to the one that holds
// Closes repeats it, so a manifest needs no slot outside its window.
type Break struct {
	Event   uint32
	Type    uint8 // as in scte35.Action
	Start   time.Duration
	Planned time.Duration // 0 if no duration was given
	Out     string        // the section that started it
	// Opens is where manifests mark its start. That is Start, unless that slot was decided before the signal came.
	Opens time.Duration

	// These are zero before the break's last slot, or the range of gaps that holds it.
	End    time.Duration
	In     string        // the section that ended it; empty if its time ran out
	Closes time.Duration // is to End as Opens is to Start

	Nesting   Nesting
	announced bool // see announce.go
}

// Closed reports whether the break's end is known.
func (b Break) Closed() bool { return b.Closes != 0 }

// Touches reports whether the slots in [from, to) have the break.
func (b Break) Touches(from, to time.Duration) bool {
	return b.Opens < to && (!b.Closed() || b.Closes >= from)
}

// runsAt reports whether the break goes on into the slot that starts then.
func (b Break) runsAt(start time.Duration) bool { return b.Touches(start, start) }

// ID names the break in manifests. Sources reuse event ids, so it is a hash of all that is said of the start:
// whatever sites have heard, one ID cannot come to stand for two things.
func (b Break) ID() uint32 {
	const positive = 1<<31 - 1 // some players keep it in a signed integer
	return uint32(xxh3.Hash(fmt.Appendf(nil, "%d %d %d %d %s", b.Event, b.Type, b.Start, b.Planned, b.Out))) & positive
}

// Is reports whether two slots' breaks are the same one.
func (b Break) Is(other Break) bool {
	return b.Event == other.Event && b.Type == other.Type && b.Start == other.Start && b.Planned == other.Planned && b.Out == other.Out
}

// number returns the scte35.Action.Number with which the break was started.
func (b Break) number() uint8 {
	parsed, _ := scte35.Parse([]byte(b.Out))
	for _, a := range parsed.Actions {
		if a.Verb == scte35.Out && a.Event == b.Event && a.Type == b.Type {
			return a.Number
		}
	}
	return 0
}

// end returns when the break ends, as far as is known.
func (b Break) end() time.Duration {
	if b.IsMessage() {
		return b.Start + messageLasts
	}
	return cmp.Or(b.End, b.Start+min(cmp.Or(b.Planned, Longest), Longest))
}

// endless reports whether only Longest would end the break.
func (b Break) endless() bool { return b.Planned == 0 && b.End == 0 }

func (b Break) open() Break {
	b.End, b.In, b.Closes = 0, "", 0
	return b
}

func codeBreaks(c *codec.Coder, all *[]Break) {
	codec.Slice(c, all, MaxBreaks, func(c *codec.Coder, b *Break) {
		defer c.EndFrame(c.BeginFrame())
		codec.Uint(c, &b.Event)
		codec.Uint(c, &b.Type)
		codec.Int(c, &b.Start)
		codec.Int(c, &b.Planned)
		codec.Bytes(c, &b.Out)
		codec.Int(c, &b.Opens)
		codec.Int(c, &b.End)
		codec.Bytes(c, &b.In)
		codec.Int(c, &b.Closes)
		if !c.Later() || !c.Reading() && !b.announced && b.Nesting == Unstated {
			return
		}
		if codec.Bool(c, &b.announced); c.Reading() && c.More() || b.Nesting != Unstated {
			codec.Uint(c, &b.Nesting)
		}
	})
}

// Pack returns the first MaxBreaks of some breaks in the form that is decided, and the newest messages that fit beside them.
func Pack(all []Break) outcome.Cues {
	if len(all) == 0 {
		return outcome.Cues{}
	}
	var c codec.Coder
	for len(all) > MaxBreaks && slices.ContainsFunc(all, Break.IsMessage) {
		i := slices.IndexFunc(all, Break.IsMessage)
		all = slices.Concat(all[:i], all[i+1:])
	}
	all = all[:min(len(all), MaxBreaks)]
	codeBreaks(&c, &all)
	return outcome.CuesOf(string(c.Buf))
}

// Unpack is the inverse of Pack. Cues that cannot be read have no breaks, in every region alike.
func Unpack(cues outcome.Cues) []Break {
	return slices.DeleteFunc(decode(cues), func(b Break) bool { return b.announced })
}

func decode(cues outcome.Cues) []Break {
	if cues.IsZero() {
		return nil
	}
	var all []Break
	c := codec.Reader([]byte(cues.Coded()))
	if codeBreaks(c, &all); c.Err() != nil {
		return nil
	}
	return all
}

// Merge returns the breaks of two slots together, each with its end if either has that, and what the later announces.
func Merge(earlier, later outcome.Cues) outcome.Cues {
	if earlier == later {
		return earlier
	}
	return withAnnounced(Pack(merged(Unpack(earlier), Unpack(later))), Announced(later))
}

func merged(all, more []Break) []Break {
next:
	for _, b := range more {
		for i, known := range all {
			if known.Is(b) {
				if !known.Closed() {
					all[i].End, all[i].In, all[i].Closes = b.End, b.In, b.Closes
				}
				continue next
			}
		}
		all = append(all, b)
	}
	return all
}

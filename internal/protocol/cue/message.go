package cue

import (
	"slices"
	"time"

	"lockstep/internal/media/scte35"
)

// A message is a section that is about no break, such as a programme's start. It is decided as a Break of the type scte35.Message,
// which manifests pass on and give no meaning. Wherever room is short, messages make way for breaks.

// messageLasts is how long after it is due a message stays in outcomes, so that one which comes just after its slot is still listed.
const messageLasts = 6 * time.Second

// IsMessage reports whether b stands for a message.
func (b Break) IsMessage() bool { return b.Type == scte35.Message }

// IsMessage reports whether s is a message and no more.
func (s Signal) IsMessage() bool {
	parsed, _ := scte35.Parse([]byte(s.Section))
	return heard{parsed: parsed}.isMessage()
}

func (h heard) isMessage() bool {
	return len(h.parsed.Actions) == 1 && h.parsed.Actions[0].Verb == scte35.Pass
}

// pass adds a message, unless an earlier hearing of it is there.
func (b *Board) pass(s step) {
	repeats := func(known Break) bool {
		return known.Out == s.Section && (known.Start-s.At).Abs() < repeatsWithin && !b.onlyRecalled(known)
	}
	if !slices.ContainsFunc(b.breaks, repeats) {
		b.breaks = append(b.breaks, Break{Event: s.Event, Type: scte35.Message, Start: s.At, Out: s.Section})
	}
}

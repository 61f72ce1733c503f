package uploader

import (
	"slices"
	"time"

	"lockstep/internal/protocol/cue"
)

// signalLingers is how long a signal is still stated after it is due, and after a store that was away has caught up.
const signalLingers = 10 * time.Second

// Cue takes a whole SCTE-35 section that has just arrived, in a stream whose timestamps are offset behind the
// channel's time. Every progress report then repeats it until it is past.
func (ch *Channel) Cue(section []byte, offset time.Duration) error {
	s, err := cue.FromSection(section, offset, ch.sourceNow)
	if n := len(ch.signals); n > 0 && (s.Sent-ch.signals[n-1].Sent).Abs() < signalLingers {
		s.Sent = max(s.Sent, ch.signals[n-1].Sent+1) // their order is what counts, though the clock may stand still or step back
	}
	if !s.IsZero() && ch.timed {
		ch.Signal(s)
	}
	return err
}

// Signal does the same for one that the caller has placed.
func (ch *Channel) Signal(s cue.Signal) {
	if !ch.hasJustStated(s) {
		ch.SignalEvenIfRepeated(s)
	}
}

// SignalEvenIfRepeated is for one that may undo a cue which the caller has heard, and has yet to place.
func (ch *Channel) SignalEvenIfRepeated(s cue.Signal) {
	if !slices.ContainsFunc(ch.signals, s.Is) {
		ch.signals = cue.Trimmed(append(ch.signals, s))
		ch.noteSplices(s)
	}
}

// hasJustStated reports whether a signal is its source's last again, and soon after. Stores save each repeat that they are told of.
func (ch *Channel) hasJustStated(s cue.Signal) bool {
	const soon = 2 * time.Second
	for _, last := range slices.Backward(ch.signals) {
		if last.Source == s.Source {
			return last.Section == s.Section && last.Decision == s.Decision && s.Sent > last.Sent && s.Sent-last.Sent < soon
		}
	}
	return false
}

// dueSignals returns the signals for a progress report. They outlast their slots' media, since a break may still be running when the stores return.
func (ch *Channel) dueSignals() (onAir, standby []cue.Signal) {
	if slices.ContainsFunc(ch.tracks, func(t *Track) bool { return len(t.parcels) > 0 && ch.classOf(t.parcels[0].slot) != live }) {
		ch.backlogAt = ch.sourceNow
	}
	ch.signals = cue.Unexpired(ch.signals, func(s cue.Signal) bool {
		due := max(s.At, s.Sent, slices.Max(s.Ends[:]))
		return ch.sourceNow > min(max(due, ch.backlogAt), due+cue.Longest)+signalLingers && !ch.hasSavedMediaAfter(s)
	})
	for _, s := range ch.signals {
		if ch.isOnAir(s) {
			onAir = append(onAir, s)
		} else {
			standby = append(standby, s)
		}
	}
	return onAir, standby
}

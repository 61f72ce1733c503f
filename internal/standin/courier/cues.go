package courier

import (
	"slices"
	"time"

	"lockstep/internal/cluster/cue"
)

// signalLingers is how long after it is due a signal is still stated, for a store that was away.
const signalLingers = 10 * time.Second

// Cue takes a whole SCTE-35 section that has just arrived, in a stream whose timestamps are offset behind the
// channel's time. Every statement then repeats it until it is past.
func (ch *Channel) Cue(section []byte, offset time.Duration) error {
	s, err := cue.FromSection(section, offset, ch.sourceNow)
	if !s.IsZero() && ch.timed && !slices.ContainsFunc(ch.signals, s.Repeats) {
		ch.signals = append(ch.signals[max(0, len(ch.signals)+1-cue.MaxSignals):], s)
	}
	return err
}

// dueSignals returns the signals for a statement.
func (ch *Channel) dueSignals() []cue.Signal {
	ch.signals = slices.DeleteFunc(ch.signals, func(s cue.Signal) bool { return ch.sourceNow > max(s.At, s.Sent)+signalLingers })
	return append([]cue.Signal(nil), ch.signals...)
}

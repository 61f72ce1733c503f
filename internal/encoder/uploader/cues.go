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
	if !s.IsZero() && ch.timed && !slices.ContainsFunc(ch.signals, s.Repeats) {
		ch.signals = cue.Newest(append(ch.signals, s), cue.MaxSignals)
	}
	return err
}

// dueSignals returns the signals for a progress report. One is kept for as long as its slot's media may be.
func (ch *Channel) dueSignals() []cue.Signal {
	if slices.ContainsFunc(ch.tracks, func(t *Track) bool { return len(t.parcels) > 0 && ch.classOf(t.parcels[0].slot) != live }) {
		ch.backlogAt = ch.sourceNow
	}
	ch.signals = slices.DeleteFunc(ch.signals, func(s cue.Signal) bool {
		due := max(s.At, s.Sent)
		return ch.sourceNow > min(max(due, ch.backlogAt), due+ch.cfg.Segment.Times(ch.keep()))+signalLingers
	})
	return append([]cue.Signal(nil), ch.signals...)
}

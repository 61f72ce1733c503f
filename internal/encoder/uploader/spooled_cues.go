package uploader

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/protocol/cue"
)

// While a channel has media in the spool, its signals are there too, or a restart would bring that media without its breaks.
// They are slot 0 of a track whose name no real one can have: first those on air, then those of the standby input.
const cuesTrack = ".cues"

// spooledCues is a channel's.
type spooledCues struct {
	saved []cue.Signal
	// wasOnAir has those of an earlier process. This one may not know which input was active then.
	wasOnAir map[cue.Signal]bool
}

func (ch *Channel) isOnAir(s cue.Signal) bool {
	if was, known := ch.spooledCues.wasOnAir[s]; known {
		return was
	}
	return ch.OnAir == nil || ch.OnAir(s)
}

// hasSavedMediaAfter reports whether the spool has a slot that a signal's break may reach.
func (ch *Channel) hasSavedMediaAfter(s cue.Signal) bool {
	from, to := ch.cfg.Segment.Into(s.At), ch.cfg.Segment.Into(s.At+cue.Longest)+1
	return slices.ContainsFunc(ch.tracks, func(t *Track) bool { return t.spooled.saved.Overlaps(from, to) })
}

func (ch *Channel) recallCues() {
	if ch.uploader.Spool == nil {
		return
	}
	c := codec.Reader(ch.uploader.Spool.Newest(ch.spoolKey(cuesTrack)).Media)
	ch.spooledCues.wasOnAir = map[cue.Signal]bool{}
	for _, onAir := range [...]bool{true, false} {
		var some []cue.Signal
		if cue.CodeSignals(c, &some); c.Err() != nil {
			break // there is no file
		}
		for _, s := range some {
			ch.signals, ch.spooledCues.wasOnAir[s] = append(ch.signals, s), onAir
		}
	}
	ch.spooledCues.saved = slices.Clone(ch.signals)
}

func (ch *Channel) saveCues() {
	var wanted []cue.Signal
	if len(ch.signals) > 0 && slices.ContainsFunc(ch.tracks, func(t *Track) bool { return t.spooled.inUse }) {
		wanted = ch.signals
	}
	if slices.Equal(wanted, ch.spooledCues.saved) {
		return
	}
	if ch.spooledCues.saved = slices.Clone(wanted); wanted == nil {
		ch.uploader.Spool.Drop(ch.spoolKey(cuesTrack), span.Range[int64](0, 1))
		return
	}
	var c codec.Coder
	for _, onAir := range [...]bool{true, false} {
		cue.CodeSignals(&c, new(slices.DeleteFunc(slices.Clone(wanted), func(s cue.Signal) bool { return ch.isOnAir(s) != onAir })))
	}
	ch.uploader.Spool.Save(ch.spoolKey(cuesTrack), 0, func() spool.Segment { return spool.Segment{Media: c.Buf} })
}

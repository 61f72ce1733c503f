package store

import "lockstep/internal/protocol/wire"

// Stated returns the progress report that the named encoder sent.
func Stated(from string, sent wire.ProgressReport) ProgressReport {
	st := ProgressReport{From: from, Feeds: sent.Feeds, Incomplete: sent.Incomplete, OnlyHereFrom: sent.OnlyHereFrom, Signals: sent.Signals, Pending: make([][]Slots, len(sent.Pending))}
	if sent.Timed {
		st.Now = sent.Now
	}
	for track, ranges := range sent.Pending {
		for _, r := range ranges {
			st.Pending[track] = append(st.Pending[track], Slots(r))
		}
	}
	return st
}

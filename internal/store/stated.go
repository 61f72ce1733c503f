package store

import "lockstep/internal/cluster/wire"

// Stated returns the statement that the named encoder sent.
func Stated(from string, sent wire.Statement) Statement {
	st := Statement{From: from, Spoiled: sent.Spoiled, Signals: sent.Signals, Owed: make([][]Slots, len(sent.Owed))}
	if sent.Timed {
		st.Now = sent.Now
	}
	for track, ranges := range sent.Owed {
		for _, r := range ranges {
			st.Owed[track] = append(st.Owed[track], Slots(r))
		}
	}
	return st
}

package wire

// Aside is the slots for which a store that is behind asks to go last in each channel's order. They are those that end in
// [From, Until) by the plan, in Unix milliseconds. So it names the same slots to every site, whatever its clock. The zero Aside has none.
type Aside struct{ From, Until int64 }

// Covers reports whether it has the slots that end at that time.
func (a Aside) Covers(end int64) bool { return a.From <= end && end < a.Until }

// IsSet reports whether the store stands aside, or has done so in the last few seconds.
func (a Aside) IsSet() bool { return a != Aside{} }

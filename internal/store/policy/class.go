package policy

// FetchClass is a kind of fetch. Each has its own limit, so that catching up never delays the live edge.
type FetchClass uint8

// The classes, most urgent first, and how many there are.
const (
	LiveFetch    FetchClass = iota
	CatchUpFetch            // slots of the live window that a pause has left undecided
	BacklogFetch
	RepairFetch
	FetchClasses
)

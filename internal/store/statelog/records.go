package statelog

import "slices"

// Write is one batch of records for the votes log. With a Checkpoint, it replaces all earlier ones.
type Write struct {
	Records    []byte
	Checkpoint *Checkpoint

	// Draft stands for this write and all earlier ones. It replaces them, and is followed by the later ones, at the
	// next write that has Switch or a Checkpoint. No other Draft may come before that.
	Draft  *Draft
	Switch bool
}

// Draft is a Checkpoint and its snapshot, in pieces, to be written beside the log.
type Draft struct {
	Number           uint32
	Ledger, Snapshot [][]byte
	Keep             []uint32
}

// AtOnce returns the write that replaces the log with the draft.
func (d *Draft) AtOnce() Write {
	return Write{Records: slices.Concat(d.Snapshot...), Checkpoint: &Checkpoint{Number: d.Number, Ledger: slices.Concat(d.Ledger...), Keep: d.Keep}}
}

// Checkpoint moves the outcomes of the log that it replaces into a ledger file.
type Checkpoint struct {
	Number uint32
	Ledger []byte
	Keep   []uint32 // earlier ledgers that are still needed
}

// Ledger is a file of outcomes.
type Ledger struct {
	Number  uint32
	Records []byte
}

// Saved is what a disk holds. The zero Saved is an empty disk.
type Saved struct {
	Ledgers []Ledger // in order of number
	Batches [][]byte // the Records of the last checkpoint and of each Write since
	Damaged bool     // something that was once synced cannot be read
}

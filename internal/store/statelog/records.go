package statelog

// Write is one batch of records for the votes log. With a Checkpoint, it replaces all earlier ones.
type Write struct {
	Records    []byte
	Checkpoint *Checkpoint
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

package wire

// CustodyHeader has, in a store's acceptance of media, the Custody of that request's slots.
const CustodyHeader = "Lockstep-Custody"

// Custody is what has become of a slot that a site's encoder has uploaded. Of several slots, the lowest counts.
type Custody uint8

// The values of Custody.
const (
	Lacked   Custody = iota // the store has no complete copy, and would take one
	Received                // it is not known to be anywhere but on that store's disk
	Saved                   // the slot has media at two sites, or is archived
	Unneeded                // no copy from this site is of use
)

// String returns the value of CustodyHeader. The frames of a slot that is Lacked are on disk as those of any other.
func (c Custody) String() string { return [...]string{"received", "received", "saved", "unneeded"}[c] }

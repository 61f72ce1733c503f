package record

// View is a request to an output other than live: for a playlist, or else for something of one slot.
type View struct {
	Exchange
	Output   string
	Intruder bool    // it showed a wrong secret, or none
	Entries  []Entry // of a playlist
	Path     string  // under the track's folder; empty for the playlist
	Slot     int64
	Slate    bool   // Path is the slate's, and not the programme's
	Sealed   bool   // the body has the boxes of encryption
	Live     uint64 // the hash of what live gave for the same path, if it gave anything
}

// The audit's head ends draw a number as Bars vertical stripes, lowest bit first. Its low FrameBits count the
// pictures, and the rest name the head end. Black is head end 0, and the primary has a new name after each start.
const (
	Bars      = 20
	FrameBits = 16
	Backup    = 1
)

// Pictures are the numbers that a published segment of a feed shows, when it is decoded.
type Pictures struct {
	Channel, Track int32
	Slot           int64
	Numbers        []int32
	Problem        string // what the decoder complained of
}

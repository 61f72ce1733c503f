package record

import "time"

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

// The venue's camera runs whether or not it is connected, and numbers its pictures by the clock.
const (
	FrameTime = 40 * time.Millisecond
	camera    = 2 << FrameBits
)

// PictureAt is the number of the picture that the camera takes at a time. The numbers go round in 43 minutes.
func PictureAt(t time.Time) int32 {
	return camera | int32(t.UnixNano()/int64(FrameTime)%(1<<FrameBits))
}

// TakenAt is the time nearest to another at which the camera took a picture, if the number is one of its own.
func TakenAt(number int32, near time.Time) (taken time.Time, ok bool) {
	after := int16(number - PictureAt(near))
	return near.Truncate(FrameTime).Add(time.Duration(after) * FrameTime), number>>FrameBits == camera>>FrameBits
}

// Pictures are the numbers that a published segment of a feed shows, when it is decoded.
type Pictures struct {
	Channel, Track int32
	Slot           int64
	Numbers        []int32
	Problem        string // what the decoder complained of
}

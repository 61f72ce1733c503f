package uploader

import (
	"net/http"
	"strconv"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// NoAnswer is the status of an upload that broke or timed out.
const NoAnswer = 0

// Behind is the status of an upload that a store has taken, though it has more to do than it can.
const Overloaded = http.StatusAccepted

// findsFault reports whether a status blames what was sent. A timeout does not: either end may have been starved.
func findsFault(status int) bool { return status/100 == 4 && status != http.StatusRequestTimeout }

// Body is a segment's bytes so far, counted in pieces of its maker's choice, such as frames or CMAF
// chunks. It never changes, so any goroutine may read it, and its bytes need not exist until then.
type Body interface {
	Pieces() int
	// AppendChunk appends the bytes of one or more pieces, and returns the first piece after them.
	AppendChunk(dst []byte, from int) ([]byte, int)
}

// Chunks is a Body that is held as bytes.
type Chunks [][]byte

// Pieces returns the number of chunks.
func (c Chunks) Pieces() int { return len(c) }

// AppendChunk appends one chunk.
func (c Chunks) AppendChunk(dst []byte, from int) ([]byte, int) {
	return append(dst, c[from]...), from + 1
}

// Upload is one request to a store: a track's init segment, or its segment of one slot, or
// consecutive parts of one segment.
// Its exported fields never change, and its address identifies it.
type Upload struct {
	Store   string
	Channel *config.Channel
	Track   int
	Init    bool
	Slot    timeline.Slot // the first, unless Init

	track   *Track
	route   *route
	parcels []*parcel // several only in a chain
	chains  bool      // further parts of its segment may join it
	cut     bool      // but no more may, since one has been given up
	sent    int       // pieces
	size    int       // roughly, unless it is live
	class   class
	yields  bool  // it has one of the places of the lower priorities
	again   bool  // it is the track's one retry
	last    Part  // the newest that was sent
	state   State // of the newest parcel, at that part
}

// AppendPath appends the request's path.
func (u *Upload) AppendPath(dst []byte) []byte {
	track := &u.Channel.Tracks[u.Track]
	for _, s := range [...]string{"/ingest/", u.Channel.Name, "/", track.Name, "/"} {
		dst = append(dst, s...)
	}
	if u.Init {
		return append(dst, "init.mp4"...)
	}
	return append(strconv.AppendInt(dst, track.Grid.Name(u.Slot), 10), ".m4s"...)
}

// Part is the next piece of an upload's body. The first has a From of 0. Any goroutine may use it.
type Part struct {
	*Upload
	Body Body // all of it so far
	From int  // how many of its pieces earlier parts held
	Last bool
	// Plain marks the last part of one complete slot that states no evidence. A store that has no use for it need not read it.
	Plain bool
}

// Append appends the part's bytes.
func (p Part) Append(dst []byte) []byte {
	for from := p.From; from < p.Body.Pieces(); {
		dst, from = p.Body.AppendChunk(dst, from)
	}
	return dst
}

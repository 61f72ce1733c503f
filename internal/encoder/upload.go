package encoder

import (
	"strconv"

	"lockstep/internal/config"
	"lockstep/internal/feed"
	"lockstep/internal/picture"
	"lockstep/internal/timeline"
)

// NoAnswer is the status of an upload that broke or timed out.
const NoAnswer = 0

// Upload is one request to a store: a track's init segment, or its segment of one slot.
// Its exported fields never change, and its address identifies it.
type Upload struct {
	Store   string
	Channel *config.Channel
	Track   int
	Init    bool
	Slot    timeline.Slot // unless Init

	coder  *picture.Coder
	frames int // in the slot
	size   int // roughly
	track  *track
	route  *route
	cut    *cut
	lane   lane
	again  bool // it is the track's one retry
	sent   int  // frames
	ended  bool
	whole  bool // no frame is missing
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
	Tokens []feed.Token // the slot's frames so far; feed.Missing for the holes of a short copy
	From   int          // how many of them earlier parts held
	Last   bool
}

// Append appends the part's bytes.
func (p Part) Append(dst []byte) []byte {
	if p.Init {
		return append(dst, p.coder.Init()...)
	}
	return p.coder.AppendFrames(dst, p.Slot, p.From, p.Tokens[p.From:])
}

// Split returns the part's first CMAF chunk, and the rest if there is more.
func (p Part) Split() (chunk, rest Part, more bool) {
	if p.Init {
		return p, Part{}, false
	}
	end := p.coder.ChunkEnd(p.From, p.frames)
	if end >= len(p.Tokens) {
		return p, Part{}, false
	}
	return Part{p.Upload, p.Tokens[:end], p.From, false}, Part{p.Upload, p.Tokens, end, p.Last}, true
}

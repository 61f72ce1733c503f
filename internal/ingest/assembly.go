package ingest

import (
	"hash/crc32"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

const (
	// A copy may be this many times its configured size, or MinCopyLimit if that is more, so that
	// one encoder cannot take the disk from the others.
	oversize = 10
	// MinCopyLimit is the size of a segment that any track may send.
	MinCopyLimit = 8 << 20

	// reorderDepth is how many frames decoding may run ahead of presentation. A loss at the end of one
	// slot leaves a hole in the decode times of that many frames of the next.
	reorderDepth = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func usualSize(ref store.Ref) int64 {
	return ref.Channel.BitrateAt(ref.Track, ref.Slot) / 8 * ref.Channel.Duration().Milliseconds() / 1000
}

// CopyLimit returns the most bytes that a slot's copy may have.
func CopyLimit(ref store.Ref) int64 { return min(max(oversize*usualSize(ref), MinCopyLimit), MaxCopy) }

// assembly writes one copy of a slot in the channel's own form, as its samples arrive. Each chunk has
// a header of its own, which goes out before its samples have come.
//
// Any request of its run may carry it on, even from the middle of a sample. Invariant: a request adds bytes only
// after all that it repeats have proved to be the same. joins.go says which requests may try.
type assembly struct {
	ref         store.Ref
	track       *config.Track
	run         string
	flaws       outcome.Flaws // that it had from its first frame
	evidence    outcome.Evidence
	encoding    *encoding
	incarnation Incarnation
	draft       Draft // nil if the bytes are not being kept
	passed      bool  // the draft goes to another store
	refused     error // why they are not kept, if they are needed
	shared      bool  // other requests may join it
	doubted     bool  // the store was not sure of the encoding when it gave it

	contradicted bool // other bytes have come for its frames
	proof        proof

	first, wanted int64 // the slot's first frame, and how many it has
	*workspace          // of no use once the copy is over
	filled        int   // how many of its frames are whole
	size, limit   int64

	requests  int // that are feeding it
	touchedAt time.Duration
	over      bool // it takes no more bytes
}

// workspace is the larger memory of an assembly.
type workspace struct {
	frames []written // all that a header has named
	hasher outcome.Hasher
}

// written is a frame, and what has come of its bytes.
type written struct {
	frame
	got, sum uint32
}

func (a *assembly) whole() bool { return int64(a.filled) == a.wanted }

// goesBeyond reports whether a has all the whole frames of another copy, and more.
func (a *assembly) goesBeyond(other *assembly) bool {
	return a.filled > other.filled && slices.Equal(a.frames[:other.filled], other.frames[:other.filled])
}

// fit is how a chunk stands to an assembly.
type fit uint8

const (
	joins  fit = iota // it repeats the last frames, or follows them
	ahead             // frames are missing before it
	behind            // it is out of order
)

// find returns the index that a chunk's first frame has in the copy. inOrder is whether the same request
// brought the frame before it.
func (a *assembly) find(f frame, inOrder bool) (int, fit) {
	count := len(a.frames)
	if count == 0 {
		return 0, joins
	}
	index, known := slices.BinarySearchFunc(a.frames, f.decoded, func(w written, decoded int64) int { return int(w.decoded - decoded) })
	switch {
	case index > a.filled:
		return 0, ahead
	case known, index == count && f.decoded == a.frames[count-1].decoded+1:
		return index, joins
	case index < count:
		return 0, behind
	case inOrder && count <= reorderDepth && a.frames[0].shown > a.frames[0].decoded:
		return index, joins // the presentation times will tell
	}
	return 0, ahead
}

// scratch is memory for a chunk's header.
type scratch struct {
	header  []byte
	sizes   []uint32
	offsets []int32
	sync    []bool
}

// name writes the header of a chunk of frames, after any events that came with it.
func (a *assembly) name(frames []frame, events []byte, s *scratch) error {
	g, k := &a.track.Grid, a.first+int64(len(a.frames))
	isSound := a.track.Kind == config.Audio
	if s.header = s.header[:0]; len(a.frames) == 0 && a.ref.Channel.SegmentStart(a.ref.Slot) == a.ref.Slot {
		s.header = cmaf.AppendSegmentType(s.header)
	}
	if int64(len(a.frames)+len(frames)) > a.wanted {
		return refuse(ErrMisaligned, "slot %d has more than its %d frames at rate %s", a.ref.Slot, a.wanted, g.Rate)
	}
	header := cmaf.Chunk{Sequence: uint32(k + 1), DecodeTime: g.DecodeTime(k), SampleDuration: g.FrameTicks, FirstIsSync: frames[0].sync, RestAreSync: isSound}
	s.sizes, s.offsets, s.sync = s.sizes[:0], s.offsets[:0], s.sync[:0]
	var reordered, moreKeyframes bool
	for i, f := range frames {
		if f.shown < a.first {
			return refuse(ErrMisaligned, "slot %d has a picture that is presented before its start; expected closed groups of pictures", a.ref.Slot)
		}
		a.frames = append(a.frames, written{frame: f})
		offset := int32((f.shown-k-int64(i))*g.FrameTicks) + a.frames[0].lag
		s.sizes, s.offsets, s.sync = append(s.sizes, f.size), append(s.offsets, offset), append(s.sync, f.sync)
		reordered, moreKeyframes = reordered || offset != 0, moreKeyframes || i > 0 && f.sync != isSound
	}
	if header.Sizes = s.sizes; reordered {
		header.Offsets = s.offsets
	}
	if moreKeyframes {
		header.Sync = s.sync
	}
	s.header = cmaf.AppendChunkHeader(append(s.header, events...), header)
	return a.emit(s.header)
}

func (a *assembly) emit(p []byte) error {
	if a.size += int64(len(p)); a.size > a.limit {
		return refuse(ErrTooLarge, "it is over %d bytes; expected about %d, at the track's configured %d bit/s",
			a.limit, usualSize(a.ref), a.ref.Channel.BitrateAt(a.ref.Track, a.ref.Slot))
	}
	if a.needsDigest() {
		a.hasher.Add(p)
	} else {
		a.hasher.Checker.Add(p)
	}
	if a.draft != nil {
		a.check(a.draft.Write(p))
	}
	return nil
}

// needsDigest never turns true: a copy gets its draft before its first byte, or not at all.
func (a *assembly) needsDigest() bool {
	_, makesItsOwn := a.draft.(Digesting)
	return a.draft != nil && !makesItsOwn
}

func (a *assembly) value() outcome.Value {
	if a.needsDigest() {
		return a.hasher.Value()
	}
	return a.hasher.Checker.Value()
}

// check stops keeping the copy if its draft has failed.
func (a *assembly) check(err error) {
	if err != nil {
		a.refused = err
		a.closeDraft()
	}
}

func (a *assembly) closeDraft() {
	if a.draft != nil {
		a.draft.Close()
		a.draft = nil
	}
}

// judge returns the copy as it stands. One that has as many frames as its slot is complete only if they
// are presented one after another, which no decode time can show.
func (a *assembly) judge() Copy {
	c := Copy{Slot: a.ref.Slot, Verdict: Short, Frames: int64(a.filled), Wanted: a.wanted}
	if !a.whole() {
		return c
	}
	var usual [128]int64
	shown := usual[:0]
	for _, f := range a.frames {
		shown = append(shown, f.shown)
	}
	if !sortsUnbroken(shown) {
		return c
	}
	g := &a.track.Grid
	c.Verdict, c.Value, c.Flaws = Complete, a.value(), a.flaws
	c.Value.Keyframes = a.keyframes(shown[0])
	c.Evidence, c.Value.Provenance = a.evidence, a.evidence.Provenance()
	c.Init, c.Value.Init = a.encoding.published(a.ref.Channel.Gate, (shown[0]-a.first)*g.FrameTicks+int64(a.frames[0].lag))
	return c
}

// keyframes returns where a whole copy can be cut, given the first frame that it shows. That is at a keyframe which
// is presented in its place in the order of decoding, after all that are decoded before it.
func (a *assembly) keyframes(first int64) outcome.Keyframes {
	if a.track.Kind != config.Video {
		return outcome.Keyframes{}
	}
	var positions []int64
	reached := first - 1
	for i, f := range a.frames {
		isClosed := f.shown == first+int64(i) && reached < f.shown
		if i > 0 && f.sync && isClosed && len(positions) < outcome.MaxKeyframes {
			positions = append(positions, int64(i))
		}
		reached = max(reached, f.shown)
	}
	return outcome.KeyframesAt(positions...)
}

// sortsUnbroken sorts frame numbers, and reports whether each follows the one before.
func sortsUnbroken(frames []int64) bool {
	slices.Sort(frames)
	for i, k := range frames {
		if k != frames[0]+int64(i) {
			return false
		}
	}
	return true
}

// cursor is one chunk's bytes on their way into an assembly.
type cursor struct {
	*assembly
	rest    []frame // from the current one on
	index   int     // of the current one in the copy
	at, sum uint32  // what this chunk has brought of it
}

// cursorAt returns the cursor of a chunk whose first frame has that index in the copy.
func (a *assembly) cursorAt(r *chunk, index int) cursor {
	return cursor{assembly: a, rest: r.frames, index: index}
}

// write takes the chunk's next bytes. same is false if they are not those that the copy has already.
func (c *cursor) write(p, events []byte, s *scratch) (same bool, err error) {
	fresh, done := 0, 0 // p[fresh:done] is new to the copy
	for done < len(p) {
		if c.index == len(c.frames) {
			if err := c.emit(p[fresh:done]); err != nil {
				return true, err
			}
			if err := c.name(c.rest, events, s); err != nil {
				return true, err
			}
			fresh = done
		}
		w := &c.frames[c.index]
		if w.frame != c.rest[0] {
			c.contradicted = true
			return false, c.emit(p[fresh:done])
		}
		end, repeats := w.size, c.at < w.got
		if repeats {
			end = w.got
		}
		piece := p[done:min(len(p), done+int(end-c.at))]
		if c.shared {
			c.sum = crc32.Update(c.sum, castagnoli, piece)
		}
		c.at, done = c.at+uint32(len(piece)), done+len(piece)
		switch {
		case !repeats:
			w.got, w.sum = c.at, c.sum
		case c.at == w.got && c.sum != w.sum:
			c.contradicted = true
			return false, nil
		default:
			fresh = done
		}
		if c.at == w.size {
			c.rest, c.index, c.at, c.sum = c.rest[1:], c.index+1, 0, 0
			c.filled = max(c.filled, c.index)
		}
	}
	return true, c.emit(p[fresh:done])
}

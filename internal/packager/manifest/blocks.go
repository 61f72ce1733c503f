package manifest

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/base/weighted"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/deflated"
	"lockstep/internal/protocol/cue"
)

// A day's playlist has 4 MB, and changes with every slot, but only at its ends. So the entries between are rendered and compressed
// once, in blocks. The answer's bytes do not depend on which blocks were kept.

const (
	blockSlots = 512
	// blockMargin is how far from either end of a playlist an entry is the same in every one.
	blockMargin = LookBack + 2
	// What a block and its text weigh, beside the text's own bytes.
	blockBytes, blockTextBytes = 320, 160
)

// Blocks keeps the blocks of long playlists. It is safe for concurrent use.
type Blocks struct {
	named *weighted.LRU[blockName, *block]
	texts *weighted.LRU[xxh3.Uint128, *deflated.Piece] // by their hashes, since tracks with one frame rate mostly have the same
}

// NewBlocks returns a Blocks that keeps up to so many bytes.
func NewBlocks(bytes int64) *Blocks {
	return &Blocks{weighted.New[blockName, *block](bytes/6, nil), weighted.New[xxh3.Uint128, *deflated.Piece](bytes-bytes/6, nil)}
}

type blockName struct {
	playlist any
	from     timeline.Slot
	hasParts bool
}

// block is the entries of blockSlots slots, with the writer's state on either side of them.
type block struct {
	text          xxh3.Uint128
	breaks        []uint32 // the IDs of all that it could write of
	before, after blockState
}

// blockState is what a block's text takes from the entries before it.
type blockState struct {
	init           mapping
	started, ended []uint32 // those of the block's breaks
}

func (w *mediaWriter) stateFor(breaks []uint32) blockState {
	among := func(written []uint32) []uint32 {
		return slices.DeleteFunc(slices.Clone(breaks), func(id uint32) bool { return !slices.Contains(written, id) })
	}
	return blockState{w.init, among(w.breaks.started), among(w.breaks.ended)}
}

func (s blockState) equal(other blockState) bool {
	return s.init.equal(other.init) && slices.Equal(s.started, other.started) && slices.Equal(s.ended, other.ended)
}

// HasBlocks reports whether a listing's playlists are compressed in blocks. Those that 9b6c3242 may serve too keep its bytes.
func (l *Listing) HasBlocks() bool {
	return l.to()-l.from() >= 2*blockSlots && l.record(l.Rows[len(l.Rows)-1]).Accounted()
}

// Gzipped returns what Media or IFrames does, compressed. playlist is any comparable value that differs wherever the same slot could have another entry.
func (all *Blocks) Gzipped(l Listing, track int, iFrames bool, playlist any) []byte {
	if iFrames {
		l.Parts, l.iFrames = nil, true
	}
	w := newMediaWriter(l, track, false)
	settled := w.l.to() - blockMargin
	if l.Parts != nil {
		settled = min(settled, l.Parts.Channel.SegmentOf(l.Parts.Rows[0].From)-blockMargin)
	}
	n := max(w.l.from()+blockMargin, w.opening+1)
	n = min((n+blockSlots-1)/blockSlots*blockSlots, w.l.to())
	w.head()
	w.segments(w.l.from(), n)
	pieces := []*deflated.Piece{deflated.New(w.b)}
	for ; n+blockSlots <= settled; n += blockSlots {
		pieces = append(pieces, all.next(w, blockName{playlist, n, l.Parts != nil}))
	}
	w.b = w.b[:0]
	w.segments(n, w.l.to())
	w.end()
	return deflated.Gzip(append(pieces, deflated.New(w.b)))
}

// next returns the text of the block that the writer has come to, and leaves the writer after it.
func (all *Blocks) next(w *mediaWriter, name blockName) *deflated.Piece {
	from, to := name.from, name.from+blockSlots
	if b, kept := all.named.Get(name); kept && w.stateFor(b.breaks).equal(b.before) {
		if text, kept := all.texts.Get(b.text); kept {
			w.pass(b, to)
			return text
		}
	}
	b := new(block)
	for _, row := range w.rowsOf(from-1, to) { // a tail brings the date ranges of the slot before
		for _, known := range cue.Unpack(row.Cues()) {
			if id := known.ID(); !slices.Contains(b.breaks, id) {
				b.breaks = append(b.breaks, id)
			}
		}
	}
	w.b, b.before = w.b[:0], w.stateFor(b.breaks)
	w.segments(from, to)
	b.text, b.after = xxh3.Hash128(w.b), w.stateFor(b.breaks)
	text, kept := all.texts.Get(b.text)
	if !kept {
		text = deflated.New(w.b)
		all.texts.Put(b.text, text, text.Bytes()+blockTextBytes)
	}
	all.named.Put(name, b, blockBytes+20*int64(len(b.breaks)))
	return text
}

// pass leaves the writer as if it had written a block that ends before slot to.
func (w *mediaWriter) pass(b *block, to timeline.Slot) {
	w.init = b.after.init
	w.breaks.started = append(w.breaks.started, b.after.started...)
	w.breaks.ended = append(w.breaks.ended, b.after.ended...)
	w.breaks.before, w.breaks.follows = w.breaks.read(w.rowsOf(to-1, to)[0]), true
}

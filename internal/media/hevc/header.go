package hevc

import (
	"math/bits"

	"lockstep/internal/media/bitstream"
)

// The types of slice.
const sliceB, sliceP, sliceI = 0, 1, 2

// header is what the syntax of a slice's data depends on (7.3.6).
type header struct {
	kind          int
	sampleOffsets [2]bool // for luma and chroma
	lists         [2]int  // their lengths
	noSecond      bool    // a block with two vectors codes no difference for the second
	table         int     // which of initialStates
	candidates    int     // for merging
	sliceQP       int
}

// indexBits returns the size of a field that picks one of so many.
func indexBits(count int) int { return bits.Len(uint(max(count, 1) - 1)) }

// readHeader reads what a dependent segment takes from the one before.
func readHeader(r *bitstream.Reader, s *sequence, t *tools, isIDR bool) (h header) {
	r.Skip(t.extraBits)
	if h.kind = r.UpTo(sliceI); t.outputFlag {
		r.Skip(1)
	}
	used, temporal := 0, false
	if !isIDR {
		r.Skip(s.orderBits)
		used = readShortTerm(r, s) + readLongTerm(r, s)
		temporal = s.temporalVectors && r.Flag()
	}
	h.sampleOffsets = [2]bool{s.offsets && r.Flag(), s.offsets && s.chroma != 0 && r.Flag()}
	if h.kind != sliceI {
		h.readPrediction(r, s, t, used, temporal)
	}
	if h.sliceQP = t.qp + r.Signed(); t.chromaOffsets {
		r.SkipCodes(2)
	}
	deblockIsOff := t.deblockIsOff
	if t.deblockOverride && r.Flag() {
		if deblockIsOff = r.Flag(); !deblockIsOff {
			r.SkipCodes(2)
		}
	}
	if t.filtersAcross && (h.sampleOffsets[0] || h.sampleOffsets[1] || !deblockIsOff) {
		r.Skip(1)
	}
	return h
}

// readShortTerm and readLongTerm return how many pictures the slice may be predicted from.
func readShortTerm(r *bitstream.Reader, s *sequence) (used int) {
	var set []reference
	if !r.Flag() {
		set = readReferences(r, s.shortTerm, true)
	} else if i := r.Int(indexBits(len(s.shortTerm))); i < len(s.shortTerm) {
		set = s.shortTerm[i]
	}
	for _, picture := range set {
		used += count(picture.used)
	}
	return used
}

func readLongTerm(r *bitstream.Reader, s *sequence) (used int) {
	if !s.hasLongTerm {
		return 0
	}
	listed := 0
	if len(s.longTermUsed) > 0 {
		listed = r.UpTo(len(s.longTermUsed))
	}
	for i := range listed + r.UpTo(maxReferences) {
		if i >= listed {
			r.Skip(s.orderBits)
			used += r.Int(1)
		} else if which := r.Int(indexBits(len(s.longTermUsed))); which < len(s.longTermUsed) {
			used += count(s.longTermUsed[which])
		}
		r.SkipCodes(r.Int(1))
	}
	return used
}

func (h *header) readPrediction(r *bitstream.Reader, s *sequence, t *tools, used int, temporal bool) {
	lists := h.lists[:2-h.kind]
	if copy(lists, t.references[:]); r.Flag() {
		for i := range lists {
			lists[i] = 1 + r.UpTo(14)
		}
	}
	for _, length := range lists {
		if t.reordersLists && used > 1 && r.Flag() {
			r.Skip(length * indexBits(used))
		}
	}
	h.noSecond = h.kind == sliceB && r.Flag()
	swapped := t.otherContexts && r.Flag()
	h.table = 1 + count((h.kind == sliceB) != swapped)
	if temporal && lists[count(h.kind == sliceB && !r.Flag())] > 1 {
		r.SkipCodes(1)
	}
	if t.weighted[h.kind] {
		skipWeights(r, lists, s.chroma != 0)
	}
	h.candidates = 5 - r.UpTo(4)
}

// skipWeights follows 7.3.6.3.
func skipWeights(r *bitstream.Reader, lists []int, chroma bool) {
	r.SkipCodes(1 + count(chroma))
	for _, length := range lists {
		codes := 2 * bits.OnesCount(uint(r.Int(length)))
		if chroma {
			codes += 4 * bits.OnesCount(uint(r.Int(length)))
		}
		r.SkipCodes(codes)
	}
}

// endHeader passes over the rest of any segment's header, and reports whether it ends as one must.
func endHeader(r *bitstream.Reader, t *tools) bool {
	if t.tiled || t.wavefronts {
		if entries := r.UpTo(maxSide * 2); entries > 0 {
			r.Skip(entries * (1 + r.UpTo(31)))
		}
	}
	if t.longerHeaders {
		r.Skip(8 * r.UpTo(256))
	}
	return r.Align()
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

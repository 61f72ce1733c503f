package hevc

import "math/bits"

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
func readHeader(r *reader, s *sequence, t *tools, isIDR bool) (h header) {
	r.skip(t.extraBits)
	if h.kind = r.upTo(sliceI); t.outputFlag {
		r.skip(1)
	}
	used, temporal := 0, false
	if !isIDR {
		r.skip(s.orderBits)
		used = readShortTerm(r, s) + readLongTerm(r, s)
		temporal = s.temporalVectors && r.flag()
	}
	h.sampleOffsets = [2]bool{s.offsets && r.flag(), s.offsets && s.chroma != 0 && r.flag()}
	if h.kind != sliceI {
		h.readPrediction(r, s, t, used, temporal)
	}
	if h.sliceQP = t.qp + r.signed(); t.chromaOffsets {
		r.skipCodes(2)
	}
	deblockIsOff := t.deblockIsOff
	if t.deblockOverride && r.flag() {
		if deblockIsOff = r.flag(); !deblockIsOff {
			r.skipCodes(2)
		}
	}
	if t.filtersAcross && (h.sampleOffsets[0] || h.sampleOffsets[1] || !deblockIsOff) {
		r.skip(1)
	}
	return h
}

// readShortTerm and readLongTerm return how many pictures the slice may be predicted from.
func readShortTerm(r *reader, s *sequence) (used int) {
	var set []reference
	if !r.flag() {
		set = readReferences(r, s.shortTerm, true)
	} else if i := r.bits(indexBits(len(s.shortTerm))); i < len(s.shortTerm) {
		set = s.shortTerm[i]
	}
	for _, picture := range set {
		used += count(picture.used)
	}
	return used
}

func readLongTerm(r *reader, s *sequence) (used int) {
	if !s.hasLongTerm {
		return 0
	}
	listed := 0
	if len(s.longTermUsed) > 0 {
		listed = r.upTo(len(s.longTermUsed))
	}
	for i := range listed + r.upTo(maxReferences) {
		if i >= listed {
			r.skip(s.orderBits)
			used += r.bits(1)
		} else if which := r.bits(indexBits(len(s.longTermUsed))); which < len(s.longTermUsed) {
			used += count(s.longTermUsed[which])
		}
		r.skipCodes(r.bits(1))
	}
	return used
}

func (h *header) readPrediction(r *reader, s *sequence, t *tools, used int, temporal bool) {
	lists := h.lists[:2-h.kind]
	if copy(lists, t.references[:]); r.flag() {
		for i := range lists {
			lists[i] = 1 + r.upTo(14)
		}
	}
	for _, length := range lists {
		if t.reordersLists && used > 1 && r.flag() {
			r.skip(length * indexBits(used))
		}
	}
	h.noSecond = h.kind == sliceB && r.flag()
	swapped := t.otherContexts && r.flag()
	h.table = 1 + count((h.kind == sliceB) != swapped)
	if temporal && lists[count(h.kind == sliceB && !r.flag())] > 1 {
		r.skipCodes(1)
	}
	if t.weighted[h.kind] {
		skipWeights(r, lists, s.chroma != 0)
	}
	h.candidates = 5 - r.upTo(4)
}

// skipWeights follows 7.3.6.3.
func skipWeights(r *reader, lists []int, chroma bool) {
	r.skipCodes(1 + count(chroma))
	for _, length := range lists {
		codes := 2 * bits.OnesCount(uint(r.bits(length)))
		if chroma {
			codes += 4 * bits.OnesCount(uint(r.bits(length)))
		}
		r.skipCodes(codes)
	}
}

// endHeader passes over the rest of any segment's header, and reports whether it ends as one must.
func endHeader(r *reader, t *tools) bool {
	if t.tiled || t.wavefronts {
		if entries := r.upTo(maxSide * 2); entries > 0 {
			r.skip(entries * (1 + r.upTo(31)))
		}
	}
	if t.longerHeaders {
		r.skip(8 * r.upTo(256))
	}
	return r.align()
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

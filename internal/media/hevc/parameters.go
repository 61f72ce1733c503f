package hevc

import "slices"

const (
	maxSide       = 8192
	maxReferences = 16
	fullChroma    = 3 // the format 4:4:4
)

// sequence is what the syntax of slices depends on in a sequence parameter set (7.3.2.2). Sizes of blocks are logarithms.
type sequence struct {
	chroma                     int // 0 for none, 1 for 4:2:0, 2 for 4:2:2 and 3 for 4:4:4
	width, height              int
	depths                     [2]int // of luma and chroma
	orderBits                  int
	minBlock, treeBlock        int
	minTransform, maxTransform int
	interDepth, intraDepth     int
	asymmetric, offsets        bool
	pcm                        bool
	pcmDepths                  [2]int
	minPCM, maxPCM             int
	shortTerm                  [][]reference
	hasLongTerm                bool
	longTermUsed               []bool
	temporalVectors            bool
}

// columns and rows count coding tree blocks.
func (s *sequence) columns() int { return (s.width-1)>>s.treeBlock + 1 }
func (s *sequence) rows() int    { return (s.height-1)>>s.treeBlock + 1 }

// readSequence returns nil for one that is damaged, or that may have tools that change the syntax of slices.
func readSequence(r *reader) (id int, s *sequence) {
	const rangeExtensions = 4 // the last of the plain profiles; it has such tools only in 4:4:4
	r.skip(4)
	subLayers := r.bits(3)
	r.skip(4)
	profile := r.bits(5)
	skipLevels(r, subLayers)
	id, s = r.upTo(15), &sequence{}
	if s.chroma = r.upTo(fullChroma); s.chroma == fullChroma && r.flag() {
		return id, nil // its planes are coded apart
	}
	s.width, s.height = r.upTo(maxSide), r.upTo(maxSide)
	r.skipCodes(4 * r.bits(1))
	s.depths, s.orderBits = [2]int{8 + r.upTo(4), 8 + r.upTo(4)}, 4+r.upTo(12)
	r.skipCodes(3 * (1 + subLayers*r.bits(1)))
	s.minBlock = 3 + r.upTo(3)
	s.treeBlock = s.minBlock + r.upTo(6-s.minBlock)
	s.minTransform = 2 + r.upTo(s.minBlock-3)
	s.maxTransform = s.minTransform + r.upTo(5-s.minTransform)
	s.interDepth, s.intraDepth = r.upTo(4), r.upTo(4)
	if scaled := r.flag(); scaled && r.flag() {
		skipScalingLists(r)
	}
	s.asymmetric, s.offsets = r.flag(), r.flag()
	if s.pcm = r.flag(); s.pcm {
		s.pcmDepths, s.minPCM = [2]int{1 + r.bits(4), 1 + r.bits(4)}, 3+r.upTo(2)
		s.maxPCM = s.minPCM + r.upTo(2)
		r.skip(1)
	}
	for range r.upTo(64) {
		s.shortTerm = append(s.shortTerm, readReferences(r, s.shortTerm, false))
	}
	if s.hasLongTerm = r.flag(); s.hasLongTerm {
		for range r.upTo(32) {
			r.skip(s.orderBits)
			s.longTermUsed = append(s.longTermUsed, r.flag())
		}
	}
	if s.temporalVectors = r.flag(); s.chroma == fullChroma && !endsPlainly(r, subLayers) {
		return id, nil
	}
	if r.spoiled || profile > rangeExtensions || s.width == 0 || s.height == 0 || (s.width|s.height)&(1<<s.minBlock-1) != 0 {
		return id, nil
	}
	return id, s
}

// skipLevels passes over what follows the profile's number (7.3.3).
func skipLevels(r *reader, subLayers int) {
	const profileBits, levelBits = 88, 8
	r.skip(profileBits - 8 + levelBits)
	more := 0
	for range subLayers {
		more += profileBits*r.bits(1) + levelBits*r.bits(1)
	}
	if subLayers > 0 {
		r.skip(2*(8-subLayers) + more)
	}
}

// skipScalingLists follows 7.3.4.
func skipScalingLists(r *reader) {
	for _, size := range []struct{ lists, codes int }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.lists {
			if r.flag() {
				r.skipCodes(size.codes)
			} else {
				r.skipCodes(1)
			}
		}
	}
}

// reference is a picture that is kept, by its distance in the order of showing.
type reference struct {
	distance int
	used     bool
}

// readReferences reads a short-term set (7.3.7). Earlier pictures come first, and the nearest first on each side.
func readReferences(r *reader, earlier [][]reference, inSlice bool) (set []reference) {
	if len(earlier) == 0 || !r.flag() {
		counts := [2]int{r.upTo(maxReferences), r.upTo(maxReferences)}
		for side, sign := range []int{-1, 1} {
			distance := 0
			for range counts[side] {
				distance += sign * (1 + r.upTo(1<<15))
				set = append(set, reference{distance, r.flag()})
			}
		}
		return set
	}
	like := len(earlier) - 1
	if inSlice {
		like -= r.upTo(like)
	}
	shift := (1 - 2*r.bits(1)) * (1 + r.upTo(1<<15))
	for _, old := range append(slices.Clone(earlier[like]), reference{}) {
		if used := r.flag(); (used || r.flag()) && old.distance+shift != 0 {
			set = append(set, reference{old.distance + shift, used})
		}
	}
	slices.SortFunc(set, func(a, b reference) int {
		if a.distance < 0 && b.distance < 0 {
			return b.distance - a.distance
		}
		return a.distance - b.distance
	})
	return set
}

// tools is the same of a picture parameter set (7.3.2.3).
type tools struct {
	sequenceID                    int
	dependentSlices, outputFlag   bool
	extraBits                     int
	signHiding, otherContexts     bool
	references                    [2]int
	qp                            int
	transformSkip, qpDeltas       bool
	qpDepth                       int
	chromaOffsets                 bool
	weighted                      [2]bool // for B and P slices
	lossless, tiled, wavefronts   bool
	tiles                         [2]int   // across and down
	tileSizes                     [2][]int // of all but the last, or none if they are even
	filtersAcross                 bool
	deblockOverride, deblockIsOff bool
	reordersLists, longerHeaders  bool
}

// readTools returns nil for one that is damaged or has an extension.
func readTools(r *reader) (id int, t *tools) {
	id, t = r.upTo(63), &tools{sequenceID: r.upTo(15), tiles: [2]int{1, 1}}
	t.dependentSlices, t.outputFlag, t.extraBits, t.signHiding, t.otherContexts = r.flag(), r.flag(), r.bits(3), r.flag(), r.flag()
	t.references, t.qp = [2]int{1 + r.upTo(14), 1 + r.upTo(14)}, 26+r.signed()
	r.skip(1)
	if t.transformSkip, t.qpDeltas = r.flag(), r.flag(); t.qpDeltas {
		t.qpDepth = r.upTo(3)
	}
	r.skipCodes(2)
	t.chromaOffsets, t.weighted[sliceP], t.weighted[sliceB] = r.flag(), r.flag(), r.flag()
	if t.lossless, t.tiled, t.wavefronts = r.flag(), r.flag(), r.flag(); t.tiled {
		t.tiles = [2]int{1 + r.upTo(19), 1 + r.upTo(21)}
		if even := r.flag(); !even {
			for axis, count := range t.tiles {
				for range count - 1 {
					t.tileSizes[axis] = append(t.tileSizes[axis], 1+r.upTo(maxSide))
				}
			}
		}
		r.skip(1)
	}
	if t.filtersAcross = r.flag(); r.flag() {
		if t.deblockOverride, t.deblockIsOff = r.flag(), r.flag(); !t.deblockIsOff {
			r.skipCodes(2)
		}
	}
	if r.flag() {
		skipScalingLists(r)
	}
	t.reordersLists = r.flag()
	r.skipCodes(1)
	t.longerHeaders = r.flag()
	if extended := r.flag() && r.bits(8) != 0; extended || r.spoiled {
		return id, nil
	}
	return id, t
}

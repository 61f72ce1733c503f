package hevc

import (
	"slices"

	"lockstep/internal/media/bitstream"
)

const (
	maxSide       = 8192
	maxReferences = 16
	fullChroma    = 3 // the format 4:4:4
)

// sequence is what the syntax of slices depends on in a sequence parameter set (7.3.2.2). Sizes of blocks are logarithms.
type sequence struct {
	profile, subLayers         int
	planesApart                bool
	cropped                    [2]int
	reordered                  int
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
func readSequence(r *bitstream.Reader) (id int, s *sequence) {
	const rangeExtensions = 4 // the last of the plain profiles; it has such tools only in 4:4:4
	id, s = readCore(r)
	if s.chroma == fullChroma && (s.planesApart || !endsPlainly(r, s.subLayers)) {
		return id, nil
	}
	isTiled := s.width > 0 && s.height > 0 && (s.width|s.height)&(1<<s.minBlock-1) == 0
	if r.Failed() || s.profile > rangeExtensions || !isTiled || max(s.depths[0], s.depths[1]) > 12 {
		return id, nil
	}
	return id, s
}

// readCore reads a sequence parameter set up to its usability information.
func readCore(r *bitstream.Reader) (id int, s *sequence) {
	s = &sequence{}
	r.Skip(4)
	s.subLayers = r.Int(3)
	r.Skip(4)
	s.profile = r.Int(5)
	skipLevels(r, s.subLayers)
	id, s.chroma = r.UpTo(15), r.UpTo(fullChroma)
	s.planesApart = s.chroma == fullChroma && r.Flag()
	s.width, s.height = r.UpTo(maxSide), r.UpTo(maxSide)
	s.cropped = readCropping(r, s.chroma)
	s.depths, s.orderBits = [2]int{8 + r.UpTo(8), 8 + r.UpTo(8)}, 4+r.UpTo(12)
	for range 1 + s.subLayers*r.Int(1) {
		r.SkipCodes(1)
		s.reordered = max(s.reordered, r.UpTo(maxReferences))
		r.SkipCodes(1)
	}
	s.minBlock = 3 + r.UpTo(3)
	s.treeBlock = s.minBlock + r.UpTo(6-s.minBlock)
	s.minTransform = 2 + r.UpTo(s.minBlock-3)
	s.maxTransform = s.minTransform + r.UpTo(5-s.minTransform)
	s.interDepth, s.intraDepth = r.UpTo(4), r.UpTo(4)
	if scaled := r.Flag(); scaled && r.Flag() {
		skipScalingLists(r)
	}
	s.asymmetric, s.offsets = r.Flag(), r.Flag()
	if s.pcm = r.Flag(); s.pcm {
		s.pcmDepths, s.minPCM = [2]int{1 + r.Int(4), 1 + r.Int(4)}, 3+r.UpTo(2)
		s.maxPCM = s.minPCM + r.UpTo(2)
		r.Skip(1)
	}
	for range r.UpTo(64) {
		s.shortTerm = append(s.shortTerm, readReferences(r, s.shortTerm, false))
	}
	if s.hasLongTerm = r.Flag(); s.hasLongTerm {
		for range r.UpTo(32) {
			r.Skip(s.orderBits)
			s.longTermUsed = append(s.longTermUsed, r.Flag())
		}
	}
	s.temporalVectors = r.Flag()
	return id, s
}

// skipLevels passes over what follows the profile's number (7.3.3).
func skipLevels(r *bitstream.Reader, subLayers int) {
	const profileBits, levelBits = 88, 8
	r.Skip(profileBits - 8 + levelBits)
	more := 0
	for range subLayers {
		more += profileBits*r.Int(1) + levelBits*r.Int(1)
	}
	if subLayers > 0 {
		r.Skip(2*(8-subLayers) + more)
	}
}

// skipScalingLists follows 7.3.4.
func skipScalingLists(r *bitstream.Reader) {
	for _, size := range []struct{ lists, codes int }{{6, 16}, {6, 64}, {6, 65}, {2, 65}} {
		for range size.lists {
			if r.Flag() {
				r.SkipCodes(size.codes)
			} else {
				r.SkipCodes(1)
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
func readReferences(r *bitstream.Reader, earlier [][]reference, inSlice bool) (set []reference) {
	if len(earlier) == 0 || !r.Flag() {
		counts := [2]int{r.UpTo(maxReferences), r.UpTo(maxReferences)}
		for side, sign := range []int{-1, 1} {
			distance := 0
			for range counts[side] {
				distance += sign * (1 + r.UpTo(1<<15))
				set = append(set, reference{distance, r.Flag()})
			}
		}
		return set
	}
	like := len(earlier) - 1
	if inSlice {
		like -= r.UpTo(like)
	}
	shift := (1 - 2*r.Int(1)) * (1 + r.UpTo(1<<15))
	for _, old := range append(slices.Clone(earlier[like]), reference{}) {
		if used := r.Flag(); (used || r.Flag()) && old.distance+shift != 0 {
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
func readTools(r *bitstream.Reader) (id int, t *tools) {
	id, t = r.UpTo(63), &tools{sequenceID: r.UpTo(15), tiles: [2]int{1, 1}}
	t.dependentSlices, t.outputFlag, t.extraBits, t.signHiding, t.otherContexts = r.Flag(), r.Flag(), r.Int(3), r.Flag(), r.Flag()
	t.references, t.qp = [2]int{1 + r.UpTo(14), 1 + r.UpTo(14)}, 26+r.Signed()
	r.Skip(1)
	if t.transformSkip, t.qpDeltas = r.Flag(), r.Flag(); t.qpDeltas {
		t.qpDepth = r.UpTo(3)
	}
	r.SkipCodes(2)
	t.chromaOffsets, t.weighted[sliceP], t.weighted[sliceB] = r.Flag(), r.Flag(), r.Flag()
	if t.lossless, t.tiled, t.wavefronts = r.Flag(), r.Flag(), r.Flag(); t.tiled {
		t.tiles = [2]int{1 + r.UpTo(19), 1 + r.UpTo(21)}
		if even := r.Flag(); !even {
			for axis, count := range t.tiles {
				for range count - 1 {
					t.tileSizes[axis] = append(t.tileSizes[axis], 1+r.UpTo(maxSide))
				}
			}
		}
		r.Skip(1)
	}
	if t.filtersAcross = r.Flag(); r.Flag() {
		if t.deblockOverride, t.deblockIsOff = r.Flag(), r.Flag(); !t.deblockIsOff {
			r.SkipCodes(2)
		}
	}
	if r.Flag() {
		skipScalingLists(r)
	}
	t.reordersLists = r.Flag()
	r.SkipCodes(1)
	t.longerHeaders = r.Flag()
	if extended := r.Flag() && r.Int(8) != 0; extended || r.Failed() {
		return id, nil
	}
	return id, t
}

package hevc

import "slices"

// Some modes of intra prediction.
const planar, flat, horizontal, vertical, diagonal = 0, 1, 10, 26, 34

// neighbour is what the syntax of later blocks depends on. A block with no direction of its own has the mode flat.
type neighbour struct {
	depth, mode uint8
	skipped     bool
}

// codingUnit is what its transform tree depends on.
type codingUnit struct {
	intra, keepsAll bool
	split           bool // at the tree's root, with no flag
	deepest         int
	modes           [4]modes // of its parts
}

// modes is the directions of intra prediction.
type modes struct{ luma, chroma uint8 }

// neighbours returns the blocks to the left of a place and above it. One that may not be seen counts for nothing.
func (p *picture) neighbours(x, y int) (left, above neighbour) {
	inside := 1<<p.treeBlock - 1
	if left.mode = flat; x&inside != 0 || p.hasLeft {
		left = p.left[y/4]
	}
	if y&inside != 0 || p.hasAbove {
		above = p.above[x/4]
	}
	if y&inside == 0 {
		above.mode = flat
	}
	return left, above
}

func (p *picture) note(x, y, size int, n neighbour) {
	for i := range 1 << (size - 2) {
		p.above[x/4+i], p.left[y/4+i] = n, n
	}
}

// readQuadtree follows 7.3.8.4.
func (p *picture) readQuadtree(x, y, size int) {
	if x >= p.width || y >= p.height {
		return
	}
	depth, split := uint8(p.treeBlock-size), size > p.minBlock
	if split && x+1<<size <= p.width && y+1<<size <= p.height {
		left, above := p.neighbours(x, y)
		split = p.bin(ctxSplit + count(left.depth > depth) + count(above.depth > depth))
	}
	if int(depth) <= p.qpDepth {
		p.qpIsCoded = false
	}
	if !split {
		p.readUnit(x, y, size)
		return
	}
	for i := range 4 {
		p.readQuadtree(x+i&1<<(size-1), y+i>>1<<(size-1), size-1)
	}
}

// readUnit follows 7.3.8.5.
func (p *picture) readUnit(x, y, size int) {
	p.unit = codingUnit{keepsAll: p.lossless && p.bin(ctxLossless)}
	left, above := p.neighbours(x, y)
	own := neighbour{depth: uint8(p.treeBlock - size), mode: flat}
	own.skipped = p.kind != sliceI && p.bin(ctxSkip+count(left.skipped)+count(above.skipped))
	hasResidual := false
	switch {
	case own.skipped:
		p.readCandidate()
		p.note(x, y, size, own)
	case p.kind != sliceI && !p.bin(ctxIntra):
		hasResidual = p.readInter(size)
		p.note(x, y, size, own)
	default:
		hasResidual = p.readIntra(x, y, size, own)
	}
	if hasResidual {
		p.readTransformTree(size, 0, 0, p.unit.modes[0], [2]int{1, 1})
	}
}

func (p *picture) readIntra(x, y, size int, own neighbour) (hasResidual bool) {
	u := &p.unit
	u.intra, u.split = true, size == p.minBlock && !p.bin(ctxParts)
	u.deepest = p.intraDepth + count(u.split)
	if p.pcm && !u.split && p.minPCM <= size && size <= p.maxPCM {
		if next, raw := p.ends(); raw {
			p.start(next + (2*p.pcmDepths[0]+1<<p.chroma/2*p.pcmDepths[1])<<(2*size)/16)
			p.note(x, y, size, own)
			return false
		}
	}
	var likely [4]bool
	parts, size := 1+3*count(u.split), size-count(u.split)
	for i := range parts {
		likely[i] = p.bin(ctxLikelyMode)
	}
	for i := range parts {
		x, y := x+i&1<<size, y+i>>1<<size
		own.mode = p.readLumaMode(x, y, likely[i])
		u.modes[i].luma = own.mode
		p.note(x, y, size, own)
	}
	for i := range parts {
		if u.modes[i].chroma = u.modes[0].chroma; p.chroma == fullChroma || p.chroma != 0 && i == 0 {
			u.modes[i].chroma = p.readChromaMode(u.modes[i].luma)
		}
	}
	return true
}

// readLumaMode follows 8.4.2.
func (p *picture) readLumaMode(x, y int, isLikely bool) uint8 {
	left, above := p.neighbours(x, y)
	a, b := left.mode, above.mode
	likely := [3]uint8{a, b, vertical}
	switch {
	case a == b && a <= flat:
		likely = [3]uint8{planar, flat, vertical}
	case a == b:
		likely = [3]uint8{a, 2 + (a+29)%32, 2 + (a-1)%32}
	case a != planar && b != planar:
		likely[2] = planar
	case a != flat && b != flat:
		likely[2] = flat
	}
	if isLikely {
		return likely[p.ones(2)]
	}
	mode := uint8(p.plain(5))
	slices.Sort(likely[:])
	for _, taken := range likely {
		mode += uint8(count(mode >= taken))
	}
	return mode
}

// halfWidthModes is table 8-3, which turns a direction for 4:2:2.
var halfWidthModes = [35]uint8{0, 1, 2, 2, 2, 2, 3, 5, 7, 8, 10, 11, 13, 15, 16, 18, 19, 20, 21, 22, 23, 23, 24, 24, 25, 25, 26, 27, 27, 28, 28, 29, 29, 30, 31}

// readChromaMode follows 8.4.3.
func (p *picture) readChromaMode(luma uint8) uint8 {
	mode := luma
	if p.bin(ctxChromaMode) {
		if mode = [4]uint8{planar, vertical, horizontal, flat}[p.plain(2)]; mode == luma {
			mode = diagonal
		}
	}
	if p.chroma == 2 {
		return halfWidthModes[mode]
	}
	return mode
}

func (p *picture) readInter(size int) (hasResidual bool) {
	parts, merged := p.readParts(size), false
	p.unit.split, p.unit.deepest = parts > 1 && p.interDepth == 0, p.interDepth
	for range parts {
		if merged = p.bin(ctxMerge); merged {
			p.readCandidate()
		} else {
			p.readVectors(size, size == 3 && parts == 2)
		}
	}
	return parts == 1 && merged || p.bin(ctxResidual)
}

// readParts returns how many a unit is predicted in (table 9-43).
func (p *picture) readParts(size int) int {
	if p.bin(ctxParts) {
		return 1
	}
	switch stacked := p.bin(ctxParts + 1); {
	case size > p.minBlock:
		if p.asymmetric && !p.bin(ctxParts+3) {
			p.plain(1)
		}
	case !stacked && size > 3 && !p.bin(ctxParts+2):
		return 4
	}
	return 2
}

func (p *picture) readCandidate() {
	if p.candidates > 1 && p.bin(ctxCandidate) {
		p.ones(p.candidates - 2)
	}
}

// readVectors follows 7.3.8.6. The smallest parts cannot have two.
func (p *picture) readVectors(size int, smallest bool) {
	both := p.kind == sliceB && !smallest && p.bin(ctxLists+p.treeBlock-size)
	only := count(p.kind == sliceB && !both && p.bin(ctxLists+4))
	for list, length := range p.lists {
		if !both && list != only {
			continue
		}
		if length > 1 && p.bin(ctxReference) && length > 2 && p.bin(ctxReference+1) {
			p.ones(length - 3)
		}
		if list == 0 || !both || !p.noSecond {
			p.readDifference()
		}
		p.bin(ctxPredictor)
	}
}

// readDifference follows 7.3.8.9.
func (p *picture) readDifference() {
	moves := [2]bool{p.bin(ctxVector), p.bin(ctxVector)}
	far := [2]bool{moves[0] && p.bin(ctxVector+1), moves[1] && p.bin(ctxVector+1)}
	for axis := range moves {
		if far[axis] {
			p.golomb(1)
		}
		p.plain(count(moves[axis]))
	}
}

package hevc

import "slices"

// picture walks one picture's slice segments (7.3.8.1 to 7.3.8.3).
type picture struct {
	decoder
	*sequence
	*tools
	header

	order []treeBlock // as they are coded
	place []int       // in that order, of each in raster order
	done  int         // how many of them have been read
	first int         // of the slice, which may have several segments

	initial, rowAbove contexts
	hasLeft, hasAbove bool // of the present tree block

	// left and above have the newest block in each row and column of four samples.
	left, above [maxSide / 4]neighbour
	unit        codingUnit
	qpIsCoded   bool
}

// treeBlock is where a coding tree block is, and where its tile starts.
type treeBlock struct{ x, y, tileX, tileY int }

// begin starts a picture, and reports whether its parameter sets fit each other.
func (p *picture) begin(s *sequence, t *tools) bool {
	p.sequence, p.tools, p.done, p.order = s, t, 0, p.order[:0]
	across, down := tileEdges(s.columns(), t.tiles[0], t.tileSizes[0]), tileEdges(s.rows(), t.tiles[1], t.tileSizes[1])
	if !slices.IsSorted(across) || !slices.IsSorted(down) {
		return false
	}
	p.place = slices.Grow(p.place[:0], s.columns()*s.rows())[:s.columns()*s.rows()]
	for j := range t.tiles[1] {
		for i := range t.tiles[0] {
			for y := down[j]; y < down[j+1]; y++ {
				for x := across[i]; x < across[i+1]; x++ {
					p.place[y*s.columns()+x] = len(p.order)
					p.order = append(p.order, treeBlock{x, y, across[i], down[j]})
				}
			}
		}
	}
	return true
}

func tileEdges(blocks, tiles int, sizes []int) []int {
	edges := []int{0}
	for i := range tiles - 1 {
		if sizes == nil {
			edges = append(edges, (i+1)*blocks/tiles)
		} else {
			edges = append(edges, edges[i]+sizes[i])
		}
	}
	return append(edges, blocks)
}

func (p *picture) isComplete() bool { return p.done == len(p.order) }

// sees reports whether a tree block may depend on an earlier one, which takes the same slice and tile.
func (p *picture) sees(b treeBlock, x, y int) bool {
	if x < b.tileX || y < b.tileY || x >= p.columns() {
		return false
	}
	place := p.place[y*p.columns()+x]
	return place >= p.first && p.order[place].tileX == b.tileX
}

// startsAnew reports whether the arithmetic code starts again at a tree block, and sets the contexts if so.
func (p *picture) startsAnew(b treeBlock) bool {
	if b.x != b.tileX || b.y != b.tileY && !p.wavefronts {
		return false
	}
	if p.contexts = p.initial; p.sees(b, b.x+1, b.y-1) {
		p.contexts = p.rowAbove
	}
	return true
}

// readSegment reports whether a segment's data ends just where its last tree block does.
func (p *picture) readSegment(data []byte, dependent, mayBePadded bool) bool {
	if !dependent {
		p.first, p.initial = p.done, initialContexts(&p.header)
		p.contexts = p.initial
	}
	p.data, p.broken = data, false
	p.startsAnew(p.order[p.done])
	for p.start(0); !p.failed(); {
		p.readTreeBlock(p.order[p.done])
		p.done++
		if next, ended := p.ends(); ended {
			return !p.failed() && (mayBePadded || !slices.ContainsFunc(data[next:], func(b byte) bool { return b != 0 }))
		}
		if p.isComplete() {
			return false
		}
		if p.startsAnew(p.order[p.done]) {
			next, ended := p.ends()
			p.broken = p.broken || !ended
			p.start(next)
		}
	}
	return false
}

func (p *picture) readTreeBlock(b treeBlock) {
	p.hasLeft, p.hasAbove = p.sees(b, b.x-1, b.y), p.sees(b, b.x, b.y-1)
	if p.sampleOffsets != [2]bool{} {
		p.readSampleOffsets()
	}
	p.readQuadtree(b.x<<p.treeBlock, b.y<<p.treeBlock, p.treeBlock)
	if b.x == b.tileX+1 {
		p.rowAbove = p.contexts
	}
}

func (p *picture) readSampleOffsets() {
	if p.hasLeft && p.bin(ctxOffsetMerge) || p.hasAbove && p.bin(ctxOffsetMerge) {
		return
	}
	for plane, planes := range []int{1, 2} {
		if !p.sampleOffsets[plane] || !p.bin(ctxOffsetType) {
			continue
		}
		byEdges := p.plain(1) == 1
		for i := range planes {
			signs := 0
			for range 4 {
				signs += count(p.ones(1<<(min(p.depths[plane], 10)-5)-1) > 0)
			}
			if !byEdges {
				p.plain(signs + 5)
			} else if i == 0 {
				p.plain(2)
			}
		}
	}
}

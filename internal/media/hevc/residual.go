package hevc

import "slices"

// readTransformTree follows 7.3.8.8 and 7.3.8.10. coded counts, for each plane of chroma, the parent's blocks that have coefficients.
func (p *picture) readTransformTree(size, depth, part int, mode modes, coded [2]int) {
	u, full := &p.unit, p.chroma == fullChroma
	split := size > p.maxTransform || u.split && depth == 0
	if !split && size > p.minTransform && depth < u.deepest {
		split = p.bin(ctxSplitMore + 5 - size)
	}
	for plane := range coded {
		if p.chroma == 0 {
			coded[plane] = 0
		} else if (size > 2 || full) && coded[plane] > 0 {
			coded[plane] = count(p.bin(ctxChromaCoded+depth)) + count(p.chroma == 2 && (!split || size == 3) && p.bin(ctxChromaCoded+depth))
		}
	}
	if split {
		for i := range 4 {
			if u.split && depth == 0 {
				mode = u.modes[i]
			}
			p.readTransformTree(size-1, depth+1, i, mode, coded)
		}
		return
	}
	chromaBlocks := coded[0] + coded[1]
	hasLuma := !u.intra && depth == 0 && chromaBlocks == 0 || p.bin(ctxLumaCoded+count(depth == 0))
	if p.qpDeltas && !p.qpIsCoded && (hasLuma || chromaBlocks > 0) {
		p.readQPDelta()
	}
	if hasLuma {
		p.readCoefficients(size, 0, mode.luma)
	}
	if full || size > 2 || part == 3 { // four of the smallest share their chroma
		for range chromaBlocks {
			p.readCoefficients(max(size-count(!full), 2), 1, mode.chroma)
		}
	}
}

func (p *picture) readQPDelta() {
	delta := 0
	for delta < 5 && p.bin(ctxQPDelta+min(delta, 1)) {
		delta++
	}
	if delta == 5 {
		p.golomb(0)
	}
	p.plain(min(delta, 1))
	p.qpIsCoded = true
}

// The orders in which coefficients are scanned.
const byDiagonals, byRows, byColumns = 0, 1, 2

type spot struct{ x, y uint8 }

// scans has each order for squares with sides of 1, 2, 4 and 8 (6.5.3 to 6.5.5).
var scans = func() (scans [3][4][]spot) {
	for size := range 4 {
		side := uint8(1) << size
		for i := range side * side {
			scans[byRows][size] = append(scans[byRows][size], spot{i % side, i / side})
			scans[byColumns][size] = append(scans[byColumns][size], spot{i / side, i % side})
		}
		scans[byDiagonals][size] = slices.SortedStableFunc(slices.Values(scans[byColumns][size]), func(a, b spot) int { return int(a.x+a.y) - int(b.x+b.y) })
	}
	return scans
}()

// nearness is a coefficient's part of its context, by order and by place in that (9.3.4.2.5). The middle index says
// whether the groups to the right and below have coefficients, or is 4 in a block that is one group.
var nearness = func() (nearness [3][5][16]uint8) {
	for order := range nearness {
		for i, s := range scans[order][2] {
			alone := [16]uint8{0, 1, 4, 5, 2, 3, 4, 5, 6, 6, 8, 8, 7, 7, 8, 8}[4*s.y+s.x]
			for beside, value := range []uint8{2 - min((s.x+s.y+1)/2, 2), 2 - min(s.y, 2), 2 - min(s.x, 2), 2, alone} {
				nearness[order][beside][i] = value
			}
		}
	}
	return nearness
}()

// readCoefficients follows 7.3.8.11, for a block of luma if chroma is 0. It goes back from the last, in groups of 16.
func (p *picture) readCoefficients(size, chroma int, mode uint8) {
	if p.transformSkip && !p.unit.keepsAll && size == 2 {
		p.bin(ctxNoTransform + chroma)
	}
	order := byDiagonals
	if p.unit.intra && size <= 2+count(chroma == 0 || p.chroma == fullChroma) {
		order = byColumns*count(6 <= mode && mode <= 14) + byRows*count(22 <= mode && mode <= 30)
	}
	last, groups := p.readLast(size, chroma), scans[order][size-2]
	if order == byColumns {
		last = spot{last.y, last.x}
	}
	lastGroup := slices.Index(groups, spot{last.x / 4, last.y / 4})
	var coded [9][9]bool
	large := false // the group before had a coefficient over 1
	for i := lastGroup; i >= 0; i-- {
		g := groups[i]
		beside := count(coded[g.y][g.x+1]) + 2*count(coded[g.y+1][g.x])
		flagged := 0 < i && i < lastGroup
		if flagged && !p.bin(ctxGroupCoded+2*chroma+min(beside, 1)) {
			continue
		}
		coded[g.y][g.x] = true
		from, found, highest, lowest := 15, 0, 0, 0
		if i == lastGroup {
			highest = slices.Index(scans[order][2], spot{last.x % 4, last.y % 4})
			from, found, lowest = highest-1, 1, highest
		}
		base := ctxNotZero + 27*chroma
		switch {
		case size == 2:
			beside = 4
		case chroma == 1:
			base += 9 + 3*count(size > 3)
		default:
			base += 3*count(i > 0) + 9 + 6*count(order != byDiagonals) + 12*count(size > 3)
		}
		for n := from; n >= 0; n-- {
			context := base + int(nearness[order][beside][n])
			if i == 0 && n == 0 {
				context = ctxNotZero + 27*chroma
			}
			if flagged && n == 0 && found == 0 || p.bin(context) {
				found, highest, lowest = found+1, max(highest, n), n
			}
		}
		if found > 0 {
			signs := found - count(p.signHiding && !p.unit.keepsAll && highest-lowest > 3)
			large = p.readLevels(found, signs, 4*chroma+2*count(i > 0 && chroma == 0)+count(large))
		}
	}
}

func (p *picture) readLast(size, chroma int) spot {
	offset, shift := 3*(size-2)+(size-1)>>2, (size+1)>>2
	if chroma == 1 {
		offset, shift = 15, size-2
	}
	var at [2]int
	for axis, first := range [2]int{ctxLastX, ctxLastY} {
		for at[axis] < 2*size-1 && p.bin(first+offset+at[axis]>>shift) {
			at[axis]++
		}
	}
	for axis, prefix := range at {
		if more := prefix/2 - 1; more > 0 {
			at[axis] = (2+prefix&1)<<more + p.plain(more)
		}
	}
	return spot{uint8(at[0]), uint8(at[1])}
}

// readLevels reads the sizes and signs of a group's coefficients that are not 0, and reports whether any is flagged as over 1.
func (p *picture) readLevels(found, signs, set int) (large bool) {
	const flagged = 8
	var open [flagged]int // what a level is at least, if its flags leave it open
	context, first := 1, -1
	for i := range min(found, flagged) {
		if p.bin(ctxOverOne + 4*set + context) {
			if context, open[i] = 0, 2; first < 0 {
				first = i
			}
		} else if context > 0 {
			context = min(context+1, 3)
		}
	}
	if first >= 0 {
		open[first] = 3 * count(p.bin(ctxOverTwo+set))
	}
	p.plain(signs)
	rice := 0
	for i := range found {
		level := 1
		if i < flagged {
			level = open[i]
		}
		if level == 0 {
			continue
		}
		if ones := p.ones(4); ones < 4 {
			level += ones<<rice + p.plain(rice)
		} else {
			level += 4<<rice + p.golomb(rice+1)
		}
		rice += count(level > 3<<rice && rice < 4)
	}
	return first >= 0
}

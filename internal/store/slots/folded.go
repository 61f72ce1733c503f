package slots

import (
	"iter"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// A site that cannot decide goes on taking uploads, and a Range takes well over a kilobyte. So old ranges that are out of play are
// folded into pages (page.go), which keep only what a restart would. To the peers that is as if some of their messages were lost.
//
// A call that changes a slot unfolds its page. Peek and Ranges read one without that, so they leave pointers into Open valid.
//
// Invariants: a page's slots are all undecided, and in no unfolded range. No site is known to have voted on one.
// A track's first range is never folded.

// Peek returns the range of the undecided slot n, folded or not, for reading. It returns nil if there is none.
func (t *Track) Peek(n timeline.Slot) *Span {
	p := t.folded.At(n)
	if p == nil {
		return t.open.At(n)
	}
	last := &t.Channel.peeked
	if last.track != t || last.ranges.At(n) == nil {
		*last = peeked{t, t.rangesOf(p)}
	}
	return last.ranges.At(n)
}

// peeked is the page that Peek last read, until any is changed. Callers mostly go from one slot to the next.
type peeked struct {
	track  *Track
	ranges span.Map[Range]
}

// Ranges yields, in order and for reading, the ranges that overlap [from, to), folded or not.
func (t *Track) Ranges(from, to timeline.Slot) iter.Seq[*Span] {
	return func(yield func(*Span) bool) {
		next := from
		for _, p := range t.folded.Within(from, to) {
			if !yieldAll(t.open.Within(next, p.From), yield) || !yieldAll(t.rangesOf(&p).Within(from, to), yield) {
				return
			}
			next = p.To
		}
		yieldAll(t.open.Within(next, to), yield)
	}
}

func yieldAll(ranges span.Map[Range], yield func(*Span) bool) bool {
	for i := range ranges {
		if !yield(&ranges[i]) {
			return false
		}
	}
	return true
}

// Backward is Ranges from the newest. It passes over the pages that have neither a copy nor a record of this site's.
func (t *Track) Backward(from, to timeline.Slot) iter.Seq[*Span] {
	return func(yield func(*Span) bool) {
		next := to
		for _, p := range slices.Backward(t.folded.Within(from, to)) {
			if p.Val.copies == 0 && !p.Val.binding {
				continue
			}
			if !yieldBackward(t.open.Within(p.To, next), yield) || !yieldBackward(t.rangesOf(&p).Within(from, to), yield) {
				return
			}
			next = p.From
		}
		yieldBackward(t.open.Within(from, next), yield)
	}
}

func yieldBackward(ranges span.Map[Range], yield func(*Span) bool) bool {
	for i := len(ranges) - 1; i >= 0; i-- {
		if !yield(&ranges[i]) {
			return false
		}
	}
	return true
}

// HasRange reports whether any range that overlaps [from, to) counts.
func (t *Track) HasRange(from, to timeline.Slot, counts func(*Span) bool) bool {
	for sp := range t.Ranges(from, to) {
		if counts(sp) {
			return true
		}
	}
	return false
}

// OpenSlots returns how many slots have a range.
func (t *Track) OpenSlots() (count timeline.Slot) {
	for i := range t.open {
		count += t.open[i].To - t.open[i].From
	}
	for _, p := range t.folded {
		count += p.To - p.From
	}
	return count
}

// FoldedUntil returns the first slot from n on that is not folded.
func (t *Track) FoldedUntil(n, limit timeline.Slot) timeline.Slot {
	end, _ := t.folded.Hole(n, limit)
	return end
}

// isIdle reports whether nothing is under way in a range, and no peer has done more than say that it has no copy.
func (r *Range) isIdle() bool {
	a, b := r.Me.Others()
	peersBound := r.Records[a].Binding() || r.Records[b].Binding() || r.Lent != [outcome.Sites]outcome.Value{}
	isBusy := r.InMemory || r.InLine() || r.Fetching() || r.Unsaved || r.LackedElsewhere
	return !peersBound && !isBusy && !r.Mine().Voted
}

// Fold folds the idle ranges that lie wholly within [from, to), and returns their slots.
func (t *Track) Fold(from, to timeline.Slot) (folded span.Set[timeline.Slot]) {
	first := max(t.open.Search(from), 1)
	kept, next := first, first
	for ; next < len(t.open) && t.open[next].To <= to; next++ {
		if sp := &t.open[next]; sp.From >= from && sp.Val.isIdle() {
			sp.Val.Records[sp.Val.Me].Stage = paxos.Waiting // its next step works that out again
			t.addToPage(sp)
			folded = folded.Union(span.Range(sp.From, sp.To))
			continue
		}
		if kept < next {
			t.open[kept] = t.open[next]
		}
		kept++
	}
	if kept == next {
		return nil
	}
	t.open = slices.Delete(t.open, kept, next)
	if size := len(t.open); cap(t.open) > size+size/4+2 { // spare room is as dear as ranges are
		t.open = append(make(span.Map[Range], 0, size+2), t.open...)
	}
	return folded
}

// addToPage adds a range to the page that ends where it starts, or else to a new one.
func (t *Track) addToPage(sp *Span) {
	p := t.folded.At(sp.From - 1)
	if p == nil || p.Val.packed {
		t.folded.Set(sp.From, sp.To, page{})
		p = t.folded.At(sp.From)
	}
	p.To = sp.To
	p.Val.add(sp)
}

// unfold makes ranges again of the pages that overlap [from, to).
func (t *Track) unfold(from, to timeline.Slot) {
	for len(t.folded.Within(from, to)) > 0 {
		ranges := t.takePage(t.folded.Search(from))
		t.open = slices.Insert(t.open, t.open.Search(ranges[0].From), ranges...)
	}
}

// takePage removes the i-th page, and returns its ranges.
func (t *Track) takePage(i int) span.Map[Range] {
	p := t.folded[i]
	t.Channel.peeked = peeked{}
	if t.folded.Delete(p.From, p.To); len(t.folded) == 0 {
		t.folded = nil
	}
	return t.rangesOf(&p)
}

// NextFollowed returns the first range of [from, to) that the store works on in a membership, which it unfolds, or else nil.
func (t *Track) NextFollowed(m *Membership, from, to timeline.Slot) *Span {
	i := t.open.Search(from)
	for i < len(t.open) && t.open[i].From < to && !m.Follows(&t.open[i].Val) {
		i++
	}
	first := to
	if i < len(t.open) {
		first = min(first, max(from, t.open[i].From))
	}
	for _, p := range t.folded.Within(from, first) {
		if m.Mine || p.Val.copies > 0 {
			t.unfold(p.From, p.To)
			return t.NextFollowed(m, from, to)
		}
	}
	if first >= to {
		return nil
	}
	return &t.open[i]
}

// closePages frees the copies of the pages that lie wholly within [from, to), one page at a time, and unfolds those at its ends.
func (t *Track) closePages(from, to timeline.Slot) {
	if len(t.folded) == 0 || from >= to {
		return
	}
	t.unfold(from, from+1)
	t.unfold(to-1, to)
	for len(t.folded.Within(from, to)) > 0 {
		ranges := t.takePage(t.folded.Search(from))
		for i := range ranges {
			for _, c := range &ranges[i].Val.copies {
				if !c.IsGap() {
					t.Channel.Free(c)
				}
			}
		}
	}
}

// unfoldFirst sees that the track's first range is not folded.
func (t *Track) unfoldFirst() {
	if len(t.folded) > 0 && (len(t.open) == 0 || t.folded[0].From < t.open[0].From) {
		t.unfold(t.folded[0].From, t.folded[0].To)
	}
}

// editPages changes every folded range. The pages are in memory again until the next checkpoints.
func (t *Track) editPages(edit func(*Range)) {
	t.Channel.peeked = peeked{}
	for i := range t.folded {
		ranges, edited := t.rangesOf(&t.folded[i]), page{}
		for j := range ranges {
			edit(&ranges[j].Val)
			edited.add(&ranges[j])
		}
		t.folded[i].Val = edited
	}
}

// IsFolding reports whether any range is folded.
func (t *Track) IsFolding() bool { return len(t.folded) > 0 }

// IsFoldedBelow reports whether one before slot n is.
func (t *Track) IsFoldedBelow(n timeline.Slot) bool { return t.IsFolding() && t.folded[0].From < n }

// HeldUntil returns the first slot from n on that is not known to be undecided with a copy here, or else limit. It reads no page.
func (t *Track) HeldUntil(n, limit timeline.Slot) timeline.Slot {
	for n < limit {
		if p := t.folded.At(n); p != nil && p.Val.copies == p.Val.count {
			n = p.To
		} else if r := t.open.At(n); r != nil && r.Val.HasCopy() {
			n = r.To
		} else {
			return n
		}
	}
	return limit
}

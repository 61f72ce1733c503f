package slots

import (
	"sync"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
)

func (t *Track) newRange() Range {
	return Range{Contest: policy.Contest{Slot: paxos.Slot{Me: t.Channel.Site}}, ToldAt: Untold}
}

// A Range is large, and a track has one for only a tenth of each slot. So tracks pass their memory on.
var spareRanges = sync.Pool{New: func() any { return new([1]Span) }}

// openRange starts one for slots that have none.
func (t *Track) openRange(from, to timeline.Slot) {
	t.Channel.open |= 1 << t.Index
	if len(t.open) > 0 {
		t.open.Set(from, to, t.newRange())
		return
	}
	t.open = spareRanges.Get().(*[1]Span)[:]
	clear(t.open)
	sp := &t.open[0]
	sp.From, sp.To, sp.Val.Me, sp.Val.ToldAt = from, to, t.Channel.Site, Untold
}

// dropRanges forgets those of [from, to).
func (t *Track) dropRanges(from, to timeline.Slot) {
	t.open.Delete(from, to)
	if t.unfoldFirst(); len(t.open) > 0 {
		return
	}
	if cap(t.open) == 1 {
		spareRanges.Put((*[1]Span)(t.open[:1]))
	}
	t.open, t.Channel.open = nil, t.Channel.open&^(1<<t.Index)
}

// Undecided returns the range of slot n alone, or nil from horizon on or if the store takes no part in deciding it.
func (t *Track) Undecided(n, horizon timeline.Slot) *Span {
	if n >= horizon || !t.Awaits(n) {
		return nil
	}
	return t.RangeOf(n)
}

// RangeOf returns the range of the undecided slot n alone.
func (t *Track) RangeOf(n timeline.Slot) *Span { return t.RangeFrom(n, n+1, false) }

// RangeFrom returns a range that starts at the undecided slot n and ends by limit, making or splitting ranges as needed.
// If joins is set, it takes in those after it that stand alike.
func (t *Track) RangeFrom(n, limit timeline.Slot, joins bool) *Span {
	if t.unfold(n, n+1); t.open.At(n) == nil {
		_, limit = t.open.Hole(n, limit)
		_, limit = t.folded.Hole(n, limit)
		_, limit = t.ledger.Hole(n, limit)
		t.openRange(n, limit)
		t.Channel.WakeFor(n, policy.Chores) // in case the caller does not step it
	}
	t.open.Split(n)
	if joins {
		t.join(t.open.Search(n), limit)
	}
	if t.open.At(n).To > limit {
		t.open.Split(limit)
	}
	return t.open.At(n)
}

// Isolate returns the unfolded ranges of [from, to), split so that none reaches beyond it.
func (t *Track) Isolate(from, to timeline.Slot) span.Map[Range] {
	t.open.Split(from)
	t.open.Split(to)
	return t.open.Within(from, to)
}

// join extends the i-th range over those after it that stand alike and end by limit.
func (t *Track) join(i int, limit timeline.Slot) {
	first := &t.open[i]
	if first.To >= limit || t.standsAlone(first) {
		return
	}
	end, own := first.To, first.Val.own
	for j := i + 1; j < len(t.open) && t.open[j].From == end && t.open[j].To <= limit; j++ {
		next := &t.open[j].Val
		if !next.heardAlike(&first.Val) || t.standsAlone(&t.open[j]) {
			break
		}
		end, own = t.open[j].To, min(own, next.own)
	}
	first.Val.own = own
	t.open.Set(first.From, end, first.Val)
}

func (r *Range) heardAlike(other *Range) bool {
	sameFiles := r.regard == other.regard && r.plan == other.plan
	sameLack := r.LackedElsewhere == other.LackedElsewhere && r.DisownedElsewhere == other.DisownedElsewhere
	return r.Records == other.Records && r.HeardIn == other.HeardIn && r.Reprieved == other.Reprieved && sameLack && sameFiles
}

// standsAlone reports whether a range is one slot with media, if only a copy that cannot be read just now.
// One that waits for cues stands alone too, since only its first slot's are waited for.
func (t *Track) standsAlone(sp *Span) bool {
	return sp.Val.HasMedia() || sp.Val.CuesDue || t.MayRecover(sp.From)
}

// Close drops the ranges of [from, to), whose outcomes the store will never learn, and frees their copies.
func (t *Track) Close(from, to timeline.Slot) { t.closeRanges(from, to, outcome.Value{}) }

// closeRanges drops the ranges of [from, to) and frees their copies, but for one of the value kept.
// It returns that copy, and what the site's encoder delivered.
func (t *Track) closeRanges(from, to timeline.Slot, keep outcome.Value) (kept Copy, delivered Own) {
	t.closePages(from, to)
	runs := t.open.Within(from, to)
	for i := range runs {
		r := &runs[i].Val
		if to == from+1 {
			t.Compare(r.ownValue, keep, r.Mine().Offered())
			delivered = r.own
			if delivered == OwnComplete && r.ownValue == keep {
				delivered = OwnChosen
			}
		}
		for _, c := range &r.copies {
			switch {
			case c.IsGap():
			case c.Value == keep:
				kept = c
			default:
				t.Channel.Free(c)
			}
		}
	}
	t.dropRanges(from, to)
	if ch := t.Channel; ch.Cfg != nil && len(t.open) > 0 && t.hasOld(to, ch.LiveFrom()) {
		t.Channel.Due.Wake(agenda.Old, t.Channel.Clock.Running()) // another range comes into play
	}
	// The outcomes of a long range come in helpings, so ask for the next one without waiting.
	if rest := t.open.At(to); rest != nil && rest.To > to+1 {
		rest.Val.ToldAt, rest.Val.DueAt = Untold, 0
	}
	return kept, delivered
}

// hasOld reports whether a range that ends after slot n starts before live.
func (t *Track) hasOld(n, live timeline.Slot) bool {
	i := t.open.Search(n)
	return i < len(t.open) && t.open[i].From < live || t.folded.Search(n) < len(t.folded)
}

// Disown clears the site's own record in every range.
func (t *Track) Disown() {
	disown := func(r *Range) { r.Records[r.Me] = paxos.Record{} }
	for i := range t.open {
		disown(&t.open[i].Val)
	}
	t.editPages(disown)
}

// Unhear drops what some sites' peers have said of the slots [from, to), and tells them of those again.
func (ch *Channel) Unhear(from, to timeline.Slot, sites outcome.SiteSet) {
	for _, t := range ch.Tracks {
		t.open.Split(from)
		for i := t.open.Search(from); i < len(t.open) && t.open[i].From < to; i++ {
			r := &t.open[i].Val
			for _, site := range r.Others() {
				if sites.Has(site) {
					r.Records[site] = paxos.Record{}
				}
			}
			r.ToldAt = Untold
		}
	}
}

// StopAbstaining takes back the store's word that it abstains. Its next step gives that again where it still holds.
func (ch *Channel) StopAbstaining() {
	ch.Reconsider()
	for _, t := range ch.Tracks {
		for i := range t.open {
			if r := &t.open[i].Val; r.Mine().Stage == paxos.Abstains {
				r.Records[r.Me].Stage = paxos.Waiting
			}
		}
	}
}

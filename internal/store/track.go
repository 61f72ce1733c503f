package store

import (
	"slices"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// maxDropOut is the most slots in a row that a site may miss without its counting as an outage.
const maxDropOut = 5

// track is one rendition's slots. A slot is in open or in ledger, never both.
type track struct {
	ch    *channel
	index uint8

	open   span.Map[run]
	ledger span.Map[entry]
	inits  inits
	oldest oldest
	clear  timeline.Slot // it has voted on, and learned, nothing from here on

	windowPace pace // at the last sweep

	resentAt time.Duration // of its last overdue upload
	lateAt   time.Duration // of the last that counted towards queueUntil
	retries  retries
	uploads  [4]upload                    // by slot number, modulo their count
	busyAt   [outcome.Sites]time.Duration // when each peer last spoke of the backlog
}

// run is undecided slots that all stand alike. Only a run of one slot has copies or offers.
type run struct {
	agreement.Contest
	copies   [outcome.Sites]Copy // oldest first
	own      own
	ownValue outcome.Value

	heardIn        [outcome.Sites]uint32 // the incarnation that each peer's record is from
	stepAt, sentAt time.Duration
	queued         [lanes]outcome.SiteSet // whose bytes it waits its turn for
}

// own is what this site's encoder delivered for a slot.
type own uint8

const (
	ownAbsent own = iota
	ownShort
	ownComplete
	ownChosen
)

// upload is the last sign of life from a copy on its way in.
type upload struct {
	slot timeline.Slot
	at   time.Duration
}

func (t *track) upload(n timeline.Slot) *upload { return &t.uploads[n&3] }

// uploading reports whether a copy of any slot of [from, to) is on its way in.
func (t *track) uploading(from, to timeline.Slot) bool {
	return slices.ContainsFunc(t.uploads[:], func(u upload) bool {
		return from <= u.slot && u.slot < to && t.ch.s.since(u.at) < t.ch.segment/2
	})
}

// completed reports whether this site's encoder delivered a complete copy of slot n.
func (t *track) completed(n timeline.Slot) bool {
	e, r := t.ledger.At(n), t.open.At(n)
	return e != nil && e.Val.own >= ownComplete || r != nil && r.Val.own >= ownComplete
}

// inDropOut reports whether [from, to) lies between two complete copies of this site's encoder that
// are at most maxDropOut slots apart.
func (t *track) inDropOut(from, to timeline.Slot) bool {
	for to-from <= maxDropOut {
		switch {
		case !t.completed(from - 1):
			from--
		case !t.completed(to):
			to++
		default:
			return true
		}
	}
	return false
}

func (t *track) newRun() run {
	t.ch.busy = true
	return run{Contest: agreement.Contest{Slot: agreement.Slot{Me: t.ch.s.site}}, sentAt: t.ch.s.now.Mono}
}

// runAt returns a run that starts at the undecided slot n and ends by limit, making, splitting or
// joining runs as needed. Its slots share a seat and a role. Live slots are never joined, since
// each has its own timers, and share a run only if they were all overdue when it was made.
func (t *track) runAt(n, limit timeline.Slot) *span.Span[run] {
	ch, joins := t.ch, false
	if limit > n+1 {
		_, roleEnd := ch.roleAt(n)
		limit, joins = min(limit, ch.seatAt(n).to, roleEnd), true
		if live := ch.liveFrom(); n < live {
			limit = min(limit, live)
		} else if n < ch.horizon() {
			limit, joins = max(n+1, min(limit, ch.overdueBelow())), false
		}
	}
	if t.open.At(n) == nil {
		_, limit = t.open.Hole(n, limit)
		_, limit = t.ledger.Hole(n, limit)
		t.open.Set(n, limit, t.newRun())
	}
	if t.open.Split(n); joins {
		t.join(t.open.Search(n), limit)
	}
	if t.open.At(n).To > limit {
		t.open.Split(limit)
	}
	return t.open.At(n)
}

// openHoles makes runs for the slots of [from, to) that are neither decided nor open.
func (t *track) openHoles(from, to timeline.Slot) {
	for from < to {
		start, end := t.ledger.Hole(from, to)
		for start < end {
			r := t.runAt(start, end)
			r.Val.sentAt, start = never, r.To
		}
		from = end
	}
}

// mergeBacklog joins runs that stand alike as they leave the live window.
func (t *track) mergeBacklog() {
	last := t.open.Search(t.ch.liveFrom()) - 1
	for i := last; i > max(0, last-3); i-- {
		t.join(i-1, t.open[i].To)
	}
}

// join extends the i-th run over those after it that stand alike and end by limit.
func (t *track) join(i int, limit timeline.Slot) {
	first := &t.open[i]
	if first.To >= limit || first.From == wire.InitSlot || first.Val.hasMedia() {
		return
	}
	end, own := first.To, first.Val.own
	for j := i + 1; j < len(t.open) && t.open[j].From == end && t.open[j].To <= limit; j++ {
		next := &t.open[j].Val
		if next.Records != first.Val.Records || next.heardIn != first.Val.heardIn || next.hasMedia() {
			break
		}
		end, own = t.open[j].To, min(own, next.own)
	}
	first.Val.own = own
	t.open.Set(first.From, end, first.Val)
}

// hasMedia reports whether any site is known to have a copy, or this one is still after one.
func (r *run) hasMedia() bool {
	for site := range r.Records {
		if record := &r.Records[site]; record.Offered() || !record.Vote.IsGap() || !r.Lent[site].IsGap() {
			return true
		}
	}
	return !r.copies[0].IsGap() || r.Fetching() || r.queued != [lanes]outcome.SiteSet{}
}

// closeRuns drops the runs of [from, to) and frees their copies, but for one of the value kept.
// It returns that copy, and what the site's encoder delivered.
func (t *track) closeRuns(from, to timeline.Slot, keep outcome.Value) (kept Copy, delivered own) {
	runs := t.open.Within(from, to)
	for i := range runs {
		r := &runs[i].Val
		if to == from+1 {
			delivered = r.own
			if delivered == ownComplete && r.ownValue == keep {
				delivered = ownChosen
			}
		}
		for _, c := range r.copies {
			switch {
			case c.IsGap() || runs[i].From == wire.InitSlot:
			case c.Value == keep:
				kept = c
			default:
				t.ch.s.free(c.At)
			}
		}
	}
	t.open.Delete(from, to)
	return kept, delivered
}

// reach returns one past the highest slot that is decided, or is in a run that counts.
func (t *track) reach(counts func(*run) bool) timeline.Slot {
	reach := wire.InitSlot
	if t.inits.decided != nil {
		reach++
	}
	if len(t.ledger) > 0 {
		reach = t.ledger[len(t.ledger)-1].To
	}
	for i := len(t.open) - 1; i >= 0 && t.open[i].To > reach; i-- {
		if counts(&t.open[i].Val) {
			return t.open[i].To
		}
	}
	return reach
}

// mediaEnd returns one past the highest slot that is decided for media, or n if that is higher.
func (t *track) mediaEnd(n timeline.Slot) timeline.Slot {
	for i := len(t.ledger) - 1; i >= 0 && t.ledger[i].To > n; i-- {
		if !t.ledger[i].Val.IsGap() {
			return t.ledger[i].To
		}
	}
	return n
}

// horizon is the channel's, or the end of the media if this site's clock is behind that. A slot that
// has a vote also stays in play when the source jumps back: until it is decided, no packager may be
// able to prove that it is current.
func (t *track) horizon() timeline.Slot {
	horizon := t.mediaEnd(t.ch.horizon())
	for i := len(t.open) - 1; i >= 0 && t.open[i].To > horizon; i-- {
		if slices.ContainsFunc(t.open[i].Val.Records[:], func(r agreement.Record) bool { return r.Voted }) {
			return t.open[i].To
		}
	}
	return horizon
}

// disown clears the site's own record in every run.
func (t *track) disown() {
	for i := range t.open {
		r := &t.open[i].Val
		r.Records[r.Me] = agreement.Record{}
	}
}

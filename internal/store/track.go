package store

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// track is one rendition's slots.
//
// Invariants: a slot is in open or in ledger, never both, and in neither below the channel's low watermark.
// Every overdue slot of the store's memberships is in one of them.
type track struct {
	ch    *channel
	index uint8

	open    span.Map[openRange]
	ledger  span.Map[entry]
	inits   inits
	formats trackFormats
	oldest  oldest
	clear   timeline.Slot // it has voted on, and learned, nothing from here on

	uploads     [4]upload        // by slot number, modulo their count
	begun       timeline.Slot    // the last slot whose upload began on time
	delivered   timeline.Slot    // one past the newest slot that the encoder has completed since the start
	differs     bool             // the site's last copy was unlike another site's
	subscribed  [2]subscriptions // by slot number, modulo their count
	incompletes incompletes
	flawed      [outcome.Sites]wire.Flawed // the last from each peer, and for this site that of a late copy

	deliveredAt time.Duration // running time; when delivered last rose
	subtitled   subtitled

	timings span.Map[Timing] // of all the channel's tracks, and kept by the first; see timing.go
}

// openRange is undecided slots that all stand alike. It is a range-length encoding and no more, so
// that a day's outage costs one.
//
// Invariants: only a range of one slot has copies or offers. The site's offer, and its vote for
// media, name copies that were durable first.
type openRange struct {
	policy.Contest
	copies   [outcome.Sites]Copy // oldest first
	own      own
	ownValue outcome.Value

	lackedElsewhere   bool // the store that this one stands in for has no copy
	disownedElsewhere bool // and has the encoder's word for it
	regard            regard
	plan              wire.Plan // the newest that a peer has told of

	lenders [outcome.Sites]*peer          // of the copies in Lent
	heardIn [outcome.Sites]uint32         // the incarnation that each peer's record is from
	queued  [fetchClasses]outcome.SiteSet // whose bytes it waits its turn for

	// As of the last step. Times are running time.
	role    role
	lent    bool
	cuesDue bool // see awaitsCues
	supply  policy.Supply
	dueAt   time.Duration
	toldAt  [outcome.Sites]time.Duration
}

// openSpan is an openRange with its slots.
type openSpan = span.Span[openRange]

// untold is the toldAt of a range that no peer has heard of from here.
var untold = [outcome.Sites]time.Duration{never, never, never}

// own is what this site's encoder delivered for a slot.
type own uint8

const (
	ownAbsent own = iota
	ownShort
	ownComplete
	ownChosen
)

// upload is the last sign of incarnation from a copy on its way in.
type upload struct {
	slot timeline.Slot
	at   time.Duration
}

func (t *track) upload(n timeline.Slot) *upload { return &t.uploads[n&3] }

// uploading reports whether a copy of any slot of [from, to) is on its way in.
func (t *track) uploading(from, to timeline.Slot) bool {
	return slices.ContainsFunc(t.uploads[:], func(u upload) bool {
		return from <= u.slot && u.slot < to && t.ch.s.ranSince(u.at) < policy.Patience(t.ch.segment, false)
	})
}

// completed reports whether this site's encoder delivered a complete copy of slot n.
func (t *track) completed(n timeline.Slot) bool {
	e, r := t.ledger.At(n), t.open.At(n)
	return e != nil && e.Val.own >= ownComplete || r != nil && r.Val.own >= ownComplete
}

// inDropOut reports whether [from, to) lies between two complete copies of this site's encoder that
// are at most policy.MaxDropOut slots apart, and the store has run since it began. Otherwise the whole site
// may have been down, which is an outage however short.
func (t *track) inDropOut(from, to timeline.Slot) bool {
	if !t.ch.ranThrough(from) {
		return false
	}
	for to-from <= policy.MaxDropOut {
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

func (t *track) newRange() openRange {
	return openRange{Contest: policy.Contest{Slot: paxos.Slot{Me: t.ch.s.site}}, toldAt: untold}
}

// rangeAt returns a range that starts at the undecided slot n and ends by limit, making, splitting or
// joining ranges as needed. Its slots share a membership and a role. Live slots are never joined, since
// each has its own timers, and share a range only if they were all overdue when it was made.
func (t *track) rangeAt(n, limit timeline.Slot) *openSpan {
	ch, joins := t.ch, false
	if limit > n+1 {
		_, roleEnd := ch.roleAt(n)
		limit, joins = min(limit, ch.membershipAt(n).to, roleEnd), true
		if kept, cutOff := ch.resentFrom(); cutOff && n < kept {
			limit = min(limit, kept)
		}
		if live := ch.liveFrom(); n < live {
			limit = min(limit, live)
		} else if window := ch.windowFrom(); n < window {
			limit, joins = min(limit, window), false
		} else if n < ch.horizon() {
			limit, joins = max(n+1, min(limit, ch.overdueBelow())), false
		}
	}
	if t.open.At(n) == nil {
		_, limit = t.open.Hole(n, limit)
		_, limit = t.ledger.Hole(n, limit)
		t.open.Set(n, limit, t.newRange())
	}
	if t.open.Split(n); joins {
		t.join(t.open.Search(n), limit)
	}
	if t.open.At(n).To > limit {
		t.open.Split(limit)
	}
	return t.open.At(n)
}

// openHoles makes ranges for the slots of [from, to) that are neither decided nor open.
func (t *track) openHoles(from, to timeline.Slot) {
	for from < to {
		start, end := t.ledger.Hole(from, to)
		for start < end {
			start = t.rangeAt(start, end).To
		}
		from = end
	}
}

// join extends the i-th range over those after it that stand alike and end by limit.
func (t *track) join(i int, limit timeline.Slot) {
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

func (r *openRange) heardAlike(other *openRange) bool {
	sameFiles := r.regard == other.regard && r.plan == other.plan
	sameLack := r.lackedElsewhere == other.lackedElsewhere && r.disownedElsewhere == other.disownedElsewhere
	return r.Records == other.Records && r.heardIn == other.heardIn && r.Spared == other.Spared && sameLack && sameFiles
}

// standsAlone reports whether a range is one slot with media, if only a copy that cannot be read just now.
// One that waits for cues stands alone too, since only its first slot's are waited for.
func (t *track) standsAlone(sp *openSpan) bool {
	return sp.Val.hasMedia() || sp.Val.cuesDue || t.mayRecover(sp.From)
}

// hasMedia reports whether any site is known to have a copy, or this one is still after one.
func (r *openRange) hasMedia() bool {
	for site := range r.Records {
		if record := &r.Records[site]; record.Offered() || !record.Vote.IsGap() || !r.Lent[site].IsGap() {
			return true
		}
	}
	return !r.copies[0].IsGap() || r.Fetching() || r.queued != [fetchClasses]outcome.SiteSet{}
}

// closeRanges drops the ranges of [from, to) and frees their copies, but for one of the value kept.
// It returns that copy, and what the site's encoder delivered.
func (t *track) closeRanges(from, to timeline.Slot, keep outcome.Value) (kept Copy, delivered own) {
	runs := t.open.Within(from, to)
	for i := range runs {
		r := &runs[i].Val
		if to == from+1 {
			t.compare(r.ownValue, keep, r.Mine().Offered())
			delivered = r.own
			if delivered == ownComplete && r.ownValue == keep {
				delivered = ownChosen
			}
		}
		for _, c := range r.copies {
			switch {
			case c.IsGap():
			case c.Value == keep:
				kept = c
			default:
				t.ch.s.free(c)
			}
		}
	}
	t.open.Delete(from, to)
	if i := t.open.Search(to); i < len(t.open) && t.ch.cfg != nil && t.open[i].From < t.ch.liveFrom() {
		t.ch.wake(oldSlots, t.ch.s.running()) // another range comes into play
	}
	// The outcomes of a long range come in helpings, so ask for the next one without waiting.
	if rest := t.open.At(to); rest != nil && rest.To > to+1 {
		rest.Val.toldAt, rest.Val.dueAt = untold, 0
	}
	return kept, delivered
}

// reach returns one past the highest slot that is decided, or is in a range that counts.
func (t *track) reach(counts func(*openRange) bool) timeline.Slot {
	reach := beforeAll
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
		if slices.ContainsFunc(t.open[i].Val.Records[:], func(r paxos.Record) bool { return r.Voted }) {
			return t.open[i].To
		}
	}
	return horizon
}

// disown clears the site's own record in every range.
func (t *track) disown() {
	for i := range t.open {
		r := &t.open[i].Val
		r.Records[r.Me] = paxos.Record{}
	}
}

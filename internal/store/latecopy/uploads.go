package latecopy

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/late"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/slots"
)

// Takes reports whether the slot is a gap inside the retention.
func (t *Track) Takes(n timeline.Slot) bool { return t.IsGap(n) && n >= t.ch.ExpiredBelow() }

// TakesExpired is Takes for a gap that is past the retention. An outside encoder's copy is judged by its pace, as any old one is,
// and Lockstep's once it has stated its time. A channel whose end is past the retention may be archived at any moment, and takes none.
func (t *Track) TakesExpired(n timeline.Slot) bool {
	ch := t.ch
	return t.IsGap(n) && n < ch.ExpiredBelow() && ch.ExpiredBelow() < ch.Cfg.End && (ch.supply.EncoderReports() || !ch.Cfg.IsCutByCluster()) &&
		ch.Cfg.Trusts(ch.Site, n) && !ch.TakenDown.Has(n)
}

// Begin reports whether an upload is wanted, for a slot that Takes late copies.
func (t *Track) Begin(n timeline.Slot) (keep bool, err error) {
	k, book, key := t.ch.keeper, &t.ch.LateCopies, t.LateKey(n)
	switch {
	case !book.Lacks(key), !k.HasRoom() && !book.Awaits(key):
		return false, nil
	case book.HasRoom(key) && (k.HasRoom() || k.loans.Wants(t.Track, n)):
		return true, nil
	case t.ch.EncoderResends():
		return false, ErrNoRoom
	}
	if !book.IsNowhere(key) {
		return false, nil
	}
	if k.loans.Of(t.Track, n) == nil {
		book.NoteLost(t.ch.Clock.Running())
	}
	return false, ErrNotKept
}

// HasRoom reports whether late copies may go to the disk. Its last room is for slots that can still be published.
// A disk that is merely under pressure makes room.
func (k *Keeper) HasRoom() bool {
	return !k.book.Room.Urgent && k.book.Room.Fullness <= wire.Pressed
}

// NotePace follows an outside encoder's uploads, and reports whether they show that its clock is slow. Lockstep's encoders state their time.
func (t *Track) NotePace(n timeline.Slot, isOld bool) (isSlow bool) {
	ch, now := t.ch, t.ch.Clock.Running()
	if ch.Cfg.Feed != nil || ch.supply.EncoderReports() {
		t.pace = late.Pace{}
		return false
	}
	t.pace.Note(late.Upload{Slot: n, Behind: ch.HostNow() - ch.Cfg.Segment.Times(n), IsOld: isOld, At: now, Segment: ch.Segment, Parts: ch.Cfg.Slots(1)})
	return t.pace.Verdict(n, now, ch.Segment) == late.SlowClock
}

// Doubts reports whether the upload of slot n may have been from such a clock.
func (t *Track) Doubts(n timeline.Slot) bool { return t.pace.Doubts(n) }

// Keep takes a durable copy of a gap, if its init segment is here.
func (t *Track) Keep(n timeline.Slot, c slots.Copy, isOwn bool) {
	origin, k := late.Origin{Own: isOwn, Doubted: isOwn && t.pace.Doubts(n)}, t.ch.keeper
	if isOwn {
		origin.Flawed = t.flaws.TakeLateFlaws(t.Track, n)
	}
	if t.Init(c.Init) != nil && c.At != (medialog.Location{}) {
		t.carryOut(n, k.book.LateCopies.Take(t.LateKey(n), late.Copy(c), origin, t.scene(n)))
	}
}

// KeepLosers takes what the store holds of the slots [from, to), which have just been decided to be gaps.
func (t *Track) KeepLosers(from, to timeline.Slot) {
	ranges := t.Open().Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		t.Lend(r.From)
		usable := t.Usable(r)
		for _, c := range r.Val.Copies() {
			if !c.IsGap() && slices.Contains(usable[:], c.Value) {
				t.Keep(r.From, c, c.Value == r.Val.OwnValue())
			}
		}
	}
}

// KeepPassed takes what the store holds of the gaps whose outcomes it has missed, before a peer's low watermark passes them.
// A copy of a slot that may have been such a gap counts as lost.
func (t *Track) KeepPassed(below timeline.Slot) {
	passed := span.Range(t.ch.LowWatermark.Below, below)
	if len(passed) == 0 || !t.ch.Active() {
		return
	}
	for from, to := range t.OldGaps().Intersect(passed).Ranges() {
		t.KeepLosers(from, to)
	}
	for _, r := range t.Open().Within(t.ch.LowWatermark.Below, below) {
		if r.From < t.GapsKnownFrom() && r.Val.HasCopy() {
			t.ch.LateCopies.NoteLost(t.ch.Clock.Running())
		}
	}
}

// Lend tells the other sites of the slot's loan, if it has one.
func (t *Track) Lend(n timeline.Slot) {
	if t.ch.keeper.loans.Of(t.Track, n) != nil {
		t.carryOut(n, t.ch.LateCopies.Lend(t.LateKey(n), t.scene(n)))
	}
}

// maxListedGaps is the most of a track's gaps that one reply lists. Each may need a range of its own.
const maxListedGaps = wire.MaxPending

// ListGaps adds to a reply those of the track's slots in Done that are worth sending as late copies. If there are too many, Done
// ends where the list does, since the encoder drops whatever is done and not listed. Its next report has the rest.
func (t *Track) ListGaps(reply *wire.Reply) {
	all, listed := reply.Done[t.Index], 0
	for i, done := range all {
		for from, to := range t.GapsWithin(done.From, done.To).Ranges() {
			for n := from; n < to; n++ {
				if !t.Takes(n) && !t.TakesExpired(n) || !t.ch.LateCopies.Lacks(t.LateKey(n)) {
					continue
				}
				if reply.Gaps == nil {
					reply.Gaps = make([][]wire.Pending, len(reply.Done))
				}
				reply.Gaps[t.Index] = catchup.AppendSlot(reply.Gaps[t.Index], n)
				if listed++; listed == maxListedGaps {
					reply.Done[t.Index] = append(all[:i:i], wire.Pending{From: done.From, To: n + 1})
					return
				}
			}
		}
	}
}

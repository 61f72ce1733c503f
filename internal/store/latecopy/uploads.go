package latecopy

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/late"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/slots"
)

// Takes reports whether an upload of a slot is a late copy, whatever its age.
func (t *Track) Takes(n timeline.Slot) bool {
	return t.MayBeGap(n) && t.ch.Cfg.Trusts(t.ch.Site, n) && !t.ch.TakenDown.Has(n)
}

// MayBeGap reports whether a slot is a gap, or is so old that the store has forgotten whether it was.
func (t *Track) MayBeGap(n timeline.Slot) bool {
	ch := t.ch
	return t.IsGap(n) || n < min(t.GapsKnownFrom(), ch.LowWatermark.Below) && n >= ch.Cfg.First && t.Decided(n) == nil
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

// NotePace follows an outside encoder's uploads, which show whether its clock is slow. Lockstep's encoders state their time.
func (t *Track) NotePace(n timeline.Slot, isOld bool) {
	ch := t.ch
	if ch.Cfg.Feed != nil || ch.supply.EncoderReports() {
		t.pace = late.Pace{}
		return
	}
	t.notePace(ch.Cfg, n, ch.HostNow()-ch.Cfg.Segment.Times(n), isOld)
}

func (t *Track) notePace(cfg *config.Channel, n timeline.Slot, behind time.Duration, isOld bool) {
	t.pace.Note(late.Upload{Slot: n, Behind: behind, IsOld: isOld, At: t.ch.Clock.Running(), Segment: cfg.SegmentDuration(), Parts: cfg.Slots(1)})
}

// ownOrigin returns that of a copy which this site's encoder has just uploaded.
func (t *Track) ownOrigin(cfg *config.Channel, n timeline.Slot, flawed bool) late.Origin {
	origin := late.Origin{Maker: outcome.Only(t.ch.Site), Flawed: flawed}
	if t.pace.Doubts(n) {
		origin.Verdict = late.Doubted
	}
	if origin.Verdict == late.Doubted && t.ch.keeper.gate.Writes(outcome.Accounted) {
		origin.Upload = wire.LateUpload{Behind: t.ch.Clock.Now.Wall.Sub(cfg.Start(n)), Segment: cfg.SegmentDuration(), Parts: cfg.Slots(1)}
	}
	return origin
}

// Keep takes a durable copy of a slot that MayBeGap, if its init segment is here.
func (t *Track) Keep(n timeline.Slot, c slots.Copy, isOwn bool) {
	var origin late.Origin // the store fetched it for the vote, and judged its maker then
	if isOwn {
		origin = t.ownOrigin(t.ch.Cfg, n, t.flaws.TakeLateFlaws(t.Track, n))
	}
	origin.Unsure = !t.IsGap(n)
	if t.Init(c.Init) != nil && c.At != (medialog.Location{}) && !t.ch.TakenDown.Has(n) {
		t.take(n, c, origin)
	}
}

// KeepArchived is Keep for an upload to a channel that is archived. The store has neither its plan nor its outcomes.
func (t *Track) KeepArchived(cfg *config.Channel, n timeline.Slot, c slots.Copy, flawed bool) {
	if !cfg.IsCutByCluster() {
		t.notePace(cfg, n, t.ch.Clock.Now.Wall.Sub(cfg.Start(n)), true)
	}
	origin := t.ownOrigin(cfg, n, flawed)
	origin.Unsure = true
	t.ch.keeper.save(t.ch.LateCopies.Name(t.ch.ID, cfg.Name))
	t.take(n, c, origin)
}

func (t *Track) take(n timeline.Slot, c slots.Copy, origin late.Origin) {
	t.carryOut(n, t.ch.LateCopies.Take(t.LateKey(n), c, origin, t.ch.Clock.Running()))
	t.offerToSite(n)
}

// KeepUndecided takes the copies whose outcomes the store never learnt, of a channel that has left its plan. A channel is archived
// without waiting for a store that is away, which may have the only media of a gap. It reports whether the Book had room for all.
func (ch *Channel) KeepUndecided() bool {
	for _, t := range ch.tracks {
		for r := range t.Ranges(t.keptBelow, config.Forever) {
			if !ch.LateCopies.HasRoom(t.LateKey(r.From)) {
				return false
			}
			for _, c := range r.Val.Copies() {
				origin := late.Origin{Unsure: true}
				if c.Value == r.Val.OwnValue() {
					origin.Maker, origin.Flawed = outcome.Only(ch.Site), r.Val.Flaws[ch.Site] != 0
				}
				if !c.IsGap() && ch.LateCopies.NameOf(ch.ID) != "" && t.Init(c.Init) != nil {
					t.take(r.From, c, origin)
				}
			}
			t.keptBelow = r.To
		}
	}
	return true
}

// KeepLosers takes what the store holds of the slots [from, to), which have just been decided to be gaps.
func (t *Track) KeepLosers(from, to timeline.Slot) {
	for r := range t.Ranges(from, to) {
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
// That includes the slots of which nobody remembers whether they were gaps.
func (t *Track) KeepPassed(below timeline.Slot) {
	passed := span.Range(t.ch.LowWatermark.Below, below)
	if len(passed) == 0 || !t.ch.Active() {
		return
	}
	for from, to := range t.OldGaps().Union(t.forgotten()).Intersect(passed).Ranges() {
		t.KeepLosers(from, to)
	}
}

// forgotten returns the slots of which the track no longer knows whether they were gaps.
func (t *Track) forgotten() span.Set[timeline.Slot] { return span.Range(0, t.GapsKnownFrom()) }

// Lend offers the archives the slot's loan, if it has one.
func (t *Track) Lend(n timeline.Slot) {
	book := &t.ch.LateCopies
	if loan := t.ch.keeper.loans.Of(t.Track, n); loan != nil {
		t.carryOut(n, book.Lend(t.LateKey(n), loan.Value, t.ownOrigin(t.ch.Cfg, n, loan.Flawed), t.ch.Clock.Running()))
	}
}

// maxListedGaps is the most of a track's gaps that one reply lists. Each may need a range of its own.
const maxListedGaps = wire.MaxPending

// ListGaps adds to a reply those of the track's slots in Done that are worth sending as late copies. If there are too many, Done
// ends where the list does, since the encoder drops whatever is done and not listed. Its next report has the rest.
func (t *Track) ListGaps(reply *wire.Reply) {
	all, listed := reply.Done[t.Index], 0
	for i, done := range all {
		for from, to := range t.GapsWithin(done.From, done.To).Union(t.forgotten().Intersect(span.Range(done.From, done.To))).Ranges() {
			for n := from; n < to; n++ {
				book, key := &t.ch.LateCopies, t.LateKey(n)
				isSafe := book.IsAtTwoSites(key) || book.IsDone(key) // otherwise the encoder is to go on keeping it
				if !t.Takes(n) || isSafe && !book.Lacks(key) {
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

package latecopy

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// Hear takes a peer's word on a late copy. It passes over a slot whose outcome this store has yet to learn. The sender will repeat itself.
func (t *Track) Hear(from *health.Peer, m *wire.Late) {
	ch := t.ch
	if t.IsGap(m.Slot) || !t.Awaits(m.Slot) && t.Open().At(m.Slot) == nil && t.Ledger().At(m.Slot) == nil {
		t.carryOut(m.Slot, ch.LateCopies.Hear(t.LateKey(m.Slot), from.Name, from.Site, m, t.scene(m.Slot)))
	}
}

// Tick gives late copies the time that is left over.
func (k *Keeper) Tick() {
	if !k.book.Self.Started() || k.book.Clock.Overworked() {
		return
	}
	for range lateEffort {
		key, due := k.book.LateCopies.NextDue(k.book.Clock.Running())
		if !due {
			break
		}
		t := k.trackOf(key)
		t.carryOut(key.Slot, k.book.LateCopies.Visit(key, t.scene(key.Slot)))
	}
	for effort := 0; effort < lateEffort && k.HasRoom() && k.fetchNextLate(); effort++ {
	}
}

// fetchNextLate gives one slot its turn, and reports whether it did. Its fetch counts as a repair, and gets only the room that those leave.
func (k *Keeper) fetchNextLate() bool {
	key, waits := k.book.LateCopies.FirstInLine()
	if !waits {
		return false
	}
	t := k.trackOf(key)
	wanted, some := k.book.LateCopies.Source(key, t.scene(key.Slot))
	from := k.book.Peers.Named(wanted.From)
	if !some || !t.ch.Active() || !from.Live() {
		k.book.LateCopies.LeaveLine()
		k.book.LateCopies.FetchEnded(key, k.book.Clock.Running())
		return true
	}
	if !k.fetches.HasRoom(policy.RepairFetch, from) {
		return false
	}
	k.book.LateCopies.LeaveLine()
	t.transfer.FetchLate(key.Slot, wanted.Value, from)
	return true
}

// HearReport takes a region's, and returns the next late copies that it has not reported.
func (ch *Channel) HearReport(region string, r wire.LateReport) []wire.LateCopy {
	archive, retentions := late.Archive{Region: region, ID: r.Archive}, ch.retention.Archives.LongestRetentions()
	keeps := ch.retention.Archives.KeepsLate(region, r.Keeps)
	need := late.Need{Archives: len(retentions), Longest: retentions[0], Second: retentions[len(retentions)-1]}
	for _, c := range r.Has {
		if int(c.Track) < len(ch.tracks) {
			t := ch.tracks[c.Track]
			t.carryOut(c.Slot, ch.LateCopies.Archived(ch.ID, c, archive, keeps, need, t.scene(c.Slot)))
		}
	}
	return ch.LateCopies.DueTo(archive, ch.ID, r.After)
}

// TakeDown frees the late copies of [from, to) at once: no viewer or archive will ever ask for them.
func (ch *Channel) TakeDown(from, to timeline.Slot) {
	for _, key := range ch.LateCopies.Unfinished(ch.ID, from, to) {
		t := ch.keeper.trackOf(key)
		t.carryOut(key.Slot, ch.LateCopies.Finish(key, t.scene(key.Slot)))
	}
}

// Abstain follows a recovery. Which late copies the store voted for is not among what it has recalled.
func (ch *Channel) Abstain() {
	if ch.voters.IsBound() {
		ch.tracks[ch.Cfg.Lead()].carryOut(0, ch.LateCopies.Abstain(ch.ID, max(ch.Top(), ch.Slot())))
	}
}

// Moved says that the late copy of slot n is durable at another place.
func (t *Track) Moved(n timeline.Slot, to medialog.Location) {
	t.carryOut(n, t.ch.LateCopies.Moved(t.LateKey(n), to))
}

// Unreadable says that it has failed its check.
func (t *Track) Unreadable(n timeline.Slot) { t.carryOut(n, t.ch.LateCopies.Unreadable(t.LateKey(n))) }

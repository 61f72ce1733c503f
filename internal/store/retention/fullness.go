package retention

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A gap wins time only for a pair that can save the slots after it. That takes one store with room for its encoder's
// copy, and another with room to fetch that. Refused uploads do not tell, since a disk's last room goes to overdue slots.
// So each store says in its heartbeats what its disk still has room for. Failed writes do not count: a pair saves slots between them.

// pairRoom is what the disks of a channel's voters in reach allow.
type pairRoom struct {
	out   bool          // no two of them could save a slot
	since time.Duration // running time; when that began
	until time.Duration // the same; when encoders will have had time to send what was refused
}

// note keeps it current. An encoder backs off for about as long as it has been refused, so the wait
// outlasts a shortage by no more than its length.
func (room *pairRoom) note(out bool, now time.Duration) {
	if out && !room.out {
		room.since = now
	}
	room.out = out
	if out {
		room.until = max(room.until, now+min(now-room.since+2*policy.Chores, policy.Comeback))
	}
}

// WatchRoom looks at the disks in reach.
func (ch *Channel) WatchRoom() {
	disks, roomyPeers := append(make([]wire.Fullness, 0, outcome.Sites), ch.Room.Fullness), 0
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if !p.Live() {
			continue
		}
		disks = append(disks, p.Fullness)
		if p.Fullness == wire.Roomy {
			roomyPeers++
		}
	}
	out, now := gaprule.OutOfRoom(disks), ch.Clock.Running()
	ch.pairRoom.note(out, now)
	ch.blockedRoom.note(out || roomyPeers < 2 && ch.AwaitsEarlierSpan(ch.Slot()), now)
}

// PairHasRoom reports whether two of the voters in reach could save a slot.
func (ch *Channel) PairHasRoom() bool { return !ch.pairRoom.out }

// NoteRoom tells a range's scene of it. Under pressure, the slots of later spans wait for the first that is undecided.
// Every slot below opened is open or decided.
func (ch *Channel) NoteRoom(sp *slots.Span, opened timeline.Slot, scene *policy.Scene) {
	if sp.Val.Reprieved != 0 {
		ch.WatchRoom() // a peer that had room may have gone this instant
	}
	room := &ch.pairRoom
	if ch.blockedRoom.until > max(room.until, scene.Now) && ch.IsBlocked(sp.From) {
		room = &ch.blockedRoom
	}
	scene.Room = gaprule.Room{ShortFor: scene.Now - room.since, Wait: max(room.until-scene.Now, 0)}
	blocksLive := ch.blockedRoom.out && ch.Room.AtReserve
	if sp.Val.Reprieved == 0 && !blocksLive {
		return
	}
	scene.Room.SpanOver = ch.SpanOf(sp.From) < ch.SpanOf(ch.Slot()) && ch.isNextToArchive(sp.From)
	if blocksLive && scene.Room.SpanOver {
		scene.Room.BlocksFor = scene.Now - ch.blockedRoom.since
	}
	if room.out && ch.isNextToArchive(sp.From) && ch.lacksOnlyReprieved(sp.From, opened) {
		scene.Room.Wait = 0 // the room may come only from archiving this span
	}
}

// isNextToArchive reports whether an archive has got as far as slot n's span. Until then, deciding it frees nothing.
func (ch *Channel) isNextToArchive(n timeline.Slot) bool {
	start := ch.spanStart(n)
	return start <= max(ch.Cfg.First, ch.ArchivedBelow()) || ch.InOneArchive(start-1)
}

// lacksOnlyReprieved reports whether slot n's span is over and the first undecided, and all that it lacks waits only for room.
func (ch *Channel) lacksOnlyReprieved(n, opened timeline.Slot) bool {
	first, end := ch.firstUndecided(n), (ch.SpanOf(n)+1)*ch.Cfg.Slots(ch.Cluster.ArchiveSpan)
	if ch.SpanOf(first) != ch.SpanOf(n) || end > opened {
		return false
	}
	return !slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool {
		return t.HasRange(first, end, func(sp *slots.Span) bool { return sp.Val.Reprieved == 0 })
	})
}

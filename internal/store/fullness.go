package store

import (
	"slices"
	"time"

	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// A gap wins time only for a pair that can save the slots after it. That takes one store with room for its encoder's
// copy, and another with room to fetch that. Refused uploads do not tell, since a disk's last room goes to overdue slots.
// So each store says in its heartbeats what its disk would still take.

// pairRoom is what the disks of a channel's voters in reach allow.
type pairRoom struct {
	out     bool          // no two of them could save a slot
	since   time.Duration // running time; when that began
	until   time.Duration // the same; when encoders will have had time to send what was refused
	pressed bool          // fewer than two of them take every copy

	// sparedBelow is one past the last live slot that waited for room. An old range may have been joined with later ones that never did.
	sparedBelow timeline.Slot
}

// watchRoom keeps pairRoom current. An encoder backs off for about as long as it has been refused, so the wait
// outlasts a shortage by no more than its length. A disk that fails now and then thus holds up no gap for long.
func (ch *channel) watchRoom() {
	s, room, now := ch.s, &ch.pairRoom, ch.s.running()
	disks := append(make([]wire.Fullness, 0, outcome.Sites), s.disk.room.Fullness)
	for _, p := range ch.seatAt(ch.slot()).peers {
		if s.live(p) {
			disks = append(disks, p.fullness)
		}
	}
	slices.Sort(disks)
	alone := len(disks) == 1
	out := disks[0] >= wire.FetchesOnly || !alone && disks[1] >= wire.Shut
	if out && !room.out {
		room.since = now
	}
	if room.out, room.pressed = out, alone || disks[1] > wire.Roomy; out {
		room.until = max(room.until, now+min(now-room.since+2*policy.Chores, policy.Comeback))
	}
}

// noteRoom tells a range's scene of it. Under pressure, the slots of later spans wait for the first that is undecided.
func (t *track) noteRoom(sp *openSpan, scene *policy.Scene) {
	ch, room := t.ch, &t.ch.pairRoom
	if scene.RoomAt = room.until; sp.Val.Spared == 0 {
		return
	}
	if !scene.Old {
		room.sparedBelow = max(room.sparedBelow, sp.To)
	}
	scene.HoldsUpRoom = room.pressed && sp.To <= room.sparedBelow && ch.spanOf(sp.From) < ch.spanOf(ch.slot())
}

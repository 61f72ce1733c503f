package store

import (
	"slices"
	"time"

	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// stuckFor is how long both peers may fail to decide a slot that this store abstains from.
const stuckFor = 30 * time.Second

// noteStandoff notes a claim to slots that this store has yet to be admitted to itself. Neither
// store can admit the other.
func (ch *channel) noteStandoff(m *wire.Claim) {
	if seat := ch.seatAt(m.From); seat.mine && !ch.granted(seat.from, seat.to) {
		ch.standoffUntil = ch.s.now.Mono + echoWithin
	}
}

// needsRecovery reports whether the channel waits for a vote of this store's that only an operator
// can allow. The store then says that it forgot, since that is what `lockstep recover` acts on.
func (ch *channel) needsRecovery() bool {
	if !ch.active() {
		return false
	}
	unadmitted := slices.ContainsFunc(ch.seats, func(s seat) bool { return s.mine && !ch.granted(s.from, s.to) })
	return unadmitted && ch.s.now.Mono < ch.standoffUntil || slices.ContainsFunc(ch.tracks, (*track).stuck)
}

// oldest is a track's oldest open slot, and since when it has been that.
type oldest struct {
	slot  timeline.Slot
	since time.Duration
}

func (t *track) noteOldest() {
	if n := t.open[0].From; n != t.oldest.slot {
		t.oldest = oldest{n, t.ch.s.now.Mono}
	}
}

// stuck reports whether the track's oldest open slot is one that its peers cannot decide alone.
// A backlog that they are working through does not count.
func (t *track) stuck() bool {
	ch, s := t.ch, t.ch.s
	if len(t.open) == 0 {
		return false
	}
	n := t.open[0].From
	if role, _ := ch.roleAt(n); role != abstainer || n != t.oldest.slot || s.since(t.oldest.since) < stuckFor {
		return false
	}
	able := 0
	for _, p := range ch.seatAt(n).peers {
		if s.live(p) && s.since(p.liveSince) >= stuckFor {
			able++
		}
	}
	return able == 2
}

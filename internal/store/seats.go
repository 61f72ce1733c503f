package store

import (
	"slices"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/bench"
	"lockstep/internal/store/policy"
)

// beforeAll is below every slot. A channel's first bench begins there.
const beforeAll timeline.Slot = -1

// seat is a range of slots in which a store has the same bench and the same part.
//
// Who votes follows from the benches alone. The cluster file says where the site's encoder sends, and a
// store follows those slots too, so that it can lend its copies to a bench that it is not on.
//
// A store may confirm a copy and then learn that the seat is not its own: it missed the move, or the file has
// changed. So in any seat it follows each slot of which it has a copy, and lends that until it knows the outcome.
type seat struct {
	from, to timeline.Slot
	bench    uint64
	turned   outcome.Marks        // by its ladder
	member   bool                 // this life of the store is on the bench
	named    bool                 // some life of it is
	mine     bool                 // it is named, or the cluster file gives it the slots
	peers    [outcome.Sites]*peer // nil for this site, and for a store that the cluster file lacks
	missed   outcome.SiteSet      // peers presumed down, whose copies are being made up for
}

// follows reports whether the store works on an open range of the seat.
func (s *seat) follows(r *openRange) bool { return s.mine || !r.copies[0].IsGap() }

// role is what a store does about a slot.
type role uint8

const (
	learner   role = iota // asks for the outcome, and lends its copy
	abstainer             // also tells its peers not to wait for it
	voter
)

// drawSeats brings the seats into line with the benches and the cluster file.
func (ch *channel) drawSeats() {
	s := ch.s
	ch.benches, ch.seats = ch.benches.Above(ch.floor.Below), nil
	from := beforeAll
	for i, b := range ch.benches {
		to := config.Forever
		if i+1 < len(ch.benches) && !ch.benches[i+1].IsEnd() {
			to = ch.benches[i+1].From
		}
		for from < to {
			tenure := ch.tenures[s.site].At(from)
			next := seat{from: from, to: min(to, tenure.To), bench: b.Number, turned: b.Ladder.Marks(), member: ch.sitsOn(b), named: ch.namedOn(b), peers: ch.peersOn(b)}
			next.mine = next.named || tenure.Store == s.name
			ch.seats, from = append(ch.seats, next), next.to
		}
	}
	ch.opened, ch.ladder.planned = ch.floor.Below, ch.plannedTurn()
	ch.reconsider()
}

func (ch *channel) namedOn(b bench.Bench) bool { return b.Members[ch.s.site].Store == ch.s.id }

func (ch *channel) sitsOn(b bench.Bench) bool {
	token := b.Members[ch.s.site].Token
	return ch.namedOn(b) && (token == ch.token || token == ch.seized)
}

func (ch *channel) peersOn(b bench.Bench) (peers [outcome.Sites]*peer) {
	for _, p := range ch.s.peerList {
		if p.isStore && p.id == b.Members[p.site].Store {
			peers[p.site] = p
		}
	}
	return peers
}

func (ch *channel) seatAt(n timeline.Slot) *seat {
	i := 0
	for i < len(ch.seats)-1 && n >= ch.seats[i].to {
		i++
	}
	return &ch.seats[i]
}

func (ch *channel) hasSeat() bool {
	return slices.ContainsFunc(ch.seats, func(s seat) bool { return s.mine })
}

// roleAt returns the store's role in slot n, and the slot at which that, or what it would propose, may change.
func (ch *channel) roleAt(n timeline.Slot) (role, timeline.Slot) {
	closed := ch.closedFrom()
	if n >= closed {
		return learner, config.Forever
	}
	seat := ch.seatAt(n)
	end := min(seat.to, closed, ch.cfg.NextChange(n))
	switch {
	case !ch.s.started() || !ch.agreed || ch.s.starting() && ch.hasReadyPair(n):
	case seat.member && n < ch.heldBelow:
		return abstainer, min(end, ch.heldBelow)
	case seat.member:
		return voter, end
	case seat.named && seat.bench < ch.benches.Last().Number:
		return abstainer, end
	}
	return learner, end
}

// closedFrom returns the slot from which this store may not vote, for its seal, a change of tracks or the channel's end.
func (ch *channel) closedFrom() timeline.Slot {
	closed := ch.turnFrom()
	if ch.succession.Sealed() {
		closed = min(closed, ch.succession.Seal)
	}
	if ch.ending.decided != 0 {
		closed = min(closed, ch.ending.decided)
	}
	return closed
}

// hasReadyPair reports whether both peers can decide slot n without this store. While its old leases
// run out it can offer and promise but not vote, which would only slow such a pair down.
func (ch *channel) hasReadyPair(n timeline.Slot) bool {
	count := 0
	for _, p := range ch.seatAt(n).peers {
		if ch.s.standingOf(p) == ready {
			count++
		}
	}
	return count == 2
}

// looks returns how the peers of slot n look.
func (ch *channel) looks(n timeline.Slot) (looks [outcome.Sites]policy.Peer) {
	s, peers := ch.s, &ch.seatAt(n).peers
	a, b := (s.site+1)%outcome.Sites, (s.site+2)%outcome.Sites
	looks[a], looks[b] = s.look(peers[a], peers[b]), s.look(peers[b], peers[a])
	return looks
}

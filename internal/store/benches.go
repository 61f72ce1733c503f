package store

import (
	"slices"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/bench"
	"lockstep/internal/store/paxos"
	"lockstep/internal/store/policy"
)

// Stores tell each other the benches that are decided. Every message that depends on a bench has its
// number, and one with another number is answered with the chain, so whichever store is behind catches up.

// reminder is the last time that the chain was sent, and to whom.
type reminder struct {
	to *peer
	at time.Duration
}

// remindOfBenches sends a peer the chain, once for a burst of its messages.
func (ch *channel) remindOfBenches(p *peer) {
	if ch.reminded.to != p || ch.s.since(ch.reminded.at) >= policy.Repeat {
		ch.reminded = reminder{p, ch.s.now.Mono}
		ch.tell(p, &wire.Benches{Floor: ch.floor, Chain: ch.benches})
	}
}

// storeByID returns the store of another site with that id, or nil.
func (s *Store) storeByID(id uint64) *peer {
	if i := slices.IndexFunc(s.peerList, func(p *peer) bool { return p.isStore && p.id == id }); i >= 0 {
		return s.peerList[i]
	}
	return nil
}

// concerned returns the stores in reach that the benches or the cluster file name for the channel.
func (ch *channel) concerned() (peers []*peer) {
	for _, p := range ch.s.peerList {
		if !p.isStore || !ch.s.live(p) {
			continue
		}
		planned := slices.ContainsFunc(ch.tenures[p.site], func(t config.Tenure) bool { return t.Store == p.name })
		if planned || ch.inLine(p) || slices.ContainsFunc(ch.benches, func(b bench.Bench) bool { return b.Members[p.site].Store == p.id }) {
			peers = append(peers, p)
		}
	}
	return peers
}

func (ch *channel) hearBenches(p *peer, m *wire.Benches) {
	last, theirs := ch.benches.Last(), m.Chain[0]
	if theirs.Number == 0 && ch.namedOn(ch.benches[0]) && !ch.namedOn(theirs) {
		ch.disputed = true
	}
	if m.Chain.Last().Number < last.Number {
		ch.remindOfBenches(p)
	} else if news := m.Chain.After(last); len(news) > 0 && !last.IsEnd() {
		ch.raiseFloor(m.Floor)
		ch.learnBenches(news...)
	}
}

// learnBenches takes decided benches that are newer than all in the chain, and passes them on.
func (ch *channel) learnBenches(news ...bench.Bench) {
	for _, b := range news {
		ch.addBench(b)
	}
	ch.drawSeats()
	if last := ch.benches.Last(); last.IsEnd() {
		ch.learnEnd(last.From)
	}
	ch.aim()
	ch.save()
	ch.tellBenches()
}

func (ch *channel) tellBenches() {
	for _, p := range ch.concerned() {
		ch.tell(p, &wire.Benches{Floor: ch.floor, Chain: ch.benches})
	}
}

func (ch *channel) addBench(b bench.Bench) {
	last := ch.benches.Last()
	// The leases of a site bind the store that takes its seat, which does not know them.
	if stays := ch.sitsOn(last) && b.Number == last.Number+1; ch.sitsOn(b) && !stays {
		ch.ending.voteFrom = ch.s.now.Mono + policy.MaxLease
		ch.leases = append(ch.leases, lease{b.From, ch.ending.voteFrom})
	}
	ch.benches = append(ch.benches, b)
	ch.succession, ch.joiners, ch.ending.joining = bench.Record{}, [outcome.Sites]joiner{}, 0
	ch.ladder.heard = bench.LadderTurn{}
	ch.unhear(b.From, config.Forever, 1<<outcome.Sites-1) // what peers said there, they said on another bench
}

// unhear drops what some sites' peers have said of the slots [from, to), and tells them of those again.
func (ch *channel) unhear(from, to timeline.Slot, sites outcome.SiteSet) {
	for _, t := range ch.tracks {
		t.open.Split(from)
		for i := t.open.Search(from); i < len(t.open) && t.open[i].From < to; i++ {
			r := &t.open[i].Val
			for _, site := range r.Others() {
				if sites.Has(site) {
					r.Records[site] = paxos.Record{}
				}
			}
			r.toldAt = untold
		}
	}
}

// renounce gives up every seat that the store holds on the channel, for good.
func (ch *channel) renounce() {
	ch.s.nonce++
	ch.token = ch.s.nonce + uint64(ch.s.history.Now.Incarnation)<<32 | 1<<63
	ch.seized, ch.succession, ch.ending.joining = ch.token, bench.Record{}, 0
	ch.founding.disown(ch.s)
	if ch.admissions != nil {
		ch.admissions.grants = nil
	}
}

package health

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// Roster is the peers of one store.
type Roster struct {
	clock *Clock
	named map[string]*Peer
	all   []*Peer
}

// NewRoster returns one with no peers.
func NewRoster(clock *Clock) Roster { return Roster{clock: clock, named: map[string]*Peer{}} }

// All returns the peers in the order that they were met, so that every walk can be repeated.
func (r *Roster) All() []*Peer { return r.all }

// Named returns the peer with that name, or nil.
func (r *Roster) Named(name string) *Peer { return r.named[name] }

// StoreByID returns the store of another site with that id, or nil.
func (r *Roster) StoreByID(id uint64) *Peer {
	for _, p := range r.all {
		if p.IsStore && p.ID == id {
			return p
		}
	}
	return nil
}

// Add is Named, but makes a peer that is not known yet.
func (r *Roster) Add(name string) *Peer {
	p := r.named[name]
	if p == nil {
		p = &Peer{Name: name, ID: config.NameID(name), clock: r.clock, HeardAt: Never, SentAt: Never, WarnedAt: Never, HeardUs: Never, ReadyAt: r.clock.Running()}
		r.named[name], r.all = p, append(r.all, p)
	}
	return p
}

// Meet takes the peers from the share of a store at the given site.
func (r *Roster) Meet(cluster *config.Cluster, share *config.Share, site outcome.Site) {
	hasTiebreaker := slices.ContainsFunc(cluster.Sites[:], func(s config.Site) bool { return s.Tiebreaker })
	for _, p := range r.all {
		p.visitor = !p.IsStore && cluster.Packager(p.Name) != nil
		p.Present = p.visitor
	}
	for _, node := range share.Stores {
		if node.Site != site {
			p := r.Add(node.Name)
			p.Present, p.IsStore, p.Site, p.Place = true, true, node.Site, cluster.Sites[node.Site].Name
			p.silences.costly = hasTiebreaker
		}
	}
	for _, node := range share.Packagers {
		p := r.Add(node.Name)
		p.Present, p.IsStore, p.visitor, p.Place = true, false, false, node.Region
	}
}

// Caller returns the peer that an envelope is from, or nil if it may not speak here. Any packager of the
// cluster may: one outside the store's share is a visitor, and is a peer until it falls silent.
func (r *Roster) Caller(cluster *config.Cluster, name string) *Peer {
	p := r.named[name]
	if p != nil && p.Present {
		return p
	}
	node := cluster.Packager(name)
	if node == nil {
		return nil
	}
	p = r.Add(name)
	p.Present, p.IsStore, p.visitor, p.Place = true, false, true, node.Region
	return p
}

// DropVisitors forgets the visitors that have left. A store keeps nothing about a packager on disk.
func (r *Roster) DropVisitors() {
	r.all = slices.DeleteFunc(r.all, func(p *Peer) bool {
		left := p.visitor && r.clock.Since(p.HeardAt) > wire.SubscriptionLasts
		if left {
			p.Present = false
			delete(r.named, p.Name)
		}
		return left
	})
}

// HeardAll reports whether every peer has been heard since the start.
func (r *Roster) HeardAll() bool {
	return !slices.ContainsFunc(r.all, func(p *Peer) bool { return p.Present && p.HeardAt == Never })
}

// PairedWithout reports whether p is a store, and one of the third site has been live for longer than a restart or a catch-up takes.
func (r *Roster) PairedWithout(p *Peer) bool {
	return p.IsStore && slices.ContainsFunc(r.all, func(third *Peer) bool {
		return third.IsStore && third.Site != p.Site && third.Live() && r.clock.RanSince(third.LiveSince) >= policy.PresumedDown
	})
}

// Look returns how p looks, given the voter of the third site. Either may be nil. A store that starts again and again is no better
// than a silent one. Silence counts only while this store runs and has the other site, since until then the fault may be here.
func (r *Roster) Look(p, other *Peer) policy.Peer {
	var look policy.Peer
	var readyAt, promptAt time.Duration
	if p != nil {
		look.Live, look.Starting = p.Live(), p.Live() && p.Starting
		look.Since, look.Prompt = p.LiveSince, p.Standing() > Suspected || look.Live && !other.Live() // no route goes round it
		look.Quiet, look.RoundTrip = p.silences.quiet, p.BestRoundTrip()
		readyAt, promptAt = p.ReadyAt, p.PromptAt
	}
	if !look.Live || look.Starting {
		look.Missed, look.Unheard = r.clock.RanSince(readyAt), r.clock.RanSince(promptAt)
	}
	if other.Live() {
		// Links come back one by one after a partition. Later than that, a flapping one buys no time.
		look.Since = min(look.Since, other.LiveSince+policy.RejoinSpread)
		look.Silent = min(look.Missed, r.clock.RanSince(other.LiveSince))
		look.Mute = p != nil && other.HeardAt-p.HeardAt > policy.MuteAfter
	}
	return look
}

package store

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A channel's first voter set is whoever takes each site's first membership; package voter set says why that is one store
// at most. Until a store hears who has, it goes by its cluster file. If a membership is never taken, the other two
// founders fill it as they would a dead store's.

// unknownFounder stands for the site's member on a first voter set while the store waits to be handed that membership.
const unknownFounder = 1

// founding is what a store knows of a channel's first memberships.
type founding struct {
	founders voterset.Founders
	awaited  bool   // it has never had its site's membership, and may be handed it
	heir     uint64 // to which it has handed the membership

	lines  [outcome.Sites]voterset.Line
	toldAt time.Duration
}

func (f *founding) code(c *codec.Coder) {
	f.founders.Code(c)
	codec.Bool(c, &f.awaited)
	codec.Fixed(c, &f.heir)
}

func (f *founding) leftToAnother() bool { return f.awaited || f.heir != 0 }

// disown drops what the store did about its own membership. A lost or old disk may have done otherwise.
func (f *founding) disown(s *Store) {
	if f.awaited, f.heir = false, 0; f.founders[s.site] == s.id {
		f.founders[s.site] = 0
	}
}

// drawLines works out who would have had the channel until its first slot, had it always run.
func (ch *channel) drawLines() {
	for site := range outcome.Site(outcome.Sites) {
		var line voterset.Line
		for _, t := range ch.s.cluster.Lineage(site, ch.Cfg) {
			if t.From <= ch.Cfg.First && t.Store != "" {
				line = append(line, voterset.Turn{Store: config.NameID(t.Store), From: t.From})
			}
		}
		ch.founding.lines[site] = line
	}
}

// inLine reports whether a peer may be on the channel's last voter set by having founded it.
func (ch *channel) inLine(p *health.Peer) bool {
	return ch.voterSets.Last().Number == 0 && slices.ContainsFunc(ch.founding.lines[p.Site], func(t voterset.Turn) bool { return t.Store == p.ID })
}

// found gives a channel its first voter set. The store may sit on it only if it can never have voted there.
func (ch *channel) found(neverVoted bool) {
	s := ch.s
	ch.voterSets = voterset.Chain{ch.plannedVoterSet(voterset.Set{}, slots.BeforeAll)}
	if old := ch.admissions; old != nil {
		if ch.foundAsUpgraded(old) {
			return
		}
		neverVoted = true
	}
	if ch.renounce(); !neverVoted {
		return
	}
	ch.seized, ch.founding.awaited = 0, true
	if ch.namedOn(ch.voterSets[0]) {
		ch.voterSets[0].Members[s.site].Store = unknownFounder
	}
	if ch.founding.lines[s.site].Starts(s.id, s.hindsight.slots(ch.Cfg)) {
		ch.inherit()
	}
}

// inherit takes the site's first membership, and sits in it or hands it on.
func (ch *channel) inherit() {
	s, f := ch.s, &ch.founding
	f.awaited = false
	if heir := f.lines[s.site].Heir(s.id); heir != s.id {
		f.heir = heir
		return
	}
	ch.voterSets[0].Members[s.site] = voterset.Member{Store: s.id}
	ch.noteOwnFounding()
}

func (ch *channel) noteOwnFounding() {
	if first := ch.voterSets[0]; first.Number == 0 && ch.sitsOn(first) {
		ch.founding.founders[ch.s.site] = ch.s.id
	}
}

// pursueFounding tells the stores of each site whose founder is unknown what is known. They answer with the rest.
func (ch *channel) pursueFounding() {
	s, f := ch.s, &ch.founding
	handsOn := f.heir != 0 && f.founders[s.site] == 0
	settled := ch.voterSets.Last().Number > 0 || !slices.Contains(f.founders[:], 0)
	if settled || !handsOn && !ch.IsMember() || !s.self.Started() || s.clock.Since(f.toldAt) < policy.Repeat {
		return
	}
	f.toldAt = s.clock.Now.Mono
	for _, p := range ch.concerned() {
		if handsOn {
			ch.Tell(p, &wire.Founding{Founders: f.founders, Site: s.site, Heir: f.heir})
		} else if f.founders[p.Site] == 0 {
			ch.Tell(p, &wire.Founding{Founders: f.founders})
		}
	}
}

func (ch *channel) hearFounding(p *health.Peer, m *wire.Founding) {
	s, f := ch.s, &ch.founding
	if ch.voterSets.Last().Number > 0 && (m.Heir != 0 || ch.voterSets[0].Number > 0) {
		ch.remindOfVoterSets(p)
	}
	if ch.voterSets[0].Number > 0 || !s.self.Started() {
		return
	}
	inherits := m.Heir == s.id && f.awaited
	if inherits {
		ch.inherit()
	}
	if inherits || m.Founders.Adds(f.founders) {
		ch.learnFounders(m.Founders)
		ch.drawMemberships()
		ch.save()
	}
	if f.founders.Adds(m.Founders) {
		ch.Tell(p, &wire.Founding{Founders: f.founders})
	}
	// Stores of one site have no link.
	if m.Heir != 0 && m.Site == p.Site {
		ch.Tell(s.peers.StoreByID(m.Heir), &wire.Founding{Founders: f.founders, Site: m.Site, Heir: m.Heir})
	}
}

// learnFounders corrects the first voter set. Hearsay never gives this store a membership, nor takes one from it.
func (ch *channel) learnFounders(heard voterset.Founders) {
	first, to := &ch.voterSets[0], config.Forever
	if len(ch.voterSets) > 1 && !ch.voterSets[1].IsEnd() {
		to = ch.voterSets[1].From
	}
	for site, founder := range heard {
		if founder == 0 || ch.founding.founders[site] != 0 {
			continue
		}
		ch.founding.founders[site] = founder
		if wouldSit := founder == ch.s.id && ch.seized == 0; founder != first.Members[site].Store && !wouldSit {
			first.Members[site] = voterset.Member{Store: founder}
			ch.Unhear(slots.BeforeAll, to, outcome.SiteSet(0).With(outcome.Site(site)))
		}
	}
}

// plannedVoterSet returns the stores that the cluster file names for slot n. Those that are on b keep their tokens.
func (ch *channel) plannedVoterSet(b voterset.Set, n timeline.Slot) voterset.Set {
	for site, tenures := range ch.Tenures {
		if id := config.NameID(tenures.At(n).Store); id != b.Members[site].Store {
			b.Members[site] = voterset.Member{Store: id}
		}
	}
	b.From = n
	return b
}

// followFile adds the voter sets that the cluster file plans up to a slot, with nobody's vote.
func (ch *channel) followFile(upTo timeline.Slot) {
	for n := ch.voterSets.Last().From; n <= upTo; n = min(ch.Tenures[0].At(n).To, ch.Tenures[1].At(n).To, ch.Tenures[2].At(n).To, ch.Cfg.NextChange(n)) {
		last := ch.voterSets.Last()
		next := ch.plannedVoterSet(last, n)
		if next.Ladder = last.Ladder.With(ladderAt(ch.Cfg, n)); next.Members != last.Members || next.Ladder != last.Ladder {
			next.Number++
			ch.addVoterSet(next)
		}
	}
}

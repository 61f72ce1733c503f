package store

import (
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// Package anchor decides where a channel's feeds lie on its timeline, and which is on air.
// This file shows it the Scene, and carries out its Actions.

// anchorsRecord holds a channel's anchor.Voter. The number is a released format.
const anchorsRecord uint8 = 35

// anchorScene returns nil unless the channel's feed may be open, and this store is its site's newest voter.
func (ch *channel) anchorScene() *anchor.Scene {
	s, cfg := ch.s, ch.Cfg
	if cfg.Feed == nil || len(ch.Memberships) == 0 {
		return nil
	}
	newest, margin := ch.newestMembership(), 2*s.cluster.MaxSourceSkew+ch.Segment*outcome.PauseSlots
	if !newest.Named || ch.SlotAt(ch.HostNow()+margin) < cfg.First || ch.SlotAt(ch.HostNow()-margin) > cfg.End {
		return nil
	}
	scene := &anchor.Scene{
		Now: ch.Clock.Now.Mono, Host: ch.HostNow(), Channel: cfg, MaxSkew: s.cluster.MaxSourceSkew,
		Me: s.site, VoterSet: newest.VoterSet, Member: newest.Member, Token: ch.voters.Token(), MayVote: s.self.Started(),
		Upgraded: s.Writes(outcome.Recorded), Accounted: s.Writes(outcome.Accounted),
		BreaksTie: s.cluster.HasTiebreaker() && s.cluster.Preference(cfg, ch.SlotAt(ch.HostNow()))[0] == s.site,
	}
	for _, p := range newest.Peers {
		if p.Live() {
			scene.Live = scene.Live.With(p.Site)
		}
	}
	return scene
}

func (ch *channel) newestMembership() *slots.Membership {
	return &ch.Memberships[len(ch.Memberships)-1]
}

// tendAnchors has the anchors' voter do what is due, after giving it any news.
func (ch *channel) tendAnchors(news func(*anchor.Scene)) {
	scene := ch.anchorScene()
	if scene == nil {
		ch.carryOutForAnchors(ch.anchors.Leave())
		return
	}
	if news != nil {
		news(scene)
	}
	ch.carryOutForAnchors(ch.anchors.Step(scene))
}

func (ch *channel) carryOutForAnchors(do anchor.Actions) {
	if do.Save {
		ch.s.commits.Records = ch.appendAnchors(ch.s.commits.Records)
	}
	for site, m := range do.Tell {
		if m != nil {
			ch.Tell(ch.newestMembership().Peers[site], (*wire.Anchors)(m))
			ch.tellOutgoing(outcome.Site(site))
		}
	}
	for _, change := range do.Changes {
		ch.s.log.Info("the voters have decided on a feed", "channel", ch.Cfg.Name, "that", change)
	}
}

// tellOutgoing gives the decision to a site's stores that are handing the channel over. They still decide which slots a blackout hides.
func (ch *channel) tellOutgoing(site outcome.Site) {
	decision := ch.anchors.Decision()
	if len(decision.Moves) == 0 {
		return
	}
	for _, m := range ch.Memberships {
		if p := m.Peers[site]; p != nil && p != ch.newestMembership().Peers[site] && m.To > ch.Slot()-outcome.PauseSlots*ch.Cfg.Slots(1) {
			ch.Tell(p, (*wire.Anchors)(decision.Notice()))
		}
	}
}

func (ch *channel) observeFeeds(r *anchor.Report) {
	if r != nil {
		ch.tendAnchors(func(scene *anchor.Scene) { ch.anchors.Observe(r, scene) })
	}
}

// withUnanchored adds to an encoder's pending slots those whose frames it keeps until other sites are back to decide their anchor.
func (ch *channel) withUnanchored(pending [][]Slots) [][]Slots {
	scene := ch.anchorScene()
	if scene == nil {
		return pending
	}
	from, to := ch.anchors.Waiting(scene)
	if from >= to {
		return pending
	}
	pending = slices.Clone(pending)
	for i, ranges := range pending {
		kept := Slots{From: from, To: to}
		if len(ranges) > 0 {
			kept.From = max(from, ranges[len(ranges)-1].To)
		}
		if kept.From < kept.To && i < len(ch.tracks) && !ch.tracks[i].IsText() {
			pending[i] = append(slices.Clip(ranges), kept)
		}
	}
	return pending
}

func (ch *channel) hearAnchors(p *health.Peer, m *wire.Anchors) {
	if notice := (*anchor.Message)(m); notice.IsNotice() {
		ch.anchors.Overhear(notice)
		ch.tendAnchors(nil)
		return
	}
	ch.tendAnchors(func(scene *anchor.Scene) {
		if p == ch.newestMembership().Peers[p.Site] {
			ch.anchors.Hear(p.Site, (*anchor.Message)(m), scene)
		}
	})
}

// answerFeeds returns what to tell the site's encoder, or nil.
func (ch *channel) answerFeeds() *anchor.Answer {
	scene := ch.anchorScene()
	if scene == nil || ch.supply.Report().Feeds == nil {
		return nil
	}
	return ch.anchors.Answer(scene)
}

// feedsStatus returns nil if the store has no part in deciding the channel's anchors.
func (ch *channel) feedsStatus() *anchor.Status {
	scene := ch.anchorScene()
	if scene == nil {
		return nil
	}
	status := ch.anchors.Status(scene)
	if ch.IsTiebreaker(scene.Me) {
		status.Standings = nil // it is meant to have no input
	}
	return status
}

func (ch *channel) appendAnchors(b []byte) []byte {
	return ch.AppendRecord(b, anchorsRecord, ch.anchors.Code)
}

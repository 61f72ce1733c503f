package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/recall"
)

// Recover adopts every outcome that a peer or packager in reach knows, and then votes on the rest, but
// for those that a node out of reach may know. An outcome that only the stores in without know may be decided differently.
func (s *Store) Recover(now timeline.Instant, without ...string) {
	s.clock.Advance(now)
	s.recovery = recall.Begin(&s.book, without)
	s.log.Warn("recovering: adopting what the nodes in reach know")
}

func (s *Store) tickRecovery() {
	ends := s.recovery.Tick()
	if !ends {
		return
	}
	for _, ch := range s.channelList {
		if ch.Active() && ch.IsMember() {
			ch.voteAgain()
		}
	}
	s.lostState, s.self.Vouched = false, true
	s.saveSelf()
	s.log.Warn("recovered: this store votes again")
}

// hearRecalled takes a packager's answer.
func (ch *channel) hearRecalled(message wire.Message) {
	if m, isMark := message.(*wire.LowWatermark); isMark {
		ch.recall.NoteLowWatermark(m.Bookmark)
	} else {
		ch.hearFact(message)
	}
}

func (ch *channel) voteAgain() {
	recalled, needed := ch.recall.Recalled()
	if needed {
		ch.raiseLowWatermark(recalled)
	}
	ch.voters.Agreed = true
	ch.applyVoters(ch.voters.Seize(ch.s.lostStateAt))
	if ch.s.recovery.LacksWitness(ch.ID, ch.voters.AbstainingMemberships()) {
		ch.s.log.Warn("older slots stay undecided, since a node that may know them is out of reach", "channel", ch.Cfg.Name, "below", ch.voters.AbstainsBelow())
	} else {
		ch.voters.EndAbstention()
	}
	ch.save()
	ch.StopAbstaining()
}

// Recorded is how far the archives hold a channel, as an operator has found out for a recovery.
type Recorded = recall.Recorded

// Recall adds the archives' word to a recovery, so that nothing which they hold is decided again even
// if no store or packager remembers it.
func (s *Store) Recall(all []Recorded) {
	for _, r := range all {
		ch := s.channels[config.NameID(r.Channel)]
		if ch == nil || !ch.Active() {
			continue
		}
		ch.recall.NoteRecorded(r, &s.recovery)
		if r.End > ch.Cfg.First && r.End != config.Forever {
			ch.applyVoters(ch.voters.LearnEnd(r.End))
		}
	}
}

// ArchivedRecord is the presentation record that a channel's last archived slot names.
type ArchivedRecord struct {
	Channel string `json:"channel"`
	Record  []byte `json:"record"`
}

// RecallRecords merges the archives' records into the store's, so that gaps keep their tracks' formats, and channels their keys, even if no store
// or packager remembers an outcome. A record never goes out of date, so it is safe to take one at any time.
func (s *Store) RecallRecords(all []ArchivedRecord, now timeline.Instant) {
	s.clock.Advance(now)
	for _, r := range all {
		ch := s.channels[config.NameID(r.Channel)]
		if ch == nil || !ch.Active() || !presentation.Is(r.Record) {
			continue
		}
		ch.lead().formats.KeepInit(r.Record)
	}
}

// hearGivenUp takes a peer's word on the last recovery in which it gave this store up.
func (s *Store) hearGivenUp(p *health.Peer, recovery uint64) {
	if recovery == 0 || recovery == p.GivingUp.Theirs {
		return
	}
	s.log.Warn("a recovery gave this store up, so it compares its outcomes with its peers'", "by", p.Name)
	for _, ch := range s.channelList {
		ch.recall.DoubtOutcomes()
		ch.save()
	}
	p.GivingUp.Theirs = recovery
	s.commits.Records = p.AppendStamp(s.commits.Records)
}

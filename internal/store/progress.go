package store

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/supply"
)

// StateEvery is the longest that a progress source may leave between two progress reports on a channel.
const StateEvery = policy.StateEvery

// FirstProgressReport is how long after its uploads an encoder's progress reports may come back.
const FirstProgressReport = policy.FirstProgressReport

// ProgressReport is what a site's encoder says of one channel, or the ingest adapter on its behalf.
type ProgressReport = supply.ProgressReport

// Slots is a range of slots that such a report has pending.
type Slots = supply.Slots

// Stated returns the progress report that the named encoder sent.
func Stated(from string, sent wire.ProgressReport) ProgressReport {
	sent.Signals = slices.Concat(sent.Signals, sent.Standby) // each names its input
	return supply.Stated(from, sent)
}

// State takes a progress source's progress report. The store keeps st.Pending, so the caller must not change it.
func (s *Store) State(cfg *config.Channel, st ProgressReport, now timeline.Instant) {
	s.clock.Advance(now)
	ch, err := s.channelOf(cfg)
	if err != nil {
		return
	}
	ch.observeFeeds(st.Feeds)
	if st.Feeds != nil {
		st.Pending = ch.withUnanchored(st.Pending)
	}
	ch.supply.Hear(st)
	ch.noteOwedCopies(&st)
	ch.hearHeld(st.Held)
	ch.cues.HearSignals(st.Signals)
}

// BeginPost says that all of an encoder's progress reports follow, and replace its last. There may be none.
func (s *Store) BeginPost(encoder string) {
	s.supply.NotePost(encoder, s.clock.Running())
	for _, ch := range s.channelList {
		ch.supply.Dismiss(encoder)
	}
}

// Signal takes SCTE-35 that this site's encoder has heard. One that does not say when it was sent was sent now.
func (s *Store) Signal(cfg *config.Channel, signal cue.Signal, now timeline.Instant) error {
	s.clock.Advance(now)
	ch, err := s.channelOf(cfg)
	if err != nil {
		return err
	}
	if !ch.cues.InReach(signal) {
		return fmt.Errorf("%w: a cue is due in %v; the limit is %v either way", ErrOutOfTime, signal.At-ch.Now(), cue.Reach)
	}
	signal.Sent = cmp.Or(signal.Sent, ch.Now())
	ch.cues.HearSignals([]cue.Signal{signal})
	return nil
}

// Reply answers the progress report that State has just taken. It states the site's voters, and sorts any backlog.
func (s *Store) Reply(cfg *config.Channel) (reply wire.Reply, some bool) {
	ch, err := s.channelOf(cfg)
	if err != nil {
		return reply, false
	}
	reply = wire.Reply{Channel: ch.ID, Voters: ch.voters.StatedVoters(), Published: ch.formats.PublishedFormats(), Anchors: ch.answerFeeds()}
	ch.catchup.SortBacklog(&reply)
	for i := range reply.Done {
		ch.tracks[i].lateCopies.ListGaps(&reply)
		ch.tracks[i].listLoans(&reply)
	}
	return reply, true
}

package store

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Reply answers the progress report that State has just taken. It states the site's voters, and sorts any backlog.
func (s *Store) Reply(cfg *config.Channel) (reply wire.Reply, some bool) {
	t, err := s.trackOf(cfg, 0)
	if err != nil {
		return reply, false
	}
	ch := t.ch
	reply = wire.Reply{Channel: ch.ID, Voters: ch.voters.StatedVoters(), Published: ch.formats.PublishedFormats(), Anchors: ch.answerFeeds()}
	ch.catchup.SortBacklog(&reply)
	for i := range reply.Done {
		ch.tracks[i].listGaps(&reply)
		ch.tracks[i].listLoans(&reply)
	}
	return reply, true
}

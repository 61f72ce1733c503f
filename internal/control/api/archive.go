package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
)

// Cluster is the `who` of the changes that the cluster makes by itself. No user can have this name.
const Cluster = "(cluster)"

// ArchiveEvery is how often the log's leader should call ArchiveEnded.
const ArchiveEvery = 30 * time.Second

// archiveBatch bounds the channels in one entry, so that a change to one of them makes few others wait for the next round.
const archiveBatch = 100

// ArchiveEnded takes the channels that stores no longer need out of their nodes' shares. Any member may call it at any time.
func (s *Server) ArchiveEnded(ctx context.Context) error {
	var problems []error
	for names := range slices.Chunk(draft.Archivable(s.state, s.now()), archiveBatch) {
		d := draft.New(s.state, Cluster, s.now())
		for _, name := range names {
			_ = d.ArchiveChannel(name) // one that is refused has changed since it was listed, or has a longer retention
		}
		change, err := d.Finish()
		if change != nil {
			_, err = s.log.Propose(ctx, raftlog.Proposal{Data: change.Encode()})
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

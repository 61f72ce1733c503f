package api

import (
	"context"
	"errors"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// RecordReleases commits what nodes' last reports say of former holders. Nodes repeat it until their plans show it.
func (s *Server) RecordReleases(ctx context.Context) error {
	if channels, _ := s.state.Tagged(state.FormerTag); len(channels) == 0 {
		return nil
	}
	var releases []config.Release
	s.Loads.Look(s.now(), func(r *load.Room) { releases = r.Releases() })
	if len(releases) == 0 {
		return nil
	}
	d := draft.New(s.state, Cluster, s.now())
	for _, r := range releases[:min(len(releases), archiveBatch)] {
		d.Release(r)
	}
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}

// Released is the answer to POST /v1/nodes/NAME/release.
type Released struct {
	Channels []string `json:"channels"`
}

// releaseNode speaks for a node that cannot. One that runs says for itself when it holds nothing more.
func (c *call) releaseNode() (reply, error) {
	answer := Released{}
	return c.commit(step{
		edit: func(d *draft.Draft) (err error) {
			answer.Channels, err = d.ReleaseNode(c.name())
			return err
		},
		answer: func(*draft.Draft, *state.Change) reply {
			return reply{body: Released{append([]string{}, answer.Channels...)}}
		},
	})
}

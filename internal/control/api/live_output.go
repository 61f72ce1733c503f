package api

import (
	"context"
	"log/slog"

	"lockstep/internal/control/draft"
)

// NameLive commits draft.Draft.NameLive in the cluster's own name.
func (s *Server) NameLive(ctx context.Context, log *slog.Logger) error {
	d := draft.New(s.state, Cluster, s.now())
	if !d.NameLive() {
		return nil
	}
	log.Warn("the upgrade names the output `live`, which serves what other outputs withhold; remove it, or give it a secrets_file, unless that is meant")
	return s.commitOwn(ctx, d)
}

package api

import (
	"context"
	"log/slog"
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// OpenGate opens the version gate, in the cluster's own name, once every store and packager of the plan reports that it reads
// the newest version. A silent one may have gone back to an earlier release, and holds the gate shut.
func (s *Server) OpenGate(ctx context.Context, log *slog.Logger) error {
	d := draft.New(s.state, Cluster, s.now()) // first, so that it commits only if no node has been added since
	topology := s.state.Topology()
	if topology == nil || topology.Gate().Writes(outcome.Newest) {
		return nil
	}
	parsed, err := topology.Parsed()
	if err != nil || !s.allUpgraded(parsed.Nodes()) {
		return err
	}
	if topology.NamingLive() != topology.Document {
		log.Warn("the upgrade names the output `live`, which serves what other outputs withhold; remove it, or give it a secrets_file, unless that is meant")
	}
	d.OpenGate()
	return s.commitOwn(ctx, d)
}

func (s *Server) allUpgraded(nodes *config.Cluster) (all bool) {
	s.Loads.Look(s.now(), func(room *load.Room) {
		mayBeOlder := func(name string) bool {
			h := room.Health(name)
			return h.Reads < outcome.Newest || h.Silent >= load.SilentAfter
		}
		all = !slices.ContainsFunc(nodes.Stores(), func(s config.Store) bool { return mayBeOlder(s.Name) }) &&
			!slices.ContainsFunc(nodes.Packagers(), func(p config.Packager) bool { return mayBeOlder(p.Name) })
	})
	return all
}

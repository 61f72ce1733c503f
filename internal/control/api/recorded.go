package api

import (
	"context"
	"slices"
	"sync"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// AskRecorded returns a packager's reports on the channels that its region has recorded to the end, or nil if it does not answer.
type AskRecorded func(ctx context.Context, packager string) map[string]holdings.Report

// recordedByArchives returns those of some channels that the archives themselves show to need no store.
func (s *Server) recordedByArchives(ctx context.Context, names []string) []string {
	if s.AskRecorded == nil || len(names) == 0 {
		return nil
	}
	nodes, err := s.state.Topology().Parsed()
	if err != nil {
		return nil
	}
	packagers := nodes.Nodes().Packagers()
	answers := askPackagers(ctx, packagers, s.AskRecorded)
	return slices.DeleteFunc(names, func(name string) bool {
		var reports []holdings.Report
		for _, answer := range answers {
			if report, made := answer[name]; made {
				reports = append(reports, report)
			}
		}
		return !holdings.Recorded(reports)
	})
}

// askPackagers asks them all at the same time, and returns their answers in order.
func askPackagers[T any](ctx context.Context, packagers []config.Packager, ask func(context.Context, string) T) []T {
	ctx, cancel := context.WithTimeout(ctx, storesAnswerWithin)
	defer cancel()
	var asking sync.WaitGroup
	answers := make([]T, len(packagers))
	for i, p := range packagers {
		asking.Go(func() { answers[i] = ask(ctx, p.Name) })
	}
	asking.Wait()
	return answers
}

func (c *call) askFingerprints(channels []string) map[string][]uint64 {
	if c.AskFingerprints == nil {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	return c.AskFingerprints(ctx, channels)
}

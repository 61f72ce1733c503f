package raftlog

import (
	"context"
	"slices"

	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
)

// AwaitHandover reports whether the log has come to need no stores but the wanted ones before ctx ends.
func (m *Member) AwaitHandover(ctx context.Context, wanted []string) bool {
	self, _ := m.report()
	unwanted := func(store string) bool { return !slices.Contains(wanted, store) }
	if len(self.Servers) > 0 && !slices.ContainsFunc(storesOf(self.Servers), unwanted) {
		return true
	}
	for !membership.HandedOver(wanted, m.survey(ctx, wanted)) {
		if !timeline.Sleep(ctx, askEvery) {
			return false
		}
	}
	return true
}

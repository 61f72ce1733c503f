package controlnode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Recovery is an admin's order to rebuild the control log at one member's store.
type Recovery struct {
	Members []string          `json:"members"`
	Images  map[string][]byte `json:"images,omitempty"` // by where each came from
	// File is the operator's cluster file. Its plan is taken only if no member, node or archive has one.
	File      *document.File   `json:"file,omitempty"`
	Removals  []config.Removal `json:"removals,omitempty"`  // taken with File
	Takedowns config.Takedowns `json:"takedowns,omitempty"` // always taken
	DryRun    bool             `json:"dry_run,omitempty"`
}

// Recovered answers a Recovery.
type Recovered struct {
	raftlog.Recovered
	Newest chain.Position `json:"newest"` // of any node's share
	Silent []string       `json:"silent"` // stores and packagers that did not answer
	// Behind names the groups for which neither the whole state nor a share reaches Newest.
	Behind []string `json:"behind,omitempty"`
	// Dropped is the revision up to which nodes no longer have every change to archived and deleted channels.
	Dropped uint64 `json:"dropped,omitempty"`
}

func (m *member) recover(ctx context.Context, order Recovery, who string) (Recovered, error) {
	shares := m.node.gatherShares(ctx)
	adopt := func(base chain.Position) ([]byte, map[string]chain.Position, error) {
		since := base.Revision
		switch {
		case base.Generation.Supersedes(shares.newest.Generation):
			shares.items, shares.itemsFrom, shares.positions = nil, nil, nil // each of those is behind, or will turn up as a fork
		case m.state.Topology() == nil:
			since = 0
		}
		change, err := draft.Recover(m.state, draft.Shares{Items: shares.items, Revisions: shares.itemsFrom, Takedowns: order.Takedowns}, since, who, time.Now())
		if errors.Is(err, draft.ErrNotSeeded) && order.File != nil {
			change, err = draft.Restart(draft.Inheritance{File: order.File, Removals: order.Removals, Takedowns: order.Takedowns}, who, time.Now())
		}
		if errors.Is(err, draft.ErrNotSeeded) {
			return nil, nil, errors.New("no member, node or archive has a plan to recover")
		}
		if err != nil {
			return nil, nil, fmt.Errorf("what the nodes have: %w", err)
		}
		if change == nil {
			change = &state.Change{Who: who}
		}
		return change.Encode(), shares.positions, nil
	}
	done, err := m.Recover(ctx, raftlog.Recovery{Members: order.Members, Images: order.Images, DryRun: order.DryRun, Adopt: adopt})
	if err == nil && !order.DryRun && state.Outcome(done.Adopted) != state.Done {
		err = fmt.Errorf("the log runs again, but what the nodes had beyond it was %s", done.Adopted)
	}
	return Recovered{done, shares.newest, shares.silent, m.groupsBehind(shares, done.Base), state.DroppedUpTo(shares.items)}, err
}

func (m *member) groupsBehind(shares gathered, base chain.Position) []string {
	if !shares.newest.After(base) {
		return nil
	}
	groups := slices.Compact(slices.Sorted(maps.Values(m.node.groupsByNode())))
	return slices.DeleteFunc(groups, func(group string) bool { return shares.groups[group].Revision >= shares.newest.Revision })
}

package controlnode

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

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
	// File is the operator's cluster file. Its plan is taken only if no member, store, packager or archive has one.
	File      *document.File   `json:"file,omitempty"`
	Removals  []config.Removal `json:"removals,omitempty"`  // taken with File
	Takedowns config.Takedowns `json:"takedowns,omitempty"` // always taken
	DryRun    bool             `json:"dry_run,omitempty"`
}

// Recovered answers a Recovery.
type Recovered struct {
	raftlog.Recovered
	Newest chain.Position `json:"newest"` // of any node's share
	Silent []string       `json:"silent"` // nodes that did not answer
	// Behind names the groups for which neither the whole state nor a whole share reaches Newest.
	Behind []string `json:"behind,omitempty"`
	// Dropped is the revision up to which nodes no longer have every change to archived and deleted channels.
	Dropped uint64 `json:"dropped,omitempty"`
	// OnlyEncoders says that no store or packager has a share.
	OnlyEncoders bool `json:"only_encoders,omitempty"`
	// DoubtfulSecrets are the keys of the items whose secrets no node in reach had at their last change.
	DoubtfulSecrets []string `json:"doubtful_secrets,omitempty"`
}

func (m *member) recover(ctx context.Context, order Recovery, who string) (Recovered, error) {
	inReach := m.gatherEveryShare(ctx)
	var doubtful []string
	adopt := func(base chain.Position) ([]byte, map[string]chain.Position, error) {
		shares := inReach.over(base)
		joined := draft.Shares{Items: shares.items, Revisions: shares.itemsFrom, Partial: shares.partial(), Takedowns: order.Takedowns}
		doubtful = joined.JoinSecrets(m.state, order.File)
		change, err := m.firstChange(ctx, order, joined, shares.onlyEncoders(), base.Revision, who)
		if errors.Is(err, draft.ErrNotSeeded) {
			return nil, nil, errors.New("no member, node or archive has a plan to recover")
		}
		if err != nil {
			return nil, nil, fmt.Errorf("what the nodes have: %w", err)
		}
		if change == nil {
			change = &state.Change{Who: who}
		}
		draft.NoteRecovery(m.state, change)
		return change.Encode(), shares.taken(m.node.groupsByNode()), nil
	}
	done, err := m.Recover(ctx, raftlog.Recovery{Members: order.Members, Images: order.Images, DryRun: order.DryRun, Adopt: adopt})
	if err == nil && !order.DryRun && state.Outcome(done.Adopted) != state.Done {
		err = fmt.Errorf("the log runs again, but what the nodes had beyond it was %s", done.Adopted)
	}
	shares := inReach.over(done.Base)
	return Recovered{
		Recovered: done, Newest: shares.newest, Silent: shares.silent, Behind: m.groupsBehind(shares.gathered, done.Base),
		Dropped: state.DroppedUpTo(shares.items), OnlyEncoders: shares.onlyEncoders(), DoubtfulSecrets: doubtful,
	}, err
}

// firstChange returns the new generation's first entry, for a state that has the revisions up to since. It may be nil.
func (m *member) firstChange(ctx context.Context, order Recovery, shares draft.Shares, onlyEncoders bool, since uint64, who string) (*state.Change, error) {
	switch {
	case m.state.Topology() != nil:
		return draft.Recover(m.state, shares, since, who, m.Now())
	case !onlyEncoders:
		return draft.Recover(m.state, shares, 0, who, m.Now())
	case order.File == nil:
		return nil, draft.ErrNotSeeded
	}
	file, err := draft.OverlayFile(order.File, shares, m.Now())
	if err != nil {
		return nil, err
	}
	ask := func(channels []string) map[string][]uint64 {
		ctx, cancel := context.WithTimeout(ctx, planTimeout)
		defer cancel()
		return m.node.askFingerprints(ctx, channels)
	}
	return draft.Restart(draft.Inheritance{File: file, Removals: order.Removals, Takedowns: order.Takedowns, AskFingerprints: ask}, who, m.Now())
}

func (m *member) groupsBehind(shares gathered, base chain.Position) []string {
	if !shares.newest.After(base) {
		return nil
	}
	groups := slices.Compact(slices.Sorted(maps.Values(m.node.groupsByNode())))
	return slices.DeleteFunc(groups, func(group string) bool { return shares.groups[group].Revision >= shares.newest.Revision })
}

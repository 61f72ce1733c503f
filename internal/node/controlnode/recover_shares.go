package controlnode

import (
	"context"
	"maps"
	"slices"
	"sync"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// everyShare is what all the nodes in reach have of the plan.
type everyShare struct {
	gathered
	diskless []string                 // the encoders and the source
	handed   map[string]follower.Copy // their shares
}

// gatherEveryShare hears only the encoders that are nodes of the cluster. An outside encoder's credential has no say in the plan.
func (m *member) gatherEveryShare(ctx context.Context) (all everyShare) {
	for _, node := range slices.Concat(m.node.host.Load().Nodes(), m.node.known().Nodes()) {
		if (node.Role == "encoder" || node.Role == "source") && !slices.Contains(all.diskless, node.Name) {
			all.diskless = append(all.diskless, node.Name)
		}
	}
	var asking sync.WaitGroup
	asking.Go(func() { all.gathered = m.node.gatherShares(ctx) })
	all.handed = m.followers.Shares.Collect(ctx, all.diskless)
	asking.Wait()

	for _, node := range all.diskless {
		share, answered := all.handed[node]
		if !answered {
			all.silent = append(all.silent, node)
		}
		share.Items = slices.DeleteFunc(share.Items, func(item follower.Item) bool { return !isForEncoders(item) })
		all.handed[node] = share
	}
	slices.Sort(all.silent)
	return all
}

func isForEncoders(item follower.Item) bool {
	kind, _ := document.SplitKey(state.AsChannel(item).Key)
	return kind == document.Channel || item.Key == state.TopologyKey || item.Key == state.RevokedKey || state.IsReceipt(item) || state.IsSpentKeys(item)
}

// over returns the shares that count for a state at base. One of an earlier generation is behind, or will turn up as a fork.
func (all everyShare) over(base chain.Position) everyShare {
	all.positions, all.borrowed, all.handed = maps.Clone(all.positions), maps.Clone(all.borrowed), maps.Clone(all.handed)
	if base.Generation.Supersedes(all.newest.Generation) {
		all.items, all.itemsFrom, all.groups, all.newest = nil, nil, nil, chain.Position{}
		clear(all.positions)
	}
	for _, share := range all.partial() {
		at := share.Newest()
		if len(share.Items) > 0 && at.After(all.newest) && !base.Generation.Supersedes(at.Generation) {
			all.newest = at
		}
	}
	for node, share := range all.partial() {
		at := share.Newest()
		if len(share.Items) > 0 && at.Revision > 0 && at.Generation == all.newest.Generation {
			all.positions[node] = at
		} else {
			delete(all.borrowed, node)
			delete(all.handed, node)
		}
	}
	return all
}

// onlyEncoders reports whether no store or packager has a share.
func (all everyShare) onlyEncoders() bool { return len(all.items) == 0 && len(all.borrowed) == 0 }

// partial returns the shares that need not have all of a group's plan.
func (all everyShare) partial() map[string]follower.Copy {
	shares := maps.Clone(all.borrowed)
	maps.Copy(shares, all.handed)
	return shares
}

// taken returns how far a recovery has taken each node's share, so that only later changes are a fork. A store or packager that was silent, or
// catches up meanwhile, has the same share as the rest of its group. An encoder may have channels of any group.
func (all everyShare) taken(groupsByNode map[string]string) map[string]chain.Position {
	inEveryGroup := all.newest
	for _, group := range groupsByNode {
		if inEveryGroup.After(all.groups[group]) {
			inEveryGroup = all.groups[group]
		}
	}
	positions := maps.Clone(all.positions)
	for _, node := range append(slices.Collect(maps.Keys(groupsByNode)), all.diskless...) {
		at := inEveryGroup
		group, inGroup := groupsByNode[node]
		if inGroup {
			at = all.groups[group]
		}
		if at.After(positions[node]) {
			positions[node] = at
		}
	}
	return positions
}

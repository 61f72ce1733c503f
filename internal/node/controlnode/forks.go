package controlnode

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"

	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// serveFollower takes a fork only from a store or packager. Other nodes' shares have no takedowns, and outside
// encoders hold credentials that must not be able to erase a recording or revoke a user.
func (m *member) serveFollower(w http.ResponseWriter, r *http.Request) {
	server, peer := m.followers, pki.Peer(r)
	if !keepsPlan(peer) || m.hasRemoved(peer.Name) {
		server.Fork = func(context.Context, string, []follower.Item) error { return nil }
	}
	m.noteStarting(peer.Name)
	server.Screen = func(ctx context.Context, items []follower.Item) ([]follower.Item, error) {
		var tags []string
		if topology := m.state.Topology(); topology != nil {
			tags = topology.TagsOf(peer.Name)
		}
		return m.node.screened.screen(ctx, items, peer, tags)
	}
	server.Serve(w, r, peer.Name)
}

// hasRemoved tells a node that was taken out of the plan from one that only a fork has added.
func (m *member) hasRemoved(node string) bool {
	events := m.state.History(document.Node, node, 0)
	return len(events) > 0 && events[len(events)-1].Action == "delete" && len(m.state.Topology().TagsOf(node)) == 0
}

// saveFork raises the alarm, and takes a fork's takedowns, revocations and holds into the plan.
func (m *member) saveFork(ctx context.Context, node string, items []follower.Item) error {
	change, err := draft.Adopt(m.state, items, 0, true, api.Cluster, m.Now())
	if err != nil { // the node follows nothing until its fork is saved, so a hold that the plan refuses must not stop that
		m.Log.Error("a fork's holds cannot be kept", "fork_at", node, "cause", err)
		items = slices.DeleteFunc(items, func(item follower.Item) bool {
			kind, _ := document.SplitKey(state.AsChannel(item).Key)
			return kind == document.Channel
		})
		change, err = draft.Adopt(m.state, items, 0, true, api.Cluster, m.Now())
	}
	if err != nil {
		return fmt.Errorf("the fork at %s: %w", node, err)
	}
	var encoded []byte
	if change != nil {
		encoded = change.Encode()
	}
	result, err := m.ReportFork(ctx, node, encoded)
	if err != nil {
		return err
	}
	if change != nil && state.Outcome(result.Data) != state.Done {
		return fmt.Errorf("the takedowns and holds of the fork at %s are %s", node, result.Data)
	}
	m.Log.Error("a node had changes that the control log has lost; only their takedowns and holds are kept", "fork_at", node)
	return nil
}

// mergeForkImages does the same for the folders that this member has given up.
func (m *member) mergeForkImages(ctx context.Context) error {
	for _, path := range m.ForkImages() {
		if m.unreadable[path] {
			continue
		}
		image, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		fork := state.New()
		position, err := raftlog.Load(image, fork)
		if err != nil {
			m.unreadable[path] = true
			return fmt.Errorf("%s: %w", path, err)
		}
		switch m.Relate(ctx, position) {
		case chain.Ahead:
			continue
		case chain.Forked:
			_, err = m.followers.SaveFork(ctx, m.Store, follower.Copy{Position: position, Items: everyItem(fork)})
		}
		if err == nil {
			err = os.Remove(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// everyItem returns a state's takedowns and revocations, which are in any store's share, and all its channels' records.
func everyItem(s *state.State) []follower.Item {
	var items []follower.Item
	for _, member := range s.Members() {
		items = s.Changes(member.Name, 0).Items
	}
	for ch := range s.View().Channels {
		items = append(items, follower.Item{Key: state.ChannelKey(ch.Name), Revision: ch.Revision, Value: []byte(document.Of(ch))})
	}
	return items
}

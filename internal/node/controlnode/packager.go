package controlnode

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"sync"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
)

// callTimeout is for one member's answer to a packager.
const callTimeout = time.Second

// Tell gives the log's leader a packager's progress. It goes to every member, and is worth repeating.
func (n *Node) Tell(ctx context.Context, p catalog.Progress) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	p.Clock = catalog.At(n.time.now().Proven())
	var telling sync.WaitGroup
	for _, member := range MembersOf(n.known()) {
		telling.Go(func() { _ = raftlog.CallJSON(ctx, n.client, member, progressPath, p, &struct{}{}) }) // the next may get through
	}
	telling.Wait()
}

// Lookup asks a member for a channel outside the node's share, or a deleted one that has left a recording. The items are empty if there is no such channel.
func (n *Node) Lookup(ctx context.Context, channel string) (*state.Items, error) {
	body, err := n.getFromAny(ctx, lookupPath+"?deleted&channel="+url.QueryEscape(channel), callTimeout)
	if err != nil {
		return nil, err
	}
	var items []follower.Item
	problems := []error{json.Unmarshal(body, &items)}
	found := new(state.Items)
	for _, item := range items {
		problems = append(problems, found.Put(item))
	}
	return found, errors.Join(problems...)
}

func (n *Node) getFromAny(ctx context.Context, path string, each time.Duration) ([]byte, error) {
	return n.getFrom(ctx, n.membersToAsk(), path, each)
}

// getFrom returns the first answer that one of the members gives.
func (n *peers) getFrom(ctx context.Context, members []string, path string, each time.Duration) ([]byte, error) {
	var failures []error
	for _, member := range members {
		asking, cancel := context.WithTimeout(ctx, each)
		body, err := raftlog.Call(asking, n.client, http.MethodGet, member, path, nil)
		cancel()
		if err == nil {
			return body, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

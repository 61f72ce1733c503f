package controlnode

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/transport/pki"
)

// A share holds only what was committed, so within one generation the share with the higher revision is the truer, whoever has it.
// One of another generation is never taken: only a member can tell whether the node's own is a fork, and save its takedowns.

// serveShare gives the node's share. Asked for one `after` a revision of a `generation`, it gives nothing unless it has such a one.
func (n *Node) serveShare(w http.ResponseWriter, r *http.Request) {
	query, at := r.URL.Query(), n.follower.Status().Position
	after, err := strconv.ParseUint(query.Get("after"), 10, 64)
	if err == nil && (at.Revision <= after || at.Generation.ID != query.Get("generation")) {
		replyWithPlan(w, r, follower.Copy{})
		return
	}
	share := n.follower.Copy()
	if peer := pki.Peer(r); !peer.Role.IsUser() && !keepsPlan(peer) {
		var tags []string
		if p := n.plan.Load(); p != nil && p.topology != nil {
			tags = p.topology.TagsOf(peer.Name)
		}
		share.Items, err = n.screened.screen(r.Context(), slices.DeleteFunc(share.Items, state.IsReceipt), peer, tags)
		if err != nil {
			return // the caller has gone
		}
	}
	replyWithPlan(w, r, share)
}

// loan is a share, and the node that has lent it.
type loan struct {
	follower.Copy
	lender string
}

// asked is which nodes have said that they have nothing later, since the node's own share was last at another position.
type asked struct {
	at       chain.Position
	answered sync.Map // by node
}

func (a *asked) follow(own chain.Position) {
	if a.at != own {
		a.at = own
		a.answered.Clear()
	}
}

// Later implements follower.Lender. A group's stores and packagers all have the same share, so one of those takes another's
// as it is, with its position. Any other node, and one whose share is borrowed, lays the later shares over its own.
func (n *Node) Later(ctx context.Context, own follower.Copy) follower.Copy {
	p := n.plan.Load()
	if p == nil || p.topology == nil {
		return follower.Copy{}
	}
	groups := n.groupsByNode()
	loans := n.askForLater(ctx, own, n.lenders(p, own, groups))
	if len(loans) == 0 {
		return follower.Copy{}
	}
	same, lent := loans[groups[n.Name]]
	if !lent || own.Position.Revision == 0 {
		return n.overlay(own, loans, groups)
	}
	if !isInGroup(same.Copy, n.Name, groups[n.Name]) {
		return follower.Copy{}
	}
	n.Log.Info("no control member has answered; following another node's later plan", "of", same.lender, "revision", same.Position.Revision)
	return same.Copy
}

// isInGroup reports whether a node is still in a group, by a share's own topology.
func isInGroup(share follower.Copy, node, group string) bool {
	topology := decode(share.Items, func(key string) bool { return key == state.TopologyKey }).Topology
	return topology != nil && slices.Contains(topology.TagsOf(node), state.GroupTag(group))
}

// lenders returns those of groups' nodes whose shares may have any of this node's channels.
func (n *Node) lenders(p *plan, own follower.Copy, groups map[string]string) map[string]string {
	tags, carrying := p.topology.TagsOf(n.Name), map[string]bool{}
	n.asked.follow(own.Position)
	if n.Role == "encoder" {
		for _, ch := range p.channels {
			carrying[ch.Group] = true
		}
		for _, group := range groups {
			carrying[group] = carrying[group] || own.PositionIn(group).Revision == 0
		}
	}
	lenders := maps.Clone(groups)
	maps.DeleteFunc(lenders, func(node, group string) bool {
		followed := slices.ContainsFunc(tags, func(tag string) bool {
			return tag == state.GroupTag(group) || tag == state.EncodersTag(group) || tag == state.SourceTag
		})
		// Mending gives an encoder any group's channels, and any one node may be alone in having heard of it.
		_, answered := n.asked.answered.Load(node)
		return node == n.Name || !followed && !carrying[group] && (n.Role != "encoder" || answered)
	})
	return lenders
}

// askForLater returns, by group, the newest share that is later than own.
func (n *Node) askForLater(ctx context.Context, own follower.Copy, lenders map[string]string) map[string]loan {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loans := map[string]loan{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for node, group := range lenders {
		asking.Go(func() error {
			at := own.PositionIn(group)
			share, err := n.shareOf(ctx, node, fmt.Sprintf("?generation=%s&after=%d", url.QueryEscape(at.Generation.ID), at.Revision))
			if err == nil && len(share.Items) == 0 {
				n.asked.answered.Store(node, true)
			}
			if err != nil || !isInGroup(share, node, group) {
				return nil //nolint:nilerr // another node may answer
			}
			mu.Lock()
			defer mu.Unlock()
			if share.Position.Generation == at.Generation && share.Position.Revision > max(at.Revision, loans[group].Position.Revision) {
				loans[group] = loan{share, node}
				time.AfterFunc(stragglerTimeout, cancel)
			}
			return nil
		})
	}
	_ = asking.Wait() // none returns an error
	return loans
}

// overlay makes a borrowed share out of own and some groups' later ones. A channel that its group no longer has is left out.
func (n *Node) overlay(own follower.Copy, loans map[string]loan, groups map[string]string) follower.Copy {
	channels := decode(own.Items, func(string) bool { return true }).Channels
	items := slices.DeleteFunc(slices.Clone(own.Items), func(item follower.Item) bool {
		ch := channels[item.Key]
		return ch != nil && loans[ch.Group].lender != ""
	})
	positions := map[string]chain.Position{}
	for _, group := range groups {
		positions[group] = own.PositionIn(group)
	}
	for group, later := range loans {
		items, positions[group] = append(items, later.Items...), later.Position
	}
	return follower.Copy{Items: n.ownItems(items), Lent: positions}
}

// decode returns the wanted items that this release can read.
func decode(items []follower.Item, wanted func(key string) bool) (decoded state.Items) {
	for _, item := range items {
		if wanted(item.Key) {
			_ = decoded.Put(item) // deliver reports it
		}
	}
	return decoded
}

package controlnode

// Takedowns and revocations are never undone, so a node that reaches no member can take them from any store or packager.
// So does an encoder at all times: its share has no takedowns, and its spool must obey them.

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

const (
	// WithdrawalsPath is where a node tells others the takedowns and revocations that it knows.
	WithdrawalsPath = Prefix + "withdrawals"
	withdrawalsFile = "withdrawals.json"
	// Such a node asks so many others, so often.
	withdrawalsAskedOf, withdrawalsEvery = 8, 2 * time.Second
)

type withdrawals struct {
	Generation string           `json:"generation"`
	Takedowns  config.Takedowns `json:"takedowns"`
	Revoked    []string         `json:"revoked"`
}

func (n *Node) withdrawals() withdrawals {
	return withdrawals{n.follower.Status().Position.Generation.ID, n.live.Takedowns(), n.known().Revoked}
}

func (n *Node) serveWithdrawals(w http.ResponseWriter, _ *http.Request) {
	var all withdrawals
	if n.started() {
		all = n.withdrawals()
	}
	mtls.Reply(w, all)
}

func (n *Node) askForWithdrawals(ctx context.Context) {
	askedOf, current := withdrawalsAskedOf, n.follower.Status().Current
	if current && n.Role != "encoder" || n.AwaitsImport() {
		return
	} else if current {
		askedOf = 1
	}
	ctx, cancel := context.WithTimeout(ctx, withdrawalsEvery)
	defer cancel()
	others := slices.DeleteFunc(slices.Collect(maps.Keys(n.groupsByNode())), func(name string) bool {
		return name == n.Name || n.known().NodeNamed(name).Name == ""
	})
	var asking sync.WaitGroup
	before := n.withdrawals()
	for _, i := range rand.Perm(len(others))[:min(len(others), askedOf)] {
		asking.Go(func() {
			var theirs withdrawals
			if mtls.Call(ctx, n.client, http.MethodGet, "http://"+others[i]+WithdrawalsPath, nil, &theirs) == nil {
				n.obey(theirs)
			}
		})
	}
	asking.Wait()
	if now := n.withdrawals(); len(now.Takedowns)+len(now.Revoked) > len(before.Takedowns)+len(before.Revoked) {
		n.saveWithdrawals(now)
	}
}

func (n *Node) saveWithdrawals(all withdrawals) {
	if n.self.Data == "" {
		return
	}
	text, err := json.Marshal(all)
	if err == nil {
		err = disk.WriteFile(filepath.Join(n.self.Data, withdrawalsFile), text, 0o640)
	}
	if err != nil {
		n.Log.Warn("the takedowns and revocations that other nodes have told cannot be saved", "cause", err)
	}
}

// recallWithdrawals comes before the node serves anything. A packager also asks the others, in case it was away.
func (n *Node) recallWithdrawals(ctx context.Context) {
	var saved withdrawals
	text, err := os.ReadFile(filepath.Join(n.self.Data, withdrawalsFile))
	if err == nil && json.Unmarshal(text, &saved) == nil && saved.Generation == n.withdrawals().Generation {
		n.obey(saved)
	}
	if n.Role == "packager" {
		ctx, cancel := context.WithTimeout(ctx, catchUpWithin)
		defer cancel()
		n.askForWithdrawals(ctx)
	}
}

// obey takes nothing from another generation of the log, which only a member can judge.
func (n *Node) obey(theirs withdrawals) {
	own := n.follower.Status().Position.Generation.ID
	if own != "" && own != theirs.Generation {
		return
	}
	n.changing.Lock()
	defer n.changing.Unlock()
	known := n.live.Takedowns()
	if news := slices.DeleteFunc(theirs.Takedowns, known.Has); len(news) > 0 {
		n.live.TakeDown(news...)
	}
	next := *n.plan.Load()
	revoked := slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.cluster.Revoked, theirs.Revoked))))
	if len(revoked) > len(next.cluster.Revoked) {
		n.share.Revoked = revoked
		next.cluster = n.share.Cluster(n.host.Load())
		if next.cluster != nil {
			n.follow(&next, nil)
		}
	}
}

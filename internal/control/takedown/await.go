package takedown

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/plan/config"
)

const (
	// spreadWithin is how long nodes get to hear of a takedown.
	spreadWithin = 3 * time.Second
	askEvery     = 100 * time.Millisecond
)

// Await waits for every store and packager to obey a takedown that has been committed, and names those that do not.
// A cache that is purged any sooner may fetch the recording again, and keep it for a year.
func Await(ctx context.Context, nodes []config.Node, clientOf func(node string) *http.Client, t config.Takedown) (unaware []string) {
	ctx, cancel := context.WithTimeout(ctx, spreadWithin)
	defer cancel()
	var asking sync.WaitGroup
	unaware = make([]string, len(nodes))
	for i, node := range nodes {
		if node.Role != "store" && node.Role != "packager" {
			continue
		}
		asking.Go(func() {
			if !comesToObey(ctx, clientOf(node.Name), node.Address, t) {
				unaware[i] = node.Name
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(unaware, func(name string) bool { return name == "" })
}

func comesToObey(ctx context.Context, client *http.Client, address string, t config.Takedown) bool {
	for {
		obeyed, _ := Ask(ctx, client, address) // silence counts as no
		if obeyed.Has(t) {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(askEvery):
		}
	}
}

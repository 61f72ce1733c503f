package raftlog_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/logtest"
	"lockstep/internal/media/timeline"
)

var seeds = flag.Int("seeds", 6, "how many schedules of faults TestRealMembersLoseNoConfirmedChange tries")

// Clients append to one value while members are stopped, cut off, emptied and restored, in an order that the seed
// chooses. A disk is lost only when the last loss has been repaired, but whatever else is wrong. Each answer is the whole
// value, so every one must be a prefix of the last.
func TestRealMembersLoseNoConfirmedChange(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			logtest.Run(t, witnesses[:seed%2*3], func(c *logtest.Cluster) {
				c.Settle(all...)
				running, stop := context.WithCancel(ctx)
				defer stop()
				var clients sync.WaitGroup
				answers := make([][]string, len(all))
				for i, store := range all {
					clients.Go(func() { answers[i] = appendAt(running, c, store) })
				}
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				backups := map[string]func(){}
				for range 4 {
					disturb(c, random, backups)
				}
				stop()
				clients.Wait()
				time.Sleep(10 * time.Second) // for changes whose clients have stopped waiting

				c.Change("a", "k+.")
				last := c.Node("a").Table.Get("k")
				for _, answer := range slices.Concat(answers...) {
					if !strings.HasPrefix(last, answer) {
						t.Fatalf("the log confirmed\n%s\nand ended with\n%s", answer, last)
					}
				}
				words := strings.Fields(last)
				if len(words) < 10 || len(words) != len(slices.Compact(slices.Sorted(slices.Values(words)))) {
					t.Errorf("too little was applied, or something twice: %s", last)
				}
				for _, store := range all {
					c.Expect(store, "k", last)
				}
			})
		})
	}
}

// appendAt returns what a store confirmed. It repeats each change until then.
func appendAt(ctx context.Context, c *logtest.Cluster, store string) (confirmed []string) {
	for timeline.Sleep(ctx, 300*time.Millisecond) {
		n, word := c.Node(store), fmt.Sprint(store, len(confirmed))
		if n == nil {
			continue
		}
		result, err := n.Propose(ctx, raftlog.Proposal{ID: word, Data: []byte("k+" + word + " ")})
		if err == nil {
			confirmed = append(confirmed, string(result.Data))
		}
	}
	return confirmed
}

// disturb makes a few faults, of which one loses a disk, and then ends them all.
func disturb(c *logtest.Cluster, random *rand.Rand, backups map[string]func()) {
	loss := random.IntN(6)
	for step := range 6 {
		store, kind := all[random.IntN(len(all))], random.IntN(5)
		switch {
		case step == loss && backups[store] != nil && kind > 0:
			backups[store]()
			c.Start(store)
		case step == loss:
			c.Empty(store)
			c.Start(store)
		case kind < 2:
			c.Cut(store, kind == 0)
		case kind == 2:
			c.Stop(store)
		default:
			c.Stop(store)
			backups[store] = c.Backup(store)
			c.Start(store)
		}
		time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
	}
	for _, store := range all {
		c.Cut(store, false)
		if c.Node(store) == nil {
			c.Start(store)
		}
	}
	c.Settle(all...)
}

package raftlog_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/logtest"
)

func TestMembersThatAreRestoredUnmarkedServeNoOldState(t *testing.T) {
	for name, restored := range map[string][]string{"alone": all, "with their witnesses": slices.Concat(witnesses, all)} {
		t.Run(name, func(t *testing.T) {
			logtest.Run(t, witnesses, func(c *logtest.Cluster) {
				c.Change("a", "k=1")
				c.Settle(all...)
				c.Stop(restored...)
				var restores []func()
				for _, node := range restored {
					restores = append(restores, c.Backup(node))
				}
				c.Start(restored...)
				c.Change("a", "k=2")
				c.Settle(all...)
				time.Sleep(5 * time.Second) // for the witnesses to hear of it
				archived := c.Node("a").Status().Applied
				c.Tune = func(o *raftlog.Options) {
					o.AskArchive = func(_ context.Context, witness string) (chain.Position, error) {
						if c.Node(witness) == nil {
							return chain.Position{}, errors.New("it is down")
						}
						return archived, nil
					}
				}
				if len(restored) == len(all) {
					c.Tune = nil // the witnesses' own word is enough
				}
				for _, restore := range restores {
					restore()
				}
				for _, node := range slices.Backward(restored) { // the stores first
					c.Start(node)
					time.Sleep(20 * time.Second)
				}
				if a := c.Node("a"); a.Barrier(ctx) == nil && a.Table.Get("k") != "2" {
					c.T.Errorf("the log works, and k is %q", a.Table.Get("k"))
				}
			})
		})
	}
}

func TestMembersThatWereOnlyStoppedNeedOneArchiveAndOneThatRestartsNeedsNone(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Settle(all...)
		archived := c.Node("a").Status().Applied
		c.Tune = func(o *raftlog.Options) {
			o.AskArchive = func(ctx context.Context, witness string) (chain.Position, error) {
				if witness != witnesses[0] || c.Node(witness) == nil {
					<-ctx.Done()
				}
				return archived, ctx.Err()
			}
		}
		c.Stop(all...)
		c.Start(all...)
		c.Expect("a", "k", "1")
		c.Settle(all...)
		c.Stop(witnesses[0], "b")
		c.Start("b")
		c.Expect("b", "k", "1")
	})
}

func TestMembersThatCanHearNoArchiveNameARecoveryThatWorks(t *testing.T) {
	logtest.Run(t, witnesses, func(c *logtest.Cluster) {
		c.Change("a", "k=1")
		c.Settle(all...)
		c.Tune = func(o *raftlog.Options) {
			o.AskArchive = func(context.Context, string) (chain.Position, error) {
				return chain.Position{}, errors.New("no bucket")
			}
		}
		c.Stop(all...)
		c.Start(all...)
		time.Sleep(time.Minute)
		if trouble := c.Node("a").Status().Trouble; !strings.Contains(trouble, "lockstep recover --only-control") {
			c.T.Errorf("it says: %s", trouble)
		}
		adopt := func(chain.Position) ([]byte, map[string]chain.Position, error) {
			return []byte("recovered=1"), nil, nil
		}
		_, err := c.Node("a").Recover(ctx, raftlog.Recovery{Members: all, Adopt: adopt})
		c.Must(err)
		c.Settle(all...)
		c.Expect("b", "k", "1")
	})
}

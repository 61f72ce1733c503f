package edition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/cluster/config"
)

// Stores that lost their disks start on their own files, which `apply` does not rewrite, and two of them confirm each
// other. If they reach no store that remembers, only the packagers and the operator know that the cluster has gone on.

// showsNoChange reports whether this is a file that stores merely started on: the cluster's first, or any if they forgot.
func (e Edition) showsNoChange() bool { return e.Number <= 1 }

// continues reports whether the other file is f or one of its forerunners. A higher number alone does not show that f
// is the later: stores that are rebuilt may have been given a file that its holder missed.
func (f *File) continues(other *File) bool { return f.Text == other.Text || f.Replaces(other) }

// mayHaveForgotten reports whether a node follows a later edition than this store, which knows of no change.
func (s State) mayHaveForgotten() bool {
	return s.IsStore && s.InUse.showsNoChange() && s.Seen > max(1, s.InUse.Number)
}

// remembered returns the packager in reach that has the highest shared edition, of the named node's group.
func remembered(ctx context.Context, creds Credentials, c *config.Cluster, name string, patience time.Duration) (Client, Report) {
	var packagers []Client
	for _, p := range groupOf(c, name).Packagers {
		packagers = append(packagers, NewClient(creds, p.Name, p.Address))
	}
	return highest(ctx, packagers, patience, func(r Report) bool { return r.Shared && !r.InUse.showsNoChange() })
}

// recall takes the history that a store has forgotten from a packager, unless some node is ahead of that one too.
func (k *keeper) recall(ctx context.Context) {
	s, _ := k.current()
	packager, report := remembered(ctx, k.creds, s.InUse.cluster, k.name, reportWithin)
	pair := [2]string{s.InUse.Text, report.InUse.Text}
	if report.InUse.Number < s.Seen || pair == k.unrelated {
		return
	}
	f, err := packager.File(ctx, k.dir())
	if err != nil || f.Edition != report.InUse {
		return
	}
	if !f.continues(s.InUse) || !k.named(f) {
		k.unrelated = pair
		return
	}
	_ = k.change(func(s *State, _ Reports) error {
		if s.mayHaveForgotten() && f.Number >= s.Seen && f.continues(s.InUse) {
			s.Use(f, true)
		}
		return nil
	})
}

// CheckRecovery refuses to have the named stores, which forgot, vote by another plan than the one in force. Their own
// word on that is worth nothing, so the operator's file, which is known, or else a store that remembers, must have the
// plan too. A store that has just started gets time to fetch what it has missed.
func CheckRecovery(ctx context.Context, creds Credentials, known, inForce *config.Cluster, forgot []string) error {
	for began := time.Now(); ; time.Sleep(askSoon) {
		err := checkRecovery(ctx, creds, known, inForce, forgot)
		if err == nil || ctx.Err() != nil || time.Since(began) >= ReportLasts {
			return err
		}
	}
}

func checkRecovery(ctx context.Context, creds Credentials, known, inForce *config.Cluster, forgot []string) (all error) {
	plan := digest(inForce.Plan())
	vouched := plan == digest(known.Plan())
	if !vouched {
		var others []Client
		for _, store := range inForce.Stores() {
			if !slices.Contains(forgot, store.Name) {
				others = append(others, NewClient(creds, store.Name, store.Address))
			}
		}
		_, r := highest(ctx, others, reportWithin, func(r Report) bool { return r.Seen <= r.InUse.Number })
		vouched = r.InUse.Plan == plan
	}
	for _, name := range forgot {
		switch r, err := NewClient(creds, name, inForce.Store(name).Address).Report(ctx); {
		case err != nil:
			all = errors.Join(all, fmt.Errorf("%s does not say which cluster file it follows: %w", name, err))
		case r.InUse.Plan != plan || !vouched:
			all = errors.Join(all, fmt.Errorf("%s follows a cluster file with other channels, stores or regions, which may be an old one", name))
		}
	}
	return all
}

package edition

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/plan/config"
)

// Stores that lost their disks start on their own files, which `apply` does not rewrite, and two of them confirm each
// other, as does one with a store that missed a change. Then only the packagers and the operator know that the cluster has gone on.

// showsNoChange reports whether this is a file that stores merely started on: the cluster's first, or any if they forgot.
func (e Edition) showsNoChange() bool { return e.Number <= 1 }

// continues reports whether the other file is f or one of its forerunners. A higher number alone does not show that f
// is the later: stores that are rebuilt may have been given a file that its holder missed.
func (f *File) continues(other *File) bool { return f.Text == other.Text || f.Replaces(other) }

// mayHaveForgotten reports whether a node follows a later edition than this store, which has had no operator's word since it started empty.
func (s State) mayHaveForgotten() bool {
	return s.IsStore && s.Fresh && s.Seen > max(1, s.InUse.Number)
}

// givenBefore reports whether f is known to have been given before a time.
func (f *File) givenBefore(t time.Time) bool { return !f.Given.IsZero() && f.Given.Before(t) }

// mayUndo reports whether a store's own file was put in place after a packager's that lists it as replaced, or an operator
// has vouched for it. The cluster may then have gone back to it while the packager was down.
func (k *keeper) mayUndo(s State, f *File) bool {
	return s.onFirstFile() && f.Replaces(s.InUse) && (s.Vouched || f.givenBefore(k.editedAt(time.Time{})))
}

// standsAgainst reports whether a store's file holds against a packager's, though its number is lower: an operator has vouched
// for it, or two sites started on it and the packager never had it. They would fetch the packager's from any store that took it.
func (r Report) standsAgainst(f *File) bool {
	if r.Vouched {
		return r.InUse.Text != f.Text
	}
	return r.Shared && r.InUse.showsNoChange() && r.InUse.Plan != f.Plan && !f.continues(&File{Edition: r.InUse})
}

// recalled returns a packager's file as a store takes it in place of its own. A packager may have missed changes, so its word
// does not outweigh any file with the same plan that it does not list as replaced. A replaced copy is no second witness
// for the plan unless another store has reported, since the others may have been recovered on a later one.
func (f *File) recalled(own *File, stores Report) *File {
	other := *f
	other.Recalled = true
	alone := stores.InUse.Number == 0
	other.VersionsSince, other.Hearsay = ever, own.Hearsay || f.Plan != own.Plan || alone && f.Text != own.Text
	return &other
}

// Vouch takes an operator's word that the file in use stands.
func (s *State) Vouch(now time.Time) {
	if s.InUse.showsNoChange() {
		s.beginEra(now)
	}
	inUse := *s.InUse
	inUse.Recalled, s.InUse, s.Vouched = false, &inUse, true
	s.believe()
}

// corroborate believes the file in use once a store has its plan by more than a packager's word, and likewise its number.
func (s *State) corroborate(heard Reports) {
	for _, r := range heard {
		if r.InUse.Plan == s.InUse.Plan && !r.Hearsay {
			s.believe()
		}
		if s.InUse.Recalled && r.InUse.Plan == s.InUse.Plan && r.InUse.Number >= s.InUse.Number && !r.Hearsay && !r.Recalled {
			inUse := *s.InUse
			inUse.Recalled, s.InUse = false, &inUse
		}
	}
}

func (s *State) believe() {
	if s.InUse.Hearsay {
		inUse := *s.InUse
		inUse.Hearsay, s.InUse = false, &inUse
	}
}

// remembered returns the packager in reach that has the highest shared edition, of the named node's group.
func remembered(ctx context.Context, creds Credentials, c *config.Cluster, name string, patience time.Duration) (Client, Report) {
	var packagers []Client
	for _, p := range groupOf(c, name).Packagers {
		packagers = append(packagers, NewClient(creds, p.Name, p.Address))
	}
	return highest(ctx, packagers, patience, func(r Report) bool { return r.Shared && !r.InUse.showsNoChange() })
}

// aheadOf returns, for a store that is starting, a packager's file that has replaced the last one that the stores know of, or nil, and its era.
func (k *keeper) aheadOf(ctx context.Context, stores Report) (*File, Era) {
	last := k.state.InUse
	if !stores.InUse.showsNoChange() {
		if stores.Seen <= stores.InUse.Number {
			return nil, 0
		}
		last = &File{Edition: stores.InUse}
	}
	packager, its := remembered(ctx, k.creds, k.state.InUse.cluster, k.name, reportWithin)
	if its.InUse.Number <= stores.InUse.Number || stores.After(its) {
		return nil, 0
	}
	f, err := packager.File(ctx, k.dir())
	if err != nil || !f.Replaces(last) || k.mayUndo(k.state, f) || stores.standsAgainst(f) {
		return nil, 0
	}
	return f.recalled(k.state.InUse, stores), its.Era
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
	// The stores are asked afresh, since one that has just started may not have heard them yet.
	_, stores := newest(ctx, k.creds, s.InUse.cluster, k.name, reportWithin)
	outdated := func(s State) bool {
		return report.Era.precedes(s.era()) && f.Plan != s.InUse.Plan && config.KeepsAll(s.InUse.cluster, f.cluster)
	}
	if !f.continues(s.InUse) || !k.named(f) || k.mayUndo(s, f) || stores.standsAgainst(f) || outdated(s) {
		k.unrelated = pair
		return
	}
	_ = k.change(func(s *State, _ Reports) error {
		if s.mayHaveForgotten() && f.Number >= s.Seen && f.continues(s.InUse) && !k.mayUndo(*s, f) && !outdated(*s) {
			s.Use(f.recalled(s.InUse, stores), true)
			s.Era = max(s.Era, report.Era)
		}
		return nil
	})
}

// CheckRecovery refuses to have the named stores, which forgot, vote by another plan than the one in force. Their own
// word on that is worth nothing, so the operator's file, which is known, or else a store that remembers, must have the
// plan too. One that only repeats a packager does not remember. A store that has just started gets time to fetch what it has missed.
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
	ask := func(name string) (Report, error) {
		return NewClient(creds, name, inForce.Store(name).Address).Report(ctx)
	}
	others := sync.OnceValue(func() Reports {
		var mu sync.Mutex
		var asking sync.WaitGroup
		heard := Reports{}
		for _, store := range inForce.Stores() {
			if slices.Contains(forgot, store.Name) {
				continue
			}
			asking.Go(func() {
				if r, err := ask(store.Name); err == nil {
					mu.Lock()
					defer mu.Unlock()
					heard[store.Name] = r
				}
			})
		}
		asking.Wait()
		return heard
	})
	if !vouched {
		var latest Edition
		for _, r := range others() {
			if !r.Hearsay && r.Seen <= r.InUse.Number && r.InUse.Number > latest.Number {
				latest = r.InUse
			}
		}
		vouched = latest.Plan == plan
	}
	doubt := func(name string, r Report) {
		if r.InUse.Plan != plan || !vouched {
			all = errors.Join(all, fmt.Errorf("%s follows a cluster file with other channels, stores or regions, which may be an old one", name))
		}
	}
	for _, name := range forgot {
		if r, err := ask(name); err != nil {
			all = errors.Join(all, fmt.Errorf("%s does not say which cluster file it follows: %w", name, err))
		} else {
			doubt(name, r)
		}
	}
	if all != nil {
		// One that remembers an old file would hand it to them again.
		for _, name := range slices.Sorted(maps.Keys(others())) {
			doubt(name, others()[name])
		}
	}
	return all
}

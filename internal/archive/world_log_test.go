package archive

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// book is the world's control log: a real catalog and its leader's tally, in memory.
type book struct {
	w          *world
	down       atomic.Bool // it has no quorum
	noBarriers atomic.Bool // it has lost that, and the packagers have yet to notice
	notBegun   bool        // the cluster has been upgraded, and not imported
	deaf       atomic.Bool // packagers' progress does not reach it
	copyImage  func()      // if it is set, the state has changed at each KeepImage

	mu       sync.Mutex
	state    catalog.State
	shared   *catalog.State // a copy of it
	tally    catalog.Tally
	archived map[string]*config.Channel // by name
}

func (b *book) Catalog() *catalog.State {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(b.shared, new(catalog.State))
}

func (b *book) commit(commands ...catalog.Command) {
	b.w.t.Helper()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range commands {
		b.w.must(b.state.Apply(c, time.Now()))
	}
	b.shared = b.state.Clone()
}

// follow commits the world's plan.
func (b *book) follow() {
	if !b.notBegun {
		b.commit(b.Catalog().Follow(b.w.cluster)...)
	}
}

func (b *book) Sync(context.Context) error {
	if b.down.Load() || b.noBarriers.Load() {
		return errInjected
	}
	return nil
}

func (b *book) KeepImage(_ context.Context, _ blob.Store, last chain.Position) (chain.Position, error) {
	if b.copyImage != nil {
		b.copyImage()
		last.Revision++
	}
	return last, nil
}

func (b *book) Find(_ context.Context, name string) (*config.Channel, *catalog.State, error) {
	if b.down.Load() {
		return nil, nil, errInjected
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.archived[name], b.shared, nil
}

// share is one packager's Log.
type share struct {
	*book
	p *packager
}

func (s share) CatalogOf(channel string) *catalog.State {
	if s.p.config.Current().Channel(channel) == nil {
		return nil
	}
	return s.Catalog()
}

// Tell counts only the packagers that run, since most tests start one of a region's two.
func (s share) Tell(_ context.Context, p catalog.Progress) {
	if s.down.Load() || s.deaf.Load() || !s.Catalog().Known() {
		return
	}
	running := map[string][]string{}
	s.w.locked(func() {
		for _, p := range s.p.config.Current().Packagers() {
			if s.w.packagers[p.Name] != nil {
				region, _ := regionOf(s.p.config.Current(), p.Name)
				running[region.Name] = append(running[region.Name], p.Name)
			}
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tally.Hear(p)
	for _, c := range s.tally.Due(&s.state, running, time.Now()) {
		_ = s.state.Apply(c, time.Now()) // a refusal is no fault
	}
	s.shared = s.state.Clone()
}

func (s share) ArchivedChannels(context.Context, catalog.Cursor) (catalog.ArchivedChannels, error) {
	if s.down.Load() {
		return catalog.ArchivedChannels{}, errInjected
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := catalog.ArchivedChannels{Whole: true, Serial: s.state.Serial}
	for name, ch := range s.archived {
		listed := catalog.ArchivedChannel{Name: name, FirstOwner: s.p.region + "1"}
		if record, exists := s.state.Channels[name]; exists {
			listed.Record = &record
		}
		if ch.Deleted {
			all.Deleted, all.Expiring = append(all.Deleted, name), append(all.Expiring, listed)
		} else {
			all.Channels = append(all.Channels, listed)
		}
	}
	return all, nil
}

func (w *world) grid() reconcile.Grid { return reconcile.Grid{Channel: w.ch, Span: testSpan} }

// confirm ends the notices that run in a region: one channel's, or with no name all.
func (w *world) confirm(region, channel string) {
	w.log.commit(catalog.Command{Confirm: &catalog.Confirm{Region: region, Channel: channel, Serial: w.log.Catalog().Serial}})
}

// abandon does as `lockstep archive abandon`, and returns the slot that it took.
func (w *world) abandon(region string, before timeline.Slot) (timeline.Slot, error) {
	command, err := audit.Abandon(w.t.Context(), w.cluster, *w.region(region), w, w.ch, w.ch.Start(before))
	if err != nil {
		return 0, err
	}
	w.log.commit(catalog.Command{Abandon: command})
	return w.ch.SlotAt(slices.Max(command.Missing).UTC()), nil
}

// leaveOutC takes that region out of the first plan, and returns how to add it.
func (w *world) leaveOutC() (add func(retention time.Duration)) {
	c := *w.region("c")
	w.cluster.Regions = w.cluster.Regions[:2]
	return func(retention time.Duration) {
		c.Archive.Retention = retention
		w.change(func() { w.cluster.Regions = append(w.cluster.Regions, c) })
	}
}

// onlyRegions leaves the first few in the plan. One that never ran would lack everything, and the others would delete nothing that it wants.
func (w *world) onlyRegions(count int) { w.cluster.Regions = w.cluster.Regions[:count] }

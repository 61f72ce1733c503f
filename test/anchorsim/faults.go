package anchorsim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// A fault befalls one site as a scene is about to begin. It returns what mends it afterwards, if it does not pass by itself.
type fault struct {
	name  string
	begin func(w *world, s *site) (mend func())
}

// around returns a wait that ends within a moment of the scene's beginning, which is a second away.
func (w *world) around() time.Duration { return w.between(0, 2500*ms) }

var faults = []fault{
	{"all is well", func(*world, *site) func() { return nil }},
	{"a site is down", func(w *world, s *site) func() {
		w.after(w.around(), func() {
			s.encoder.stop()
			s.voter().stop()
		})
		return func() {
			s.encoder.start()
			s.voter().start()
		}
	}},
	{"an encoder restarts", func(w *world, s *site) func() {
		w.restart(s.encoder.stop, s.encoder.start)
		return nil
	}},
	{"a store restarts", func(w *world, s *site) func() {
		w.restart(s.voter().stop, s.voter().start)
		return nil
	}},
	{"a site restarts", func(w *world, s *site) func() {
		w.restart(s.encoder.stop, s.encoder.start)
		w.restart(s.voter().stop, s.voter().start)
		return nil
	}},
	{"a store is paused", func(w *world, s *site) func() {
		w.after(w.around(), func() { s.voter().pausedUntil = w.now + w.between(second, 8*second) })
		return nil
	}},
	{"a store loses its disk", func(w *world, s *site) func() {
		w.restartWith(s.voter(), store.Saved{})
		return nil
	}},
	{"a store comes back on an old disk", func(w *world, s *site) func() {
		old := s.voter().saved
		old.Batches = slices.Clone(old.Batches)
		return func() { w.restartWith(s.voter(), old) }
	}},
	{"a link is cut", func(w *world, s *site) func() {
		return w.sever(s, (s.index+1)%outcome.Sites)
	}},
	{"a site is cut off", func(w *world, s *site) func() {
		return w.sever(s, (s.index+1)%outcome.Sites, (s.index+2)%outcome.Sites)
	}},
	{"a clock is a minute off", func(w *world, s *site) func() {
		for _, other := range w.sites {
			other.clock = 0
		}
		w.after(w.around(), func() { s.clock = pick(w, time.Minute, -time.Minute) })
		return nil
	}},
	{"the channel moves", move},
}

func (w *world) restart(stop, start func()) {
	w.after(w.around(), func() {
		stop()
		w.after(w.between(50*ms, 2*second), start)
	})
}

func (w *world) restartWith(n *storeNode, disk store.Saved) {
	w.restart(n.stop, func() {
		n.saved = disk
		n.start()
	})
}

func (w *world) sever(s *site, from ...outcome.Site) (mend func()) {
	w.after(w.around(), func() {
		for _, other := range from {
			w.cut[s.index][other], w.cut[other][s.index] = true, true
		}
	})
	return func() { clear(w.cut[:]) }
}

// move gives the channel to a new store of the site. The voters may decide that just as the scene begins.
func move(w *world, s *site) (mend func()) {
	const notice = 20 * second
	at, name := w.began.Add(w.now+notice), fmt.Sprintf("%s%d", w.cluster.Sites[s.index].Name, len(s.stores)+1)
	w.edit(func(c *config.Cluster, _ *config.Feed) {
		stores := slices.Clone(c.Sites[s.index].Stores)
		stores[len(stores)-1].Until = at
		c.Sites[s.index].Stores = append(stores, config.Store{Name: name, Site: s.index, From: at})
	})
	w.addStore(s, name)
	w.run(notice - w.lead - w.between(2*second, 8*second))
	return nil
}

package anchorsim

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// storeNode gives a real store a disk, links and a clock.
type storeNode struct {
	*world
	site  *site
	name  string
	core  *store.Store // nil while it is down
	saved store.Saved

	pausedUntil time.Duration
}

func (w *world) addStore(s *site, name string) *storeNode {
	n := &storeNode{world: w, site: s, name: name, saved: store.Saved{Batches: [][]byte{store.Format().Records}}}
	w.stores[name], s.stores = n, append(s.stores, n)
	n.start()
	w.every(2*store.TickEvery, func() {
		if n.core != nil && w.now >= n.pausedUntil {
			n.core.Tick(n.instant())
		}
	})
	return n
}

// voter returns the site's newest store.
func (s *site) voter() *storeNode { return s.stores[len(s.stores)-1] }

func (n *storeNode) instant() timeline.Instant {
	return timeline.Instant{Mono: n.now + time.Hour, Wall: n.began.Add(n.now + n.site.clock)}
}

func (n *storeNode) start() {
	core, err := store.Open(store.Options{Cluster: n.cluster, Name: n.name, Env: n, Saved: n.saved, Boot: n.dice.Uint64() | 1, Log: slog.New(tracer{n})}, n.instant())
	n.must(err)
	n.core = core
	n.tracef("%s starts", n.name)
}

func (n *storeNode) stop() { n.core = nil }

func (n *storeNode) reconfigure() {
	if n.core != nil {
		n.core.Reconfigure(n.cluster, n.instant())
	}
}

// later does something in the store's present run, once any pause is over.
func (n *storeNode) later(d time.Duration, do func()) {
	run := n.core
	n.after(d, func() {
		switch {
		case run == nil || n.core != run:
		case n.now < n.pausedUntil:
			n.later(n.pausedUntil-n.now, do)
		default:
			do()
			run.Flush(n.instant())
		}
	})
}

func (n *storeNode) state(post []byte) *anchor.Answer {
	reports, err := wire.ParseProgressReports(post)
	n.must(err)
	n.core.State(n.channel, store.Stated("", reports[0]), n.instant())
	reply, _ := n.core.Reply(n.channel)
	replies, err := wire.ParseReplies(wire.AppendReplies(nil, []wire.Reply{reply}))
	n.must(err)
	return replies[0].Anchors
}

// status returns what the store tells operators of the channel's feeds, which is empty if it does not vote.
func (n *storeNode) status() anchor.Status {
	for _, ch := range n.core.Status(n.instant()).Channels {
		if ch.Feeds != nil {
			return *ch.Feeds
		}
	}
	return anchor.Status{Local: anchor.Local{Standings: make([]anchor.LocalInput, 1)}}
}

// Send may lose an envelope, or let later ones overtake it.
func (n *storeNode) Send(name string, envelope []byte) {
	to := n.stores[name]
	if to == nil {
		return
	}
	n.overhear(envelope)
	if !n.cut[n.site.index][to.site.index] && n.chance.Float64() >= n.loss {
		to.later(n.latency/2+n.upTo(n.latency/2), func() { _ = to.core.Receive(n.name, envelope, to.instant()) })
	}
}

// Write may reach the disk just before a crash, or not at all.
func (n *storeNode) Write(w store.Write) {
	n.later(n.upTo(n.sync), func() {
		if w.Draft != nil {
			w = w.Draft.AtOnce()
			n.later(ms, func() { n.core.Drafted(n.instant()) })
		}
		if c := w.Checkpoint; c != nil {
			kept := slices.DeleteFunc(slices.Clone(n.saved.Ledgers), func(l store.Ledger) bool { return !slices.Contains(c.Keep, l.Number) })
			n.saved = store.Saved{Ledgers: append(kept, store.Ledger{Number: c.Number, Records: c.Ledger})}
		}
		n.saved.Batches = append(n.saved.Batches, w.Records)
		n.later(ms, func() { n.core.Synced(n.instant()) })
	})
}

// No media is uploaded, so there is none to fetch or free.
func (*storeNode) Fetch(store.Fetch)       {}
func (*storeNode) Stream(store.Stream)     {}
func (*storeNode) Release(map[uint32]bool) {}

// tracer puts a store's log into the trace.
type tracer struct{ *storeNode }

func (t tracer) Enabled(context.Context, slog.Level) bool { return t.trace != nil }
func (t tracer) WithAttrs([]slog.Attr) slog.Handler       { return t }
func (t tracer) WithGroup(string) slog.Handler            { return t }
func (t tracer) Handle(_ context.Context, r slog.Record) error {
	t.tracef("%s: %s %v", t.name, r.Message, slices.Collect(r.Attrs))
	return nil
}

// ReadLedger is never called, since no slot stays open for long.
func (*storeNode) ReadLedger(store.Excerpt) []byte { panic("a page is read back") }

package store

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// trio is three stores with a perfect network and disk. Faults are the business of test/sim.
type trio struct {
	tb         testing.TB
	cluster    *config.Cluster
	ch         *config.Channel
	now        timeline.Instant
	hosts      []*host
	queue      []func()
	sent       [][]byte         // every envelope from b to a
	listed     []timeline.Slot  // the first slot of every row from a to the packager
	initsAsked []outcome.Digest // by a of the packager

	cut map[[2]string]bool // what the first sends the second is lost
}

type host struct {
	*trio
	*Store
	name  string
	saved Saved

	drafted   *Saved // what the disk would hold after a switch
	slowDraft bool   // drafts are not reported as written

	fetched  []Fetch
	streamed []Stream
	released []map[uint32]bool
	stalled  bool // fetches do not end
	losing   bool // what it sends is lost
	unfed    bool // its encoder says what it owes, and sends nothing
	hung     bool // writes do not end
	outdated bool // it stands for a release that has no version gate; see gate_test.go

	behindBy time.Duration // how long it finds at each tick that some work has waited
}

var initSegment = []byte("moov")

func newTrio(tb testing.TB) *trio { return newTrioWithSegments(tb, 2) }

func newTrioWithSegments(tb testing.TB, seconds int64) *trio {
	grid, err := timeline.NewGrid(timeline.NewRatio(seconds, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	if err != nil {
		tb.Fatal(err)
	}
	r := &trio{tb: tb, now: timeline.Instant{Wall: time.Unix(98*seconds, 0)}}
	r.ch = &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: grid.Segment, First: 100, End: config.Forever,
		Order: [...]outcome.Site{0, 1, 2}, Tracks: []config.Track{{Name: "v", Kind: config.Video, Grid: grid}},
	}
	r.cluster = &config.Cluster{
		Channels: []*config.Channel{r.ch}, Regions: []config.Region{{Name: "north", Packagers: []config.Packager{{Name: "p", Region: "north"}}}},
		Window: 6, ArchiveSpan: 30, MaxSourceSkew: config.DefaultMaxSourceSkew, RepairAfter: config.DefaultRepairAfter,
		WaitForSite: config.DefaultWaitForSite, Retention: config.DefaultRetention,
	}
	for i, name := range []string{"a", "b", "c"} {
		r.cluster.Sites[i] = config.Site{Name: name, Stores: []config.Store{{Name: name, Site: outcome.Site(i)}}}
		r.hosts = append(r.hosts, &host{trio: r, name: name, saved: Saved{Batches: [][]byte{Format().Records}}})
	}
	for _, h := range r.hosts {
		h.mustOpen()
		h.check(h.PutInit(r.ch, 0, initSegment, r.now))
	}
	return r
}

// addChannels adds so many copies of the first channel to the cluster file.
func (r *trio) addChannels(count int) {
	cluster := *r.cluster
	for i := range count {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		cluster.Channels = append(cluster.Channels, &ch)
	}
	r.cluster = &cluster
}

func (h *host) putInits() {
	for _, ch := range h.trio.cluster.Channels {
		h.check(h.PutInit(ch, 0, initSegment, h.now))
	}
}

// afterOneSlot returns a trio that has decided slot 100.
func afterOneSlot(tb testing.TB) *trio {
	r := newTrio(tb)
	r.supply(100, 101, 1, r.hosts...)
	r.run(time.Second)
	return r
}

// afterOnlyASupplied returns a trio in which a has run alone, and has copies of that size from slot 101 to just before to.
func afterOnlyASupplied(tb testing.TB, to timeline.Slot, size uint32) (r *trio, a, b *host) {
	r = afterOneSlot(tb)
	a, b = r.hosts[0], r.hosts[1]
	r.hosts = []*host{a}
	r.supply(101, to, size, a)
	return r, a, b
}

func (r *trio) check(err error) {
	r.tb.Helper()
	if err != nil {
		r.tb.Fatal(err)
	}
}

func (h *host) open() (err error) {
	h.drafted = nil
	h.Store, err = Open(Options{
		Cluster: h.trio.cluster, Name: h.name, Env: h, Saved: h.saved, Boot: uint64(h.now.Wall.Unix()), Log: slog.New(slog.DiscardHandler),
	}, h.now)
	return err
}

func (h *host) mustOpen() { h.check(h.open()) }

func (r *trio) run(d time.Duration) {
	for end := r.now.Mono + d; r.now.Mono < end; {
		r.now = timeline.Instant{Mono: r.now.Mono + TickEvery, Wall: r.now.Wall.Add(TickEvery)}
		for _, h := range r.hosts {
			h.clock.NoteWait(h.behindBy)
			h.Tick(r.now)
		}
		for ; len(r.queue) > 0; r.queue = r.queue[1:] {
			r.queue[0]()
		}
	}
}

// restartAllAfter has every store down for so long.
func (r *trio) restartAllAfter(d time.Duration) {
	r.now, r.sent = timeline.Instant{Mono: r.now.Mono + d, Wall: r.now.Wall.Add(d)}, nil
	for _, h := range r.hosts {
		h.mustOpen()
	}
}

// messagesSent returns those in sent.
func (r *trio) messagesSent() (all []wire.Item) {
	for _, envelope := range r.sent {
		_, items, err := wire.Open(envelope)
		r.check(err)
		all = append(all, items...)
	}
	return all
}

// partsSent counts the records in sent.
func (r *trio) partsSent() (parts int) {
	for _, item := range r.messagesSent() {
		if _, ok := item.Message.(*wire.Part); ok {
			parts++
		}
	}
	return parts
}

// deliver runs to the end of slot n, and gives each site its copy, or a short one for "".
func (r *trio) deliver(n timeline.Slot, copies ...string) {
	r.run(r.ch.Start(n + 1).Sub(r.now.Wall))
	for i, bytes := range copies {
		if h, ref := r.hosts[i], (Ref{Channel: r.ch, Track: 0, Slot: n}); bytes == "" {
			h.Short(ref, r.now)
		} else {
			r.check(h.Complete(ref, Copy{Value: outcome.Of([]byte(bytes)), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
		}
	}
}

func (h *host) Send(to string, envelope []byte) {
	if h.losing || h.cut[[2]string{h.name, to}] {
		return
	}
	if h.name == "b" && to == "a" {
		h.sent = append(h.sent, envelope)
	}
	if h.name == "a" && to == "p" {
		_, items, err := wire.Open(envelope)
		h.check(err)
		for _, item := range items {
			if row, ok := item.Message.(*wire.Row); ok {
				h.listed = append(h.listed, row.From)
			} else if want, ok := item.Message.(*wire.WantInit); ok {
				h.initsAsked = append(h.initsAsked, want.Digest)
			}
		}
	}
	for _, peer := range h.hosts {
		if peer.name == to {
			envelope := h.asReadBy(peer, envelope)
			h.queue = append(h.queue, func() { h.check(peer.Receive(h.name, envelope, h.now)) })
		}
	}
}

// savedAfter returns what a disk holds after a write, if that is no draft.
func savedAfter(saved Saved, w Write) Saved {
	if c := w.Checkpoint; c != nil {
		kept := slices.DeleteFunc(slices.Clone(saved.Ledgers), func(l Ledger) bool { return !slices.Contains(c.Keep, l.Number) })
		saved = Saved{Ledgers: append(kept, Ledger{Number: c.Number, Records: c.Ledger})}
	}
	saved.Batches = append(saved.Batches, w.Records)
	return saved
}

func (h *host) Write(w Write) {
	if h.drafted != nil && (w.Switch || w.Checkpoint != nil) {
		h.saved, h.drafted = *h.drafted, nil
	}
	if h.saved = savedAfter(h.saved, w); h.drafted != nil {
		*h.drafted = savedAfter(*h.drafted, w)
	}
	if w.Draft != nil {
		if h.drafted = new(savedAfter(h.saved, w.Draft.AtOnce())); !h.slowDraft {
			h.queue = append(h.queue, func() { h.Drafted(h.now) })
		}
	}
	if !h.hung {
		h.queue = append(h.queue, func() { h.Synced(h.now) })
	}
}

func (h *host) ReadLedger(e Excerpt) []byte {
	for _, ledger := range h.saved.Ledgers {
		if ledger.Number == e.Ledger {
			return e.In(ledger.Records)
		}
	}
	h.tb.Fatalf("%s reads ledger %d, which its disk does not have", h.name, e.Ledger)
	return nil
}

func (h *host) Fetch(f Fetch) {
	if h.fetched = append(h.fetched, f); !h.stalled {
		h.finishFetch(f)
	}
}

func (h *host) Stream(s Stream) { h.streamed = append(h.streamed, s) }

func (h *host) finishFetch(f Fetch) {
	h.queue = append(h.queue, func() { h.Fetched(f, Location{First: 3, File: 3, Offset: uint32(f.Slot)}, h.now) })
}

// fetchedSlots returns the slots that the host has begun to fetch, in order.
func (h *host) fetchedSlots() (slots []timeline.Slot) {
	for _, f := range h.fetched {
		slots = append(slots, f.Slot)
	}
	return slots
}

// complete gives a host a copy whose size alone is made up.
func (h *host) complete(ch *config.Channel, n timeline.Slot, size uint32) {
	v := outcome.Of([]byte{byte(n)})
	v.Size = size
	h.check(h.Complete(Ref{Channel: ch, Track: 0, Slot: n}, Copy{Value: v, At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, h.now))
}

// supply runs to the end of each slot of [from, to), and gives only the named hosts a copy.
func (r *trio) supply(from, to timeline.Slot, size uint32, hosts ...*host) {
	for n := from; n < to; n++ {
		r.deliver(n)
		for _, h := range hosts {
			h.complete(r.ch, n, size)
		}
	}
}

func (h *host) Release(inUse map[uint32]bool) { h.released = append(h.released, inUse) }

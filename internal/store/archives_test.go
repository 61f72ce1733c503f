package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// region is the truth about one archive. It keeps its side of wire.Archived, and no more.
type region struct {
	name     string
	id       uint64
	keeps    time.Duration // by its packager's file, which may be older than the stores'
	holds    []config.Hold // the same
	has      map[timeline.Slot]bool
	down     bool
	refillTo timeline.Slot // it does not yet have its past below this
}

// history puts three stores and their regions through random events, and judges each copy that the stores free.
// Its reports have no terms, as during an upgrade. Package archivesim does the same under the catalog.
type history struct {
	*trio
	rand    *rand.Rand
	regions []*region
	lastID  uint64
	kinds   int // of event; those from 9 on change the holds
	copies  map[timeline.Slot]int
	events  []string
}

var retentions = []time.Duration{0, 0, 40 * time.Second, 40 * time.Second, 90 * time.Second, time.Hour}

func newHistory(t *testing.T, seed uint64, kinds int) *history {
	h := &history{trio: filled(t, 3), kinds: kinds, rand: rand.New(rand.NewPCG(seed, 0)), copies: map[timeline.Slot]int{}}
	h.cluster.Regions, h.cluster.Retention = nil, 30*time.Second
	for i := range 2 + h.rand.IntN(3) {
		h.lastID++
		g := &region{name: fmt.Sprint(i), id: h.lastID, keeps: h.anyRetention(), has: map[timeline.Slot]bool{}, down: h.rand.IntN(2) == 0}
		h.regions = append(h.regions, g)
		h.cluster.Regions = append(h.cluster.Regions, config.Region{Name: g.name, Archive: config.Archive{Retention: g.keeps}})
	}
	for _, store := range h.hosts {
		store.followRetentions()
	}
	return h
}

func (h *history) anyRetention() time.Duration { return retentions[h.rand.IntN(len(retentions))] }

func (h *history) anySlot() timeline.Slot { return 100 + h.rand.Int64N(filledTo-100) }

func (h *history) outlived(n timeline.Slot, retention time.Duration) bool {
	return retention != 0 && h.now.Wall.Sub(h.ch.Start(n+1)) >= retention
}

func (h *history) held(n timeline.Slot, holds []config.Hold) bool {
	return slices.ContainsFunc(holds, func(hold config.Hold) bool { from, to := hold.Slots(h.ch); return from <= n && n < to })
}

func (h *history) mayDelete(g *region, n timeline.Slot) bool {
	return h.outlived(n, g.keeps) && !h.held(n, g.holds)
}

// disturb makes one thing happen. Stores hear at once of an archive that has lost something: no proof covers the time until they do.
func (h *history) disturb() {
	i := h.rand.IntN(len(h.regions))
	g, event := h.regions[i], ""
	switch h.rand.IntN(h.kinds) {
	case 0, 1:
		event, g.down = "goes down or returns", !g.down
	case 2, 3, 4:
		h.cluster.Regions[i].Archive.Retention = h.anyRetention()
		event = fmt.Sprint("is to keep ", h.cluster.Regions[i].Archive.Retention)
	case 5:
		h.lastID++
		event, g.id, g.has, g.refillTo = "is wiped", h.lastID, map[timeline.Slot]bool{}, h.anySlot()
		h.report(g)
	case 6:
		for n := h.anySlot(); n < filledTo; n++ {
			delete(g.has, n)
		}
		event = "is put back to a backup"
		h.report(g)
	case 7:
		event = "sees the stores fill"
		for _, store := range h.hosts {
			store.press(100)
		}
	case 8:
		event = "sees a store restart"
		h.hosts[i%len(h.hosts)].mustOpen()
	case 9, 10:
		from := h.anySlot()
		h.ch.Holds = append(slices.Clone(h.ch.Holds), config.Hold{From: h.ch.Start(from), Until: h.ch.Start(from + 20)})
		event = fmt.Sprint("is to hold from ", from)
	case 11:
		event, h.ch.Holds = "is to hold nothing", nil
	}
	for _, store := range h.hosts {
		store.followRetentions()
	}
	h.events = append(h.events, fmt.Sprint(h.now.Mono, ": region ", g.name, " ", event))
}

// work lets a region that is up take the file, record, report and delete, each only now and then.
func (h *history) work(g *region, inFile time.Duration) {
	if h.rand.IntN(2) == 0 {
		g.keeps, g.holds = inFile, h.ch.Holds
	}
	if h.rand.IntN(4) == 0 {
		g.refillTo = 0
	}
	for n, to := max(g.refillTo, 100), h.anySlot()+20; n < min(to, filledTo); n++ {
		g.has[n] = h.copiesOf(n) > 0 || slices.ContainsFunc(h.regions, func(from *region) bool { return !from.down && from.has[n] })
	}
	if h.rand.IntN(4) > 0 {
		h.report(g)
	}
	for n := range g.has {
		g.has[n] = g.has[n] && !h.mayDelete(g, n)
	}
}

func (h *history) report(g *region) {
	m := archivedTo(100, g.id)
	m.Keeps, m.Holds = g.keeps, (&config.Channel{Holds: g.holds}).HoldsID()
	for m.Below < filledTo && (g.has[m.Below] || h.mayDelete(g, m.Below)) {
		m.Below++
	}
	refilled := g.refillTo
	for g.has[refilled] {
		refilled++
	}
	m.Verified = span.Range(0, m.Below).Union(span.Range(max(g.refillTo, 0), refilled))
	for _, store := range h.hosts {
		store.news().hearArchived(&health.Peer{Name: g.name, Place: g.name}, m)
	}
}

// judge checks the invariant of archives for each slot of which a copy has just gone.
func (h *history) judge() {
	for n := timeline.Slot(100); n < filledTo; n++ {
		before, copies := h.copies[n], h.copiesOf(n)
		if h.copies[n] = copies; copies >= before {
			continue
		}
		if h.held(n, h.ch.Holds) {
			places := copies
			for _, g := range h.regions {
				if g.has[n] && h.held(n, g.holds) {
					places++
				}
			}
			if places < 2 {
				h.tb.Fatalf("at %s slot %d is held, and left in %d places; after %q", h.now.Mono, n, places, h.events)
			}
		}
		// Nothing else happens: how many places still have it just before each retention ends?
		for _, age := range append([]time.Duration{wire.Lasting}, retentions...) {
			if age == 0 || h.outlived(n, age) {
				continue
			}
			wanted, places := 0, copies
			for i, g := range h.regions {
				if upToLasting(h.cluster.Regions[i].Archive.Retention) >= age {
					if wanted++; g.has[n] && upToLasting(g.keeps) >= age {
						places++
					}
				}
			}
			if places < min(wanted, 2) {
				h.tb.Fatalf("at %s slot %d is left in %d places that keep it for %s, and %d regions are to; after %q", h.now.Mono, n, places, age, wanted, h.events)
			}
		}
	}
}

func TestStoresFreeOnlyWhatStaysInTwoPlacesForAsLongAsTheFileWants(t *testing.T) { runHistories(t, 9) }

func TestStoresFreeWhatIsHeldOnlyOnceTwoArchivesHoldIt(t *testing.T) { runHistories(t, 12) }

func runHistories(t *testing.T, kinds int) {
	const seeds = 100
	freed := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed, kinds)
			for range 25 {
				h.disturb()
				h.run(time.Second)
				h.judge()
				for i, g := range h.regions {
					if !g.down {
						h.work(g, h.cluster.Regions[i].Archive.Retention)
					}
				}
				h.run(time.Second)
				h.judge()
			}
			if h.copiesOf(110) == 0 {
				freed++
			}
		})
	}
	if freed < seeds/2 {
		t.Errorf("only %d of %d histories freed anything", freed, seeds)
	}
}

package rebalance

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// world is a cluster that does as a Balancer says, and checks that each move is safe and within the pace.
// Its nodes are a-store-0, a-encoder-0 and north-0-0, north-0-1 in group g0, and so on.
type world struct {
	testing.TB
	load.Survey
	Balancer
	now     time.Time
	pattern map[string]*config.Channel

	reports map[string]func() load.Report // nil for a node that is silent
	history []step
	last    map[string][outcome.Sites]time.Time // by channel
}

type step struct{ channel, from, to, reason string }

func newWorld(t testing.TB, groups int) *world {
	text := "source: {name: source, address: 'source:1'}\nsites:\n"
	list := func(count int, item func(i int) string) string {
		var items []string
		for i := range count {
			items = append(items, item(i))
		}
		return "[" + strings.Join(items, ", ") + "]"
	}
	for _, site := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("  - {name: %s, stores: %s, encoders: %s}\n", site, list(groups, func(g int) string {
			return fmt.Sprintf("{name: %s-store-%d, group: g%[2]d, address: '%[1]s%[2]d:1', data: d}", site, g)
		}), list(groups, func(g int) string {
			return fmt.Sprintf("{name: %s-encoder-%d, group: g%[2]d, address: '%[1]s%[2]d:2'}", site, g)
		}))
	}
	text += "regions:\n  - {name: north, archive: {dir: archive}, packagers: " + list(2*groups, func(i int) string {
		return fmt.Sprintf("{name: north-%d-%d, group: g%[1]d, address: 'n%[3]d:1', viewers: ':80', data: d}", i/2, i%2, i)
	}) + `}
ladders:
  small: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}, {name: a, kind: audio, bitrate: 96k}]
  large: [{name: v, kind: video, rate: 25, bitrate: 4M, width: 1280, height: 720}, {name: a, kind: audio, bitrate: 96k}]
channels:
  - {name: small, ladder: small, group: g0, pinned: false, start: 2030-01-01T00:00:00Z}
  - {name: large, ladder: large, group: g0, pinned: false, start: 2030-01-01T00:00:00Z}
`
	c, err := config.Parse([]byte(text), "/")
	if err != nil {
		t.Fatal(err)
	}
	w := &world{
		TB: t, now: time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC), pattern: map[string]*config.Channel{"small": c.Channels[0], "large": c.Channels[1]},
		reports: map[string]func() load.Report{}, last: map[string][outcome.Sites]time.Time{},
	}
	c.Channels = nil
	c.Place()
	w.SetPlan(c)
	for _, node := range c.Nodes() {
		w.says(node.Name, load.Report{Cores: 4})
	}
	return w
}

func (w *world) says(node string, r load.Report) { w.reports[node] = func() load.Report { return r } }

func (w *world) add(count int, ladder string, group int, edits ...func(*config.Channel)) {
	for range count {
		ch := *w.pattern[ladder]
		ch.Name, ch.Group = fmt.Sprint("ch", len(w.Active)), fmt.Sprint("g", group)
		for _, edit := range edits {
			edit(&ch)
		}
		w.Put(&ch, w.now)
	}
}

func (w *world) setDrain(group int, drain bool) {
	for _, site := range w.Nodes.Sites {
		site.Stores[group].Drain, site.Encoders[group].Drain = drain, drain
	}
	w.Nodes.Regions[0].Packagers[2*group].Drain, w.Nodes.Regions[0].Packagers[2*group+1].Drain = drain, drain
}

// run returns the moves of so long a time.
func (w *world) run(d time.Duration) []step {
	before := len(w.history)
	for end := w.now.Add(d); w.now.Before(end); {
		w.carryOut(w.Decide(w.tick()))
	}
	return w.history[before:]
}

func (w *world) tick() *load.Room {
	for range 2 {
		w.now = w.now.Add(DecideEvery / 2)
		w.Tick(w.now)
	}
	for node, report := range w.reports {
		if report != nil {
			w.Hear(node, report())
		}
	}
	room := w.Room(w.now)
	w.Observe(room, func(string) bool { return true }, func(node string) bool { return !room.Health(node).Slow })
	return room
}

func (w *world) carryOut(moves Moves) {
	c, counts := w.Nodes, map[string]int{}
	for _, r := range moves.Reassignments {
		ch := *w.Active[r.Channel]
		s := step{r.Channel, c.EncoderOf(r.Site, &ch), r.Encoder, r.Reason}
		if r.Store != "" {
			s.from, s.to = c.Tenures(r.Site, &ch).At(ch.SlotFrom(r.From)).Store, r.Store
			ch.Assigned = c.WithStore(&ch, config.Assignment{Site: r.Site, From: r.From, Store: r.Store})
		} else {
			ch.Assigned = c.WithEncoder(&ch, r.Site, r.Encoder)
		}
		last := w.last[ch.Name]
		for site, at := range last {
			if site != int(r.Site) && w.now.Sub(at) < config.StoreChangeSpacing {
				w.Fatalf("%v comes %s after a move at another site", s, w.now.Sub(at))
			}
		}
		last[r.Site], counts[s.from], counts[s.to] = w.now, counts[s.from]+1, counts[s.to]+1
		if s.from == s.to || max(counts[s.from], counts[s.to]) > MovesPerNode {
			w.Fatalf("%v is pointless, or one too many", s)
		}
		w.last[ch.Name], w.history = last, append(w.history, s)
		w.Put(&ch, w.now)
	}
	for _, h := range moves.Handovers {
		ch := *w.Active[h.Channel]
		were := c.Owners(h.Region, &ch)
		if h.Owners == were || h.Owners[0] == h.Owners[1] || !slices.Contains(were[:], h.Owners[0]) && !slices.Contains(were[:], h.Owners[1]) {
			w.Fatalf("%s goes from %v to %v", ch.Name, were, h.Owners)
		}
		ch.Assigned = c.WithOwners(&ch, h.Region, h.Owners)
		w.history = append(w.history, step{ch.Name, firstNotIn(were, h.Owners), firstNotIn(h.Owners, were), h.Reason})
		w.Put(&ch, w.now)
	}
}

func (w *world) count(node string) int { return len(w.Channels(node, load.Onward(w.now))) }

func (w *world) expectCount(want int, nodes ...string) {
	w.Helper()
	for _, node := range nodes {
		if w.count(node) != want {
			w.Errorf("%s has %d channels, want %d", node, w.count(node), want)
		}
	}
}

func (w *world) expectNoMove(d time.Duration) {
	w.Helper()
	moves := w.run(d)
	if len(moves) > 0 {
		w.Fatalf("there were %d moves, such as %v", len(moves), moves[0])
	}
}

// split returns how many channels have stores in more than one group.
func (w *world) split() (count int) {
	for _, ch := range w.Active {
		groups := map[string]bool{}
		for site := range outcome.Site(outcome.Sites) {
			groups[w.Nodes.Store(w.Nodes.Tenures(site, ch).At(ch.SlotAt(w.now)).Store).Group] = true
		}
		count += min(len(groups)-1, 1)
	}
	return count
}

package verdict

import (
	"fmt"
	"math"
	"net/http"
	"slices"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	tick = 100 // the step, in milliseconds, at which states are looked at
	// longestStart bounds how long after its start a node that has not answered yet still counts as down.
	longestStart = 10_000
	// admission is how long a store that forgot may take to be admitted, once it and both peers are in touch.
	admission = 2000
	// mending is how long after a store or an encoder is lost others of its site must have taken over.
	mending = 15_000
)

type span struct{ from, to record.Millis }

type spans []span

func (s spans) touch(from, to record.Millis) bool {
	return slices.ContainsFunc(s, func(s span) bool { return s.from <= to && from <= s.to })
}

// extend adds a span that starts no earlier than the last one ends.
func (s spans) extend(from, to record.Millis) spans {
	if n := len(s); n > 0 && s[n-1].to == from {
		s[n-1].to = to
		return s
	}
	return append(s, span{from, to})
}

type partition struct {
	span
	side map[int]int
}

// world is what the faults did to each node. It rests on the list of faults, never on what nodes say of themselves.
type world struct {
	*record.Record
	cluster    *layout.Cluster
	down       []spans // by node: dead or paused
	dead       []spans // by node: not merely paused
	forgot     []spans // by node: back with an empty or old disk
	corrupted  []spans
	starved    []spans // by node: an encoder that is held up, but loses nothing
	slowed     []spans // by node: its site has a slow link
	partitions []partition
	drops      map[string][]record.Fault // by channel
	stores     [][3][]int                // by channel and site: those that showed a copy, or else all
	held       [][3][]holding            // by channel and site
}

func newWorld(r *record.Record, c *layout.Cluster) (*world, error) {
	w := &world{
		Record: r, cluster: c, drops: map[string][]record.Fault{}, stores: make([][3][]int, len(c.Channels)),
		down: make([]spans, len(c.Nodes)), forgot: make([]spans, len(c.Nodes)), corrupted: make([]spans, len(c.Nodes)),
		starved: make([]spans, len(c.Nodes)), slowed: make([]spans, len(c.Nodes)), dead: make([]spans, len(c.Nodes)),
	}
	for _, f := range r.Faults {
		if err := w.add(f); err != nil {
			return nil, fmt.Errorf("fault %q at %v: %w", f.Kind, f.From, err)
		}
	}
	for _, b := range r.Bodies {
		if site := w.site(b.Node); site >= 0 && b.Status == http.StatusOK && !slices.Contains(w.stores[b.Channel][site], int(b.Node)) {
			w.stores[b.Channel][site] = append(w.stores[b.Channel][site], int(b.Node))
		}
	}
	for channel := range w.stores {
		for site, name := range c.Sites {
			if w.stores[channel][site] == nil {
				w.stores[channel][site] = c.At(name, layout.Store)
			}
		}
	}
	w.held = w.holdings()
	return w, nil
}

// site is -1 for a node that is at none.
func (w *world) site(node int32) int {
	return slices.Index(w.cluster.Sites, w.cluster.Nodes[node].Place)
}

// encodes reports whether a site is no tiebreaker.
func (w *world) encodes(site int) bool {
	return w.cluster.At(w.cluster.Sites[site], layout.Encoder) != nil
}

func (w *world) named(names []string) (nodes []int, err error) {
	for _, name := range names {
		found := w.cluster.Named(name)
		if len(found) == 0 {
			return nil, fmt.Errorf("no node, place or host %q", name)
		}
		nodes = append(nodes, found...)
	}
	return nodes, nil
}

func (w *world) add(f record.Fault) error {
	if f.From.IsZero() || f.To.Before(f.From) {
		return fmt.Errorf("it ends at %v", f.To)
	}
	during := span{w.At(f.From), w.At(f.To) + 1}
	nodes, err := w.named(f.Nodes)
	if err != nil {
		return err
	}
	switch f.Kind {
	case record.Drop, record.FailedDrop:
		for _, name := range f.Channels {
			w.drops[name] = append(w.drops[name], f)
		}
	case record.Cue, record.FailedCue, record.NoPrimary, record.Push: // they excuse nothing
	case record.Lose:
		for _, node := range nodes {
			away := span{during.from, during.from + mending}
			if w.cluster.Nodes[node].Role == layout.Packager {
				away.to = math.MaxInt32
			}
			w.down[node] = append(w.down[node], away)
			w.forgot[node] = append(w.forgot[node], away)
			w.dead[node] = append(w.dead[node], span{during.from, math.MaxInt32})
		}
	case record.Partition:
		p := partition{during, map[int]int{}}
		for side, names := range f.Sides {
			if nodes, err = w.named(names); err != nil {
				return err
			}
			for _, node := range nodes {
				p.side[node] = side + 1
			}
		}
		w.partitions = append(w.partitions, p)
	case record.Corrupt:
		for _, node := range nodes {
			w.corrupted[node] = append(w.corrupted[node], during)
		}
	case record.SlowLink:
		for _, node := range nodes {
			w.slowed[node] = append(w.slowed[node], during)
		}
	case record.Starve:
		for _, node := range nodes {
			w.starved[node] = append(w.starved[node], during)
		}
	case record.Kill, record.Pause, record.BadDisk, record.Unreadable, record.PowerLoss, record.EmptyDisk, record.OldDisk:
		for _, node := range nodes {
			away := during
			if f.Kind != record.Pause && f.Kind != record.BadDisk && f.Kind != record.Unreadable {
				away.to = w.answered(node, during.to)
				w.dead[node] = append(w.dead[node], away)
			}
			w.down[node] = append(w.down[node], away)
			if f.Kind == record.EmptyDisk || f.Kind == record.OldDisk {
				w.forgot[node] = append(w.forgot[node], away)
			}
		}
	default:
		return fmt.Errorf("no such kind")
	}
	return nil
}

// answered is when a node that was started first answered.
func (w *world) answered(node int, started record.Millis) record.Millis {
	for _, r := range w.Returns {
		if int(r.Node) == node && r.At >= started && r.At <= started+longestStart {
			return r.At
		}
	}
	return started
}

func touchAny(byNode []spans, nodes []int, from, to record.Millis) bool {
	return slices.ContainsFunc(nodes, func(node int) bool { return byNode[node].touch(from, to) })
}

// linked reports whether two groups of nodes ran, with no partition between them, all through [from, to].
func (w *world) linked(these, those []int, from, to record.Millis) bool {
	return !touchAny(w.down, these, from, to) && !touchAny(w.down, those, from, to) && !w.cutOff(these, those, from, to)
}

// cutOff reports whether a partition lay between two groups of nodes at some time in [from, to].
func (w *world) cutOff(these, those []int, from, to record.Millis) bool {
	for _, p := range w.partitions {
		if p.from > to || p.to < from {
			continue
		}
		for _, a := range these {
			for _, b := range those {
				if p.side[a] != 0 && p.side[b] != 0 && p.side[a] != p.side[b] {
					return true
				}
			}
		}
	}
	return false
}

// harmed reports whether a site's disk lost or spoilt anything of a channel in [from, to].
func (w *world) harmed(channel int32, site int, from, to record.Millis) bool {
	stores := w.stores[channel][site]
	return touchAny(w.forgot, stores, from, to) || touchAny(w.corrupted, stores, from, to)
}

// allInTouch reports whether a channel's three stores could all talk all through [from, to].
func (w *world) allInTouch(channel int32, from, to record.Millis) bool {
	s := w.stores[channel]
	return w.linked(s[0], s[1], from, to) && w.linked(s[0], s[2], from, to) && w.linked(s[1], s[2], from, to)
}

// unadmitted moves on by one tick the sites whose store forgot and has not been admitted since.
func (w *world) unadmitted(channel int32, waiting [3]bool, from, to record.Millis) [3]bool {
	for site, stores := range w.stores[channel] {
		waiting[site] = touchAny(w.forgot, stores, from, to) || waiting[site] && !w.allInTouch(channel, from-admission, to)
	}
	return waiting
}

// hindered gives the times at which some store of a channel could not decide slots, and those at which none could.
func (w *world) hindered(channel int32, until record.Millis) (some, all spans) {
	s := w.stores[channel]
	var waiting [3]bool
	for from := record.Millis(0); from <= until; from += tick {
		to := from + tick
		waiting = w.unadmitted(channel, waiting, from, to)
		pairs := 0
		for a := range waiting {
			if b := (a + 1) % 3; !waiting[a] && !waiting[b] && w.linked(s[a], s[b], from, to) {
				pairs++
			}
		}
		if pairs < 2 {
			some = some.extend(from, to)
		}
		if pairs == 0 {
			all = all.extend(from, to)
		}
	}
	return some, all
}

// duty gives, for each tick, how long a packager has owed a channel promise 5 without a break: it runs, two sites are
// healthy and in touch, and it reaches one of them. A store that forgot is not healthy until both peers admit it.
func (w *world) duty(channel, packager int32, until record.Millis) []record.Millis {
	me := []int{int(packager)}
	lasted := make([]record.Millis, until/tick+1)
	var waiting [3]bool
	var run record.Millis
	for i := range lasted {
		from, to := record.Millis(i*tick), record.Millis(i*tick+tick)
		waiting = w.unadmitted(channel, waiting, from, to)
		s, owed := w.storesAround(channel, from), false
		for a := range waiting {
			b := (a + 1) % 3
			owed = owed || !waiting[a] && !waiting[b] && w.linked(s[a], s[b], from, to) && (w.linked(me, s[a], from, to) || w.linked(me, s[b], from, to))
		}
		if run += tick; !owed {
			run = 0
		}
		lasted[i] = run
	}
	return lasted
}

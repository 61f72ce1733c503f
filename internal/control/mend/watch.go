package mend

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// FailedAfter is how long a node is dead or sick before it loses its channels.
	FailedAfter = load.FailedAfter
	// sickAfter is FailedAfter, less the time that a sickness takes to show in a report. A node is ailing well before.
	sickAfter, ailingAfter = FailedAfter - 2*load.ReportEvery, 2 * load.ReportEvery
	// observeFor is how long the stores around a silent node must have been in touch, and not have heard it.
	observeFor = FailedAfter / 2
	// slowWrite is the longest write of a disk that does not crawl. A slot needs three in a row.
	slowWrite = 500 * time.Millisecond

	// A node that lapses flapLapses times within flapWithin has failed, though it was never away for long.
	flapLapses, flapWithin = 4, 2 * time.Minute
	// After a lapse a node must be steady for firstProbation before it is given channels. That doubles with each further lapse
	// within lapseMemory, up to longestProbation.
	firstProbation, longestProbation, lapseMemory = 15 * time.Second, 16 * time.Minute, time.Hour
	maxLapses                                     = 8
)

// Watch is what a member makes of the reports over time. Every member keeps one, so a new leader need not begin again.
// Its durations count only time in which the member ran. The zero Watch has seen nothing.
type Watch struct {
	observed   time.Time
	running    time.Duration
	nodes      map[string]*node
	siteAwayAt time.Duration // when a site that had been heard last had no store in touch
}

// node is the history of one store or encoder. Its times are by Watch.running.
type node struct {
	load.Health
	vouchedAt time.Duration // when a store in touch last heard it
	awayAt    time.Duration // when it was last out of touch, or restarted
	soundAt   time.Duration // when it last had no Failure
	missed    bool          // nobody has heard it for a while, and it is not back yet
	// sickFor rises while its disk fails or crawls and falls otherwise, so that one good write in a hundred hides nothing.
	sickFor  time.Duration
	sickness string
	isSick   bool            // from when sickFor reaches sickAfter until it has halved
	lapses   []time.Duration // its own restarts, absences and sicknesses, and not its whole site's
	pace     pace
	gave     map[string]int // how many channels each other node has been given of its, while it worked
	effort   effort
	holdsUp  load.Holdup // by all that wait for it
	shed     shed
}

func (n *node) inTouch() bool { return n.Heard && n.Silent < load.SilentAfter }

// Observe takes in the newest reports. Call it several times in each load.ReportEvery.
func (w *Watch) Observe(room *load.Room) {
	var passed time.Duration
	if !w.observed.IsZero() {
		passed = min(max(room.Now().Sub(w.observed), 0), load.ReportEvery/2)
	}
	w.observed, w.running = room.Now(), w.running+passed
	known := w.nodes
	w.nodes = make(map[string]*node, len(known))
	for _, site := range room.Nodes.Sites {
		var siteSteady time.Duration
		for _, s := range site.Stores {
			siteSteady = max(siteSteady, room.Health(s.Name).Steady)
		}
		for _, name := range slices.Concat(storesOf(site), encodersOf(site)) {
			w.nodes[name] = cmp.Or(known[name], &node{vouchedAt: w.running, gave: map[string]int{}})
			w.observe(w.nodes[name], room.Health(name), siteSteady, passed)
			w.nodes[name].observeEffort(room.Peak(name, load.Moment(room.Now())).Segments, passed)
			if w.Failure(name) == "" {
				w.nodes[name].soundAt = w.running
			}
		}
		w.observeSite(site)
		w.observePace(room, storesOf(site), passed)
		w.observePace(room, encodersOf(site), passed)
	}
	w.observeHoldups()
	for _, n := range w.nodes {
		for _, heard := range n.Hears {
			if n.inTouch() && w.nodes[heard] != nil {
				w.nodes[heard].vouchedAt = w.running
			}
		}
	}
}

func (w *Watch) observe(n *node, h load.Health, siteSteady, passed time.Duration) {
	restarted, wasSick := n.Heard && h.Boot != n.Boot, n.isSick
	siteStayed := siteSteady > n.Silent+load.SilentAfter
	if h.Heard && !n.Heard {
		n.lapses = w.mirror(h.Lapses[max(0, len(h.Lapses)-maxLapses):])
	}
	n.Health = h
	returned := n.missed && n.inTouch()
	n.missed = n.Heard && !n.inTouch() && (n.missed || w.running-n.vouchedAt > load.ReportEvery)
	if restarted || !n.inTouch() {
		n.awayAt = w.running
	}
	n.observeDisk(passed)
	if (restarted || returned) && siteStayed || n.isSick && !wasSick {
		n.lapses = append(n.lapses[max(0, len(n.lapses)-maxLapses+1):], w.running)
	}
	n.lapses = slices.DeleteFunc(n.lapses, func(at time.Duration) bool { return w.running-at > lapseMemory })
}

// mirror turns times into how long ago they were, and back.
func (w *Watch) mirror(times []time.Duration) (mirrored []time.Duration) {
	for _, at := range times {
		mirrored = append(mirrored, w.running-at)
	}
	return mirrored
}

// Receipts returns the answer to each node that has lapses. Nodes repeat it in their reports, so a member that restarts learns
// of their probations though nothing is stored.
func (w *Watch) Receipts() map[string]load.Receipt {
	receipts := map[string]load.Receipt{}
	for name, n := range w.nodes {
		if len(n.lapses) > 0 {
			receipts[name] = load.Receipt{Lapses: w.mirror(n.lapses)}
		}
	}
	return receipts
}

func (n *node) observeDisk(passed time.Duration) {
	sickness := n.Trouble
	if sickness == "" && n.WriteTime > slowWrite {
		sickness = fmt.Sprintf("a write takes %s", n.WriteTime.Round(10*time.Millisecond))
	}
	if sickness != "" && n.inTouch() {
		n.sickFor, n.sickness = min(n.sickFor+passed, sickAfter), sickness
	} else {
		n.sickFor = max(n.sickFor-passed/2, 0)
	}
	n.isSick = n.sickFor == sickAfter || n.isSick && n.sickFor > sickAfter/2
}

// isDead needs more than this member's own view, since it may be the one that is cut off.
func (w *Watch) isDead(n *node) bool {
	return n.Silent >= FailedAfter && w.running-n.vouchedAt >= observeFor
}

// isObserver reports whether a store has been in touch for long enough to have heard its peers, and to decide with them.
func (w *Watch) isObserver(store string) bool {
	n := w.nodes[store]
	return n != nil && w.running-n.awayAt >= observeFor
}

// Failure returns why a store or encoder should lose its channels, or "" if it should not.
func (w *Watch) Failure(name string) string {
	n := w.nodes[name]
	switch {
	case n == nil:
		return ""
	case w.isDead(n):
		return fmt.Sprintf("%s has been silent for %s", name, n.Silent.Round(time.Second))
	case n.isSick:
		return fmt.Sprintf("%s is sick: %.200s", name, n.sickness)
	case len(n.lapses) >= flapLapses && w.running-n.lapses[len(n.lapses)-flapLapses] <= flapWithin && n.Steady < FailedAfter:
		return fmt.Sprintf("%s has restarted or been away %d times within %s", name, flapLapses, flapWithin)
	}
	return ""
}

func (w *Watch) isWell(name string) bool {
	n := w.nodes[name]
	return n != nil && n.Well() && n.sickFor <= ailingAfter
}

// Trusted reports whether a store or encoder may be given channels: it is well, and has served any probation.
func (w *Watch) Trusted(name string) bool {
	if !w.isWell(name) {
		return false
	}
	n := w.nodes[name]
	return len(n.lapses) == 0 || n.Steady >= min(firstProbation<<(len(n.lapses)-1), longestProbation)
}

// sitesInTouch returns those of which this member hears a store.
func (w *Watch) sitesInTouch(c *config.Cluster) (sites []outcome.Site) {
	for site := range outcome.Site(outcome.Sites) {
		if slices.ContainsFunc(storesOf(c.Sites[site]), w.isObserver) {
			sites = append(sites, site)
		}
	}
	return sites
}

func (w *Watch) hasEverySite(c *config.Cluster) bool { return len(w.sitesInTouch(c)) == outcome.Sites }

func storesOf(site config.Site) (names []string) {
	for _, s := range site.Stores {
		names = append(names, s.Name)
	}
	return names
}

func encodersOf(site config.Site) (names []string) {
	for _, e := range site.Encoders {
		names = append(names, e.Name)
	}
	return names
}

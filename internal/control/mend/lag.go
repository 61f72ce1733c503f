package mend

// This file takes channels off a store for which their slots are late, by the word of the stores that wait for it. Each second adds
// to a backlog that cannot move, so these moves have no notice and ask no store. See journal/moving-off-lagging-stores.md.

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const (
	// shedPerLate is how many channels a store sheds for each that is late. When it is first named, at most a quarter of those
	// with spread epochs have had the time to be.
	shedPerLate = 4
	// answersWithin is how long a move takes to show: the channel's last slot at the old store, and some time for the backlog.
	answersWithin = 6 * time.Second
	// catchUpTakes is how long all stores have extra work after a site's return. A move would only add to it.
	catchUpTakes = 45 * time.Second
)

// shed is the last time that a store lost channels for being late.
type shed struct {
	at       time.Duration // of the first round, by Watch.running; 0 if there was none
	channels int           // in all rounds within answersWithin of that
}

func (s shed) isWithin(d, now time.Duration) bool { return s.at > 0 && now-s.at < d }

// observeHoldups adds up what the stores in touch say of each other.
func (w *Watch) observeHoldups() {
	for _, n := range w.nodes {
		n.holdsUp = load.Holdup{}
	}
	for _, n := range w.nodes {
		for name, h := range n.Holdups {
			if slow := w.nodes[name]; slow != nil && n.inTouch() {
				slow.holdsUp = load.Holdup{Late: slow.holdsUp.Late + h.Late, Channels: slow.holdsUp.Channels + h.Channels}
			}
		}
	}
}

// isWaitedFor reports whether a store makes slots late. It runs then, though it may be too far behind to report.
func (w *Watch) isWaitedFor(store string) bool {
	n := w.nodes[store]
	return n != nil && n.holdsUp.Late > 0
}

func (w *Watch) observeSite(site config.Site) {
	wasHeard := slices.ContainsFunc(site.Stores, func(s config.Store) bool { return w.nodes[s.Name].Heard })
	if wasHeard && !slices.ContainsFunc(site.Stores, func(s config.Store) bool { return w.nodes[s.Name].inTouch() }) {
		w.siteAwayAt = w.running
	}
}

// isCatchingUp reports whether every site is in touch, and one has not been for long.
func (w *Watch) isCatchingUp() bool {
	return w.siteAwayAt > 0 && w.running > w.siteAwayAt && w.running-w.siteAwayAt < catchUpTakes
}

// DecideLate returns the reassignments that take a share of their channels off the stores that make slots late. They are to be made at once.
func (m *Mender) DecideLate(room *load.Room) (due []draft.Reassignment) {
	m.forgetAttempts()
	for _, site := range m.sitesToMend(room.Nodes) {
		for _, name := range storesOf(room.Nodes.Sites[site]) {
			if m.isWaitedFor(name) && m.Failure(name) == "" && !m.isCatchingUp() {
				r := relief{Mender: m, room: room, site: site, failed: name}
				due = append(due, r.leaveLate()...)
			}
		}
	}
	return due
}

func (r *relief) leaveLate() []draft.Reassignment {
	giver, others, now := r.nodes[r.failed], r.otherNodes(true), r.room.Now()
	sofar := shed{at: r.running}
	if giver.shed.isWithin(answersWithin, r.running) {
		sofar = giver.shed // those channels' slots are still late
	}
	excess := shedPerLate*giver.holdsUp.Late - sofar.channels
	quick := slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !r.hasTimeToSpare(name) })
	if excess <= 0 || 2*len(quick) < len(others) { // if most of a site are slow, the rest are next
		return nil
	}
	// A store that has been relieved is idle, and so its figures say little.
	quick = slices.DeleteFunc(quick, func(name string) bool {
		return r.nodes[name].pace.outpaced || r.nodes[name].shed.isWithin(firstRest, r.running)
	})
	due := r.shed(shedding{
		channels: r.room.Channels(r.failed, load.Moment(now)), takers: r.takers(quick),
		segments: math.Inf(1), most: excess,
		reason: fmt.Sprintf("%s is behind, and %d of %d channels that need it are late", r.failed, giver.holdsUp.Late, giver.holdsUp.Channels),
	})
	if len(due) > 0 {
		giver.shed = shed{sofar.at, sofar.channels + len(due)}
		giver.pace.rest(r.running)
	}
	return due
}

// hasTimeToSpare reports whether a store is on time just now, as are the others on its host.
func (r *relief) hasTimeToSpare(name string) bool {
	isQuick := func(store string) bool {
		n := r.nodes[store]
		return n != nil && n.holdsUp.Late == 0 && n.Behind < max(costlyWait, r.nodes[r.failed].Behind/2) && n.LastStalled < load.SlowShare
	}
	return r.Trusted(name) && isQuick(name) && !slices.ContainsFunc(r.room.Neighbours(name), func(s config.Store) bool { return !isQuick(s.Name) })
}

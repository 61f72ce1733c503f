package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// themes are faults that are dangerous together, and that chance alone would seldom combine.
var themes = [][]string{
	{"empty disk", "old disk", "split two other sites", "one-way partition", "input lost"},
	{"empty disk at the only site that both others hear", "frames lost, reordered and doubled"},
	{"power cut at a site", "split two other sites", "one-way partition", "slow disk", "input lost at two sites or all"},
	{"input late at two sites or all", "restart a store", "source jumps"},
	{"move to another store", "move that two sites miss", "host misses a new file", "partial partition", "kill a store", "empty disk"},
	{"archive down", "every disk full", "cut off a site", "kill a region, with its disks", "old disk"},
	{"crash loop", "input lost at two sites or all"},
	{"kill every store", "crash loop", "kill an encoder", "input lost at two sites or all", "end a channel"},
	{"starve every store", "starve a store", "pause every store", "input lost"},
	{"sick site", "thin links", "connections reset", "input lost at two sites or all"},
	{"extra time", "change of ladder or slate", "restart a store", "partial partition", "input lost"},
	{"move to another group", "move to a store that comes late", "cut off a site", "restart a store", "empty disk"},
	{"move that is called off", "source jumps", "wrong clock", "kill a store"},
	{"encoder with other settings", "restart a store", "kill an encoder", "old disk"},
}

// focus names a scene, a kind of fault or "load" that every seed plays. The tests' -focus flag sets it.
var focus string

// drawMenu picks a few kinds for a round, so that over many seeds each is seen alone and with any other.
func (w *world) drawMenu() (menu []fault) {
	if w.dice.chance(0.3) {
		for _, name := range pick(w.dice, themes...) {
			menu = append(menu, faultNamed(name))
		}
	} else {
		for range pick(w.dice, 1, 2, 3, 4, 6, 10, 40) {
			menu = append(menu, pick(w.dice, faults...))
		}
	}
	if slices.ContainsFunc(faults, func(f fault) bool { return f.name == focus }) {
		menu = append(menu, slices.Repeat([]fault{faultNamed(focus)}, (len(menu)+1)/2)...)
	}
	if len(menu) == 0 {
		return w.drawMenu()
	}
	return menu
}

func faultNamed(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

// ambush waits for a site's store to say something whose loss would matter.
type ambush struct {
	site   outcome.Site
	moment func(wire.Message) bool // nil while no fault waits
	sprung bool
}

var moments = []func(wire.Message) bool{
	func(m wire.Message) bool { part, ok := m.(*wire.Part); return ok && part.Record.Binding() },
	func(m wire.Message) bool { part, ok := m.(*wire.Part); return ok && part.Record.Voted },
	isOutcome,
	func(m wire.Message) bool {
		answer, ok := m.(*wire.Answer)
		return ok && answer.Leases[0] > time.Second/2
	},
	isProposal,
}

func isProposal(m wire.Message) bool {
	proposal, ok := m.(*wire.Proposal)
	return ok && proposal.Record.Sealed()
}

func isOutcome(m wire.Message) bool { _, ok := m.(*wire.Outcome); return ok }

func (a *ambush) watch(site outcome.Site, items []wire.Item) {
	if a.moment != nil && site == a.site {
		a.sprung = a.sprung || slices.ContainsFunc(items, func(item wire.Item) bool { return a.moment(item.Message) })
	}
}

// awaitMoment runs until a bad moment for a fault at the site, or for a segment at most.
func (w *world) awaitMoment(site outcome.Site, moment func(wire.Message) bool) {
	w.ambush = ambush{site: site, moment: moment}
	w.runUntil(w.segment(), &w.ambush.sprung)
	w.ambush = ambush{}
}

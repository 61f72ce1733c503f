package draft

import (
	"maps"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// Inquiry is a question that the plan cannot answer, and on which a change depends. The API puts it to a store before
// the change is proposed. A dead store must be removable, so the channel's other stores speak for one that does not answer.
type Inquiry struct {
	Store   string
	Channel *config.Channel // as it is before the change
	about   question

	// If the change takes the channel from the store, Others are all that may know of the slots that it was given.
	Others []string
	given  holdings.Slots
}

// question is what a change would do to the channel.
type question int

const (
	replaces  question = iota // or deletes it
	leaves                    // takes it from the store
	drops                     // deletes it once it has ended
	takesDown                 // see CheckPublished
	tidies                    // forgets which stores had slots that the catalog does not show to be archived
	putsBack                  // takes it for a recording with other keys
)

// StoreSays is a store's word on a channel.
type StoreSays struct {
	Outgoing   bool          // it has lately voted in place of its successor
	Top        timeline.Slot // one past the newest slot that it knows to be decided
	Ended      bool          // at Top
	LateCopies int           // that the archives do not have yet
	Voting     bool          // it does so now
	Held       bool          // but it abstains from the next slots, after a recovery
	Fed        bool          // its own encoder delivers
	Uploading  bool          // an outside encoder has a request under way there
	Holdings   *holdings.Statement
	Unstated   bool // it has the channel, but runs a release that gives no Holdings
}

// Check returns why the stores' word rules the change out, or nil.
func (i Inquiry) Check(answers Answers) error {
	says := answers[i.Store][i.Channel.Name]
	switch {
	case i.about == leaves && says.Outgoing:
		return refuse(Mistake, "store %s has been voting on channel %s in place of its successor; start that one, and leave the move in the plan for the retention after it takes over", i.Store, i.Channel.Name)
	case i.about == leaves && says.Voting && says.Top > i.Channel.First && says.Top < i.Channel.End && !says.Ended:
		return refuse(Mistake, "store %s is voting on channel %s already; move the channel back instead", i.Store, i.Channel.Name)
	case i.about == leaves && says.LateCopies > 0:
		return mustStayForLateCopies(i.Store, i.Channel.Name)
	case i.about == drops && says.LateCopies > 0:
		return refuse(Mistake, "store %s has late copies of channel %s that the archives lack; delete it once its stage is %s", i.Store, i.Channel.Name, state.Archived)
	case i.about == replaces && says.Top > i.Channel.First:
		return refuse(Mistake, "channel %s has started by its source's clock, so it stays as it is; give it an `end`", i.Channel.Name)
	case i.about == putsBack && (answers[i.Store] == nil || says.Unstated || says.LateCopies > 0 || says.Holdings != nil && len(says.Holdings.Kept) > 0):
		return refuse(Mistake, "store %s may have media of channel %s as the plan has it now, so its keys cannot be replaced; see `lockstep status`", i.Store, i.Channel.Name)
	case i.about == putsBack && says.Holdings != nil && len(i.given) > 0 && (says.Holdings.Recorded || len(says.Holdings.Archived.Twice.Intersect(i.given)) > 0):
		return refuse(Mistake, "the archives have channel %s as the plan has it now, so its timeline and opening ladder cannot change", i.Channel.Name)
	case i.about == tidies && !answers.showArchived(i.Channel.Name, i.Others, i.given):
		return refuse(Mistake, "channel %s: too few archives have the slots of its earlier stores yet, so those must stay in the file; see `lockstep status`", i.Channel.Name)
	case i.about == leaves, i.about == drops:
		err := answers.holdings(i.Channel.Name, i.Others).Release(i.Store, i.given)
		if err != nil {
			return refuse(Mistake, "channel %s must keep its stores for now: %v; see `lockstep status`", i.Channel.Name, err)
		}
	}
	return nil
}

func mustStayForLateCopies(store, channel string) error {
	return refuse(Mistake, "store %s has late copies of channel %s that the archives lack, so it must stay in the plan; see `lockstep status`", store, channel)
}

// RemovedStores returns those that a finished draft takes out of the plan.
func (d *Draft) RemovedStores() []string { return d.removedStores }

// CheckRemovedStores keeps a store in the plan while it has late copies, since packagers ask no other for them. They may be of any
// channel, even one that is archived or that the plan never gave it.
func (d *Draft) CheckRemovedStores(answers Answers) error {
	for _, store := range d.removedStores {
		for _, channel := range slices.Sorted(maps.Keys(answers[store])) {
			if answers[store][channel].LateCopies > 0 {
				return mustStayForLateCopies(store, channel)
			}
		}
	}
	return nil
}

// Inquiries returns those of a finished draft.
func (d *Draft) Inquiries() []Inquiry { return d.inquiries }

func (d *Draft) inquire(e *edit, old, next *config.Cluster) {
	d.inquireOfEarlierVoters(e, old, next)
	if e.before().Stage != state.Active || e.next.Stage == state.Archived {
		return
	}
	if e.is == nil && d.hasStarted(e.was) {
		for _, name := range storesOf(old, e.was) {
			d.inquiries = append(d.inquiries, Inquiry{Store: name, Channel: e.was, about: drops, Others: storesOf(old, e.was), given: d.given(old, e.was, name)})
		}
	}
	if e.is == nil || e.is.Fingerprint() != e.was.Fingerprint() {
		if !d.hasStarted(e.was) && e.was.First < e.was.SlotFrom(d.now.Add(old.MaxSourceSkew)) {
			for _, name := range old.Voters(e.was) {
				d.inquiries = append(d.inquiries, Inquiry{Store: name, Channel: e.was})
			}
		}
		return
	}
	for site := range outcome.Site(outcome.Sites) {
		staying := next.Lineage(site, e.is)
		for _, t := range old.Lineage(site, e.was) {
			if !slices.ContainsFunc(staying, func(stays config.Tenure) bool { return stays.Store == t.Store }) {
				others := append(storesOf(old, e.was), storesOf(next, e.is)...)
				d.inquiries = append(d.inquiries, Inquiry{Store: t.Store, Channel: e.was, about: leaves, Others: others, given: d.given(old, e.was, t.Store)})
			}
		}
	}
}

// inquireOfArchives makes the change depend on the stores' word that the archives have a channel's slots below one.
func (d *Draft) inquireOfArchives(c *config.Cluster, ch *config.Channel, below timeline.Slot) {
	stores := storesOf(c, ch)
	d.inquiries = append(d.inquiries, Inquiry{Store: stores[0], Channel: ch, about: tidies, Others: stores, given: span.Range(ch.First, min(below, ch.End))})
}

// NeedsAnswer reports whether the change is refused if no store can be asked.
func (i Inquiry) NeedsAnswer() bool { return i.about == tidies }

// StoresOf returns every store that the plan gives any of a channel's slots.
func (d *Draft) StoresOf(name string) []string {
	_, ch, err := d.parsed(name)
	if err != nil {
		return nil
	}
	nodes, _ := d.nodes() // parsed has checked it
	return storesOf(nodes.Nodes(), ch)
}

func storesOf(c *config.Cluster, ch *config.Channel) (names []string) {
	for site := range outcome.Site(outcome.Sites) {
		for _, t := range c.Lineage(site, ch) {
			names = append(names, t.Store)
		}
	}
	return names
}

// inquireOfWindow makes a takedown wait for proof that the live window has passed it, since that stands still while
// publishing pauses. The catalog has the proof for all but the last minutes, so the rest needs no store to be running.
func (d *Draft) inquireOfWindow(c *config.Cluster, ch *config.Channel, t config.Takedown) {
	_, end := t.Slots(ch)
	needed := min(end+ch.Slots(c.Window+liveMargin-1), ch.End)
	recorded := slices.MaxFunc(reached(d.state, c), time.Time.Compare)
	if !recorded.Before(ch.Start(needed)) {
		return
	}
	d.publishedBelow = needed
	for _, name := range c.Voters(ch) {
		d.inquiries = append(d.inquiries, Inquiry{Store: name, Channel: ch, about: takesDown})
	}
}

// CheckPublished refuses a takedown unless the highest Top that any store has said shows the live window to be past it.
func (d *Draft) CheckPublished(top timeline.Slot) error {
	if top >= d.publishedBelow {
		return nil
	}
	ch := d.inquiries[0].Channel
	return refuse(Mistake, "a takedown covers only what is older than the live window, and no store says that channel %s has been published up to %s; see `lockstep status`",
		ch.Name, timeText(ch.Start(d.publishedBelow)))
}

package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Reassignment gives a channel another store or encoder at one site, or both.
type Reassignment struct {
	Channel string
	Site    outcome.Site
	Store   string    // of that site, in any group; "" leaves the store as it is
	Encoder string    // likewise. It takes over as soon as it hears of the change
	From    time.Time // when the store takes over; zero for at once, which is only for replacing one that has failed
	Reason  string    // for the history
	Ended   bool      // the channel has, so the store only keeps what the archives lack of it
}

// reassigned is a Reassignment as the history has it.
type reassigned struct {
	Site       string    `json:"site"`
	Store      string    `json:"store,omitempty"`
	WasStore   string    `json:"was_store,omitempty"`
	Encoder    string    `json:"encoder,omitempty"`
	WasEncoder string    `json:"was_encoder,omitempty"`
	From       time.Time `json:"from,omitzero"`
	Reason     string    `json:"reason"`
}

// Reassign adds a reassignment to the change. It needs no notice: the channel's voters decide from which slot the new store
// votes, so no slot that has begun changes hands. If it returns an error, the draft is as it was.
func (d *Draft) Reassign(r Reassignment) error {
	record, ch, err := d.parsed(r.Channel)
	if err != nil {
		return err
	}
	nodes, _ := d.nodes() // parsed has checked it
	c, from := nodes.With(ch), ch.AssignsAt(d.now).UTC()
	if r.From.After(from) {
		from = r.From.UTC()
	}
	if r.Ended && ch.Present(d.now) < ch.End {
		return refuse(Mistake, "channel %s has not ended", r.Channel)
	}
	if r.Ended && ch.SlotFrom(from) < ch.End { // its source is ahead
		from = ch.Start(ch.End).UTC()
	}
	if record.Stage != state.Active || ch.SlotFrom(from) >= ch.End && !r.Ended {
		return refuse(Mistake, "channel %s has ended", r.Channel)
	}
	earlier := d.edits[state.ChannelKey(r.Channel)]
	if earlier != nil {
		ch.Assigned = c.Resolve(earlier.next.Assigned)
	}
	ch.Assigned = ch.Assigned.EndedBy(ch.Moves, d.now)
	made := reassigned{Site: c.Sites[r.Site].Name, Reason: r.Reason}
	store, encoder := r.storeAt(c, ch, from), c.EncoderOf(r.Site, ch)
	changes := r.Store != store
	if sooner := c.ReplacesFrom(r.Site, ch, d.now).UTC(); r.From.IsZero() && !r.Ended && sooner.Before(from) {
		store, from, changes = r.storeAt(c, ch, ch.TimeAt(d.now)), sooner, true
	}
	if r.Store != "" && changes {
		ch.Assigned = c.WithStore(ch, config.Assignment{Site: r.Site, From: from, Store: r.Store, AtOnce: r.From.IsZero() && !r.Ended})
		made.Store, made.WasStore, made.From = r.Store, store, from
		err = checkAssignedStore(nodes, ch, r, from)
		if err != nil {
			return err
		}
	}
	if r.Encoder != "" && r.Encoder != encoder {
		if !c.CanCut(r.Site, ch, r.Encoder) {
			return refuse(Mistake, "channel %s: %s has no encoder %s that would get its input", r.Channel, made.Site, r.Encoder)
		}
		ch.Assigned = c.WithEncoder(ch, r.Site, r.Encoder)
		made.Encoder, made.WasEncoder = r.Encoder, encoder
	}
	if made.Store != "" || made.Encoder != "" {
		d.assign(r.Channel, ch.Assigned)
		d.note("reassign", document.Channel, r.Channel, canonical(made))
	}
	return nil
}

// storeAt returns the one whose place the reassignment is about.
func (r Reassignment) storeAt(c *config.Cluster, ch *config.Channel, from time.Time) string {
	if r.Ended {
		return c.Keeper(r.Site, ch)
	}
	return c.Tenures(r.Site, ch).At(ch.SlotFrom(from)).Store
}

func checkAssignedStore(nodes *config.Topology, ch *config.Channel, r Reassignment, from time.Time) error {
	c := nodes.Nodes()
	if r.storeAt(c, ch, from) != r.Store || !nodes.HasGroup(c.Store(r.Store).Group) {
		return refuse(Mistake, "channel %s: %s has no store %s that carries channels at %s", r.Channel, c.Sites[r.Site].Name, r.Store, timeText(from))
	}
	atSite := slices.DeleteFunc(slices.Clone(ch.Assigned.Stores), func(a config.Assignment) bool { return a.Site != r.Site })
	if len(atSite) > config.MaxAssignments {
		return refuse(Mistake, "channel %s has changed its store at %s %d times within what stores still hold", r.Channel, c.Sites[r.Site].Name, config.MaxAssignments)
	}
	return nil
}

// TidyAssignments forgets those of a channel's assignments whose slots have been freed, so that it leaves those stores' shares.
// The caller must put the finished draft's Inquiries to them. It reports whether there were any.
// With pastCatalog it leaves to the stores alone whether the archives have those slots.
func (d *Draft) TidyAssignments(name string, pastCatalog bool) bool {
	record, ch, err := d.parsed(name)
	if err != nil {
		return false
	}
	nodes, _ := d.nodes() // parsed has checked it
	all := ch.Assigned.EndedBy(ch.Moves, d.now)
	freed := d.now.Add(-nodes.With(ch).Retention)
	if recorded := d.recordedBefore(name); recorded.Before(freed) && !pastCatalog {
		freed = recorded
	}
	needed := all.Since(freed)
	if record.Stage != state.Active || needed.Equal(all) {
		return false
	}
	if pastCatalog {
		d.inquireOfArchives(nodes.With(ch), ch, ch.SlotFrom(freed))
	}
	d.assign(name, needed)
	d.note("tidy", document.Channel, name, "")
	return true
}

func (d *Draft) assign(name string, all config.Assignments) {
	e := d.edit(name)
	e.next.Assigned, e.assigns = all, true
}

// onlyAssigns reports whether the edit changes nothing but a channel's assignments, which have been checked as they were made.
func (e *edit) onlyAssigns() bool {
	return e.assigns && e.record.Keys == e.next.Keys && e.record.Ladders == e.next.Ladders
}

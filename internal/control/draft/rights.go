package draft

import (
	"slices"
	"strings"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// User is the kind of a revocation's event.
const User document.Kind = "user"

// liveMargin is how many segments a takedown keeps clear of the live window, as publishing may trail by so many.
const liveMargin = 3

// Withdrawn is a takedown, with the times of its whole segments.
type Withdrawn struct {
	Channel  string    `json:"channel"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	Segments int64     `json:"segments"`
}

// Describe returns the times of one of a channel's takedowns.
func Describe(ch *config.Channel, t config.Takedown) Withdrawn {
	from, to := t.Slots(ch)
	return Withdrawn{ch.Name, ch.Start(from).UTC(), ch.Start(to).UTC(), t.To - t.From}
}

// TakeDown withdraws for good the whole segments of a channel that overlap [start, end).
func (d *Draft) TakeDown(name string, start, end time.Time) (Withdrawn, error) {
	d.needAdmin("take a recording down")
	record, ch, err := d.parsed(name)
	if err != nil {
		return Withdrawn{}, err
	}
	t, err := takedown.Over(ch, start, end)
	if err != nil {
		return Withdrawn{}, mistake("", err)
	}
	known := d.state.Takedowns(name)
	d.read(state.TakedownsKey(name), known.Revision)
	if known.Value.Has(t) {
		return Describe(ch, t), nil
	}
	nodes, _ := d.nodes() // parsed has checked it
	err = takedown.Check(ch, t, nodes.Nodes().WindowFrom(ch, ch.Present(d.now)-ch.Slots(liveMargin)))
	if err != nil {
		return Withdrawn{}, mistake("", err)
	}
	if d.state.TakedownCount() >= takedown.Max {
		return Withdrawn{}, refuse(Mistake, "a cluster can have at most %d takedowns", takedown.Max)
	}
	if record.Stage == state.Active {
		d.inquireOfWindow(nodes.With(ch), ch, t)
	}
	d.change.Takedowns = append(d.change.Takedowns, t)
	d.note("takedown", document.Channel, name, canonical(Describe(ch, t)))
	return Describe(ch, t), nil
}

// addTakedown records one that was decided elsewhere, perhaps of a channel that has gone.
func (d *Draft) addTakedown(t config.Takedown) {
	d.change.Takedowns = append(d.change.Takedowns, t)
	d.note("takedown", document.Channel, t.Channel, document.Of(document.Keys{"from_segment": t.From, "to_segment": t.To}))
}

// AddHold gives a channel a hold, in the keys that a cluster file has for one, unless it has that hold.
func (d *Draft) AddHold(name string, hold document.Keys) error {
	record, err := d.Channel(name)
	if err != nil {
		return err
	}
	keys := d.edit(name).next.Keys.Keys()
	holds, _ := keys["holds"].([]any)
	if slices.ContainsFunc(holds, func(other any) bool { return document.Of(other) == document.Of(document.WithoutNulls(hold)) }) {
		return nil
	}
	keys["holds"] = append(holds, hold)
	return d.SetChannel(record.Name, keys)
}

// RemoveHolds takes out those of a channel's holds that start at a time.
func (d *Draft) RemoveHolds(name string, from time.Time) error {
	record, ch, err := d.parsed(name)
	if err != nil {
		return err
	}
	keys := record.Keys.Keys()
	holds, _ := keys["holds"].([]any)
	var kept []any
	for i, hold := range ch.Holds {
		if !hold.From.Equal(from) {
			kept = append(kept, holds[i])
		}
	}
	switch keys["holds"] = kept; len(kept) {
	case len(holds):
		return refuse(NotFound, "channel %s has no hold from %s", name, timeText(from))
	case 0:
		delete(keys, "holds")
	}
	return d.SetChannel(name, keys)
}

// Revoked returns the users that were revoked before the draft.
func (d *Draft) Revoked() []string {
	revoked := d.state.Revoked()
	d.read(state.RevokedKey, revoked.Revision)
	return revoked.Value
}

// Revoke shuts a user's credentials out for good.
func (d *Draft) Revoke(name string) error {
	err := config.CheckName(name)
	if err != nil {
		return mistake("user", err)
	}
	nodes, err := d.nodes()
	if err != nil {
		return err
	}
	isNodes := slices.ContainsFunc(nodes.Nodes().Nodes(), func(n config.Node) bool {
		return strings.EqualFold(name, n.Name) || strings.EqualFold(name, config.IngestName(n.Place))
	})
	switch revoked := d.Revoked(); {
	case config.IsRevoked(revoked, name) || config.IsRevoked(d.change.Revoked, name):
		return nil
	case isNodes:
		return refuse(Mistake, "%s is a node's or an encoder's name, and only users can be revoked; to shut its certificate out, replace the authority", name)
	case strings.EqualFold(name, d.change.Who):
		return refuse(Mistake, "user %s cannot revoke itself, since that could leave no admin; use another admin's credential", name)
	case len(revoked)+len(d.change.Revoked) >= config.MaxRevoked:
		return refuse(Mistake, "a cluster can revoke at most %d users", config.MaxRevoked)
	}
	d.needAdmin("revoke a user")
	d.addRevoked(name)
	return nil
}

func (d *Draft) addRevoked(name string) {
	d.change.Revoked = append(d.change.Revoked, name)
	d.note("revoke", User, name, "")
}

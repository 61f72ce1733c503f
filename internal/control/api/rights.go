package api

import (
	"context"
	"net/http"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func (c *call) listHolds() (reply, error) {
	return c.readChannel(func(ch *state.Channel) (reply, error) {
		holds, _ := ch.Keys.Keys()["holds"].([]any)
		return reply{body: document.Keys{"holds": append([]any{}, holds...)}, etag: tagOf(ch.KeysRevision)}, nil
	})
}

func (c *call) addHold() (reply, error) {
	return c.withKeys(new(int), func(d *draft.Draft, hold document.Keys) error { return d.AddHold(c.name(), hold) })
}

func (c *call) removeHolds() (reply, error) {
	from, err := config.ParseTime(c.query("from"))
	if err != nil {
		return reply{}, malformed("from: expected the time at which the hold starts, such as 2030-06-01T18:00:00Z")
	}
	return c.changeChannel(new(int), func(d *draft.Draft) error { return d.RemoveHolds(c.name(), from) })
}

func (c *call) listTakedowns() (reply, error) {
	return c.readChannel(func(record *state.Channel) (reply, error) {
		nodes, err := c.state.Topology().Parsed()
		if err != nil {
			return reply{}, err
		}
		var ch *config.Channel
		ch, err = record.Read(nodes)
		if err != nil {
			return reply{}, err
		}
		all := []draft.Withdrawn{}
		for _, t := range c.state.Takedowns(record.Name).Value {
			all = append(all, draft.Describe(ch, t))
		}
		return reply{body: document.Keys{"takedowns": all}}, nil
	})
}

// Range asks for a takedown of the whole segments that overlap [Start, End).
type Range struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

func (c *call) takeDown() (reply, error) {
	var asked Range
	err := c.decode(&asked)
	if err != nil {
		return reply{}, err
	}
	if !isUsual(asked.Start) || !isUsual(asked.End) {
		return reply{}, malformed("a takedown needs a start and an end, in the years 1950 to 2200")
	}
	err = c.noteEnd()
	if err != nil {
		return reply{}, failure{http.StatusServiceUnavailable, err.Error() + "; nothing was taken down"}
	}
	return create(c, func(d *draft.Draft) (draft.Withdrawn, error) { return d.TakeDown(c.name(), asked.Start, asked.End) })
}

// isUsual keeps to the years of a cluster file, between which a time.Duration does not overflow.
func isUsual(t time.Time) bool { return 1950 <= t.Year() && t.Year() <= 2200 }

// create commits an edit that makes something, and answers with that: 201 if it is new, and 200 if it was there.
func create[T any](c *call, edit func(*draft.Draft) (T, error)) (reply, error) {
	var made T
	return c.commit(step{
		edit: func(d *draft.Draft) (err error) {
			made, err = edit(d)
			return err
		},
		answer: func(_ *draft.Draft, change *state.Change) reply {
			return reply{status: statusOf(change != nil && c.request.Method != http.MethodDelete), body: made}
		},
	})
}

func (c *call) listRevocations() (reply, error) {
	return c.read(func() (reply, error) {
		return reply{body: document.Keys{"revoked": append([]string{}, c.state.Revoked().Value...)}}, nil
	})
}

func (c *call) revoke() (reply, error) {
	return create(c, func(d *draft.Draft) (document.Keys, error) {
		return document.Keys{"name": c.name()}, d.Revoke(c.name())
	})
}

func (c *call) getCatalog() (reply, error) {
	return c.read(func() (answer reply, _ error) {
		c.state.ReadCatalog(func(whole *catalog.State) { answer.body = whole.Share([]string{c.query("channel")}) })
		return answer, nil
	})
}

// CatalogCommand is those of the catalog's commands that are an admin's. Exactly one field is set.
type CatalogCommand struct {
	Confirm *catalog.Confirm `json:"confirm,omitempty"`
	Abandon *catalog.Abandon `json:"abandon,omitempty"`
	Suspend *catalog.Suspend `json:"suspend,omitempty"`
}

func (c *call) commandCatalog() (reply, error) {
	var asked CatalogCommand
	err := c.decode(&asked)
	if err != nil {
		return reply{}, err
	}
	return c.commit(step{
		edit: func(d *draft.Draft) error {
			return d.Command(catalog.Command{Confirm: asked.Confirm, Abandon: asked.Abandon, Suspend: asked.Suspend})
		},
		answer: func(*draft.Draft, *state.Change) reply { return reply{body: asked} },
	})
}

// noteEnd has the plan know all that the call's channel has aired, if its planned end has passed.
func (c *call) noteEnd() error {
	record := c.state.Channel(c.name())
	if !record.Exists() || record.Stage != state.Active || record.End.IsZero() || record.End.After(c.now().Add(record.Ahead)) {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	return c.noteLaterEnds(ctx, record.Name)
}

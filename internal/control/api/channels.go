package api

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// Listed is a channel in a list.
type Listed struct {
	Name  string            `json:"name"`
	Stage state.Stage       `json:"stage"`
	State Phase             `json:"state"`
	Group string            `json:"group"` // in which its moves leave it
	Start time.Time         `json:"start"`
	End   time.Time         `json:"end,omitzero"`
	ETag  string            `json:"etag"`
	Keys  document.Document `json:"keys"`
}

// Channels is a page of channels. It may be short, or empty, and still have a Next.
type Channels struct {
	Channels []Listed `json:"channels"`
	Next     string   `json:"next,omitempty"` // the `after` of the next page
}

func (c *call) listChannels() (reply, error) {
	limit, err := c.pageSize()
	if err != nil {
		return reply{}, err
	}
	stage, group := state.Stage(c.query("stage")), c.query("group")
	if stage != "" && stage != state.Active && stage != state.Archived {
		return reply{}, malformed("stage: expected %s or %s", state.Active, state.Archived)
	}
	return c.read(func() (reply, error) {
		page := Channels{Channels: []Listed{}}
		// A page looks at a bounded number of records, however few of them it is asked for.
		records := c.state.Channels(c.query("after"), MaxPage+1)
		for i, ch := range records {
			if len(page.Channels) == limit || i == MaxPage {
				page.Next = records[i-1].Name
				break
			}
			if ch.Exists() && (stage == "" || stage == ch.Stage) && (group == "" || group == ch.Group) {
				page.Channels = append(page.Channels, Listed{ch.Name, ch.Stage, c.phaseOf(ch), ch.Group, cmp.Or(ch.AwaitsPushFrom, ch.Start), ch.End, `"` + tagOf(ch.KeysRevision) + `"`, ch.Keys})
			}
		}
		return reply{body: page}, nil
	})
}

// readChannel is read for a call about one channel.
func (c *call) readChannel(answer func(*state.Channel) (reply, error)) (reply, error) {
	return c.read(func() (reply, error) {
		ch := c.state.Channel(c.name())
		if !ch.Exists() || ch.Name != c.name() {
			return reply{}, notFound(document.Channel, c.name())
		}
		said, err := answer(ch)
		said.etag = tagOf(ch.KeysRevision)
		return said, err
	})
}

func (c *call) getChannel() (reply, error) {
	return c.readChannel(func(ch *state.Channel) (reply, error) {
		return reply{body: ch.Keys, etag: tagOf(ch.KeysRevision), stage: ch.Stage}, nil
	})
}

// changeChannel commits an edit of one channel's keys, and answers with them. status is read after each edit.
func (c *call) changeChannel(status *int, edit func(*draft.Draft) error) (reply, error) {
	return c.commit(step{
		edit: func(d *draft.Draft) error {
			var etag string
			ch, err := d.Channel(c.name())
			if err == nil {
				etag = tagOf(ch.KeysRevision)
			} else if c.request.Method != http.MethodPut {
				return err
			}
			err = c.checkPreconditions(etag)
			if err != nil {
				return err
			}
			return edit(d)
		},
		answer: func(d *draft.Draft, _ *state.Change) reply {
			keys, revision := d.Keys(c.name())
			if keys == "" {
				return reply{body: document.Keys{}}
			}
			said := reply{status: *status, body: keys, etag: tagOf(revision), tagWithRevision: revision == 0}
			c.Loads.Look(c.now(), func(r *load.Room) { said.shortage = r.Shortage(c.name()) })
			return said
		},
	})
}

// withKeys is changeChannel for an edit that takes the body, which it may change.
func (c *call) withKeys(status *int, edit func(*draft.Draft, document.Keys) error) (reply, error) {
	keys, err := c.object()
	if err != nil {
		return reply{}, err
	}
	body := document.Of(keys)
	return c.changeChannel(status, func(d *draft.Draft) error { return edit(d, body.Keys()) })
}

func (c *call) putChannel() (reply, error) {
	var status int
	return c.withKeys(&status, func(d *draft.Draft, keys document.Keys) error {
		if c.request.Header.Get("If-Match") != "" {
			return d.SetChannel(c.name(), keys)
		}
		created, err := d.CreateChannel(c.name(), keys)
		status = statusOf(created)
		return err
	})
}

func statusOf(created bool) int {
	if created {
		return http.StatusCreated
	}
	return http.StatusOK
}

func (c *call) patchChannel() (reply, error) {
	return c.withKeys(new(int), func(d *draft.Draft, patch document.Keys) error { return d.PatchChannel(c.name(), patch) })
}

// patchChannels changes several channels in one commit.
func (c *call) patchChannels() (reply, error) {
	patches, err := c.object()
	if err != nil {
		return reply{}, err
	}
	edit := func(d *draft.Draft) error {
		for _, name := range slices.Sorted(maps.Keys(patches)) {
			patch, isObject := patches[name].(document.Keys)
			if !isObject {
				return malformed("channel %.80s: expected a JSON object", name)
			}
			err := c.checkChannelsPreconditions(d, name)
			if err == nil {
				err = d.PatchChannel(name, patch)
			}
			if err != nil {
				return err
			}
		}
		return c.checkOneETagEach(d, slices.Collect(maps.Keys(patches)))
	}
	return c.commit(step{edit, listSteps})
}

func (c *call) endChannel() (reply, error) {
	if len(c.body) > 0 && string(c.body) != "{}" {
		return reply{}, malformed("this call takes no body; to end a channel at a time, PATCH its `end`")
	}
	return c.changeChannel(new(int), func(d *draft.Draft) error { return d.EndChannel(c.name()) })
}

func (c *call) deleteChannel() (reply, error) {
	return c.changeChannel(new(int), func(d *draft.Draft) error { return d.DeleteChannel(c.name()) })
}

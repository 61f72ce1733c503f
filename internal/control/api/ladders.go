package api

import (
	"net/http"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func (c *call) listLadders() (reply, error) {
	return c.read(func() (reply, error) {
		all := map[string]document.Document{}
		for name, ladder := range c.state.Ladders() {
			all[name] = ladder.Value
		}
		return reply{body: document.Keys{"ladders": all}}, nil
	})
}

func (c *call) getLadder() (reply, error) {
	return c.read(func() (reply, error) {
		tracks := c.state.Ladder(c.name()).Value
		if tracks == "" {
			return reply{}, notFound(document.Ladder, c.name())
		}
		return reply{body: tracks, etag: contentTag(tracks)}, nil
	})
}

// contentTag is the ETag of a thing that has no revision of its own to show.
func contentTag(d document.Document) string {
	if d == "" {
		return ""
	}
	return draft.Digest(d)
}

func (c *call) putLadder() (reply, error) {
	value, err := c.value()
	if err != nil {
		return reply{}, err
	}
	if _, isList := value.([]any); !isList {
		return reply{}, malformed("expected a JSON list of tracks")
	}
	return c.setLadder(document.Of(document.WithoutNulls(value)))
}

func (c *call) deleteLadder() (reply, error) { return c.setLadder("") }

func (c *call) setLadder(tracks document.Document) (reply, error) {
	return c.commit(step{
		edit: func(d *draft.Draft) error {
			was := d.Ladder(c.name())
			if was == "" && tracks == "" {
				return notFound(document.Ladder, c.name())
			}
			// A file may have given a ladder any name, but a new one has the usual form.
			if err := config.CheckName(c.name()); err != nil && was == "" {
				return failure{http.StatusUnprocessableEntity, "name: " + err.Error()}
			}
			d.SetLadder(c.name(), tracks)
			return c.checkPreconditions(contentTag(was))
		},
		answer: func(d *draft.Draft, _ *state.Change) reply {
			if tracks == "" {
				return reply{body: document.Keys{}}
			}
			return reply{status: statusOf(d.Ladder(c.name()) == ""), body: tracks, etag: contentTag(tracks)}
		},
	})
}

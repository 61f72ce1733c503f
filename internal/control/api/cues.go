package api

import (
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// DefaultCueNotice is when a break starts that gives no time.
const DefaultCueNotice = 4 * time.Second

// Break asks for an ad break. It gives Start or In, or neither.
type Break struct {
	Start    time.Time `json:"start,omitzero"`
	In       *Duration `json:"in,omitempty"` // from now
	Duration Duration  `json:"duration"`
}

func (c *call) listCues() (reply, error) {
	return c.readChannel(func(ch *state.Channel) (reply, error) {
		return reply{body: document.Keys{"cues": append([]state.Cue{}, ch.Cues...)}}, nil
	})
}

func (c *call) fireCue() (reply, error) {
	var asked Break
	err := c.decode(&asked)
	if err != nil {
		return reply{}, err
	}
	in := DefaultCueNotice
	if asked.In != nil {
		in = time.Duration(*asked.In)
	}
	if asked.In != nil && !asked.Start.IsZero() {
		return reply{}, malformed("give start or in, and not both")
	}
	return create(c, func(d *draft.Draft) (state.Cue, error) {
		err := c.checkLastBreak(d)
		if err != nil {
			return state.Cue{}, err
		}
		start := asked.Start
		if start.IsZero() {
			start = d.TimeOf(c.name()).Add(in)
		}
		return d.FireCue(c.name(), start, time.Duration(asked.Duration))
	})
}

// LastBreakHeader has the event of the newest break that the caller knows of, or 0. A channel's ETag does not change with its breaks.
const LastBreakHeader = "Lockstep-Last-Break"

func (c *call) checkLastBreak(d *draft.Draft) error {
	said := c.request.Header.Get(LastBreakHeader)
	if said == "" {
		return nil
	}
	last, err := strconv.ParseUint(said, 10, 32)
	if err != nil {
		return malformed(LastBreakHeader + ": expected the number of a break's event, or 0")
	}
	ch, err := d.Channel(c.name())
	if err != nil {
		return err
	}
	for _, fired := range ch.Cues {
		if uint64(fired.Event) > last {
			return failure{http.StatusConflict, "another break has been fired meanwhile, for " + fired.Start.UTC().Format(time.RFC3339Nano)}
		}
	}
	return nil
}

func (c *call) recallCue() (reply, error) {
	event, err := strconv.ParseUint(c.request.PathValue("event"), 10, 32)
	if err != nil {
		return reply{}, malformed("expected the number of a break's event")
	}
	at, err := config.ParseTime(c.query("at"))
	if err != nil && c.query("at") != "" {
		return reply{}, malformed("at: expected a time such as 2030-06-01T18:00:00Z")
	}
	return create(c, func(d *draft.Draft) (state.Cue, error) {
		if at.IsZero() {
			return d.RecallCue(c.name(), uint32(event), d.TimeOf(c.name()))
		}
		return d.RecallCue(c.name(), uint32(event), at)
	})
}

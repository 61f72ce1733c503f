package api

import (
	"math"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

// History is a page of changes, oldest first.
type History struct {
	Changes []*state.Event `json:"changes"`
	Next    uint64         `json:"next,omitempty"` // the `after` of the next page
}

func (c *call) history() (reply, error) {
	limit, err := c.pageSize()
	if err != nil {
		return reply{}, err
	}
	after, err := c.number("after", 0, 0, math.MaxInt64)
	if err != nil {
		return reply{}, err
	}
	last, err := c.number("last", math.MaxInt32, 1, MaxPage)
	if err != nil {
		return reply{}, err
	}
	var subject document.Kind
	for _, kind := range []document.Kind{document.Channel, document.Ladder, document.Node} {
		if !c.request.URL.Query().Has(string(kind)) {
			continue
		}
		if subject != "" {
			return reply{}, malformed("give one of channel, ladder and node, or none")
		}
		subject = kind
	}
	return c.read(func() (reply, error) {
		events := c.state.History(subject, c.query(string(subject)), after)
		events = events[max(0, len(events)-int(last)):]
		// A page does not end inside a revision, since the next one starts after it.
		end := min(limit, len(events))
		for end < len(events) && events[end].Revision == events[end-1].Revision {
			end++
		}
		page := History{Changes: append([]*state.Event{}, events[:end]...)}
		if end < len(events) {
			page.Next = events[end-1].Revision
		}
		return reply{body: page}, nil
	})
}

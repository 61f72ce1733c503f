package api

import (
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Phase is how far a channel has come: one of these, or else the last of its milestones that comes only once.
type Phase string

// The phases before a channel is on air.
const (
	Booked  Phase = "booked"  // its start is to come
	Waiting Phase = "waiting" // for its input, or its first segment
)

// Health says whether a channel can be made as it should.
type Health string

// The healths.
const (
	Well     Health = "ok"
	Degraded Health = "degraded" // viewers notice nothing
	Failing  Health = "failing"  // they get gaps, or nothing new
)

// ChannelState is the answer to GET /v1/channels/{name}/state.
type ChannelState struct {
	State Phase     `json:"state"`
	Start time.Time `json:"start,omitzero"` // left out while that depends on a push
	End   time.Time `json:"end,omitzero"`
	// Input is "up" or "down", once a feed has come.
	Input      string    `json:"input,omitempty"`
	InputSince time.Time `json:"input_since,omitzero"`
	Health     Health    `json:"health"`
	Problems   []string  `json:"problems"`
}

func (c *call) phaseOf(record *state.Channel) Phase {
	switch reached := c.state.Life(record.Name).Reached; {
	case record.Stage == state.Archived:
		return Phase(state.Recorded)
	case reached != "":
		return Phase(reached)
	case cmp.Or(record.AwaitsPushFrom, record.Start).After(c.now()):
		return Booked
	}
	return Waiting
}

func (c *call) getState() (reply, error) {
	return c.readChannel(func(record *state.Channel) (reply, error) {
		life := c.state.Life(record.Name)
		s := ChannelState{State: c.phaseOf(record), End: record.End, Health: Well, Problems: []string{}}
		if record.AwaitsPushFrom.IsZero() || record.Start.Before(c.now()) {
			s.Start = record.Start
		}
		if !life.IsOver() {
			s.Input, s.InputSince = map[state.Turn]string{state.InputUp: "up", state.InputDown: "down"}[life.Input], life.InputSince
			c.Loads.Look(c.now(), func(room *load.Room) {
				if ch := room.Active[record.Name]; ch != nil {
					c.judge(&s, room, ch)
				}
			})
		}
		return reply{body: s}, nil
	})
}

// judge goes by what the channel's stores and encoders report to this member. Publishing takes two stores and one encoder.
func (c *call) judge(s *ChannelState, room *load.Room, ch *config.Channel) {
	n := max(ch.First, min(ch.Present(room.Now()), ch.End-1))
	var stores, encoders []string
	for site := range outcome.Site(outcome.Sites) {
		if err := room.Unwell(room.Nodes.Tenures(site, ch).At(n).Store); err != nil {
			stores = append(stores, err.Error())
		}
	}
	if ch.IsCutByCluster() {
		isDue := ch.Feed != nil && ch.Start(ch.First).Before(room.Now())
		for _, w := range c.Inputs.Of(room, ch) {
			if err := room.Unwell(w.Encoder); err != nil {
				encoders = append(encoders, err.Error())
			} else if isDue && w.Trouble != "" {
				encoders = append(encoders, fmt.Sprintf("%s: %s", room.Nodes.Sites[w.Site].Name, w.Trouble))
			}
		}
	}
	s.Problems = append(append(s.Problems, stores...), encoders...)
	if len(stores) >= outcome.Sites-1 || len(encoders) == len(room.Nodes.EncodingSites()) {
		s.Health = Failing
	} else if len(s.Problems) > 0 {
		s.Health = Degraded
	}
}

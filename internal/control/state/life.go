package state

// This file has what has happened to each active channel, and the webhooks' backlogs of that. Neither is in any node's share,
// so an input that comes and goes costs only the members anything. Both are written from version outcome.Recorded on.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/plan/document"
)

// Turn is a kind of Milestone.
type Turn string

// The turns. The last three come once each, in this order, but a channel that never had input is never OnAir.
const (
	InputUp   Turn = "input_up"
	InputDown Turn = "input_down"
	OnAir     Turn = "on_air"
	Ended     Turn = "ended"
	Recorded  Turn = "recorded"
)

// Milestone is something that has happened to a channel. Webhooks are sent it as it is.
type Milestone struct {
	ID      string    `json:"id"`
	Type    Turn      `json:"type"`
	Channel string    `json:"channel"`
	Time    time.Time `json:"time,omitzero"` // Apply sets it
	Start   time.Time `json:"start"`
	End     time.Time `json:"end,omitzero"`
	Detail  string    `json:"detail,omitempty"`
}

// Life is the sum of a channel's milestones.
type Life struct {
	Input      Turn      `json:"input,omitempty"` // empty until it has had any
	InputSince time.Time `json:"input_since,omitzero"`
	Reached    Turn      `json:"reached,omitempty"`
	Revision   uint64    `json:"revision"`
}

// IsOver reports whether the channel has ended.
func (l Life) IsOver() bool { return l.Reached == Ended || l.Reached == Recorded }

// MaxBacklog is how many milestones wait for one webhook. Older ones are dropped.
const MaxBacklog = 50_000

// Backlog is what a webhook has yet to take, oldest first. Its slice is only appended to and cut at the front, so readers may keep it.
type Backlog struct {
	Waiting []*Milestone `json:"waiting,omitempty"`
	Dropped uint64       `json:"dropped,omitempty"`
}

const lifeKind document.Kind = "life"

// LifeKey is the key of a channel's Life.
func LifeKey(channel string) string { return document.Key(lifeKind, strings.ToLower(channel)) }

func (s *contents) writeMilestones(c *Change, at time.Time) {
	for _, m := range c.Milestones {
		m.Time = at.UTC()
		life := s.lives[LifeKey(m.Channel)]
		if m.Type == InputUp || m.Type == InputDown {
			life.Input, life.InputSince = m.Type, m.Time
		} else {
			life.Reached = m.Type
		}
		life.Revision = s.revision
		s.lives[LifeKey(m.Channel)] = life
	}
	for _, name := range c.Webhooks {
		b := s.backlogs[name]
		b.Waiting = append(b.Waiting, c.Milestones...)
		excess := max(len(b.Waiting)-MaxBacklog, 0)
		s.backlogs[name] = Backlog{b.Waiting[excess:], b.Dropped + uint64(excess)}
	}
	for name, through := range c.Delivered {
		b := s.backlogs[name]
		b.Waiting = b.Waiting[slices.IndexFunc(b.Waiting, func(m *Milestone) bool { return m.ID == through })+1:]
		if s.backlogs[name] = b; through == "" {
			delete(s.backlogs, name)
		}
	}
}

// Life returns an active channel's.
func (s *State) Life(channel string) Life {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.lives[LifeKey(channel)]
}

// Backlogs returns them by webhook.
func (s *State) Backlogs() map[string]Backlog {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.backlogs)
}

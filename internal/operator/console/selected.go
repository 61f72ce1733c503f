package console

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/operator/status"
	"lockstep/internal/plan/config"
)

// selected is the channel that a page has open: how it stands, and what the plan has in store for it.
type selected struct {
	status.Channel
	Marks []string `json:"marks,omitempty"`

	Epoch     time.Time `json:"epoch"`
	SegmentMS float64   `json:"segment_ms"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end,omitzero"`
	Listed    time.Time `json:"listed,omitzero"` // where the newest whole segment that is published ends

	Simulated      bool           `json:"simulated,omitempty"`
	Pushed         bool           `json:"pushed,omitempty"`
	AwaitsPushFrom time.Time      `json:"awaits_push_from,omitzero"`
	HasBackup      bool           `json:"has_backup,omitempty"`
	Pinned         config.FeedUse `json:"pinned,omitempty"`

	// These are running, or still to come.
	Blackouts []draft.Blackout `json:"blackouts,omitempty"`
	Cues      []config.Cue     `json:"cues,omitempty"`
}

// selected returns the named channel, or with no name the worst. It returns nil if there is none.
// Its schedule comes from the newest plan, since a silent node makes a snapshot seconds old, and the buttons must follow each change.
func (s *snapshot) selected(name string, newest *config.Cluster) *selected {
	if name == "" && len(s.tiles) > 0 {
		name = s.tiles[0].Name
	}
	i := slices.IndexFunc(s.Channels, func(ch status.Channel) bool { return ch.Name == name })
	if i < 0 {
		return nil
	}
	ch := cmp.Or(newest.Channel(name), s.plan.Channels[i])
	segments := ch.Joined()
	answer := &selected{
		Channel: s.Channels[i], Marks: marksOf(s.Channels[i]), Simulated: ch.FromSource(),
		Epoch: ch.Epoch.UTC(), SegmentMS: 1000 * float64(segments.Segment.Num) / float64(segments.Segment.Den), Start: ch.Start(ch.First).UTC(),
	}
	answer.Health = healthOf(answer.Channel, ch)
	if ch.End != config.Forever {
		answer.End = ch.Start(ch.End).UTC()
	}
	if answer.Edge != nil {
		answer.Listed = segments.Start(ch.SegmentOf(*answer.Edge + 1)).UTC()
	}
	if ch.Feed != nil {
		answer.HasBackup, answer.Pinned = ch.Feed.HasBackup(), ch.Feed.Use
		answer.Pushed, answer.AwaitsPushFrom = ch.Feed.IsPushed(), ch.AwaitsPushFrom
	}
	for _, b := range draft.ListBlackouts(ch, s.At) {
		isOver := ch.End <= ch.SlotAt(s.At) || !b.Until.IsZero() && !b.Until.After(s.At)
		if !isOver || b.State == draft.BlackoutEnding {
			answer.Blackouts = append(answer.Blackouts, b)
		}
	}
	for _, cue := range ch.Cues {
		if cue.End.After(s.At) && (cue.Return.IsZero() || cue.Return.After(s.At) || !cue.Aired.From.IsZero() && cue.Aired.Until.IsZero()) {
			answer.Cues = append(answer.Cues, cue)
		}
	}
	return answer
}

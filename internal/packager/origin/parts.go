package origin

import (
	"cmp"
	"context"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// A channel that has parts has two states, made from one View and so equally fresh. In one the slots are
// its parts, as the stores decided them. In the other they are its segments, and that is what ordinary
// players are answered from. A request belongs to one of the two, and is then handled as any other.

// partReach is how far past the edge a blocking reload may name a part: HLS's Advance Part Limit.
func partReach(ch *config.Channel) timeline.Slot { return max(3, -ch.Segment.Into(-3*time.Second)) }

// joinedState returns the state of a channel's segments, given the View of its parts.
func (c *channel) joinedState(view packager.View, last *state) *state {
	ch, joined := view.Channel, view
	var lastParts *state
	if last != nil {
		lastParts = last.parts
	}
	if lastParts != nil && lastParts.Channel == ch {
		joined.Channel = last.Channel
	} else {
		joined.Channel = ch.Joined()
	}
	joined.Edge, joined.PeriodStart = ch.SegmentOf(view.Edge+1)-1, ch.SegmentFrom(view.PeriodStart)
	if last != nil && last.listed() && last.Edge == joined.Edge && last.Channel == joined.Channel {
		joined.Rows = last.Rows
	} else {
		joined.Rows = manifest.Join(ch, view.Rows)
	}
	if len(joined.Rows) == 0 { // a playlist starts with a whole segment
		view.Edge, view.Rows = ch.First-1, nil
	}
	s := c.stateOf(joined, last)
	s.parts = c.stateOf(view, lastParts)
	s.parts.joined, s.parts.window = s, manifest.Parts{Channel: ch, Rows: view.Rows}
	return s
}

// stored returns the state whose slots are those that were decided.
func (s *state) stored() *state { return cmp.Or(s.parts, s) }

// given returns the View that the state was made from, but for parts that come before any whole segment.
func (s *state) given() packager.View {
	if s.parts != nil {
		return s.parts.View
	}
	return s.View
}

// of returns the state that answers a request.
func (s *state) of(q *request) *state {
	if q.output.Delay > 0 && s.delay == 0 {
		return s.inSlotsOf(q).delayed(q.output)
	}
	return s.inSlotsOf(q)
}

// inSlotsOf returns the state whose slots are those that a request counts in.
func (s *state) inSlotsOf(q *request) *state {
	if q.inParts && s.parts != nil {
		return s.parts
	}
	return s
}

// listing returns what a live manifest is made from. A media playlist changes with each
// part, but lists segments.
func (s *state) listing(q *request) manifest.Listing {
	if q.kind == media && s.joined != nil {
		s = s.joined
	}
	l := manifest.Listing{
		Channel: s.Channel, Inits: s.Inits, Firsts: s.FirstInits, Rows: s.Rows, Before: s.Before, PeriodStart: s.PeriodStart, Backups: s.backups, Ended: s.ended(),
		Output: q.output.Name, LicenceBase: q.output.licenceBase, LicenceIsGuess: q.output.noRegionURL, Licensed: q.output.licensed, Final: q.finalMPD,
		Filter: q.output.Filter, Excluded: s.documentsOf(q.output).excluded, Delay: s.delay, Delivery: q.output.Delivery, Breaks: q.output.Breaks,
	}
	if s.parts != nil {
		l.Parts = &s.parts.window
	}
	if q.kind != mpd {
		return l
	}
	edge := presentation.LastEdge(s.Blackouts, l.Output)
	if s.parts != nil {
		l.Rows, edge = manifest.JoinFor(s.parts.Channel, s.parts.Rows, s.Inits, l.Output), s.parts.Channel.SegmentFrom(edge)
	}
	l.PeriodStart = max(l.PeriodStart, edge)
	return l
}

// isStored reports whether a request for a slot is for just the bytes that were decided for it.
func (s *state) isStored(q *request, live bool) bool {
	switch {
	case s.parts != nil:
		return false
	case s.joined == nil:
		return true
	case !live:
		return false // only its rows can tell, and they may be in an archive
	}
	var room [config.MaxParts]outcome.Choice
	rows := clip(s.Rows, s.Channel.SegmentStart(q.slot), q.slot+1)
	return !segments.NeedsParameterSets(s.Channel, int(q.track), column(room[:0], rows, int(q.track)))
}

// column appends a track's choice in each slot of rows.
func column(choices []outcome.Choice, rows []outcome.Row, track int) []outcome.Choice {
	for _, row := range rows {
		for range row.To - row.From {
			choices = append(choices, row.Tracks[track])
		}
	}
	return choices
}

// joint answers for a segment of parts, or for a part that may need its parameter sets.
func (c *channel) joint(s *state, q *request, live bool, later web.Replier) web.Response {
	ref := segments.Ref{Channel: s.Channel, Track: int(q.track), Slot: q.slot}
	j, parts := s.jointOf(ref)
	reader := c.origin.options.Reader
	if found := reader.CachedJoint(j, live); found != nil {
		return c.segmentResponse(s, ref, found, q.form, live, later)
	}
	reader.Join(j, live, func(ctx context.Context) (segments.Ancestry, error) { return c.trace(ctx, parts, j) }, c.whenLoaded(s, ref, q.form, live, later))
	return web.Later
}

// jointOf returns the slots that were decided for one of the state's own, and the state that has them.
func (s *state) jointOf(ref segments.Ref) (segments.Joint, *state) {
	if s.parts == nil {
		return segments.Joint{Ref: ref, Parts: 1}, s
	}
	ch := s.parts.Channel
	return segments.Joint{Ref: segments.Ref{Channel: ch, Track: ref.Track, Slot: ch.Slots(ref.Slot)}, Parts: ch.Parts}, s.parts
}

// trace finds what was decided for a Joint's parts, and for those before them in their segment.
func (c *channel) trace(ctx context.Context, s *state, j segments.Joint) (a segments.Ancestry, err error) {
	core, from, to := c.origin.options.Core, s.Channel.SegmentStart(j.Slot), j.Slot+j.Parts
	rows := clip(s.Rows, from, to)
	if !covers(rows, from, to, len(s.Channel.Tracks)) {
		if rows, err = readRows(ctx, core, s.Channel, from, to); err != nil {
			return a, err
		}
	}
	a.Choices, a.Inits = column(nil, rows, j.Track), s.Inits
	if segments.NeedsParameterSets(s.Channel, j.Track, a.Choices) || segments.NeedsParameterSets(s.Channel, j.Track, a.Choices[:1]) {
		a.Inits, err = c.initsOf(ctx, s, rows)
	}
	return a, err
}

// core returns the Core that knows a state's slots.
func (c *channel) core(s *state) Core {
	if s.parts != nil {
		return joiner{c.origin.options.Core, s.parts.Channel}
	}
	return c.origin.options.Core
}

// joiner is a Core that speaks of one channel's segments, made from one that speaks of its parts.
type joiner struct {
	Core
	parts *config.Channel
}

func (j joiner) Rows(ctx context.Context, _ *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	rows, err := readRows(ctx, j.Core, j.parts, j.parts.Slots(from), j.parts.Slots(to))
	return manifest.Join(j.parts, rows), err
}

func (j joiner) LowWatermark(*config.Channel) timeline.Slot {
	return j.parts.SegmentFrom(j.Core.LowWatermark(j.parts))
}

func (j joiner) ArchivedInit(ctx context.Context, _ *config.Channel, name outcome.InitName) ([]byte, error) {
	return j.Core.ArchivedInit(ctx, j.parts, name)
}

package origin

import (
	"context"
	"net/http"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/protocol/presentation"
)

// Only a segment's presentation record says whether an output is blacked out. The plan does not, since a packager
// may have missed a change of it. So no media is served until that record has been read.

// visibility is whether a request's output shows the slot that it asks for.
type visibility uint8

const (
	unchecked visibility = iota
	shown
	hidden
	keyless  // the track is a gap for viewers, since its class has no key
	filtered // the output lacks the track there
)

var blackedOut = func() web.Response {
	r := web.Text(http.StatusGone, "this output is blacked out in that segment, or the track had no key then")
	r.CacheControl = forever
	return r
}()

func visibilityUnder(record *presentation.Record, s *state, q *request) visibility {
	if record.BlackedOut(q.output.Name) {
		return hidden
	}
	if record.Withholds(s.Channel, int(q.track)) {
		return keyless
	}
	return shown
}

// visibilityInWindow returns that of a request's slot, or unchecked if it is not in the live window.
func (s *state) visibilityInWindow(q *request) visibility {
	opening := s.Channel.SegmentStart(q.slot)
	switch {
	case q.isAsRecorded():
		return shown
	case !s.listed() || opening < first(s.Rows):
		return unchecked
	case q.filterVaries(s) && manifest.FiltersOut(q.output.Filter, s.Channel, s.Inits, int(q.track), s.Rows[search(s.Rows, opening)]):
		return filtered
	case !s.documentsOf(q.output).hidesAny:
		return shown
	}
	name := s.Rows[search(s.Rows, opening)].RecordName()
	return visibilityUnder(manifest.DecodedRecord(name.Digest, s.Inits[name]), s, q)
}

// onceChecked reads the record of an older slot, and then goes on with mediaSegment.
func (c *channel) onceChecked(s *state, q request, later web.Replier) web.Response {
	r := recipe{channel: s.Channel, kind: segment, track: q.track, checksFor: q.output, from: s.Channel.SegmentStart(q.slot)}
	return c.made(c.laneFor(s, &q), r, later, func(ctx context.Context) (body, error) {
		if out, err := c.filtersOut(ctx, s, &q); out || err != nil {
			return body{bytes: []byte{byte(filtered)}}, err
		}
		name, err := c.origin.past.history.recordAt(ctx, c, s, q.slot)
		if err != nil || name.Digest.IsZero() {
			return body{bytes: []byte{byte(shown)}}, err
		}
		coded, err := c.namedInit(ctx, s, name)
		if err != nil {
			return body{}, err
		}
		record, err := presentation.Decode(coded)
		if err != nil {
			return body{}, err
		}
		return body{bytes: []byte{byte(visibilityUnder(record, s, &q))}}, nil
	}, func(b *body) web.Response {
		checked := q
		checked.visibility = visibility(b.bytes[0])
		return c.mediaSegment(s, &checked, later)
	})
}

// shownRow returns slot n's row, as an output has it that shows or hides it.
func (c *channel) shownRow(ctx context.Context, s *state, n timeline.Slot, v visibility) (outcome.Row, error) {
	rows, err := c.rowsAt(ctx, s, s.Channel.SegmentStart(n), n+1)
	if err != nil {
		return outcome.Row{}, err
	}
	return lastShown(rows, v), nil
}

// lastShown is shownRow, given the rows from the start of the slot's segment.
func lastShown(rows []outcome.Row, v visibility) outcome.Row {
	if v == hidden {
		return manifest.Hide(rows[len(rows)-1], rows[0])
	}
	return rows[len(rows)-1]
}

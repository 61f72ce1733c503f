package cpix

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// times returns the zero time for one that the period lacks.
func (p Period) times() (start, end time.Time, err error) {
	start, badStart := parseTime(p.Start)
	end, badEnd := parseTime(p.End)
	if cmp.Or(badStart, badEnd) != nil {
		err = errors.New("a ContentKeyPeriod's start or end is not a time such as 2030-06-01T18:00:00Z")
	}
	return start, end, err
}

// parseTime reads an xs:dateTime. One with no zone is in UTC.
func parseTime(text string) (time.Time, error) {
	text = strings.TrimSpace(text)
	t, err := time.Parse(time.RFC3339, text)
	if err != nil && text != "" {
		return time.Parse(time.RFC3339, text+"Z")
	}
	return t, nil
}

// periodsAt returns the ids of the periods that have a time, or whose index is so much above the file's lowest.
// A period with no end lasts until the next starts.
func (d *Document) periodsAt(index int64, at time.Time) (ids []string, err error) {
	lowest, lastStart := int64(math.MaxInt64), time.Time{}
	for _, p := range d.Periods {
		if p.Index != nil {
			lowest = min(lowest, *p.Index)
		}
		start, _, err := p.times()
		if err != nil {
			return nil, err
		}
		if !start.After(at) && start.After(lastStart) {
			lastStart = start
		}
	}
	for _, p := range d.Periods {
		var holds bool
		switch start, end, _ := p.times(); {
		case !end.IsZero():
			holds = !at.Before(start) && at.Before(end)
		case !start.IsZero():
			holds = start.Equal(lastStart)
		default:
			holds = p.Index != nil && *p.Index-lowest == index
		}
		if holds {
			ids = append(ids, p.ID)
		}
	}
	return ids, nil
}

// Until returns presentation.KeySet's for the keys that Listed gives. A segment has the keys of the time at which it starts.
// They go on through a hole between two periods, as they would through any failure.
func (d *Document) Until(r presentation.KeyRequest) timeline.Slot {
	until := d.nextBoundary(r)
	if until == 0 || until == config.Forever {
		return until
	}
	periods, _ := d.periodsAt(r.Channel.KeyPeriodIndex(until), r.Channel.Start(until)) // see CheckTimes
	r.From = until
	if next := d.nextBoundary(r); len(periods) == 0 && next != config.Forever {
		return next
	}
	return until
}

// CheckTimes returns an error if a period's start or end cannot be read.
func (d *Document) CheckTimes() error {
	_, err := d.periodsAt(0, time.Time{})
	return err
}

// nextBoundary returns the first slot after the request's at which a period starts or ends. It is 0 if none has times.
func (d *Document) nextBoundary(r presentation.KeyRequest) (until timeline.Slot) {
	const farthest = 100 * 365 * 24 * time.Hour // a time.Duration from the epoch overflows not long after
	ch := r.Channel
	for _, p := range d.Periods {
		start, end, _ := p.times() // see CheckTimes
		for _, t := range []time.Time{start, end} {
			if !t.IsZero() {
				until = cmp.Or(until, config.Forever)
			}
			if ahead := t.Sub(ch.Start(r.From)); ahead > 0 && ahead < farthest {
				until = min(until, ch.Slots(ch.SegmentFrom(max(ch.SlotFrom(t), r.From+1))))
			}
		}
	}
	return until
}

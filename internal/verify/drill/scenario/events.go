package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// models is of how many of the cluster's last channels the created ones are copies. Ten have the reference load's mix of frame rates.
const models = 10

// Event is one channel that a step creates or ends through the API. The seed and the drill's start fix its name and its slots,
// so observers on different machines expect the same of it without asking the cluster.
type Event struct {
	Name string
	Like *config.Channel // the one that it is a copy of, or is
	Call time.Duration   // when the API is called
	Due  time.Duration   // when it is to start or end
}

// Boundary returns the first slot of the first segment that starts once the event is due.
func (e Event) Boundary(start time.Time) timeline.Slot {
	return e.Like.Slots(e.Like.SegmentFrom(e.Like.SlotFrom(start.Add(e.Due))))
}

// HasEvents reports whether the fault changes which channels are judged.
func (f *Fault) HasEvents() bool { return f.Do == End || f.Do == Create && f.Fed }

// CallAt returns when a step that changes the plan makes its call number i.
func (s Step) CallAt(i int) time.Duration {
	return s.At + s.For/time.Duration(s.Count)*time.Duration(i)
}

// events takes channels from the end of the cluster's list, where a mix has its last sort and viewers are fewest.
func (c cast) events(step Step) (events []Event, err error) {
	if !step.HasEvents() {
		return nil, nil
	}
	var last []*config.Channel
	for _, ch := range slices.Backward(c.cluster.Channels) {
		if ch.FromSource() && ch.End == config.Forever && (step.Do == Create || !c.ended[ch.Name]) {
			last = append(last, ch)
		}
	}
	switch {
	case step.Do == End && len(last) < step.Count:
		return nil, fmt.Errorf("only %d channels are left to end", len(last))
	case len(last) == 0:
		return nil, errors.New("the source feeds no channel that the new ones could be copies of")
	}
	for i := range step.Count {
		e := Event{Call: step.CallAt(i), Due: step.CallAt(i) + step.By}
		if step.Do == End {
			e.Name, e.Like = last[i].Name, last[i]
			c.ended[e.Name] = true
		} else {
			e.Name, e.Like = fmt.Sprintf("event-%08x-%d", uint32(step.Seed), i), last[i%min(len(last), models)]
		}
		events = append(events, e)
	}
	return events, nil
}

// Planned returns the channels that the steps create or end, as they will be.
func Planned(steps []Step, start time.Time) (channels []*config.Channel) {
	for _, step := range steps {
		for _, e := range step.Events {
			ch := *e.Like
			if step.Do == End {
				ch.End = e.Boundary(start)
			} else {
				ch.Name, ch.First = e.Name, e.Boundary(start)
			}
			channels = append(channels, &ch)
		}
	}
	return channels
}

package synthetic

import (
	"log/slog"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Alarm is a kind of trouble that an Encoder counts and logs.
type Alarm int

// The alarms. What each counts is in its message.
const (
	Unreadable Alarm = iota
	Stray
	Wild
	Jumped
	OffGrid
	ShortCopy
	Unreachable
	Refused
	Abandoned
	alarmKinds
)

var alarmMessages = [alarmKinds]string{
	Unreadable:  "datagrams could not be read",
	Stray:       "frames came for a channel or stream that this encoder does not have",
	Wild:        "frames had timestamps too far from the source's time, and count as lost",
	Jumped:      "sources' clocks jumped",
	OffGrid:     "frames were off their grid, and were moved to the nearest place on it",
	ShortCopy:   "segments were closed with frames missing",
	Unreachable: "uploads got no answer",
	Refused:     "uploads were refused",
	Abandoned:   "segments were given up before a store took them",
}

// reportEvery keeps the log readable when one fault hits hundreds of channels.
const reportEvery = 10 * time.Second

// alarms logs each kind at once, and then at most one line every reportEvery: a count and an example.
type alarms struct {
	log   *slog.Logger
	kinds [alarmKinds]struct {
		total, reported int64
		example         []any
		quietUntil      time.Duration
	}
}

// raise reports whether the next line still needs an example.
func (a *alarms) raise(kind Alarm, count int) bool {
	a.kinds[kind].total += int64(count)
	return a.kinds[kind].example == nil
}

func (a *alarms) describe(kind Alarm, example ...any) { a.kinds[kind].example = example }

func (a *alarms) failed(u *Upload, status int, message string) {
	kind := Refused
	if status == NoAnswer {
		kind = Unreachable
	}
	if a.raise(kind, 1) {
		a.describe(kind, "store", u.Store, "path", string(u.AppendPath(nil)), "status", status, "cause", message)
	}
}

func (a *alarms) abandoned(ch *config.Channel, track int, n timeline.Slot) {
	a.raiseFor(Abandoned, ch, track, n)
}

// raiseFor raises an alarm about one segment.
func (a *alarms) raiseFor(kind Alarm, ch *config.Channel, track int, n timeline.Slot) {
	if a.raise(kind, 1) {
		a.describe(kind, "channel", ch.Name, "track", ch.Tracks[track].Name, "slot", n)
	}
}

func (a *alarms) report(now time.Duration) {
	for kind := range a.kinds {
		if k := &a.kinds[kind]; k.total > k.reported && now >= k.quietUntil {
			a.log.Warn(alarmMessages[kind], "count", k.total-k.reported, slog.Group("first", k.example...))
			k.reported, k.example, k.quietUntil = k.total, nil, now+reportEvery
		}
	}
}

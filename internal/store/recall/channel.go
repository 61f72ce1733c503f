package recall

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/slots"
)

// Channel is what recoveries have left of one channel.
type Channel struct {
	*slots.Channel
	recalled   outcome.Bookmark // the highest low watermark that a packager or an archive has given
	uncompared uncompared
}

// New returns a channel that has had none.
func New(ch *slots.Channel) *Channel { return &Channel{Channel: ch} }

// Recorded is how far the archives hold a channel, as an operator has found out for a recovery.
type Recorded struct {
	Channel string        `json:"channel"`
	Below   timeline.Slot `json:"below"`
	End     timeline.Slot `json:"end"` // config.Forever unless an archive has its decided end
	// Partial says that a packager or archive could not be asked, and has not been given up.
	Partial bool `json:"partial,omitempty"`
}

// NoteRecorded takes the archives' word, but for the channel's end.
func (ch *Channel) NoteRecorded(r Recorded, during *Recovery) {
	if during.running {
		during.partial[ch.ID] = r.Partial
	}
	if r.Below > max(ch.recalled.Below, ch.Cfg.First) {
		ch.recalled = outcome.Bookmark{Below: r.Below, PeriodStart: r.Below, Unfed: ch.startingFrom(r.Below)}
	}
}

// startingFrom returns the tracks that cannot have had media below slot n. The first init segment of
// any other is for the archives to say.
func (ch *Channel) startingFrom(n timeline.Slot) outcome.TrackSet {
	tracks := outcome.Outset(n).Unfed
	for i := range ch.Cfg.Tracks {
		if from, _ := ch.Cfg.Span(i); from < n {
			tracks &^= 1 << i
		}
	}
	return tracks
}

// NoteLowWatermark takes a packager's. That may rest on one archive alone, so it is kept for the end of the recovery.
func (ch *Channel) NoteLowWatermark(mark outcome.Bookmark) {
	if mark.Below > ch.recalled.Below {
		ch.recalled = mark
	}
}

// Recalled returns the highest of those marks. It is needed if no node has known some outcome below it.
func (ch *Channel) Recalled() (mark outcome.Bookmark, needed bool) {
	return ch.recalled, slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return len(t.Open().Within(0, ch.recalled.Below)) > 0 })
}

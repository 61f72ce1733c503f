package ingest

import (
	"net/url"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Habits are facts about an outside encoder that its uploads cannot show. Its operator states them in the query of its address.
type Habits struct {
	// Trails is how far a track may trail the others from its start. Until it is heard, such a track looks dead.
	Trails time.Duration
	// Silence is what becomes of the slots of a time in which no frame comes.
	Silence Silence
}

// Silence is one of these, or empty if the encoder's connections must tell.
type Silence string

// The values are those of the query.
const (
	SilenceKept Silence = "kept" // the encoder sends them afterwards, though a proxy may have closed its connections
	SilenceLost Silence = "lost" // it has had no input, though it stays connected
)

// ParseHabits reads them from a request's query.
func ParseHabits(ch *config.Channel, query url.Values) (Habits, error) {
	h := Habits{Silence: Silence(query.Get("silence"))}
	if h.Silence != "" && h.Silence != SilenceKept && h.Silence != SilenceLost {
		return Habits{}, refuse(ErrHabits, "silence is %.40q; expected kept or lost", h.Silence)
	}
	if !query.Has("trails") {
		return h, nil
	}
	var err error
	h.Trails, err = time.ParseDuration(query.Get("trails"))
	if most := maxPending * ch.SegmentDuration(); err != nil || h.Trails < 0 || h.Trails > most {
		return Habits{}, refuse(ErrHabits, "trails is %.40q; expected a duration of up to %v, such as 14s", query.Get("trails"), most)
	}
	return h, nil
}

// Uploading notes the habits that an upload states. They replace those of the last.
func (f *ProgressSource) Uploading(h Habits) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.habits = h
}

// firstNotOverdue returns the first slot that a track which trails so far may yet bring, at that time of the source.
func (h Habits) firstNotOverdue(ch *config.Channel, now time.Duration) timeline.Slot {
	return ch.Segment.Into(now - h.Trails - patience(ch))
}

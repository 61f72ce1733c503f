// Package inputs joins encoders' word on their channels' inputs, and says what follows from it.
//
// Silence is never inferred from a lack of news. Each encoder counts it, for as long as it knows that nothing arrives, and the
// leader only compares those counts with the channel's limit. So a lost report or a new leader can delay an end, and cannot cause one.
//
// Nothing here reads a clock or does I/O.
package inputs

import (
	"cmp"
	"sync"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Report is an encoder's word on the channels that it has, from their earliest start to their end, by name.
type Report map[string]Input

// Input is that on one channel.
type Input struct {
	Up bool `json:"up,omitempty"`
	// For is how long it has been up, or else for how long the encoder has known it to be silent.
	For time.Duration `json:"for_ns,omitempty"`
	// Trouble is why it is down, or why some track is not made of it.
	Trouble string `json:"trouble,omitempty"`
}

// Table has each encoder's last Report. The zero Table is empty. It is safe for concurrent use.
type Table struct {
	mu      sync.Mutex
	reports map[string]Report
	heardAt map[string]time.Time
}

// Hear takes a report.
func (t *Table) Hear(encoder string, r Report, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.reports == nil {
		t.reports, t.heardAt = map[string]Report{}, map[string]time.Time{}
	}
	t.reports[encoder], t.heardAt[encoder] = r, now
}

// Word is what one of a channel's encoders says of it.
type Word struct {
	Input
	Site    outcome.Site
	Encoder string
	Heard   bool // lately, or else Input is zero
	isLost  bool // for so long that nothing waits for it
}

// Words has one for each encoding site.
type Words []Word

// Of returns those on a channel that has a feed.
func (t *Table) Of(room *load.Room, ch *config.Channel) (words Words) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, site := range room.Nodes.EncodingSites() {
		w := Word{Site: site, Encoder: room.Nodes.EncoderOf(site, ch)}
		if age := room.Now().Sub(t.heardAt[w.Encoder]); age < load.SilentAfter {
			if w.Input, w.Heard = t.reports[w.Encoder][ch.Name]; w.Up {
				w.For += age
			}
		}
		w.isLost = room.Health(w.Encoder).Silent >= room.Nodes.WaitForSite
		words = append(words, w)
	}
	return words
}

// Step is what is due for one channel. The zero Step is nothing.
type Step struct {
	Turn   state.Turn // to record
	Detail string
	// StartedAgo is, with InputUp, how long ago the input came.
	StartedAgo time.Duration
	End        bool
}

// Next returns the step that brings a channel's Life into line with its encoders' words. One site that gets the input is enough
// for it to be up, and it is down once all sites but one say so.
func (words Words) Next(ch *config.Channel, life state.Life, now time.Time) (step Step) {
	limit := ch.EndAfterSilence
	if life.Input == "" && !ch.AwaitsPush() { // the venue is late
		limit = max(limit, config.LongestWait)
	}
	isUp, heard, isSilent := false, 0, true
	for _, w := range words {
		if w.Heard {
			heard++
		}
		if w.Up {
			isUp, step.StartedAgo = true, max(step.StartedAgo, w.For)
		}
		step.Detail = cmp.Or(step.Detail, w.Trouble)
		isSilent = isSilent && (w.Heard && w.For >= limit || !w.Heard && w.isLost)
	}
	switch {
	case life.IsOver():
	case isUp && life.Input != state.InputUp:
		return Step{Turn: state.InputUp, StartedAgo: step.StartedAgo}
	case isUp || heard < max(len(words)-1, 1):
	case life.Input == state.InputUp:
		return Step{Turn: state.InputDown, Detail: step.Detail}
	case isSilent && ch.EndAfterSilence > 0 && ch.First <= ch.Present(now) && ch.Start(ch.First).Before(now):
		return Step{End: ch.SlotFrom(ch.TimeAt(now).Add(config.MinNotice))+ch.Slots(1) <= ch.End}
	}
	return Step{}
}

package synthetic

import (
	"math"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// NewCoder returns the coder that an encoder uses for a track in one of its lives. With Differ, its
// segments and its init segment are unlike any other site's.
func NewCoder(ch *config.Channel, track int, site outcome.Site, node config.Encoder, life uint64) *picture.Coder {
	// A tuning has the site in its low bits. A life's part is never 0, and is another in the next life.
	const siteTunings, lifeTunings = 4, 63
	var variant uint8
	if node.Differ {
		variant = uint8(site) + 1
	}
	setup := picture.Setup{Tuning: variant}
	switch node.Habits.Restarts {
	case config.NewDates:
		setup.Created = uint32(life%math.MaxUint32) + 1
	case config.NewMeaning:
		setup.Tuning += siteTunings * uint8(life%lifeTunings+1)
	case config.SameInits:
	}
	setup.Chunk = node.Habits.Chunk
	return picture.NewCoder(ch, track, variant).With(setup)
}

// lagging is a state of a segment that the uploader is not to have yet.
type lagging struct {
	due     time.Duration
	slot    timeline.Slot
	segment uploader.Segment
}

// put hands a segment to the uploader, after the track's lag if it has one.
func (t *track) put(n timeline.Slot, s uploader.Segment, now time.Duration) {
	waiting := len(t.lagging)
	// A slot that has only been begun is pending at once, unless the source has gone back to it.
	begun := s.Body == nil && (waiting == 0 || t.lagging[waiting-1].slot < n)
	if begun || t.lag == 0 && waiting == 0 {
		t.out.Put(n, s, now)
		return
	}
	t.lagging = append(t.lagging, lagging{now + t.lag, n, s})
}

// catchUp hands over what has lagged for long enough.
func (t *track) catchUp(now time.Duration) {
	for ; len(t.lagging) > 0 && t.lagging[0].due <= now; t.lagging = t.lagging[1:] {
		t.out.Put(t.lagging[0].slot, t.lagging[0].segment, now)
	}
}

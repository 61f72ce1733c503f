package formats

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/slots"
)

// RivalInits is the init segments that players would have to cross to reach this site's.
type RivalInits struct {
	OnAir []byte   // that of the newest media in the live window; nil if it has none
	Sites [][]byte // what other sites have lately said that their encoders send
}

// RivalInits returns the track's.
func (t *Track) RivalInits() (rivals RivalInits) {
	for _, sp := range slices.Backward(t.Ledger().Within(t.ch.LiveFrom(), config.Forever)) {
		if !sp.Val.IsGap() {
			rivals.OnAir = t.Init(sp.Val.Init)
			break
		}
	}
	for _, other := range t.inits.sites {
		if other.bytes != nil && t.ch.Clock.Since(other.heardAt) < time.Duration(t.ch.Cluster.Window)*t.ch.Segment {
			rivals.Sites = append(rivals.Sites, other.bytes)
		}
	}
	return rivals
}

// PublishedInit returns an init segment of the format that slot n has by the record, if media has been published in that.
func (t *Track) PublishedInit(n timeline.Slot) []byte {
	f, known := t.ch.presenting.record.At(int(t.Index), n)
	if !known || f.Source != presentation.Published {
		return nil
	}
	return f.Init
}

// AwaitsFormat is slots.Track.AwaitsFormat, and asks for the init segment if that is what the range waits for.
func (t *Track) AwaitsFormat(sp *slots.Span) bool {
	awaits := t.Track.AwaitsFormat(sp)
	if awaits {
		first, _ := t.FirstPart(sp.From)
		t.WantInit(sp.From, first)
	}
	return awaits
}

package audience

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
)

// Gap is a trial's gap, placed against the live edge at the moment when the viewer joins.
type Gap struct {
	Ahead   int64 // slots from the newest listed one to the gap's first; 0 or less to join on it or after it
	Slots   int64
	Tracks  []int
	Form    manifest.Form // Event and Recording start Lead slots before the gap
	Lead    int64
	Pause   bool // the slots are not lost, but the origin answers 503 for manifests until the last is listed
	Last    bool // the channel, or the range, ends with the gap
	Retuned bool // the slots have other init segments, on the tracks that do not lose them
	Opens   bool // the channel too begins Lead slots before the gap
	// Overdue is how long after its end the gap's first slot is listed, if that is later than other slots are. Those after it wait for it.
	Overdue time.Duration
	// At, if set, is the gap's first slot, and the Script's clock is moved to suit. It fixes where frames lie against the slots.
	At timeline.Slot
	// Into is how far into a slot the viewer joins; 0 for whenever its page has loaded. Players poll
	// in step with their first request, so this decides how soon they hear of each slot.
	Into time.Duration
}

// Across plays a Script from now until a slot's worth of pictures from after the gap has been on
// the screen, or until ctx ends. It reports whether the viewer got that far, and has sound there.
// Where the gap ends a recording, it reports whether the player came to the end.
func (b *Browser) Across(ctx context.Context, p Player, s *Script, gap Gap) (r Record, crossed bool, err error) {
	// The gap is placed at the viewer's first request, however long its page took to load.
	var edge timeline.Slot
	join := sync.OnceFunc(func() {
		if gap.Into > 0 {
			time.Sleep(time.Until(s.Channel.Start(s.Channel.SlotFrom(time.Now().Add(-gap.Into))).Add(gap.Into)))
		}
		edge = s.edge()
		if gap.At != 0 {
			s.shift = s.Channel.Start(gap.At - gap.Ahead).Sub(s.Channel.Start(edge))
			edge = gap.At - gap.Ahead
		}
		s.gap, s.from = gap, edge+gap.Ahead
	})
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		join()
		s.serve(w, r)
	})
	for range s.Regions {
		backup := httptest.NewServer(handler)
		defer backup.Close()
		s.backups = append(s.backups, backup.URL)
	}
	origin := httptest.NewServer(handler)
	defer origin.Close()

	v, err := b.Watch(p, origin.URL+"/live/"+s.Channel.Name+"/")
	if err != nil {
		return Record{}, false, err
	}
	switch {
	case v.UntilPlaying(ctx) != nil:
	case gap.Last:
		crossed = v.Until(ctx, `document.querySelector("video").ended`) == nil
	default:
		join()
		after := s.from + gap.Slots
		if gap.Form == manifest.Live {
			after = max(after, edge)
		}
		crossed = v.UntilFrame(ctx, s.Channel.Tracks[0].Grid.FirstFrame(after+2)) == nil
	}
	r, err = v.Stop()
	return r, crossed && (gap.Last || r.endsWithSound()), err
}

// Past serves a Script whose gap, and the recording around it, are over. The caller closes the server.
func (s *Script) Past(gap Gap) *httptest.Server {
	s.gap, s.from = gap, s.edge()-gap.Slots-recordedSlots
	return httptest.NewServer(http.HandlerFunc(s.serve))
}

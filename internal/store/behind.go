package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/slots"
)

// Behind returns the age of the oldest live work that has lately waited for this store alone.
func (s *Store) Behind(now timeline.Instant) time.Duration {
	s.clock.Advance(now)
	return s.clock.Behind()
}

// Waited says that the news which follows has waited so long since it reached the host. Its time on a link is no part of that.
func (s *Store) Waited(wait time.Duration, now timeline.Instant) {
	s.clock.Advance(now)
	s.clock.NoteWait(wait)
}

// behindToState is that for a header. Until the gate is open some voters could not read it, and would choose other routes.
func (s *Store) behindToState() time.Duration {
	if !s.Writes(outcome.Accounted) {
		return 0
	}
	return s.clock.Behind()
}

// noteOwedCopies notes how long the live copies that a progress report lists have been finished, if this site is to send them.
// They are in the store's sockets, or held back for its sake. A feed's copies may still be in ffmpeg, so they show nothing.
func (ch *channel) noteOwedCopies(st *ProgressReport) {
	if st.From == "" || st.Now == 0 || st.Former || ch.Cfg.Feed != nil {
		return
	}
	ended := ch.SlotAt(st.Now)
	for i, pending := range st.Pending[:min(len(st.Pending), len(ch.tracks))] {
		if len(pending) == 0 || pending[0].From >= ended || ch.tracks[i].IsText() {
			continue
		}
		if n, owed := ch.tracks[i].oldestOwed(pending, ended); owed {
			ch.Clock.NoteWait(st.Now - ch.Cfg.Segment.Times(n+1))
		}
		return // a channel's tracks come together, so one speaks for all
	}
}

// oldestOwed returns the first of some pending slots, below end, for which live waits until this site has taken its own copy.
func (t *track) oldestOwed(pending []Slots, end timeline.Slot) (n timeline.Slot, owed bool) {
	live := t.ch.LiveFrom()
	for _, run := range pending {
		for n := max(run.From, live); n < min(run.To, end); n++ {
			if sp := t.Open().At(n); t.Awaits(n) && (sp == nil || !sp.Val.HasMedia()) {
				return n, t.sends(n)
			}
		}
	}
	return 0, false
}

// sends reports whether this store votes on slot n, and is the sender of its route.
func (t *track) sends(n timeline.Slot) bool {
	if role, _ := t.ch.voters.RoleAt(n); role != slots.Voter {
		return false
	}
	route, found := t.ch.routes.RouteOf(t.Track, n, 0)
	return found && route.Sender == t.ch.Site
}

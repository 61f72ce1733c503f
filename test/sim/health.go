package sim

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// spell is how long something has been true.
type spell struct {
	on    bool
	since time.Duration
}

func (s *spell) set(on bool, now time.Duration) {
	if on && !s.on {
		s.since = now
	}
	s.on = on
}

func (s spell) lasted(now, d time.Duration) bool { return s.on && now-s.since >= d }

// grace is how long publishing may take to come back once a second site has.
const grace = 5 * time.Second

// watch judges the run's timing ten times a second.
func (w *world) watch() {
	w.after(100*ms, w.watch)
	if w.ordered {
		for _, c := range w.connections {
			c.tend()
		}
	}
	if w.trace != nil && w.crowded() {
		w.traceQueues()
	}
	w.observe()
	for _, ch := range w.channels {
		w.noteMade(ch)
		w.checkLateKept(ch)
		w.checkLag(ch)
	}
}

// observe works out what is healthy from the faults in force. It asks no node.
func (w *world) observe() {
	allLinked := true
	for a := range w.links {
		for b := range w.links {
			w.links[a][b].set(w.net.sound(a, b) && w.now >= max(w.delayedUntil[a][b], w.delayedUntil[b][a]), w.now)
			allLinked = allLinked && (a >= outcome.Sites || b >= outcome.Sites || a == b || w.links[a][b].lasted(w.now, w.admission()))
		}
	}
	w.source.steady.set(true, w.now)
	w.source.flawless.set(w.source.silent == 0, w.now)
	for _, p := range w.packagers {
		p.healthy.set(p.fit(), w.now)
	}
	for _, s := range w.sites {
		e := s.encoder
		e.noteAbsence()
		s.pendingSlots.set(owes(s.habits) && e.fit() && w.links[e.place][e.place].on, w.now)
		if s.pendingSlots.on {
			s.heardAt = w.now
		}
		s.fed.set(e.fit() && s.input.sound() && w.now >= s.lateUntil && w.links[e.place][e.place].on, w.now)
	}
	allWell := allLinked && !w.twoLostState
	for _, s := range w.stores {
		s.healthy.set(s.fit() && s.disk == diskFaults{} && w.now >= s.slowUntil, w.now)
		s.down.set(!s.up, w.now)
		allWell = allWell && s.healthy.lasted(w.now, w.admission())
		// A store cannot tell uploads that are held up from a source that is behind.
		at := w.sites[s.site]
		s.misled = s.misled || at.input.late > 0 || at.encoder.pauses+at.encoder.starved > 0 || !w.links[s.place][s.place].on || w.now < s.slowUntil
		// With nothing to set it by, a clock that slews loses the source's time.
		s.misled = s.misled || (s.slewing || at.encoder.slewing) && (!at.fed.on || !w.source.flawless.on || !w.feeds(s))
		if s.misled && w.sites[s.site].fed.lasted(w.now, grace) && w.source.flawless.lasted(w.now, grace) && s.healthy.lasted(w.now, grace) && w.feeds(s) {
			s.misled = false
		}
		if w.cluster.Sites[s.site].Tiebreaker {
			s.followTime()
		}
		s.timely.set(!s.misled, w.now)
		s.configured.set(s.wrongFile == nil && s.staleFile == 0 && s.wallError.Abs() <= maxClockError, w.now)
		if !s.healthy.on || s.misled || !s.seated.on || !allLinked {
			w.channels[0].unsure = w.channels[0].unsure.With(s.site)
		}
		if s.staleFile > 0 || s.misled {
			w.channels[0].stale = w.channels[0].stale.With(s.site)
		}
		s.noteAbsence()
		s.watchWitnesses()
	}
	for _, s := range w.stores {
		s.seated.set(s.seated.on || allWell && w.now >= s.unseat+w.admission() && w.sourceTime() > w.source.highest+w.admission(), w.now)
	}
	w.observeCalm()
}

// fit reports whether a process runs, with the right file and a clock within the allowed skew.
// A new file has a second to arrive.
func (p *process) fit() bool {
	return p.running() && p.starved+p.draining == 0 && p.wrongFile == nil && p.staleFile == 0 && p.wallError.Abs() <= maxClockError
}

// feeds reports whether a store gets uploads on all its channels, which tell it the source's time.
func (w *world) feeds(s *storeNode) bool {
	for _, ch := range w.channels {
		n := w.liveSlot(ch)
		for _, t := range ch.tenures[s.site] {
			if t.Store == s.name && (n < max(ch.First, t.From)+3 || n >= min(ch.end(), t.To)) {
				return false
			}
		}
	}
	return true
}

// admission is how long all three sites must be well before one that lost state counts again: the peers
// admit it, and decide the slots that it abstains from.
func (w *world) admission() time.Duration { return grace + w.segment() }

// forgetful reports whether a site has a store that must yet be admitted.
func (w *world) forgetful(site outcome.Site) bool {
	for _, s := range w.stores {
		if s.site == site && !s.seated.on {
			return true
		}
	}
	return false
}

// wellFor reports whether a site has been healthy for d, as far as the slots [from, to] go.
func (w *world) wellFor(ch *channel, site outcome.Site, from, to timeline.Slot, d time.Duration) bool {
	for _, t := range ch.tenures[site] {
		if t.To <= from || t.From > to {
			continue
		}
		// A store whose turn is still to come need only be able to say that it has not voted.
		if s := w.processes[t.Store].node.(*storeNode); !s.healthy.lasted(w.now, d) || t.From <= max(from, w.liveSlot(ch)+1) && (!s.timely.lasted(w.now, d) || !s.seated.on) || s.era > 0 && !s.seated.on {
			return false
		}
	}
	return w.now-ch.added >= d+time.Second
}

func (w *world) linkedFor(a, b int, d time.Duration) bool { return w.links[a][b].lasted(w.now, d) }

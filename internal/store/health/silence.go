package health

import (
	"slices"
	"time"

	"lockstep/internal/store/policy"
)

// A store that falls silent is first quiet, so that slots hedge against its death, and then suspected, so that routes go round it.
// Both come sooner for one that has lately been punctual. A store that is short of time shows that first in longer and longer
// silences, which it comes back from, and is then given the whole of policy.Suspect.
//
// Invariant: an early suspicion ejects nobody, and one that proves wrong is not repeated until its penalty is over.

// silences is what a store's silence means just now.
type silences struct {
	quiet, missing     bool
	hedgeRest, tooSoon Penalty // after a hedge, and after a wrong suspicion
	costly             bool    // a wrong one would send media to a tiebreaker, which is to get none while both other sites are well

	longest [2]time.Duration // that it has come back from, in this policy.SilenceMemory and in the last
	since   time.Duration    // running time at which this one began
}

// silence counts bytes as a sign of life, since heartbeats may be queueing behind them.
func (p *Peer) silence() time.Duration { return p.clock.RanSince(max(p.PromptAt, p.yield.bytesAt)) }

// endSilence is called for each sign of life, before that is noted.
func (p *Peer) endSilence() {
	s := &p.silences
	if s.missing && p.silence() <= policy.Suspect {
		s.tooSoon.Impose(p.clock.Now.Mono, policy.FirstEjection)
	}
	if p.clock.RanSince(s.since) >= policy.SilenceMemory {
		s.longest, s.since = [2]time.Duration{0, s.longest[0]}, p.clock.Running()
	}
	s.missing, s.longest[0] = false, max(s.longest[0], p.silence())
}

// patience returns how long p may be silent before it is suspected.
func (p *Peer) patience() time.Duration {
	s, c := &p.silences, p.clock
	isKnown := c.RanSince(p.LiveSince) >= policy.SilenceMemory
	if !isKnown || s.costly || p.Overloaded || c.Overloaded() || s.tooSoon.Applies(c.Now.Mono) {
		return policy.Suspect
	}
	return min(max(slices.Max(s.longest[:])*3/2, policy.SuspectPunctual), policy.Suspect)
}

// NoteUnlinked says that p's connection has ended, as when its process does. There is then no silence to wait out.
func (p *Peer) NoteUnlinked() { p.silences.missing = true }

// ReviewSilences is called at each tick, before any peer's Review. It suspects a store early only while a third site is
// being heard, since otherwise the fault may be here, and there is no other route to take.
func (r *Roster) ReviewSilences() {
	for _, p := range r.all {
		isHeard := func(other *Peer) bool {
			return other.IsStore && other.Site != p.Site && other.silence() <= policy.Quiet
		}
		if p.IsStore && p.silence() > p.patience() && slices.ContainsFunc(r.all, isHeard) {
			p.silences.missing = true
		}
	}
}

// ReviewQuiet is called at each tick. It reports whether p has become quiet since the last, or has been heard again.
// An overloaded store is never taken for quiet, and takes no other for it: a hedge would add to its work.
func (p *Peer) ReviewQuiet() (changed bool) {
	if !p.IsStore {
		return false
	}
	s := &p.silences
	was, ready := s.quiet, p.Standing() == Ready
	mayHedge := was || !s.hedgeRest.Applies(p.clock.Now.Mono)
	after := min(p.patience()*3/4, policy.Quiet)
	s.quiet = ready && mayHedge && p.silence() > after && !p.Overloaded && !p.clock.Overloaded()
	return ready && s.quiet != was
}

// IsQuiet reports what that found last. p may be nil.
func (p *Peer) IsQuiet() bool { return p != nil && p.silences.quiet }

// NoteHedge says that bytes have been ordered because p is quiet.
func (p *Peer) NoteHedge() { p.silences.hedgeRest.Impose(p.clock.Now.Mono, policy.FirstSuspicion) }

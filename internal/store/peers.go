package store

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// watchStandings has each channel reconsider when this store, or one of its peers, changes standing
// or begins a suspicion.
func (s *Store) watchStandings() {
	s.peers.ReviewSilences()
	var changed []*health.Peer
	for _, p := range s.peers.All() {
		if p.Review() {
			changed = append(changed, p)
		}
	}
	s.watchQuiet()
	s.peers.ExcuseIfCutOff()
	s.self.GaugeDisk(s.writing())
	s.probeDisk()
	self := [...]bool{s.self.Started(), s.self.Starting()}
	ownSuspicion := s.stalled() && s.self.Disk.Impose(s.clock.Now.Mono, policy.FirstSuspicion)
	stuck := s.commits.BusyFor(s.clock.Now.Mono) > policy.StuckWrite
	stoodAside := s.Writes(outcome.Accounted) && s.self.ReviewAside(&s.peers)
	selfChanged := stoodAside || self != s.wasStarted || ownSuspicion || stuck != s.self.Stuck
	s.self.Stuck = stuck
	if len(changed) == 0 && !selfChanged {
		return
	}
	for _, ch := range s.channelList {
		concerned := func(membership slots.Membership) bool {
			return membership.Mine && (selfChanged || slices.ContainsFunc(membership.Peers[:], func(p *health.Peer) bool { return slices.Contains(changed, p) }))
		}
		if slices.ContainsFunc(ch.Memberships, concerned) {
			ch.Reconsider()
		}
	}
	s.wasStarted = self
}

// Unlinked says, before a Tick, that the host has no connection to a store.
func (s *Store) Unlinked(name string) {
	if p := s.peers.Named(name); p != nil {
		p.NoteUnlinked()
	}
}

// probeDisk keeps a slow disk writing while a peer's is slow too. Gaps wait for as long as both are, and a store
// that has nothing to write would not know whether its own still is.
func (s *Store) probeDisk() {
	if s.self.SlowDisk() && s.commits.IdleFor(s.clock.Now.Mono) >= policy.SlowWrite && slices.ContainsFunc(s.peers.All(), (*health.Peer).SlowDisk) {
		s.saveSelf()
	}
}

// hearHeader reports whether the rest of the envelope may be believed.
func (s *Store) hearHeader(p *health.Peer, h wire.Header) bool {
	// A packager's folder may be left from a cluster that had these names and credentials. Its word on another disk
	// counts only at a start, when this may be a replacement that was wrongly formatted. Later, peers have vouched for it.
	leftOver := !p.IsStore && s.self.Started() && !h.Yours.SameDisk(s.history.Now)
	if !s.history.Contains(h.Yours) && !leftOver {
		why := fmt.Sprintf("%s has heard more from it than its disk holds", p.Name)
		if !p.IsStore && !h.Yours.SameDisk(s.history.Now) {
			why += "; either this store was formatted again, or that packager's folder is left from an earlier cluster with the same credentials"
		}
		s.forget(h.Yours, why)
	}
	p.Checked = h.Yours
	if p.IsStore && !p.Stamp.Follow(h.Mine, h.Checked) {
		return false
	}
	knowsUs := h.Yours.Boot == s.history.Now.Boot && h.Yours.Incarnation == s.history.Now.Incarnation
	p.Hear(&h, knowsUs)
	if p.IsStore {
		s.OpenGate(p.Versions.Writes)
		s.hearGivenUp(p, h.GivenUp)
	}
	s.self.HeardAll = s.self.HeardAll || s.peers.HeardAll()
	if knowsUs && p.IsStore && !h.LostState && !s.self.CannotWrite {
		s.self.Vouched = true
	}
	return true
}

// beat sends an empty envelope if nothing has gone to p for the given time.
func (s *Store) beat(p *health.Peer, every time.Duration) {
	isOfUse := p.IsStore || !s.self.CannotWrite
	if s.self.Stuck {
		isOfUse = p.IsStore && s.self.IsLending()
	}
	if p.Present && isOfUse && s.clock.Since(p.SentAt) >= every {
		s.send(p, nil)
	}
}

func (s *Store) send(p *health.Peer, body []byte) {
	synced := s.commits.Durable()
	if synced.Boot != s.history.Now.Boot || synced.Incarnation != s.history.Now.Incarnation {
		return
	}
	p.SentAt = s.clock.Now.Mono
	s.env.Send(p.Name, wire.Seal(wire.Header{
		Mine: synced, Yours: p.Stamp, Checked: p.Checked,
		Sent: s.clock.Running(), Echo: p.Echo, Held: min(s.clock.Since(p.HeardAt), policy.EchoWithin), Edition: s.cluster.Edition, GivenUp: p.GivingUp.Ours,
		Starting: s.self.Starting() || s.lostState || s.self.Stuck, LostState: s.lostState, Overloaded: s.clock.Overloaded(), Stalled: s.stalled(), BacklogTime: s.clock.BacklogTime(),
		Fullness: s.book.Room.Fullness, Versions: s.gate.Versions(), Paused: s.clock.Uptime() - s.clock.Running(), SlowDisk: s.self.SlowDisk(),
		Paired: s.peers.PairedWithout(p), Behind: s.behindToState(), Aside: s.self.Aside,
	}, body))
}

// stalled reports whether a write of votes or of media has been under way for as long as a peer may be silent.
func (s *Store) stalled() bool { return s.writing() > policy.Suspect && !s.clock.Overloaded() }

// writing returns how long the oldest write of votes or of media has been under way.
func (s *Store) writing() time.Duration {
	return max(s.commits.BusyFor(s.clock.Now.Mono), s.book.Room.Writing)
}

// Writes reports whether the store may put the fields of a version into outcomes. Once true, it stays so.
func (s *Store) Writes(v outcome.Version) bool { return s.gate.Writes(v) }

// OpenGate lets the fields of a version into outcomes, and shuts out for good every node that does not read it.
// The caller must know that no node which is still needed is that old.
func (s *Store) OpenGate(v outcome.Version) {
	opened := s.gate.OpenTo(v)
	if opened {
		s.saveSelf()
		s.log.Info("the version gate is open: older releases can no longer take part", "version", v)
	}
}

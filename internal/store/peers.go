package store

import (
	"fmt"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/wire"
	"lockstep/internal/witness"
)

const (
	heartbeatEvery = 100 * time.Millisecond
	// A packager needs fewer, since its own are answered at once, so that it can time them.
	packagerHeartbeatEvery = 3 * heartbeatEvery
	// A store is live if it was heard within heardWithin and had heard us within echoWithin.
	heardWithin = 500 * time.Millisecond
	echoWithin  = 2 * time.Second
	// rejoinSpread is how far apart links may come back after a partition.
	rejoinSpread = time.Second
	// stuckAfter is how long a write may take before the store falls silent, so peers do without it.
	stuckAfter = 2 * time.Second
)

// peer is a store of another site, or a packager.
type peer struct {
	name     string
	id       uint64
	present  bool // in the cluster file; a peer that is not is kept only for its stamp
	isStore  bool
	site     outcome.Site
	place    string
	starting bool

	stamp, savedStamp witness.Stamp // of the peer
	checked           witness.Stamp // its record of us, last found in our history

	heardAt, sentAt, warnedAt time.Duration
	echo                      time.Duration // the peer's clock in its last envelope
	liveSince, liveUntil      time.Duration
	readyAt                   time.Duration // when it was last live and able to vote

	next    wire.Outbox // waits for the next write
	writing [][]byte    // waits for the write under way
}

func (s *Store) peer(name string) *peer {
	p := s.peers[name]
	if p == nil {
		p = &peer{name: name, id: config.NameID(name), heardAt: never, sentAt: never, warnedAt: never, liveUntil: never, readyAt: never}
		s.peers[name], s.peerList = p, append(s.peerList, p)
	}
	return p
}

func (s *Store) meetPeers() {
	for _, p := range s.peerList {
		p.present = false
	}
	for _, node := range s.cluster.Stores() {
		if node.Site != s.site {
			p := s.peer(node.Name)
			p.present, p.isStore, p.site, p.place = true, true, node.Site, s.cluster.Sites[node.Site].Name
		}
	}
	s.packagers = nil
	for _, node := range s.cluster.Packagers() {
		p := s.peer(node.Name)
		p.present, p.isStore, p.place = true, false, node.Region
		s.packagers = append(s.packagers, p)
	}
}

func (s *Store) live(p *peer) bool { return p != nil && s.now.Mono <= p.liveUntil }

// look returns how p looks. A store that starts again and again is no better than a silent one.
// Silence counts only while this store runs and has the other site, since until then the fault may be here.
func (s *Store) look(p, other *peer) agreement.Peer {
	look, readyAt := agreement.Peer{}, never
	if p != nil {
		look.Live, look.Starting, readyAt = s.live(p), s.live(p) && p.starting, p.readyAt
		look.Since = p.liveSince
	}
	if !look.Live || look.Starting {
		look.Missed = s.since(max(readyAt, s.resumedAt))
	}
	if s.live(other) {
		// Links come back one by one after a partition. Later than that, a flapping one buys no time.
		look.Since = min(look.Since, other.liveSince+rejoinSpread)
		look.Silent = min(look.Missed, s.since(other.liveSince))
	}
	return look
}

// hearHeader reports whether the rest of the envelope may be believed.
func (s *Store) hearHeader(p *peer, h wire.Header) bool {
	if !s.history.Contains(h.Yours) {
		s.forget(h.Yours, fmt.Sprintf("%s has heard more from it than its disk holds", p.name))
	}
	p.checked = h.Yours
	if p.isStore && !p.stamp.Follow(h.Mine, h.Checked) {
		return false
	}
	p.heardAt, p.echo, p.starting = s.now.Mono, h.Sent, h.Starting
	knowsUs := h.Yours.Boot == s.history.Now.Boot && h.Yours.Incarnation == s.history.Now.Incarnation
	if knowsUs && p.isStore && !h.Forgot {
		s.vouched = true
	}
	if knowsUs && s.since(h.Echo) <= echoWithin {
		if !s.live(p) {
			if p.liveSince = s.now.Mono; p.isStore {
				s.retellAt = s.now.Mono
			}
		}
		if p.liveUntil = s.now.Mono + heardWithin; !p.starting {
			p.readyAt = s.now.Mono
		}
	}
	return true
}

// beat sends an empty envelope if nothing has gone to p for the given time.
func (s *Store) beat(p *peer, every time.Duration) {
	stuck := s.commits.writing != nil && s.since(s.commits.beganAt) > stuckAfter
	if p.present && !stuck && s.since(p.sentAt) >= every {
		s.send(p, nil)
	}
}

func (s *Store) send(p *peer, body []byte) {
	synced := s.commits.synced
	if synced.Boot != s.history.Now.Boot || synced.Incarnation != s.history.Now.Incarnation {
		return
	}
	p.sentAt = s.now.Mono
	s.env.Send(p.name, wire.Seal(wire.Header{
		Mine: synced, Yours: p.stamp, Checked: p.checked,
		Sent: s.now.Mono, Echo: p.echo,
		Starting: !s.started() || s.forgot, Forgot: s.forgot,
	}, body))
}

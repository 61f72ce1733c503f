package store

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/policy"
)

// peer is a store of another site, or a packager.
type peer struct {
	name       string
	id         uint64
	present    bool // in the store's share, or a visitor; any other peer is kept only for its stamp
	visitor    bool // a packager that is owner to none of its channels
	isStore    bool
	site       outcome.Site
	place      string
	starting   bool
	overloaded bool
	stalled    bool
	fullness   wire.Fullness
	edition    uint64 // of its cluster file
	// It is given so much longer to be heard. Were it taken for dead in each burst, it would be told everything again after each.
	backlogTime time.Duration

	versions    wire.Versions  // zero until it is heard
	testimony   wire.Testimony // its last
	toldRemoved meeting
	givingUp    givingUp

	stamp, savedStamp witness.Stamp // of the peer
	checked           witness.Stamp // its record of us, last found in our history

	heardAt, sentAt, warnedAt time.Duration
	metAt                     time.Duration // liveSince, on this clock
	echo                      time.Duration // the peer's clock in its last envelope
	uptime                    time.Duration // and its wire.Header.Uptime
	standing                  standing      // at the last tick

	// In running time.
	heardUs   time.Duration // when the newest envelope that it has read was sent
	roundTrip time.Duration // how old that was when it said so
	liveSince time.Duration
	promptAt  time.Duration // when it was last heard while live
	readyAt   time.Duration // the same, while it was also able to vote

	pace       pace
	inbound    inbound
	yield      yield
	suspicion  penalty
	graveUntil time.Duration // the end of its penalty for being stalled or out of reach

	unsent  unsent
	next    wire.Outbox // waits for the next write
	writing [][]byte    // waits for the write under way
}

// standing is what open slots may be waiting for a store to become.
type standing uint8

const (
	unreachable standing = iota
	suspected
	starting
	ready
)

func (s *Store) standingOf(p *peer) standing {
	switch {
	case !s.live(p):
		return unreachable
	case s.ranSince(p.promptAt) > policy.Suspect:
		return suspected
	case p.starting:
		return starting
	}
	return ready
}

// watchStandings has each channel reconsider when this store, or one of its peers, changes standing
// or begins a suspicion.
func (s *Store) watchStandings() {
	var changed []*peer
	for _, p := range s.peerList {
		suspected := s.judge(p)
		if now := s.standingOf(p); suspected || p.isStore && now != p.standing {
			p.standing, changed = now, append(changed, p)
		}
	}
	self := [...]bool{s.started(), s.starting()}
	ownSuspicion := s.stalled() && s.disk.suspicion.impose(s.now.Mono, policy.FirstSuspicion)
	selfChanged := self != s.wasStarted || ownSuspicion
	if len(changed) == 0 && !selfChanged {
		return
	}
	for _, ch := range s.channelList {
		concerned := func(membership membership) bool {
			return membership.mine && (selfChanged || slices.ContainsFunc(membership.peers[:], func(p *peer) bool { return slices.Contains(changed, p) }))
		}
		if slices.ContainsFunc(ch.memberships, concerned) {
			ch.reconsider()
		}
	}
	s.wasStarted = self
}

func (s *Store) peer(name string) *peer {
	p := s.peers[name]
	if p == nil {
		p = &peer{name: name, id: config.NameID(name), heardAt: never, sentAt: never, warnedAt: never, heardUs: never, readyAt: s.running()}
		s.peers[name], s.peerList = p, append(s.peerList, p)
	}
	return p
}

// meetPeers takes the peers from the store's share of the cluster.
func (s *Store) meetPeers(share *config.Share) {
	for _, p := range s.peerList {
		p.visitor = !p.isStore && s.cluster.Packager(p.name) != nil
		p.present = p.visitor
	}
	for _, node := range share.Stores {
		if node.Site != s.site {
			p := s.peer(node.Name)
			p.present, p.isStore, p.site, p.place = true, true, node.Site, s.cluster.Sites[node.Site].Name
		}
	}
	for _, node := range share.Packagers {
		p := s.peer(node.Name)
		p.present, p.isStore, p.visitor, p.place = true, false, false, node.Region
	}
}

// live reports whether p talks and hears this store. It goes by running time, so two stores that are
// both starved stay live to each other. What a peer said before a pause may be out of date.
func (s *Store) live(p *peer) bool {
	return p != nil && p.heardUs >= s.stopwatch.resumedAt && s.ranSince(p.promptAt) <= policy.HeardWithin+p.backlogTime
}

// look returns how p looks. A store that starts again and again is no better than a silent one.
// Silence counts only while this store runs and has the other site, since until then the fault may be here.
func (s *Store) look(p, other *peer) policy.Peer {
	var look policy.Peer
	var readyAt, promptAt time.Duration
	if p != nil {
		look.Live, look.Starting, readyAt = s.live(p), s.live(p) && p.starting, p.readyAt
		look.Since, look.Prompt = p.liveSince, s.standingOf(p) > suspected
		promptAt = p.promptAt
	}
	if !look.Live || look.Starting {
		look.Missed, look.Unheard = s.ranSince(readyAt), s.ranSince(promptAt)
	}
	if s.live(other) {
		// Links come back one by one after a partition. Later than that, a flapping one buys no time.
		look.Since = min(look.Since, other.liveSince+policy.RejoinSpread)
		look.Silent = min(look.Missed, s.ranSince(other.liveSince))
		look.Mute = p != nil && other.heardAt-p.heardAt > policy.MuteAfter
	}
	return look
}

// hearHeader reports whether the rest of the envelope may be believed.
func (s *Store) hearHeader(p *peer, h wire.Header) bool {
	// A packager's folder may be left from a cluster that had these names and credentials. Its word on another disk
	// counts only at a start, when this may be a replacement that was wrongly formatted. Later, peers have vouched for it.
	leftOver := !p.isStore && s.started() && !h.Yours.SameDisk(s.history.Now)
	if !s.history.Contains(h.Yours) && !leftOver {
		s.forget(h.Yours, fmt.Sprintf("%s has heard more from it than its disk holds", p.name))
	}
	p.checked = h.Yours
	if p.isStore && !p.stamp.Follow(h.Mine, h.Checked) {
		return false
	}
	p.heardAt, p.echo, p.starting, p.stalled = s.now.Mono, h.Sent, h.Starting, h.Stalled
	p.uptime = h.Uptime()
	wasLive := s.live(p)
	p.edition, p.overloaded, p.backlogTime = h.Edition, h.Behind, min(h.BacklogTime, policy.MaxBacklogTime)
	p.testimony, p.fullness = h.Testimony, h.Fullness
	s.hearVersions(p, h.Versions)
	if p.isStore {
		s.hearGivenUp(p, h.GivenUp)
	}
	if !s.heardAll {
		s.heardAll = !slices.ContainsFunc(s.peerList, func(p *peer) bool { return p.present && p.heardAt == never })
	}
	knowsUs := h.Yours.Boot == s.history.Now.Boot && h.Yours.Incarnation == s.history.Now.Incarnation
	if knowsUs && p.isStore && !h.LostState {
		s.vouched = true
	}
	if knowsUs && h.Echo >= s.stopwatch.resumedAt && s.ranSince(h.Echo) <= policy.EchoWithin+p.backlogTime {
		if !wasLive {
			p.liveSince, p.metAt, p.standing = s.running(), s.now.Mono, unreachable
		}
		p.heardUs, p.promptAt = max(p.heardUs, h.Echo), s.running()
		if p.roundTrip = s.ranSince(p.heardUs); !p.starting {
			p.readyAt = s.running()
		}
		p.pace.note(p.roundTrip, s.running())
		p.inbound.note(s.running()-h.Sent, p.roundTrip-p.pace.best)
	}
	return true
}

// beat sends an empty envelope if nothing has gone to p for the given time.
func (s *Store) beat(p *peer, every time.Duration) {
	stuck := s.commits.writing != nil && s.since(s.commits.beganAt) > policy.StuckWrite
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
		Sent: s.running(), Echo: p.echo, Edition: s.cluster.Edition, Testimony: s.testimony(), GivenUp: p.givingUp.ours,
		Starting: s.starting() || s.lostState, LostState: s.lostState, Behind: s.overloaded(), Stalled: s.stalled(), BacklogTime: s.backlogTime(),
		Fullness: s.disk.room.Fullness, Versions: s.versions(), Paused: s.uptime() - s.running(),
	}, body))
}

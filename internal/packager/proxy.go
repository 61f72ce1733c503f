package packager

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// A proxy takes a channel's rows from both of its owners, and asks them the question that they ask the
// stores. It renders its own manifests, so a channel's viewers cost its owners one proxy for each
// packager, however many they are. Whichever owner delivers first counts, so losing one costs no time.

const (
	// ownersPatience is how long the owners have to vouch before a proxy follows the stores too.
	ownersPatience = time.Second
	// bypassFor is how long it goes on doing so after the owners were last late.
	bypassFor = 10 * time.Second
	// idleAfter is how long a proxy follows a channel that nobody has used.
	idleAfter = time.Minute
	// remindEvery is how often a proxy tells its owners that it is still there.
	remindEvery = 5 * time.Second
)

// visit is a proxy's dealings with a channel's owners.
type visit struct {
	usedAt, heardAt, remindedAt, subscribedAt time.Duration

	vouches []vouch       // these will count once the edge has reached theirs
	vouched time.Duration // the FreshUntil that the owners have shown
	voucher *peer         // the owner that showed it
	owedAt  time.Duration // of the oldest question that vouched does not cover, or never
	lateAt  time.Duration // when such a question was last older than ownersPatience
	direct  bool          // it follows the stores too
}

// vouch is an owner's word.
type vouch struct {
	*wire.Vouch
	from *peer
}

func newVisit(now time.Duration) *visit {
	return &visit{usedAt: now, heardAt: now, subscribedAt: never, remindedAt: never, vouched: never, owedAt: never, lateAt: never}
}

// findOwners takes this packager's role from the cluster file.
func (ch *channel) findOwners() {
	p := ch.p
	wasOwner := ch.view.Role == Owner
	ch.owners, ch.view.Role = nil, Proxy
	for _, name := range p.cluster.Owners(p.region.Name, ch.cfg) {
		if name == p.name {
			ch.visit, ch.view.Role = nil, Owner
			return
		} else if name != "" {
			ch.owners = append(ch.owners, p.colleagues[name])
		}
	}
	if ch.proxies = nil; ch.visit == nil {
		ch.visit = newVisit(p.now.Mono)
	}
	if wasOwner { // the new owners may not have the file yet
		ch.visit.lateAt, ch.visit.direct = p.now.Mono, true
	}
}

func (ch *channel) followsStores() bool { return ch.visit == nil || ch.visit.direct }

// use returns a channel, and starts to follow it if need be. It is nil if the file has none of that name.
func (p *Packager) use(name string) *channel {
	ch := p.channels[config.NameID(name)]
	if ch == nil {
		cfg := p.cluster.Channel(name)
		if cfg == nil {
			return nil
		}
		ch = p.newChannel(cfg)
		p.follow(ch, cfg)
		p.relink = p.relink || slices.ContainsFunc(ch.owners, func(owner *peer) bool { return !owner.linked })
		ch.keepVisiting()
		ch.need()
	}
	if ch.visit != nil {
		ch.visit.usedAt = p.now.Mono
	}
	return ch
}

// Use says that a channel's past is being read, which keeps a proxy following it.
func (p *Packager) Use(cfg *config.Channel, now timeline.Instant) {
	p.advance(now)
	p.use(cfg.Name)
}

// Owners returns the packagers to ask for a channel's segments before any store, best first.
func (p *Packager) Owners(cfg *config.Channel, now timeline.Instant) (names []string) {
	p.advance(now)
	if ch := p.use(cfg.Name); ch != nil {
		for _, owner := range ch.owners {
			if p.live(owner) {
				names = append(names, owner.name)
			}
		}
	}
	return names
}

func (ch *channel) chooseOwner(turn *int) []*peer {
	for range ch.owners {
		*turn++
		if owner := ch.owners[*turn%len(ch.owners)]; ch.p.live(owner) {
			return []*peer{owner}
		}
	}
	return nil
}

// keepVisiting repeats what may have been lost, and passes over owners that do not deliver.
func (ch *channel) keepVisiting() {
	p, v := ch.p, ch.visit
	if v == nil || ch.cfg.Archived {
		return
	}
	isEmpty := len(ch.rows) == 0 && v.vouched == never
	if p.since(v.remindedAt) >= remindEvery || isEmpty && !v.direct {
		ch.remindOwners()
	}
	if slices.ContainsFunc(ch.owners, p.live) {
		v.heardAt = p.now.Mono
	}
	if p.since(v.heardAt) >= ownersPatience || v.owedAt != never && p.since(v.owedAt) >= ownersPatience {
		v.lateAt = p.now.Mono
	}
	if direct := p.since(v.lateAt) < bypassFor; direct != v.direct {
		v.direct, p.relink = direct, true
	}
	if v.direct && p.since(v.subscribedAt) >= wire.SubscribeEvery {
		v.subscribedAt = p.now.Mono
		for _, s := range ch.voters(ch.top()) {
			ch.tell(s, &wire.Subscribe{})
		}
	}
	unanswered := v.owedAt != never && !v.direct && (isEmpty || p.since(ch.freshness.askedAt) >= relayAfter)
	stillStale := v.direct && ch.view.FreshUntil < v.owedAt && p.since(ch.freshness.neededAt) < watchedFor
	if unanswered || stillStale {
		ch.ask()
	}
}

// remindOwners asks for the rows to come, and for those at once if viewers may be waiting for them.
func (ch *channel) remindOwners() {
	v, tell := ch.visit, ch.tellLater
	if len(ch.rows) == 0 || v.remindedAt == never {
		tell = ch.tell
	}
	v.remindedAt = ch.p.now.Mono
	for _, owner := range ch.owners {
		tell(owner, &wire.Want{From: ch.top(), To: config.Forever})
		if ch.p.since(v.usedAt) < remindEvery+ch.cfg.SegmentDuration() {
			tell(owner, &wire.Subscribe{})
		}
	}
}

// respondents returns whom to put a question to. A renewal that no viewer waits for goes only to the owner that gave the
// last lease, so that the other need not ask the stores too. If it fails, the next question goes to both.
func (ch *channel) respondents() []*peer {
	v := ch.visit
	isRenewal := v != nil && !v.direct && v.owedAt == never && ch.freshness.neededAt <= ch.view.FreshUntil
	if isRenewal && ch.p.live(v.voucher) && slices.Contains(ch.owners, v.voucher) {
		return []*peer{v.voucher}
	}
	return ch.informants(ch.view.Edge + 1)
}

func (v *visit) noteQuestion(now time.Duration) {
	if v != nil && v.owedAt == never && v.vouched < now {
		v.owedAt = now
	}
}

func (ch *channel) hearVouch(s *peer, m *wire.Vouch) {
	v := ch.visit
	if v == nil || m.Boot != ch.p.boot {
		return
	}
	if m.End != config.Forever {
		ch.hearEnd(&wire.End{Slot: m.End, Stage: wire.EndDecided})
	}
	v.vouches = append(v.vouches[max(0, len(v.vouches)-maxPending+1):], vouch{m, s})
	ch.wants.hinted = max(ch.wants.hinted, m.Edge+1)
	ch.touchFreshness()
}

// vouchedUntil is freshUntil by the owners' word. A lease is counted from when the question left
// here, which was before the owner began to count it.
func (ch *channel) vouchedUntil() time.Duration {
	v := ch.visit
	if v == nil {
		return never
	}
	v.vouches = slices.DeleteFunc(v.vouches, func(m vouch) bool {
		if m.Edge > ch.view.Edge {
			return false
		}
		if until := m.Asked + max(0, relied(m.Lease)); until > v.vouched {
			v.vouched, v.voucher = until, m.from
		}
		return true
	})
	if v.vouched >= v.owedAt {
		v.owedAt = never
	}
	return v.vouched
}

// leaveIdle stops following the channels that nobody has used for a while. One that is halted stays so.
func (p *Packager) leaveIdle() {
	p.channelList = slices.DeleteFunc(p.channelList, func(ch *channel) bool {
		busy := ch.changed || ch.freshness.asking
		if ch.visit == nil || p.since(ch.visit.usedAt) < idleAfter || ch.view.Halted || busy {
			return false
		}
		delete(p.channels, ch.topic.ID)
		p.relink = true
		p.env.Publish(NoView(ch.cfg))
		return true
	})
}

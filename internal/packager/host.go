package packager

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// proxyFor is how long an owner goes on telling a proxy that has said nothing.
	proxyFor = 3 * remindEvery
	// welcomeRows is the most that a proxy is sent at once. It is more than stores keep by default.
	welcomeRows = 1024
	// A question is answered again as the owner's lease grows, for answerFor. No lease is longer than maxLease.
	answerFor = 2 * time.Second
	maxLease  = time.Minute
)

// proxy is a packager that follows a channel through this one.
type proxy struct {
	*peer
	heardAt   time.Duration
	watchedAt time.Duration   // when it last showed that it has viewers
	questions []proxyQuestion // oldest first
}

type proxyQuestion struct {
	*wire.Question
	arrived  time.Duration
	answered time.Duration // the FreshUntil that was last vouched for
}

// host returns the proxy that a peer is, or nil if this packager is no owner of the channel.
func (ch *channel) host(s *peer) *proxy {
	if ch.visit != nil || s.isStore || ch.view.Halted {
		return nil
	}
	i := slices.IndexFunc(ch.proxies, func(g *proxy) bool { return g.peer == s })
	if i < 0 {
		i, ch.proxies = len(ch.proxies), append(ch.proxies, &proxy{peer: s, watchedAt: ch.p.now.Mono})
	}
	ch.proxies[i].heardAt = ch.p.now.Mono
	return ch.proxies[i]
}

func (ch *channel) dropAbsentProxies() {
	ch.proxies = slices.DeleteFunc(ch.proxies, func(g *proxy) bool { return ch.p.since(g.heardAt) > proxyFor })
}

// tellProxies hurries only for those that have viewers. Most follow a channel for a viewer who has long moved on.
// A new one has to ask first, and the answer brings all that has waited.
func (ch *channel) tellProxies(m wire.Message) {
	for _, g := range ch.proxies {
		if ch.p.since(g.watchedAt) < watchedFor {
			ch.tell(g.peer, m)
		} else {
			ch.tellLater(g.peer, m)
		}
	}
}

// hearSubscribe takes a proxy's word that it has viewers, which its questions show to only one of the owners.
func (ch *channel) hearSubscribe(s *peer) {
	if g := ch.host(s); g != nil {
		g.watchedAt = ch.p.now.Mono
	}
}

// hearProxyWant sends the newest of the rows that a proxy wants. One that wants them from the low watermark
// or before has just come, and gets their init segments too.
func (ch *channel) hearProxyWant(s *peer, m *wire.Want) {
	if ch.host(s) == nil {
		return
	}
	isNew, tell := !m.Newest && m.From <= ch.lowWatermark.Below, ch.tell
	if isReminder := !isNew && m.From >= ch.top() && m.To == config.Forever; isReminder {
		tell = ch.tellLater
	}
	tell(s, &wire.LowWatermark{Bookmark: ch.lowWatermark})
	if ch.view.PeriodKnown && ch.run.Below > ch.lowWatermark.Below {
		tell(s, &wire.Waypoint{Bookmark: ch.run})
	}
	if ch.cfg.End != config.Forever {
		tell(s, &wire.End{Slot: ch.cfg.End, Stage: wire.EndDecided})
	}
	rows, limit := ch.rows, int(ch.cfg.Slots(ch.p.cluster.Window+1)-1+ch.cfg.LeadIn())
	if !m.Newest {
		if rows = rows.Within(m.From, m.To); !s.out.Crowded() {
			limit = max(limit, welcomeRows)
		}
	}
	sent := map[outcome.InitName]bool{}
	for _, row := range rows[max(0, len(rows)-limit):] {
		for track, choice := range row.Val {
			for d := range choice.Needs {
				if name := (outcome.InitName{Track: track, Digest: d}); isNew && !sent[name] {
					sent[name] = true
					ch.hearWantInit(s, &wire.WantInit{Track: uint8(track), Digest: d})
				}
			}
		}
		ch.tell(s, &wire.Row{Row: outcome.Row{From: row.From, To: row.To, Tracks: row.Val}})
	}
}

// hearProxyQuestion has a proxy's question wait for a View that is fresh. The proxy knows which leases its viewers
// need and asks for each, so an owner renews none ahead for it.
func (ch *channel) hearProxyQuestion(s *peer, m *wire.Question) {
	if g := ch.host(s); g != nil {
		g.watchedAt = ch.p.now.Mono
		g.questions = append(g.questions[max(0, len(g.questions)-maxPending+1):], proxyQuestion{m, ch.p.now.Mono, never})
		ch.needNow()
		ch.renew()
		ch.vouchTo(g)
	}
}

func (ch *channel) vouch() {
	for _, g := range ch.proxies {
		ch.vouchTo(g)
	}
}

// vouchTo answers a proxy's newest question that the View is fresh for, which settles the older ones.
func (ch *channel) vouchTo(g *proxy) {
	v := &ch.view
	for len(g.questions) > 1 && g.questions[1].arrived <= v.FreshUntil {
		g.questions = g.questions[1:]
	}
	if len(g.questions) == 0 {
		return
	}
	q := &g.questions[0]
	outdated := q.answered != never && ch.p.since(q.arrived) > answerFor
	if v.FreshUntil < q.arrived || v.FreshUntil == q.answered || outdated {
		return
	}
	q.answered = v.FreshUntil
	ch.tell(g.peer, &wire.Vouch{Boot: q.Boot, Asked: q.Asked, Edge: v.Edge, End: ch.cfg.End, Lease: min(v.FreshUntil-q.arrived, maxLease)})
}

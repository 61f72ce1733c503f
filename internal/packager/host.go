package packager

import (
	"slices"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/cluster/wire"
)

const (
	// guestFor is how long a home goes on telling a guest that has said nothing.
	guestFor = 3 * remindEvery
	// welcomeRows is the most that a guest is sent at once. It is more than stores keep by default.
	welcomeRows = 1024
	// A question is answered again as the home's lease grows, for answerFor. No lease is longer than maxLease.
	answerFor = 2 * time.Second
	maxLease  = time.Minute
)

// guest is a packager that follows a channel through this one.
type guest struct {
	*peer
	heardAt   time.Duration
	questions []guestQuestion // oldest first
}

type guestQuestion struct {
	*wire.Question
	arrived  time.Duration
	answered time.Duration // the FreshUntil that was last vouched for
}

// host returns the guest that a peer is, or nil if this packager is no home of the channel.
func (ch *channel) host(s *peer) *guest {
	if ch.visit != nil || s.isStore || ch.view.Halted {
		return nil
	}
	i := slices.IndexFunc(ch.guests, func(g *guest) bool { return g.peer == s })
	if i < 0 {
		i, ch.guests = len(ch.guests), append(ch.guests, &guest{peer: s})
	}
	ch.guests[i].heardAt = ch.p.now.Mono
	return ch.guests[i]
}

func (ch *channel) dropAbsentGuests() {
	ch.guests = slices.DeleteFunc(ch.guests, func(g *guest) bool { return ch.p.since(g.heardAt) > guestFor })
}

func (ch *channel) tellGuests(m wire.Message) {
	for _, g := range ch.guests {
		ch.tell(g.peer, m)
	}
}

// hearGuestWant sends the newest of the rows that a guest wants. One that wants them from the floor
// or before has just come, and gets their init segments too.
func (ch *channel) hearGuestWant(s *peer, m *wire.Want) {
	if ch.host(s) == nil {
		return
	}
	ch.tell(s, &wire.Floor{Bookmark: ch.floor})
	if ch.view.PeriodKnown && ch.run.Below > ch.floor.Below {
		ch.tell(s, &wire.Waypoint{Bookmark: ch.run})
	}
	if ch.cfg.End != config.Forever {
		ch.tell(s, &wire.End{Slot: ch.cfg.End, Stage: wire.EndDecided})
	}
	rows, limit := ch.rows, int(ch.cfg.Slots(ch.p.cluster.Window+1)-1)
	if !m.Newest {
		if rows = rows.Within(m.From, m.To); !s.out.Crowded() {
			limit = max(limit, welcomeRows)
		}
	}
	isNew, sent := !m.Newest && m.From <= ch.floor.Below, map[outcome.InitName]bool{}
	for _, row := range rows[max(0, len(rows)-limit):] {
		for track, choice := range row.Val {
			if name := (outcome.InitName{Track: track, Digest: choice.Init}); isNew && !sent[name] {
				sent[name] = true
				ch.hearWantInit(s, &wire.WantInit{Track: uint8(track), Digest: choice.Init})
			}
		}
		ch.tell(s, &wire.Row{Row: outcome.Row{From: row.From, To: row.To, Tracks: row.Val}})
	}
}

// hearGuestQuestion treats a guest's question as a viewer's request: it waits for a View that is fresh.
func (ch *channel) hearGuestQuestion(s *peer, m *wire.Question) {
	if g := ch.host(s); g != nil {
		g.questions = append(g.questions[max(0, len(g.questions)-maxPending+1):], guestQuestion{m, ch.p.now.Mono, never})
		ch.need()
		ch.vouchTo(g)
	}
}

func (ch *channel) vouch() {
	for _, g := range ch.guests {
		ch.vouchTo(g)
	}
}

// vouchTo answers a guest's newest question that the View is fresh for, which settles the older ones.
func (ch *channel) vouchTo(g *guest) {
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

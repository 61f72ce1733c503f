package mend

// This file has channels leave a store or encoder whose machine stalls, or a store that is overworked. The other two sites hide such a node, until one of them fails.
// It still works, so its channels move with notice and one site at a time. See journal/slow-machines.md.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// worthLeaving is how long a channel must still have to run.
	worthLeaving = 30 * time.Second
	// worthMoving is the share of its slots that a move must spare a channel, which takes stalls of 8%. A move costs other stores links and time for good.
	worthMoving = 0.55
	// askAgainAfter spares the stores a question each second about a move that stays unsafe.
	askAgainAfter = 4 * time.Second
)

// attempt is a recent move off a slow node. It is not repeated before its time is up.
type attempt struct {
	until    time.Duration // by Watch.running
	underWay bool
}

// DecideSlow returns the reassignments that take channels off slow or overworked nodes. The caller makes those that the channels' stores say are safe: see IsSafe.
func (m *Mender) DecideSlow(room *load.Room) (due []draft.Reassignment) {
	m.forgetAttempts()
	for _, site := range m.sitesToMend(room.Nodes) {
		for _, name := range slices.Concat(storesOf(room.Nodes.Sites[site]), encodersOf(room.Nodes.Sites[site])) {
			r := relief{Mender: m, room: room, site: site, failed: name}
			switch n := m.nodes[name]; {
			case !m.isObserver(name) || m.Failure(name) != "":
			case n.pace.outpaced:
				due = append(due, r.leaveSlow(n.Slowness(name))...)
			case n.isOverworked() && !m.isCatchingUp() && !m.mostAreOverworked(room.Nodes.Sites[site]):
				due = append(due, r.leaveSlow(n.overwork(name))...)
			}
		}
	}
	return due
}

func (m *Mender) forgetAttempts() {
	if m.attempts == nil {
		m.attempts = map[move]attempt{}
	}
	maps.DeleteFunc(m.attempts, func(_ move, a attempt) bool { return m.running >= a.until })
}

func (r *relief) leaveSlow(reason string) []draft.Reassignment {
	isStore := r.room.Nodes.Store(r.failed) != nil
	takers := r.takers(slices.DeleteFunc(r.otherNodes(isStore), func(name string) bool { return !r.isRefuge(name) }))
	if len(takers) == 0 {
		return nil
	}
	return r.shed(shedding{channels: r.channels(isStore), takers: takers, segments: r.excess(), notice: config.MinNotice, reason: reason})
}

// shedding is one round of moves off a node that still works.
type shedding struct {
	channels, takers []string // best first
	segments         float64  // how many a second the node should lose
	most             int      // channels, if it is not 0
	notice           time.Duration
	reason           string
}

func (r *relief) shed(s shedding) (due []draft.Reassignment) {
	now, isStore := r.room.Now(), r.room.Nodes.Store(r.failed) != nil
	if r.slowPaces[r.site] == nil {
		r.slowPaces[r.site] = rate.NewLimiter(sitePace, siteBurst)
	}
	// A node is seldom left in one round, and each further taker would need links to all the other nodes of its channels.
	giver := r.nodes[r.failed]
	slices.SortStableFunc(s.takers, func(a, b string) int { return cmp.Compare(giver.gave[b], giver.gave[a]) })
	costs := r.segmentCosts(s.takers)
	for _, name := range s.channels {
		ch, key := r.room.Active[name], move{name, r.site, isStore}
		if r.slowPaces[r.site].TokensAt(now) < 1 || s.segments <= 0 || s.most > 0 && len(due) == s.most {
			break
		}
		if ch == nil || r.refusals[key].why != nil || r.mustWait(key) || !r.mayLeave(ch, isStore) {
			continue
		}
		next := draft.Reassignment{Channel: name, Site: r.site, From: now.Add(s.notice), Reason: s.reason}
		need := load.StoreDemand(r.room.Nodes, ch, ch.Present(now))
		var err error
		if isStore {
			next.Store, err = r.pickStore(r.withTimeFor(s.takers, costs, need), ch)
		} else {
			next.Encoder, err = r.pickEncoder(s.takers, ch)
		}
		if err == nil {
			r.slowPaces[r.site].AllowN(now, 1)
			s.segments -= need.Segments
			giver.gave[cmp.Or(next.Store, next.Encoder)]++
			due, r.attempts[key] = append(due, next), attempt{r.running + s.notice + 2*ch.SegmentDuration(), true}
		}
	}
	return due
}

// moveTakes is the longest notice, the wait for the next slot, and that slot.
func moveTakes(ch *config.Channel) time.Duration { return config.MinNotice + 2*ch.SegmentDuration() }

// isRefuge reports whether a node would be a lasting gain. A host's stores stall together, so one slow one speaks for them all.
func (r *relief) isRefuge(name string) bool {
	hostIsSlow := slices.ContainsFunc(r.room.Neighbours(name), func(s config.Store) bool { return !r.keepsPace(s.Name) })
	n := r.nodes[r.failed]
	isGain := !n.pace.outpaced || lateShare(n.Stalled, r.nodes[name].yardstick()) > worthMoving
	return r.Trusted(name) && r.keepsPace(name) && !hostIsSlow && isGain
}

// mustWait reports whether a move has just been tried, or one is under way at another site. A site's store and encoder may move together.
func (r *relief) mustWait(next move) bool {
	for site := range outcome.Site(outcome.Sites) {
		if site != next.site && (r.attempts[move{next.channel, site, true}].underWay || r.attempts[move{next.channel, site, false}].underWay) {
			return true
		}
	}
	return r.attempts[next] != attempt{}
}

// mayLeave keeps a move away from the channel's start and end, and from every other change of its stores that the plan has.
func (r *relief) mayLeave(ch *config.Channel, isStore bool) bool {
	c, now := r.room.Nodes, r.room.Now()
	if ch.Start(ch.First).Sub(now).Abs() < moveTakes(ch) || ch.SlotFrom(now.Add(worthLeaving)) >= ch.End {
		return false
	}
	for site := range outcome.Site(outcome.Sites) {
		tenures := c.Tenures(site, ch)
		settled := tenures.At(ch.VotingSlot(site, now.Add(-2*ch.SegmentDuration())))
		if (isStore || site != r.site) && settled != tenures.At(ch.SlotFrom(now.Add(moveTakes(ch)))) {
			return false
		}
	}
	if !isStore {
		return c.EncoderOf(r.site, ch) == r.failed
	}
	return r.mayReplaceStore(ch) && !ch.Assigned.IsHalfSpent(r.site)
}

// IsSafe reports whether a channel can leave a slow node with no gap, by the word of the store that the plan names at each site.
// A store's move is decided by itself and another, which must be fed if the first is. An encoder's costs its site a slot or two,
// so it needs both other sites fed: one alone may drop out just then.
func IsSafe(m draft.Reassignment, says [outcome.Sites]draft.StoreSays) bool {
	own, others := says[m.Site], slices.Delete(slices.Clone(says[:]), int(m.Site), int(m.Site)+1)
	votes := func(s draft.StoreSays) bool { return s.Voting && !s.Held }
	carries := func(s draft.StoreSays) bool { return votes(s) && (s.Fed || !own.Fed) }
	if m.Store == "" {
		return votes(own) && carries(others[0]) && carries(others[1])
	}
	return votes(own) && slices.ContainsFunc(others, carries)
}

// NoteUnsafe says that one of DecideSlow's moves is not made. It then holds up no other site's, and is tried again later.
func (m *Mender) NoteUnsafe(r draft.Reassignment) {
	m.attempts[moveOf(r)] = attempt{until: m.running + askAgainAfter}
}

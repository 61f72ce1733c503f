// Package mend decides when a channel gets another store or encoder at a site because its own has failed or is slow, and which.
//
// A [Watch] turns nodes' reports into verdicts: dead, sick, flapping or trusted. [Mender.Decide] turns those into reassignments, which
// the control log's leader commits. The channel's voters then decide the move itself, so a wrong verdict costs work and never an answer.
//
// For example, store a1 dies. Ten seconds later no member has its reports, and neither b1 nor c1 has heard it. Its 50 channels go to a2, a3,
// a4 and a5, which are the least busy stores of that site. If a1 comes back, it lends its copies and keeps none of the channels.
//
// Nothing here reads a clock or does I/O.
package mend

import (
	"cmp"
	"errors"
	"fmt"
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
	// A site may have siteBurst reassignments at once, which is a full store's and its encoder's, and then sitePace a second.
	siteBurst, sitePace = 1000, 100
	// spreadOver is how many nodes share a failed one's channels, while they have room. Each store that takes one links to its other stores and its packagers.
	spreadOver = 4
	// lookAhead is how long before its start a channel gets another encoder, since its own may well be back by then. A store
	// is replaced however far off the start is: that takes the other two, and one of them may fail next.
	lookAhead = 2 * time.Minute
	// settleTime is how long a node that came up after another went away waits for that one. The hosts of a site do not all start at once.
	settleTime = time.Minute
	// retryEvery is how often a channel that found no room looks again. One that the plan has refused waits for refusalLasts.
	retryEvery, refusalLasts = 2 * time.Second, 2 * time.Minute
	// A store takes channels only if this share of its disk would still be free.
	diskReserve = 0.1
)

// Shortage says that some channels of a failed node have nowhere to go.
type Shortage struct {
	Node     string `json:"node"`
	Channels int    `json:"channels"`
	Why      string `json:"why"`
}

// Mender decides on reassignments. The zero Mender is ready.
type Mender struct {
	Watch
	paces     [outcome.Sites]*rate.Limiter
	shortages map[string]shortage // by node
	refusals  map[move]refusal

	slowPaces [outcome.Sites]*rate.Limiter // apart from paces, so that no failed node waits for a slow one
	attempts  map[move]attempt
}

// move is a Reassignment without its destination.
type move struct {
	channel string
	site    outcome.Site
	ofStore bool
}

func moveOf(r draft.Reassignment) move { return move{r.Channel, r.Site, r.Store != ""} }

type refusal struct {
	why error
	at  time.Duration
}

// NoteRefusal says that the plan has not taken a reassignment, as when a feed's port is in use at the new encoder. For a while the
// channel then counts as having no room, so that it raises the alarm and does not use up its site's pace.
func (m *Mender) NoteRefusal(r draft.Reassignment, why error) {
	if m.refusals == nil {
		m.refusals = map[move]refusal{}
	}
	m.refusals[moveOf(r)] = refusal{why, m.running}
}

type shortage struct {
	Shortage
	at time.Duration
}

// Decide returns the reassignments that are due, and what cannot be mended for want of room. Observe must have seen the same Room.
func (m *Mender) Decide(room *load.Room) (due []draft.Reassignment, short []Shortage) {
	earlier := m.shortages
	m.shortages = map[string]shortage{}
	maps.DeleteFunc(m.refusals, func(_ move, r refusal) bool { return m.running-r.at >= refusalLasts })
	for _, site := range m.sitesToMend(room.Nodes) {
		if m.paces[site] == nil {
			m.paces[site] = rate.NewLimiter(sitePace, siteBurst)
		}
		for _, name := range slices.Concat(storesOf(room.Nodes.Sites[site]), encodersOf(room.Nodes.Sites[site])) {
			r := relief{Mender: m, room: room, site: site, failed: name, reason: m.Failure(name)}
			if r.reason == "" {
				continue
			}
			lack, lacked := earlier[name]
			if !lacked || m.running-lack.at >= retryEvery {
				r.run()
				due, lack = append(due, r.due...), shortage{r.short, m.running}
			}
			if lack.Channels > 0 {
				m.shortages[name], short = lack, append(short, lack.Shortage)
			}
		}
	}
	return due, short
}

// sitesToMend returns those that are in touch. If it hears no other site, this member is the one that is cut off.
func (m *Mender) sitesToMend(c *config.Cluster) []outcome.Site {
	if inTouch := m.sitesInTouch(c); !c.ManualPlacement && len(inTouch) >= outcome.Sites-1 {
		return inTouch
	}
	return nil
}

// relief takes the channels off one failed or slow node.
type relief struct {
	*Mender
	room           *load.Room
	site           outcome.Site
	failed, reason string

	due   []draft.Reassignment
	short Shortage
}

func (r *relief) run() {
	c, now := r.room.Nodes, r.room.Now()
	isStore := c.Store(r.failed) != nil
	others := r.otherNodes(isStore)
	if r.room.IsEmpty(r.failed) || len(others) == 0 {
		return // with no other node there is nothing to mend with, and nothing that more room would help
	}
	takers := r.takers(others)
	for _, name := range r.channels(isStore) {
		ch := r.room.Active[name]
		if r.paces[r.site].TokensAt(now) < 1 {
			return
		}
		if ch == nil || ch.SlotFrom(ch.TimeAt(now).Add(config.MinNotice)) >= ch.End {
			continue
		}
		next := draft.Reassignment{Channel: name, Site: r.site, Reason: r.reason}
		err := r.refusals[move{name, r.site, isStore}].why
		switch {
		case err != nil:
		case isStore && r.mayReplaceStore(ch):
			next.Store, err = r.pickStore(takers, ch)
		case !isStore && r.mayReplaceEncoder(ch, others):
			next.Encoder, err = r.pickEncoder(takers, ch)
		default:
			continue
		}
		if err != nil {
			r.short = Shortage{r.failed, r.short.Channels + 1, err.Error()}
			continue
		}
		r.paces[r.site].AllowN(now, 1)
		r.due = append(r.due, next)
	}
}

// channels returns those that the failed node should lose. Those that are on air or about to be come first.
func (r *relief) channels(isStore bool) []string {
	now := r.room.Now()
	soon := r.room.Channels(r.failed, load.Period{From: now.Unix(), To: now.Add(lookAhead).Unix()})
	if !isStore {
		return soon
	}
	isSoon := func(name string) bool {
		_, found := slices.BinarySearch(soon, name)
		return found
	}
	return append(soon, slices.DeleteFunc(r.room.Channels(r.failed, load.Onward(now)), isSoon)...)
}

// otherNodes returns the site's other nodes of the same role, but for stores that carry no channels now or are to leave.
func (r *relief) otherNodes(isStore bool) (names []string) {
	c := r.room.Nodes
	if isStore {
		names = load.Takers(c, r.site, r.room.Now())
	} else {
		names = slices.DeleteFunc(encodersOf(c.Sites[r.site]), func(name string) bool { return c.Encoder(r.site, name).Drain })
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == r.failed })
}

// takers returns those of some nodes that may take the failed one's channels, least busy first. One that was steady as the other
// failed shows that the trouble is not the site's. Once the failed one has been away for settleTime, one on probation is better than none.
func (r *relief) takers(nodes []string) (takers []string) {
	away := min(max(r.nodes[r.failed].Silent-load.ReportEvery, observeFor), settleTime)
	shares := map[string]float64{}
	for _, name := range nodes {
		mayBeStarting := !r.nodes[r.failed].Heard && !r.nodes[name].Outlasted && r.nodes[name].Steady < settleTime
		isFit := r.Trusted(name) && !mayBeStarting || r.isWell(name) && away == settleTime
		if isFit && r.nodes[name].Steady >= away {
			takers, shares[name] = append(takers, name), r.room.Share(name, load.Onward(r.room.Now()), load.Demand{})+r.nodes[name].Locked
		}
	}
	slices.SortStableFunc(takers, func(a, b string) int { return cmp.Compare(shares[a], shares[b]) })
	return takers
}

// voters returns the stores that vote on a channel now, by the plan.
func (r *relief) voters(ch *config.Channel) (names config.VoterSet) {
	for site := range outcome.Site(outcome.Sites) {
		names[site] = r.room.Nodes.Tenures(site, ch).At(ch.VotingSlot(site, r.room.Now())).Store
	}
	return names
}

// mayReplaceStore demands two of the channel's voters, since they decide the move. The store itself is one if it is still in touch.
// The others must then be better off than it is: disks that fill or crawl at several sites have a common cause, which would follow the channel.
func (r *relief) mayReplaceStore(ch *config.Channel) bool {
	voters, isDead := r.voters(ch), r.isDead(r.nodes[r.failed])
	next := r.room.Nodes.Tenures(r.site, ch).At(ch.SlotFrom(ch.AssignsAt(r.room.Now()))).Store
	if next == r.failed { // a late source has yet to reach it
		voters[r.site] = next
	}
	present := slices.DeleteFunc(slices.Clone(voters[:]), func(store string) bool { return !r.isObserver(store) && !r.isWaitedFor(store) })
	isAiling := func(store string) bool { return store != r.failed && r.nodes[store].sickFor > ailingAfter }
	return voters[r.site] == r.failed && len(present) >= outcome.Sites-1 && (isDead || !slices.ContainsFunc(present, isAiling))
}

// mayReplaceEncoder demands the word of the channel's store, which alone would hear the encoder, unless that is dead too.
func (r *relief) mayReplaceEncoder(ch *config.Channel, others []string) bool {
	c, store := r.room.Nodes, r.voters(ch)[r.site]
	canFollow := slices.ContainsFunc(others, func(encoder string) bool { return c.CanCut(r.site, ch, encoder) })
	hasHadItsSay := r.isObserver(store) || r.nodes[store] != nil && r.isDead(r.nodes[store])
	return c.EncoderOf(r.site, ch) == r.failed && canFollow && hasHadItsSay
}

func (r *relief) pickStore(takers []string, ch *config.Channel) (string, error) {
	need := load.StoreDemand(r.room.Nodes, ch, ch.Present(r.room.Now()))
	roomy := slices.DeleteFunc(slices.Clone(takers), func(store string) bool {
		n := r.nodes[store]
		return n.Disk > 0 && float64(n.Used+r.room.Unwritten(store)+need.Disk) > (1-diskReserve)*float64(n.Disk)
	})
	if len(roomy) == 0 && len(takers) > 0 {
		return "", fmt.Errorf("%s has too little free disk", takers[0])
	}
	return r.pick(roomy, ch, need)
}

func (r *relief) pickEncoder(takers []string, ch *config.Channel) (string, error) {
	able := slices.DeleteFunc(slices.Clone(takers), func(encoder string) bool { return !r.room.Nodes.CanCut(r.site, ch, encoder) })
	return r.pick(able, ch, load.EncoderDemand(ch, ch.Present(r.room.Now())))
}

func (r *relief) pick(nodes []string, ch *config.Channel, need load.Demand) (node string, err error) {
	err = errors.New("no other at its site has been well for long enough")
	for _, few := range r.choices(nodes) {
		node, err = r.room.Pick(few, load.Rest(ch, r.room.Now()), need)
		if err == nil {
			break
		}
	}
	return node, err
}

// choices deals some nodes into sets, best first. The failed store's neighbours come last, since its trouble may be its host's.
func (r *relief) choices(nodes []string) [][]string {
	var trusted, onProbation, neighbours []string
	for _, name := range nodes {
		switch {
		case slices.ContainsFunc(r.room.Neighbours(r.failed), func(s config.Store) bool { return s.Name == name }):
			neighbours = append(neighbours, name)
		case r.Trusted(name) && r.Quick(name):
			trusted = append(trusted, name)
		default:
			onProbation = append(onProbation, name)
		}
	}
	var sets [][]string
	for _, kind := range [][]string{trusted, onProbation, neighbours} {
		sets = slices.AppendSeq(sets, slices.Chunk(kind, spreadOver))
	}
	return sets
}

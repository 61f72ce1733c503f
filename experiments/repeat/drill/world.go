package drill

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lockstep/internal/base/minheap"
)

// Result is what runs of a drill measured.
type Result struct {
	Lags []time.Duration // from each slot's end to its listing in the farthest region, sorted

	Work      float64 // in what one slot costs one store; a little under twice the slots, if no host is slow
	Crossings int     // copies that went between the sites
	Hedged    int     // slots that went to the standbys
	Ballots   int
	Moved     int // of a channel at one site, there or back
}

// Add pools another run's figures with these.
func (r *Result) Add(o Result) {
	r.Lags = append(r.Lags, o.Lags...)
	slices.Sort(r.Lags)
	r.Work, r.Crossings, r.Hedged = r.Work+o.Work, r.Crossings+o.Crossings, r.Hedged+o.Hedged
	r.Ballots, r.Moved = r.Ballots+o.Ballots, r.Moved+o.Moved
}

// Lag returns the lag that a share of the slots do not exceed.
func (r *Result) Lag(share float64) time.Duration { return r.Lags[int(share*float64(len(r.Lags)-1))] }

// Late counts the slots that trailed by over three segments.
func (r *Result) Late() int {
	onTime, _ := slices.BinarySearch(r.Lags, promised+1)
	return len(r.Lags) - onTime
}

type event struct {
	at  time.Duration
	run func()
}

func (e event) Before(o event) bool { return e.at < o.at }

type world struct {
	Design
	Drill
	Result
	// A seed gives every design the same stalls, jitter and drop-outs, so a design's own choices have other dice.
	choices *rand.Rand

	now    time.Duration
	events minheap.Heap[event]
	hosts  [2][]*host
	unit   time.Duration // the cost of one channel's slot at one store
	worked time.Duration
	slots  int
}

// channel is where a channel is at each of the two sites.
type channel struct {
	home, primary, standby [2]*host
	sender                 int // the site, unless a store sheds
	crossing               time.Duration
	dice                   *rand.Rand
	unlisted               []*slot
}

// Run plays a drill until every slot is listed. It panics if a slot has two outcomes, is not saved at two sites, or is never listed.
func Run(design Design, drill Drill, seed uint64) Result {
	w := &world{Design: design, Drill: drill, choices: rand.New(rand.NewPCG(seed, 0))}
	w.unit = time.Duration(drill.Load * float64(segment) / float64(drill.Channels))
	dice := rand.New(rand.NewPCG(seed, 1))
	w.addHosts(dice)
	for i := range drill.Stores * drill.Channels {
		w.addChannel(i, rand.New(rand.NewPCG(seed, uint64(i)+2)))
	}
	for len(w.events) > 0 {
		e := w.events.Pop()
		w.now = e.at
		e.run()
	}
	if len(w.Lags) != w.slots {
		panic("drill: a slot was never listed")
	}
	slices.Sort(w.Lags)
	w.Work = float64(w.worked) / float64(w.unit)
	return w.Result
}

func (w *world) at(when time.Duration, run func()) { w.events.Push(event{max(when, w.now), run}) }

func (w *world) after(d time.Duration, run func()) { w.at(w.now+d, run) }

func (w *world) addHosts(dice *rand.Rand) {
	for site := range w.hosts {
		for i := range w.Stores {
			h := &host{world: w, group: i / 2}
			w.hosts[site] = append(w.hosts[site], h)
			for _, spell := range w.drawSpells(site == 1 && i == 0, dice) {
				h.slowDown(spell, &w.Drill, dice)
			}
		}
	}
}

func (w *world) drawSpells(isTheOne bool, dice *rand.Rand) (spells []period) {
	switch {
	case w.OneStarved && isTheOne:
		from := between(dice, 5*time.Second, 7*time.Second)
		return []period{{from, from + 36*time.Second}}
	case w.OneStarved || w.Slow == 0:
		return nil
	case w.Slow == 1:
		return []period{{-time.Minute, w.Length + time.Minute}}
	}
	// As in test/sim, the lengths' logarithms are spread evenly.
	spread := math.Log(float64(longestSpell) / float64(shortestSpell))
	meanRest := float64(longestSpell-shortestSpell) / spread * (1 - w.Slow) / w.Slow
	for at := -10 * time.Minute; at < w.Length; { // from long before, so that the first moment is like any other
		from := at + time.Duration(dice.ExpFloat64()*meanRest)
		if at = from + time.Duration(float64(shortestSpell)*math.Exp(spread*dice.Float64())); at > -restTime {
			spells = append(spells, period{from, at})
		}
	}
	return spells
}

func (w *world) addChannel(i int, dice *rand.Rand) {
	store, n := i%w.Stores, i/w.Stores
	ch := &channel{dice: dice}
	for site, at := range [2]int{store, store ^ n/epochs%2} { // each store shares channels with both of its group at the other site
		ch.home[site], ch.primary[site], ch.standby[site] = w.hosts[site][at], w.hosts[site][at], w.hosts[site][at^1]
	}
	if dice.IntN(3) == 0 { // those whose first site is away take the quicker way
		ch.sender = 1
	}
	if dice.IntN(realSize) == 0 {
		ch.crossing = realCopy
	}
	var begin func()
	begin = func() {
		w.place(ch, w.now+segment)
		w.beginSlot(ch)
		if w.now+segment < w.Length {
			w.after(segment, begin)
		}
	}
	w.at(segment*time.Duration(n%epochs)/epochs, begin)
}

// place chooses the stores for the slot that ends at a time.
func (w *world) place(ch *channel, end time.Duration) {
	if !w.Moves {
		return
	}
	isWell := func(h *host) bool { return !h.isKnownSlow(end, w.MoveTime, restTime) }
	for site, hosts := range w.hosts {
		choose := func(seat **host, home, not *host) {
			suits := func(h *host) bool { return h != not && isWell(h) }
			switch {
			case suits(home):
				w.move(seat, home)
			case !suits(*seat):
				if takers := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return !suits(h) }); len(takers) > 0 {
					w.move(seat, takers[w.choices.IntN(len(takers))])
				}
			}
		}
		primary := ch.primary[site]
		choose(&ch.primary[site], ch.home[site], nil)
		if ch.standby[site] == ch.primary[site] {
			ch.standby[site] = primary
		}
		if w.Repeats {
			choose(&ch.standby[site], hosts[slices.Index(hosts, ch.home[site])^1], ch.primary[site])
		}
	}
}

func (w *world) move(seat **host, to *host) {
	if *seat != to && w.now >= segment { // a first slot's moves were made before the drill
		w.Moved++
		for _, h := range [...]*host{*seat, to} {
			if w.MovesCost {
				h.work(prompt, job{cost: time.Duration(moveCost * float64(w.unit))})
			}
		}
	}
	*seat = to
}

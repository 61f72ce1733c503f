package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// This is the simulator's form of scenarios/slow-spells.yaml. A site is away, so each slot needs one particular store at each
// of the others, and at any moment a tenth of those lose much of their time. journal/doing-less-when-behind.md has the figures.

var (
	spellSeeds = flag.Uint64("spell-seeds", 0, "how many seeds of each drill of slow spells to play, from -first")
	spellsBusy = flag.Float64("spell-busy", 0.25, "the share of its processor that a store needs in those, with every site up")
)

// spellDrill is one form of the drill.
type spellDrill struct {
	stores   int     // at each site
	channels int     // of each store; they stand for enough real ones to keep it so busy
	busy     float64 // the share of a store's processor that they take while all is well
	away     bool    // the first site is cut off
	slow     int     // how many stores are in a spell at once
	stalls   []stallRange
	mends    bool
	lasts    time.Duration
	settings []setting
}

// stallRange is how long the stalls of one spell are.
type stallRange struct{ shortest, longest time.Duration }

var shortStalls, longStalls = stallRange{2 * ms, 40 * ms}, stallRange{50 * ms, 500 * ms}

func hardDrill() spellDrill {
	return spellDrill{stores: 5, channels: 12, busy: *spellsBusy, away: true, slow: 1, stalls: []stallRange{shortStalls, longStalls}, lasts: 100 * time.Second}
}

// spellFigures is what some runs of a drill have measured.
type spellFigures struct {
	lags                                      lags
	late, gaps                                int64
	worked, lasted                            time.Duration
	crossed, messages                         int64 // between sites
	decided, contested, ballots, fetches, own int64 // summed over stores
	moves                                     int
}

func (l lags) quantile(share float64) time.Duration { return l[int(share*float64(len(l)-1))].Round(ms) }

func (f *spellFigures) add(more spellFigures) {
	f.lags = append(f.lags, more.lags...)
	slices.Sort(f.lags)
	f.late, f.gaps, f.worked, f.lasted = f.late+more.late, f.gaps+more.gaps, f.worked+more.worked, f.lasted+more.lasted
	f.crossed, f.messages, f.moves = f.crossed+more.crossed, f.messages+more.messages, f.moves+more.moves
	f.decided, f.contested, f.ballots = f.decided+more.decided, f.contested+more.contested, f.ballots+more.ballots
	f.fetches, f.own = f.fetches+more.fetches, f.own+more.own
}

func (f *spellFigures) String() string {
	l := f.lags
	return fmt.Sprintf("lag %v, p99 %v, p99.9 %v, worst %v; of %d slots %d late, %d gaps; %.2f cores; %.1f MB and %d messages between sites; %d contested, %d ballots, %d fetches, %d own copies; %d moves",
		l.quantile(0.5), l.quantile(0.99), l.quantile(0.999), l.quantile(1), len(l), f.late, f.gaps, f.worked.Seconds()/f.lasted.Seconds(),
		float64(f.crossed)/1e6, f.messages, f.contested, f.ballots, f.fetches, f.own, f.moves)
}

// count adds the run's totals so far to the figures, or with a sign of -1 takes them off.
func (f *spellFigures) count(w *world, sign int64) {
	f.crossed, f.messages = f.crossed+sign*w.crossed, f.messages+sign*w.messages
	f.lasted += time.Duration(sign) * w.now
	for _, s := range w.stores {
		c := s.core.Status(s.instant()).Counters
		f.worked += time.Duration(sign) * s.worked
		f.gaps, f.decided, f.contested = f.gaps+sign*c.Gaps, f.decided+sign*c.Media, f.contested+sign*c.Contested
		f.ballots, f.fetches, f.own = f.ballots+sign*c.Ballots, f.fetches+sign*c.Fetches, f.own+sign*c.Complete
	}
}

// play runs one seed. The spells have dice of their own, so every build meets the same ones.
func (d spellDrill) play(seed uint64) (f spellFigures, violation *Violation) {
	r := play(seed, traceOf(seed), func(w *world) {
		d.build(w)
		var m *menders
		if d.mends {
			m = w.startMending()
			w.runFor(settling)
		}
		exposed := w.stores
		if d.away {
			w.harm(0, true, true, 1, cut)
			exposed = slices.DeleteFunc(slices.Clone(exposed), func(s *storeNode) bool { return s.site == 0 })
			w.runFor(settling) // in which the others make up for its copies
		}
		f.count(w, -1)
		spells := spells{world: w, luck: newDice(seed, 85), well: slices.Clone(exposed), stalls: d.stalls, until: w.now + d.lasts}
		for range d.slow {
			spells.begin()
		}
		f.lags = w.lagsIn(d.lasts)
		for limit := w.now + time.Minute; w.trailing() > w.segment() && w.now < limit; {
			f.lags = append(f.lags, w.lagsIn(time.Second)...)
		}
		if stuck := w.trailing(); stuck > w.segment() {
			w.failf("late", "live trails by %v a minute after the last spell", stuck)
		}
		f.count(w, 1)
		slices.Sort(f.lags)
		onTime, _ := slices.BinarySearch(f.lags, outcome.PauseSlots*w.segment())
		if f.late = int64(len(f.lags) - onTime); m != nil {
			f.moves = len(m.made)
		}
	})
	return f, r.Violation
}

func (d spellDrill) build(w *world) {
	addStores := func(_ *world, c *config.Cluster) {
		for i := range c.Sites {
			site := &c.Sites[i]
			for n := 2; n <= d.stores; n++ {
				name := fmt.Sprint(site.Name, n)
				site.Stores = append(site.Stores, config.Store{Name: name, Address: name + ":1", Site: outcome.Site(i)})
			}
		}
	}
	oneTrack := func(_ *world, c *config.Cluster) { // which keeps a run cheap
		for _, ch := range c.Channels {
			ch.Tracks = ch.Tracks[3:4]
		}
	}
	buildChannels(w, d.stores*d.channels, 0, 1, slices.Concat([]setting{addStores, oneTrack, evenlySpread, spreadEpochs}, d.settings)...)
	w.useReferenceDelays()
	w.weight, w.servingCost = 20, copyCost/2
	w.runFor(settling / 2)
	w.fillProcessors(d.busy)
	w.catchUp = time.Hour // lag is judged here
}

// spells keeps stores slow, one after another.
type spells struct {
	*world
	luck   dice
	well   []*storeNode
	stalls []stallRange
	until  time.Duration
}

// begin has one more store lose 30 to 80% of its time for 2 to 60 s, and then another.
func (s *spells) begin() {
	if s.now >= s.until {
		return
	}
	victim, lost, stalls := pick(s.luck, s.well...), 0.3+0.5*s.luck.Float64(), pick(s.luck, s.stalls...)
	lasts := min(time.Duration(float64(2*time.Second)*math.Pow(30, s.luck.Float64())), s.until-s.now)
	s.well = slices.DeleteFunc(s.well, func(other *storeNode) bool { return other == victim })
	s.tracef("%s loses %.0f%% of its time for %v, in stalls of %v", victim.name, 100*lost, lasts, stalls)
	victim.loseTime(lost, stalls, lasts, newDice(s.luck.Uint64(), 0))
	s.after(lasts, func() {
		s.begin()
		s.well = append(s.well, victim)
	})
}

// loseTime takes a share of a process's time away for so long.
func (p *process) loseTime(share float64, stalls stallRange, lasts time.Duration, luck dice) {
	end := p.now + lasts
	var stall func()
	stall = func() {
		if length := luck.between(stalls.shortest, stalls.longest); p.now+length < end {
			p.steal(length)
			p.after(time.Duration(float64(length)/share), stall)
		}
	}
	stall()
}

// playAll adds up some seeds.
func (d spellDrill) playAll(t *testing.T, from, count uint64) *spellFigures {
	var (
		sum  spellFigures
		mu   sync.Mutex
		runs sync.WaitGroup
	)
	for seed := from; seed < from+count; seed++ {
		runs.Go(func() {
			f, violation := d.play(seed)
			mu.Lock()
			defer mu.Unlock()
			if sum.add(f); violation != nil {
				t.Errorf("seed %d: %v", seed, violation)
			}
		})
	}
	runs.Wait()
	return &sum
}

// TestSlowSpells prints the figures of each form. The targets are no bad slot, a p99.9 of 500 ms and a worst lag of 1 s.
func TestSlowSpells(t *testing.T) {
	if *spellSeeds == 0 {
		t.Skip("give -spell-seeds a number")
	}
	for _, form := range []struct {
		name   string
		change func(*spellDrill)
	}{
		{"no spells", func(d *spellDrill) { d.slow = 0 }},
		{"floor", func(d *spellDrill) { d.busy = 0.02 }}, // what the stalls cost stores with next to no work
		{"short stalls", func(d *spellDrill) { d.stalls = []stallRange{shortStalls} }},
		{"long stalls", func(d *spellDrill) { d.stalls = []stallRange{longStalls} }},
		{"both", func(*spellDrill) {}},
		{"mending", func(d *spellDrill) { d.mends = true }},
		{"all sites up", func(d *spellDrill) { d.away = false }},
	} {
		t.Run(strings.ReplaceAll(form.name, " ", "-"), func(t *testing.T) {
			d := hardDrill()
			form.change(&d)
			if f := d.playAll(t, *first, *spellSeeds); len(f.lags) > 0 {
				t.Log(f)
			}
		})
	}
}

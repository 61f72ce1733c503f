package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/status"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/transport/mtls"
)

var drainSeeds = flag.Uint64("drain-seeds", 12, "how many seeds play a history of drains, stops and outages, from -first on; 1 prints every event")

// repairTime is how long two sites have to make up for a third that has been stopped.
const repairTime = 40 * time.Second

// drains is an operator who does whatever the stores' own word and `--can-stop` permit, while no archive records.
type drains struct {
	*world
	stopped map[*storeNode]func() // for the rest of the history
}

// replan commits a change with the former holders that the control log would record.
func (d *drains) replan(change func(*config.Cluster, *config.Channel)) {
	d.spread(edited(d.cluster, func(c *config.Cluster) {
		ch := c.Channels[0]
		change(c, ch)
		ch.Assigned.Former = config.Handover{Old: d.cluster, Next: c, Was: d.cluster.Channels[0], Is: ch, Now: d.began.Add(d.now), Revision: d.cluster.Edition}.Former()
	}))
}

// keepReleasing records what running stores say of themselves.
func (d *drains) keepReleasing() {
	d.after(time.Second, d.keepReleasing)
	for _, s := range d.running() {
		for _, r := range s.core.Releases() {
			if assigned := d.cluster.Channels[0].Assigned; !assigned.Released(r).Equal(assigned) {
				d.mark("released")
				d.replan(func(_ *config.Cluster, ch *config.Channel) { ch.Assigned = ch.Assigned.Released(r) })
			}
		}
	}
}

func (d *drains) running() []*storeNode {
	return slices.DeleteFunc(slices.Clone(d.stores), func(s *storeNode) bool { return !s.running() })
}

func (d *drains) keeper(site outcome.Site) *storeNode {
	return d.processes[d.cluster.Keeper(site, d.cluster.Channels[0])].node.(*storeNode)
}

func (d *drains) hasEnded() bool { return d.liveSlot(d.channels[0]) > d.channels[0].End }

// drain gives a site's part to another of its stores, at once if its own has died.
func (d *drains) drain(site outcome.Site) {
	from, planned := d.keeper(site), d.cluster.Channels[0]
	others := slices.DeleteFunc(d.running(), func(s *storeNode) bool { return s.site != site || s == from })
	isDown := func(site outcome.Site) bool { return !d.keeper(site).running() }
	if len(others) == 0 || !d.hasEnded() && (isDown((site+1)%outcome.Sites) || isDown((site+2)%outcome.Sites)) {
		return
	}
	to := pick(d.dice, others...)
	next := config.Assignment{Site: site, From: d.soon(), Store: to.name}
	if !from.running() || d.hasEnded() {
		next.From, next.AtOnce = d.began.Add(d.now), !d.hasEnded()
	}
	if !d.hasEnded() && planned.SlotFrom(next.From) >= planned.End {
		return
	}
	d.tracef("DRAIN %s to %s", from.name, to.name)
	d.replan(func(c *config.Cluster, ch *config.Channel) { ch.Assigned = c.WithStore(ch, next) })
	to.awaitMembershipFrom(d.now)
	d.runFor(d.dice.between(config.MinNotice+2*d.segment(), config.StoreChangeSpacing))
}

// retire stops each store for good that `lockstep load` would show with no channel.
func (d *drains) retire() {
	planned := d.cluster.Channels[0]
	for _, s := range d.running() {
		var held holdings.Channel
		for _, other := range d.running() {
			held = append(held, holdings.Store{Name: other.name, Site: other.site, Statement: new(other.core.Holdings(planned.Name, other.instant()))})
		}
		_, isFormer := planned.FormerHolder(s.name)
		hadIt := slices.Contains(d.cluster.Voters(planned), s.name)
		if hadIt && s != d.keeper(s.site) && !isFormer && !held.NeedsStore(s.name, span.Range(planned.First, planned.End)) {
			d.tracef("RETIRE %s", s.name)
			d.mark("retired")
			d.stopped[s] = s.kill()
			d.observe()
			d.demandSites(2, s, "once "+s.name+" has retired")
		}
	}
}

// nodeAnswer answers as a node would. The simulated links carry any rate, so it tries none.
type nodeAnswer struct{ says any }

func (a nodeAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	if a.says == nil {
		return nil, errors.New("connection refused")
	}
	w := httptest.NewRecorder()
	if r.URL.Path == storenode.RehearsalPath {
		a.says = []storenode.Rehearsed{}
	}
	mtls.Reply(w, a.says)
	return w.Result(), nil
}

// canStop asks the logic of `lockstep status --can-stop`, with what the cores say.
func (d *drains) canStop(site outcome.Site) bool {
	says, name := map[string]any{}, d.cluster.Channels[0].Name
	for _, s := range d.running() {
		said := storenode.Status{Status: s.core.Status(s.instant())}
		said.Holdings = map[string]holdings.Statement{name: s.core.Holdings(name, s.instant())}
		says[s.name] = said
	}
	for _, p := range d.packagers {
		if p.running() {
			says[p.name] = packagernode.Status{Status: p.core.Status(p.instant())}
		}
	}
	client := status.Client{Cluster: d.cluster, HTTP: func(node string) *http.Client { return &http.Client{Transport: nodeAnswer{says[node]}} }}
	err := client.AwaitStoppable(context.Background(), d.cluster.Sites[site].Name, 0, func() *config.Cluster { return d.cluster })
	d.tracef("CAN-STOP site %d: %v", site, err)
	return err == nil
}

// demandSites needs each published segment at so many sites, on stores that run. Given a store, it asks that only of those which that has.
func (d *drains) demandSites(least int, of *storeNode, when string) {
	ch := d.channels[0]
	for track, fates := range ch.fates {
		for _, s := range fates.Within(d.archivedBelow(ch), d.liveSlot(ch)) {
			if of != nil && !slices.ContainsFunc(s.Val.copies, func(c *heldCopy) bool { return c.at == of && c.Value == s.Val.value.Value }) {
				continue
			}
			inReach := s.Val
			inReach.copies = slices.DeleteFunc(slices.Clone(inReach.copies), func(c *heldCopy) bool { return !c.at.running() })
			if sites := inReach.intactAt(false); inReach.announced && !inReach.value.IsGap() && (sites == 0 || least > 1 && !several(sites)) {
				d.failf("too few copies", "%s, %d/%d is at sites %03b", when, track, s.From, sites)
			}
		}
	}
}

// stopSite stops a site if it may be, and demands that the others serve every segment at once, and soon hold it twice.
func (d *drains) stopSite(site outcome.Site) {
	if !d.canStop(site) {
		d.mark("stop refused")
		return
	}
	d.mark("stop allowed")
	restart := each(d.processesAt(int(site)), (*process).kill)
	d.observe()
	d.demandSites(1, nil, fmt.Sprint("as site ", site, " stops"))
	d.runFor(repairTime)
	d.demandSites(2, nil, fmt.Sprint("without site ", site))
	d.during(0, restart)
	d.runFor(d.dice.between(0, 15*time.Second))
}

// loseStore has a site's store die for good, if no more than that could be asked of the others.
func (d *drains) loseStore(site outcome.Site) {
	if s := d.keeper(site); s.running() && d.canStop(site) {
		d.tracef("LOSE %s", s.name)
		d.stopped[s] = s.kill()
		d.observe()
		d.demandSites(1, nil, "as "+s.name+" dies")
		d.during(repairTime, nothing)
		d.demandSites(2, nil, "without "+s.name)
	}
}

// outage takes every store away, while only one site's encoder gets some slots whole. That site's store may never come back,
// and is then replaced.
func (d *drains) outage(site outcome.Site) {
	hasSpare := slices.ContainsFunc(d.running(), func(s *storeNode) bool { return s.site == site && s != d.keeper(site) })
	if !d.keeper(site).running() || !d.canStop(site) {
		return
	}
	d.tracef("OUTAGE")
	var restarts []func()
	for _, s := range d.running() {
		if s == d.keeper(site) && hasSpare && d.dice.chance(0.6) {
			d.mark("store lost in an outage")
			d.stopped[s] = s.kill()
		} else {
			restarts = append(restarts, s.kill())
		}
	}
	d.during(10*time.Second, d.dropOuts((site+1)%outcome.Sites, (site+2)%outcome.Sites))
	madeBelow := d.liveSlot(d.channels[0])
	pastLiveWindow := d.segment() * time.Duration(d.cluster.Window+2*outcome.PauseSlots)
	d.during(pastLiveWindow+d.dice.between(0, 10*time.Second), together(restarts...))
	d.runFor(d.dice.between(grace, 15*time.Second))
	if d.keeper(site).running() {
		return
	}
	d.drain(site)
	d.runFor(repairTime)
	if open := d.channels[0].undecided(d.channels[0].First, madeBelow); open != "" && !d.hasEnded() {
		d.failf("not handed over", "%s, though the encoder has it and its store is replaced", open)
	}
}

func (d *drains) play() {
	defer each(d.regions, func(r *region) func() { return add(&r.outages, 1) })()
	defer d.demandMedia()()
	d.keepReleasing()
	const steps = 12
	endsAt := d.dice.IntN(steps + steps/2)
	for step := range steps {
		if step == endsAt {
			d.replan(func(c *config.Cluster, _ *config.Channel) { d.endSoon(c) })
			d.runFor(config.MinNotice + 2*grace + 4*d.segment())
		}
		pick(d.dice, d.drain, d.drain, d.drain, d.drain, d.stopSite, d.stopSite, d.loseStore, d.outage)(d.anySite())
		d.retire()
	}
	for site := range outcome.Site(outcome.Sites) {
		d.stopSite(site)
	}
	for _, s := range d.stores {
		if restart := d.stopped[s]; restart != nil {
			restart()
		}
	}
}

func runDrains(seed uint64, trace io.Writer) Result {
	oneChannel := func(_ *world, c *config.Cluster) { c.Channels = c.Channels[:1] }
	return play(seed, trace, func(w *world) {
		w.perform(scene{"drains, stops and outages", []setting{dutiful, spareGroups, oneChannel}, func(w *world) {
			(&drains{w, map[*storeNode]func(){}}).play()
		}}, w.drawCluster())
	})
}

func TestNoDrainOrStopThatIsPermittedLosesASlotOrLeavesOneCopy(t *testing.T) {
	var mu sync.Mutex
	marks := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := *first; seed < *first+*drainSeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				var trace io.Writer
				if *drainSeeds == 1 {
					trace = os.Stdout
				}
				r := runDrains(seed, trace)
				if r.Violation != nil {
					t.Error(r.Violation)
				}
				mu.Lock()
				defer mu.Unlock()
				for _, what := range []string{"released", "retired", "stop allowed", "stop refused", "store lost in an outage"} {
					marks[what] += r.Marks[what]
				}
			})
		}
	})
	t.Log(marks)
	for what, count := range marks {
		if count < int(*drainSeeds)/6 {
			t.Errorf("%q happened only %d times", what, count)
		}
	}
}

package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
)

// maxClockError and maxJump together stay within the allowed skew between a host and the source.
const maxClockError, maxJump = 60 * time.Second, 40 * time.Second

// fault is one kind of trouble. begin returns how to end it, or nil if it cannot happen just now.
type fault struct {
	name  string
	local bool // it harms only the site that it is given
	begin func(w *world, site outcome.Site) (undo func())
}

type activeFault struct {
	fault
	site outcome.Site
	undo func()
}

var faults = slices.Concat(processFaults, networkFaults, diskFaultKinds, clockFaults, inputFaults, operatorFaults)

// disturb starts faults for a while, at one site only if one is given.
func (w *world) disturb(menu []fault, d time.Duration, only *outcome.Site) {
	gap := pick(w.dice, time.Second, 3*time.Second, 8*time.Second)
	for end := w.now + d; w.now < end; w.runFor(min(w.dice.between(0, gap), end-w.now)) {
		f := &activeFault{fault: pick(w.dice, menu...), site: w.anySite()}
		if w.dice.chance(0.3) {
			f.site = w.unlucky
		}
		if only != nil {
			if f.site = *only; !f.local {
				continue
			}
		}
		if w.dice.chance(w.cunning) {
			w.awaitMoment(f.site, pick(w.dice, moments...))
		}
		if f.undo = f.begin(w, f.site); f.undo == nil {
			continue
		}
		w.tracef("FAULT %s, site %d", f.name, f.site)
		w.mark("fault: " + f.name)
		w.observe()
		w.faults = append(w.faults, f)
		lasts := w.dice.between(0, pick(w.dice, 300*ms, 2*time.Second, 6*time.Second, 30*time.Second))
		w.after(lasts, func() { w.heal(func(other *activeFault) bool { return other == f }) })
	}
}

func (w *world) heal(which func(*activeFault) bool) {
	for _, f := range slices.Clone(w.faults) {
		if which(f) {
			w.tracef("HEALED %s, site %d", f.name, f.site)
			w.faults = slices.DeleteFunc(w.faults, func(other *activeFault) bool { return other == f })
			f.undo()
		}
	}
	w.observe()
}

func nothing() {}

// add raises a count or a sum until the fault ends.
func add[T int | time.Duration](to *T, amount T) (undo func()) {
	*to += amount
	return func() { *to -= amount }
}

func together(undos ...func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func each[T any](all []T, begin func(T) func()) func() {
	var undos []func()
	for _, one := range all {
		undos = append(undos, begin(one))
	}
	return together(undos...)
}

func (w *world) processesAt(place int) []*process {
	return slices.DeleteFunc(w.everyProcess(), func(p *process) bool { return p.place != place })
}

func (w *world) storeAt(site outcome.Site) *storeNode {
	ch := pick(w.dice, w.channels...)
	return w.voter(ch, site, w.liveSlot(ch))
}

func (w *world) anyPackager() *packagerNode { return pick(w.dice, w.packagers...) }

// cutPower is a kill that also takes what was not synced.
func (p *process) cutPower() (undo func()) {
	undo = p.kill()
	if s, ok := p.node.(*storeNode); ok {
		var torn bool
		if s.votes, torn = s.votes.afterPowerCut(s.dice); torn {
			s.mark("torn write")
		}
	}
	return undo
}

const dayOfOutage = "a day's outage"

var processFaults = []fault{
	{"kill a store", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).kill() }},
	{"restart a store", true, func(w *world, site outcome.Site) func() {
		w.storeAt(site).kill()()
		return nothing
	}},
	{"kill an encoder", true, func(w *world, site outcome.Site) func() { return w.sites[site].encoder.kill() }},
	{"kill a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).kill) }},
	{"kill a packager", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().kill() }},
	{"kill a region, with its disks", false, func(w *world, _ outcome.Site) func() {
		return each(w.processesAt(w.anyPackager().place), func(p *process) func() {
			p.node.(*packagerNode).witnesses = nil
			return p.kill()
		})
	}},
	{"pause a store", true, func(w *world, site outcome.Site) func() { return w.storeAt(site).pause() }},
	{"pause an encoder", true, func(w *world, site outcome.Site) func() { return w.sites[site].encoder.pause() }},
	{"pause a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).pause) }},
	{"pause a packager", false, func(w *world, _ outcome.Site) func() { return w.anyPackager().pause() }},
	{"pause everything", false, func(w *world, _ outcome.Site) func() { return each(w.everyProcess(), (*process).pause) }},
	{"power cut at a site", true, func(w *world, site outcome.Site) func() { return each(w.processesAt(int(site)), (*process).cutPower) }},
	{"power cut in mid-write", true, func(w *world, site outcome.Site) func() {
		s := w.storeAt(site)
		s.writing = false
		w.runUntil(2*time.Second, &s.writing)
		return s.cutPower()
	}},
	{"power cut at two sites", false, func(w *world, site outcome.Site) func() {
		return each(append(w.processesAt(int(site)), w.processesAt(int(site+1)%outcome.Sites)...), (*process).cutPower)
	}},
	{"power cut everywhere", false, func(w *world, _ outcome.Site) func() { return each(w.everyProcess(), (*process).cutPower) }},
	{dayOfOutage, false, func(w *world, _ outcome.Site) func() {
		undo := each(w.everyProcess(), (*process).cutPower)
		w.skip(24 * time.Hour)
		return undo
	}},
	{"archive down", false, func(w *world, _ outcome.Site) func() { return add(&w.anyPackager().region.outages, 1) }},
}

// skip lets time pass at once, while no node runs. The source keeps true time meanwhile.
func (w *world) skip(d time.Duration) {
	w.began = w.began.Add(d)
	for _, ch := range w.channels {
		ch.lead += d
	}
	w.source.highest -= d
	w.source.steady.on, w.source.flawless.on = false, false
}

// harm does something to the ways between a place and some others, in one direction or both.
func (w *world) harm(place int, out, in bool, share float64, do func(*route) func()) func() {
	var routes []*route
	for other := range w.net {
		if other == place || !w.dice.chance(share) {
			continue
		}
		w.tracef("between places %d and %d: out %t, in %t", place, other, out, in)
		if out {
			routes = append(routes, &w.net[place][other])
		}
		if in {
			routes = append(routes, &w.net[other][place])
		}
	}
	return each(routes, do)
}

func cut(r *route) func() { return add(&r.cuts, 1) }

func (w *world) splitOthers(site outcome.Site) (undo func()) {
	a, b := (site+1)%outcome.Sites, (site+2)%outcome.Sites
	return together(cut(&w.net[a][b]), cut(&w.net[b][a]))
}

func (w *world) degrade(r *route) func() {
	return together(add(&r.slower, pick(w.dice, 0, 100*ms, time.Second, 4*time.Second)), add(&r.loss, pick(w.dice, 0, 5, 30, 70)), add(&r.repeat, 10))
}

var networkFaults = []fault{
	{"cut off a site", true, func(w *world, site outcome.Site) func() { return w.harm(int(site), true, true, 1, cut) }},
	{"partial partition", true, func(w *world, site outcome.Site) func() { return w.harm(int(site), true, true, 0.5, cut) }},
	{"split two other sites", false, (*world).splitOthers},
	{"one-way partition", true, func(w *world, site outcome.Site) func() {
		out := w.dice.chance(0.5)
		return w.harm(int(site), out, !out, pick(w.dice, 0.5, 1), cut)
	}},
	{"flapping links", true, func(w *world, site outcome.Site) func() {
		period, ended := pick(w.dice, 200*ms, time.Second, 3*time.Second), false
		return together(func() { ended = true }, w.harm(int(site), true, true, pick(w.dice, 0.5, 1), func(r *route) func() {
			var flap func()
			var down int
			flap = func() {
				if !ended {
					r.cuts, down = r.cuts+1-2*down, 1-down
					w.after(w.dice.between(0, period), flap)
				}
			}
			flap()
			return together(add(&r.repeat, 1), func() { r.cuts -= down })
		}))
	}},
	{"slow and lossy links", true, func(w *world, site outcome.Site) func() {
		return w.harm(int(site), true, w.dice.chance(0.7), pick(w.dice, 0.5, 1), w.degrade)
	}},
	{"cut an encoder from its store", true, func(w *world, site outcome.Site) func() { return cut(&w.net[site][site]) }},
	{"cut off a region", false, func(w *world, _ outcome.Site) func() {
		return w.harm(w.anyPackager().place, w.dice.chance(0.8), w.dice.chance(0.8), pick(w.dice, 0.6, 1), cut)
	}},
	{"slow and lossy region", false, func(w *world, _ outcome.Site) func() { return w.harm(w.anyPackager().place, true, true, 1, w.degrade) }},
}

// destroying returns a fault that loses data. Two copies survive that only at one site at a time.
func destroying(name string, begin func(s *storeNode) func()) fault {
	return fault{name, true, func(w *world, site outcome.Site) func() {
		if site != w.unlucky {
			return nil
		}
		return begin(w.storeAt(site))
	}}
}

var diskFaultKinds = []fault{
	{"slow disk", true, func(w *world, site outcome.Site) func() {
		d, slower := &w.storeAt(site).disk, pick(w.dice, 300*ms, 2*time.Second, 6*time.Second)
		return together(add(&d.slowVotes, pick(w.dice, 0, slower)), add(&d.slowMedia, pick(w.dice, 0, slower, slower)))
	}},
	{"failing disk", true, func(w *world, site outcome.Site) func() {
		d := &w.storeAt(site).disk
		return add(pick(w.dice, &d.votesFail, &d.mediaFails), 1)
	}},
	{"full disk", true, func(w *world, site outcome.Site) func() {
		d := &w.storeAt(site).disk
		return together(add(&d.full, 1), add(&d.fullForFetchings, w.dice.IntN(2)))
	}},
	{"every disk full", false, func(w *world, _ outcome.Site) func() {
		return each(w.stores, func(s *storeNode) func() { return add(&s.disk.full, 1) })
	}},
	destroying("empty disk", func(s *storeNode) func() {
		defer s.wipe()
		return s.kill()
	}),
	{"empty disk at the only site that both others hear", false, func(w *world, _ outcome.Site) func() {
		undo := w.splitOthers(w.unlucky)
		w.observe()
		w.runFor(w.segment())
		w.awaitMoment(w.unlucky, isOutcome)
		s := w.storeAt(w.unlucky)
		s.kill()()
		s.wipe()
		w.runFor(w.grace())
		return undo
	}},
	destroying("old disk", func(s *storeNode) func() {
		b := s.backUp()
		s.runFor(s.dice.skewed(0, 8*time.Second))
		defer s.restore(b)
		return s.kill()
	}),
	destroying("corrupt votes log", func(s *storeNode) func() {
		undo := s.cutPower()
		s.lose(s.stamp.Position + 1000)
		s.amnesia = true
		s.votes.corrupt(s.dice)
		return undo
	}),
	destroying("corrupt media", func(s *storeNode) func() {
		s.unseatFrom(s.now)
		for _, c := range s.media.copies {
			if c.intact() && s.dice.chance(0.5) {
				c.ruined = true
			}
		}
		return nothing
	}),
}

// setClock steps a host's wall clock, and steps it back when the fault ends.
func (p *process) setClock(by time.Duration) (undo func()) {
	step := func(by time.Duration) {
		p.tracef("%s's clock steps by %v", p.name, by)
		p.wallError += by
		if s, ok := p.node.(*storeNode); ok {
			s.misled = true
		}
	}
	step(by)
	return func() { step(-by) }
}

var clockFaults = []fault{
	{"wrong clock", true, func(w *world, site outcome.Site) func() {
		p, limit := pick(w.dice, w.processesAt(int(site))...), pick(w.dice, 3*time.Second, maxClockError)
		if p.wallError != 0 {
			return nil
		}
		return p.setClock(w.dice.between(-limit, limit))
	}},
	{"restart with a wrong clock", true, func(w *world, site outcome.Site) func() {
		p, limit := pick(w.dice, w.processesAt(int(site))...), maxClockError
		if site == w.unlucky {
			limit = pick(w.dice, limit, 20*time.Hour)
		}
		if p.wallError != 0 {
			return nil
		}
		p.kill()()
		return p.setClock(w.dice.between(-limit, limit))
	}},
	{"wrong clock at a packager", false, func(w *world, _ outcome.Site) func() {
		return w.anyPackager().setClock(w.dice.between(-maxClockError, maxClockError))
	}},
	{"source jumps", false, func(w *world, _ outcome.Site) func() {
		limit := pick(w.dice, time.Second, 6*time.Second, maxJump)
		src, by := &w.source, w.dice.between(-limit/2, limit)
		if (src.shift + by).Abs() > maxJump {
			return nil
		}
		w.tracef("the source jumps by %v", by)
		src.highest = max(src.highest, w.sourceTime())
		src.shift += by
		src.steady.on, src.flawless.on = false, false
		for _, s := range w.stores {
			s.misled = true
		}
		return nothing
	}},
	{"source silent", false, func(w *world, _ outcome.Site) func() { return add(&w.source.silent, 1) }},
	{"wild timestamp", false, func(w *world, _ outcome.Site) func() {
		ch := pick(w.dice, w.channels...)
		off := pick[time.Duration](w.dice, -1, 1) * w.dice.between(3*ch.Duration(), pick(w.dice, 2*time.Minute, 13*time.Hour))
		// Should it ever come to be believed, it is the right frame for its time.
		w.send(ch.frame(0, ch.streams[0].Grid.NearestFrame(max(w.live(ch)+off, 0))))
		return nothing
	}},
}

// onInputs returns a fault of the input at one site, and the same at two or all.
func onInputs(name string, do func(dice, *input) func()) []fault {
	return []fault{
		{name, true, func(w *world, site outcome.Site) func() { return do(w.dice, &w.sites[site].input) }},
		{name + " at two sites or all", false, func(w *world, site outcome.Site) func() {
			hit := []*site_{w.sites[site], w.sites[(site+1)%outcome.Sites], w.sites[(site+2)%outcome.Sites]}
			return each(hit[:pick(w.dice, 2, 3)], func(s *site_) func() { return do(w.dice, &s.input) })
		}},
	}
}

type site_ = site

var inputFaults = slices.Concat(
	onInputs("input lost", func(_ dice, in *input) func() { return together(add(&in.dropped[0], 1), add(&in.dropped[1], 1)) }),
	onInputs("one stream lost", func(d dice, in *input) func() { return add(&in.dropped[d.IntN(2)], 1) }),
	onInputs("frames lost, reordered and doubled", func(d dice, in *input) func() {
		return together(add(&in.loss, pick(d, 0, 2, 5)), add(&in.jitter, pick(d, 0, 400*ms)), add(&in.double, pick(d, 0, 30)))
	}),
	onInputs("input late", func(d dice, in *input) func() {
		if in.late != 0 {
			return nothing
		}
		return add(&in.late, pick(d, 300*ms, time.Second, 4*time.Second))
	}),
)

// soon is a time at which a change of the cluster file may take effect.
func (w *world) soon() time.Time {
	return w.began.Add(w.now + max(w.source.shift, w.source.highest-w.now, 0) + config.MinNotice + w.dice.between(2*time.Second, 5*time.Second))
}

// changing returns the fault of an operator who edits the file.
func changing(name string, change func(w *world, c *config.Cluster, site outcome.Site)) fault {
	return fault{name, false, func(w *world, site outcome.Site) func() {
		if !w.publishFile(edited(w.cluster, func(c *config.Cluster) { change(w, c, site) })) {
			return nil
		}
		return nothing
	}}
}

var operatorFaults = []fault{
	{"wrong epoch at a site", true, func(w *world, site outcome.Site) func() {
		hosts := w.processesAt(int(site))
		if site != w.unlucky || hosts[0].wrongFile != nil {
			return nil
		}
		restart := func(wrong func(*config.Cluster)) {
			for _, p := range hosts {
				p.kill()()
				p.wrongFile = wrong
				if s, ok := p.node.(*storeNode); ok {
					s.unseatFrom(w.now) // a store that had decided nothing starts the channel afresh
				}
			}
		}
		restart(func(c *config.Cluster) { c.Channels[0].Epoch = c.Channels[0].Epoch.Add(time.Second) })
		return func() { restart(nil) }
	}},
	{"encoder with other settings", true, func(w *world, site outcome.Site) func() {
		e := w.sites[site].encoder
		if e.retuned {
			return nil
		}
		e.kill()()
		e.retuned = true
		return func() { e.kill()(); e.retuned = false }
	}},
	{"host misses a new file", true, func(w *world, site outcome.Site) func() {
		p := pick(w.dice, w.processesAt(int(site))...)
		return together(add(&p.staleFile, 1), p.refreshFile)
	}},
	{"move to another store", false, (*world).moveStore},
	changing("drain a site", func(w *world, c *config.Cluster, site outcome.Site) { c.Sites[site].DrainFrom = w.soon() }),
	{"add a channel", false, func(w *world, _ outcome.Site) func() {
		ch := w.drawChannel(len(w.channels), w.channels[0].Segment, w.soon())
		if len(w.channels) > 1 || !w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels = append(c.Channels, ch) })) {
			return nil
		}
		w.addChannel(ch)
		for _, s := range w.stores {
			s.misled = s.misled || s.wallError != 0 || w.source.shift != 0
			if s.era > 0 {
				s.unseatFrom(w.now) // it cannot know that it never voted on the channel
			}
		}
		return nothing
	}},
	// These two bind every host, so an operator first sees that each can take the file.
	{"end a channel", false, whenAllReachable(changing("", func(w *world, c *config.Cluster, _ outcome.Site) {
		ch := c.Channels[0]
		ch.End = min(ch.End, max(ch.SlotFrom(w.soon()), ch.First+1))
	}))},
	{"distrust a site", false, whenAllReachable(changing("", func(w *world, c *config.Cluster, site outcome.Site) {
		ch := c.Channels[0]
		from := ch.SlotFrom(w.soon())
		ch.Distrust = append(ch.Distrust, config.Distrust{Site: site, From: from, To: from + 5})
	}))},
}

func whenAllReachable(f fault) func(*world, outcome.Site) func() {
	return func(w *world, site outcome.Site) func() {
		if slices.ContainsFunc(w.stores, func(s *storeNode) bool { return s.staleFile > 0 || s.misled }) {
			return nil
		}
		undo := f.begin(w, site)
		w.runFor(time.Second)
		return undo
	}
}

// moveStore adds a store to a site, and may retire the others, once in a run.
func (w *world) moveStore(site outcome.Site) (undo func()) {
	if slices.ContainsFunc(w.cluster.Stores(), func(s config.Store) bool { return !s.From.IsZero() }) {
		return nil
	}
	at := w.soon()
	added := config.Store{Name: fmt.Sprint(w.cluster.Sites[site].Name, "9"), Site: site, From: at}
	next := edited(w.cluster, func(c *config.Cluster) {
		stores := c.Sites[site].Stores
		if w.dice.chance(0.7) {
			for i := range stores {
				stores[i].Until = at
			}
		}
		c.Sites[site].Stores = append(stores, added)
	})
	if !w.publishFile(next) {
		return nil
	}
	w.newStore(added).unseatFrom(w.now)
	return nothing
}

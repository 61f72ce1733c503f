package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// setting changes a cluster before it is built.
type setting func(*world, *config.Cluster)

// scene is a fixed story, told on a random cluster with nothing else wrong. It can demand more than
// the checks that hold under any mix of faults. Each is a way in which media was once lost.
type scene struct {
	name    string
	prepare []setting
	play    func(w *world)
}

var scenes = slices.Concat(timingScenes, loadScenes, sickScenes, ruleScenes, stageScenes, diskScenes, planScenes, archiveScenes, moveScenes)

func allScenes() []scene { return slices.Concat(scenes, controlScenes) }

var timingScenes = []scene{
	{"stores lose their processors", []setting{dutiful}, func(w *world) {
		defer w.demandMedia()()
		w.during(w.dice.between(10*time.Second, 14*time.Second), w.stopStores())
	}},
	{"stores come back with little to spare", []setting{crowd, dutiful}, func(w *world) {
		w.fillProcessors(0.6)
		defer w.demandMedia()()
		w.during(25*time.Second, w.stopStores())
	}},
	// The same at half that load, with no demand but that of coming back within a minute, and for good.
	{"stores catch up with more to spare", []setting{crowd, dutiful}, func(w *world) {
		w.fillProcessors(0.3)
		w.catchUp = time.Minute - grace
		defer w.demandMedia()()
		w.during(25*time.Second, w.stopStores())
		w.runFor(time.Minute + grace)
	}},
	{"every store is down for a minute", []setting{dutiful}, func(w *world) {
		defer w.demandMedia()()
		w.during(pick(w.dice, 25*time.Second, time.Minute, 100*time.Second), each(w.stores, (*storeNode).kill))
	}},
	{"a store that keeps restarting has the only copies", []setting{twoSeconds, dutiful}, func(w *world) {
		defer w.demandMedia()()
		site := w.anySite()
		s := w.storeAt(site)
		defer w.dropOuts((site+1)%outcome.Sites, (site+2)%outcome.Sites)()
		for range 6 {
			w.during(time.Second, s.kill())
			w.runFor(1800 * ms)
		}
	}},
	{"stores restart in quick turns", []setting{twoSeconds, dutiful}, func(w *world) {
		defer w.dropOuts(0, 1, 2)()
		w.onTime = true
		for _, s := range slices.Concat(w.stores, w.stores) {
			w.during(time.Second, s.kill())
			w.runFor(500 * ms)
		}
		w.runFor(grace)
		w.onTime = false
	}},
	{"the only holder is away as the others return", nil, func(w *world) {
		site := w.anySite()
		others := each(slices.Concat(w.processesAt(int(site+1)%outcome.Sites), w.processesAt(int(site+2)%outcome.Sites)), (*process).kill)
		w.observe()
		w.runFor(w.segment() * time.Duration(w.cluster.Window+12))
		holder := each(w.processesAt(int(site)), (*process).kill)
		others()
		w.during(pick(w.dice, 15*time.Second, 40*time.Second), holder)
	}},
	{"a crowd of whole segments, with video behind audio", []setting{twoSeconds, crowd, wholeAndSkewed}, func(w *world) {
		defer w.dropOuts(0, 1, 2)()
		w.runFor(15 * time.Second)
	}},
	{"a site is lost under load", []setting{crowd}, func(w *world) {
		defer w.demandMedia()()
		w.during(w.dice.between(5*time.Second, 30*time.Second), each(w.processesAt(int(w.anySite())), (*process).kill))
	}},
	{"a site returns empty-handed under load", []setting{crowd}, (*world).returnEmptyHanded},
	{"a site returns empty-handed, and only links are short", []setting{crowd}, func(w *world) {
		w.weight = 1
		w.returnEmptyHanded()
	}},
}

// returnEmptyHanded takes two sites away with their encoders. The first that is back must fetch a whole window.
func (w *world) returnEmptyHanded() {
	site := w.anySite()
	gone := each(w.processesAt(int(site)), (*process).kill)
	w.during(w.dice.between(20*time.Second, 50*time.Second), each(w.processesAt(int(site+1)%outcome.Sites), (*process).kill))
	w.during(2*grace+w.catchUp, gone)
}

// sceneEvery is how many seeds apart scenes are played. They take turns, so that a short sample has each.
const sceneEvery = 14

func (w *world) drawScene() (s scene, ok bool) {
	for _, s := range allScenes() {
		if s.name == focus {
			return s, true
		}
	}
	if focus == "control" || focus == "" && w.seed < PartSeeds && w.seed%controlSceneEvery == controlSceneEvery-1 {
		return controlScenes[(w.seed/controlSceneEvery+w.seed%controlSceneEvery)%uint64(len(controlScenes))], true
	}
	s = scenes[w.seed/sceneEvery%uint64(len(scenes))]
	return s, w.seed%sceneEvery == 0 && focus == ""
}

// perform plays a scene from a healthy start to a full recovery.
func (w *world) perform(s scene, c *config.Cluster) {
	for _, set := range s.prepare {
		set(w, c)
	}
	w.build(c)
	w.runFor(grace + 3*w.segment() + w.dice.between(0, w.segment()))
	w.tracef("SCENE %s", s.name)
	w.mark("scene: " + s.name)
	w.afterScene = nothing
	s.play(w)
	w.afterScene()
	w.awaitRecovery()
}

// during lets a fault that has just begun last for d.
func (w *world) during(d time.Duration, undo func()) {
	w.observe()
	w.runFor(d)
	undo()
	w.observe()
}

// demandMedia forbids any gap from the slot that is being made on.
func (w *world) demandMedia() (end func()) {
	for _, ch := range w.channels {
		ch.sacred = [2]int64{w.liveSlot(ch), config.Forever}
	}
	return func() {
		for _, ch := range w.channels {
			ch.sacred[1] = w.liveSlot(ch) + 1
		}
	}
}

// stopStores takes the processors of every store, wholly or nearly.
func (w *world) stopStores() (undo func()) {
	return faultNamed(pick(w.dice, "pause every store", "starve every store")).begin(w, 0)
}

// dropOuts loses 300 ms of the first channel's input at some sites, in every other slot.
func (w *world) dropOuts(sites ...outcome.Site) (end func()) {
	ch, ended := w.channels[0], false
	var again func()
	again = func() {
		w.after(ch.Segment.Times(w.liveSlot(ch)+2)+w.segment()/4-w.live(ch), func() {
			if !ended {
				w.after(300*ms, each(sites, func(s outcome.Site) func() { return add(&w.sites[s].input.dropsFirst, 1) }))
				w.observe()
				again()
			}
		})
	}
	again()
	return func() { ended = true }
}

// fillProcessors slows the stores until the busiest is that busy with its steady work.
func (w *world) fillProcessors(share float64) {
	for _, s := range w.stores {
		s.worked = 0
	}
	w.runFor(2 * w.segment())
	var most time.Duration
	for _, s := range w.stores {
		most = max(most, s.worked)
	}
	w.weight = time.Duration(float64(w.weight) * share * float64(2*w.segment()) / float64(most))
	w.catchUp = w.timeForWindow(w.cluster, share)
}

func crowd(w *world, c *config.Cluster) {
	for want := 8 + w.dice.IntN(8); len(c.Channels) < want; {
		c.Channels = append(c.Channels, w.drawChannel(len(c.Channels), c.Channels[0].Segment, w.began))
	}
}

// twoSeconds gives a cluster the usual segments, for a story whose times are fixed.
func twoSeconds(w *world, c *config.Cluster) {
	for i := range c.Channels {
		c.Channels[i] = w.drawChannel(i, ratio(2, 1), w.began)
	}
	c.Retention = max(c.Retention, 4*time.Second*time.Duration(c.Window))
}

func isScene(name string) bool {
	return slices.ContainsFunc(allScenes(), func(s scene) bool { return s.name == name })
}

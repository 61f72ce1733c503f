package anchorsim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// A scene is something that happens to the feeds while one site has a fault. It returns how many segments may be lost.
type scene struct {
	name        string
	needsBackup bool
	play        func(w *world, faulty *site) (mayLose int)
}

var scenes = []scene{
	{"the timestamps jump", false, func(w *world, _ *site) int {
		w.jump(anchor.Primary)
		return 2
	}},
	{"the head end restarts", false, func(w *world, _ *site) int {
		w.jump(anchor.Primary)
		return w.silence(w.between(0, 6*second))
	}},
	{"the feed drops out", false, func(w *world, _ *site) int { return w.silence(w.between(0, 20*second)) }},
	{"the source stalls", false, func(w *world, _ *site) int {
		stall := w.between(3*second, 6*second) // its first pictures pass for late ones, which must be nearTrueTime
		w.headEnds[anchor.Primary].shift -= timeline.PTSOf(stall)
		return w.silence(stall) + 1 // it takes a second to tell that from a network that is catching up
	}},
	{"the backup's timestamps jump", true, func(w *world, _ *site) int {
		w.jump(anchor.Backup)
		return 0
	}},
	{"a site is fed another programme", false, foreignProgramme},
	{"only one site is fed, and the timestamps jump", false, func(w *world, faulty *site) int {
		unfed := []*path{&faulty.paths[anchor.Primary], &w.sites[(faulty.index+1)%3].paths[anchor.Primary]}
		unfed[0].cut, unfed[1].cut = true, true
		w.run(2 * second)
		w.jump(anchor.Primary)
		w.run(8 * second)
		unfed[0].cut, unfed[1].cut = false, false
		return 2
	}},
	{"the primary dies", true, func(w *world, _ *site) int {
		w.silence(w.between(5*second, 30*second))
		return 2
	}},
	{"the primary comes and goes", true, func(w *world, faulty *site) int {
		witness, since := w.sites[(faulty.index+2)%3].encoder.follower, w.newest+1
		for range 4 {
			w.silence(w.between(5*second, 8*second))
			w.run(w.between(second, 10*second))
		}
		switches := slices.DeleteFunc(slices.Clone(witness.Switches()), func(s anchor.Switch) bool { return s.From < since })
		w.expect(len(switches) == 1, "the input changed so: %v", switches)
		return 2
	}},
	{"an operator pins the backup", true, func(w *world, faulty *site) int {
		w.edit(func(_ *config.Cluster, f *config.Feed) { f.Use = config.UseBackup })
		for range 3 {
			w.run(12 * second)
			status := w.sites[(faulty.index+2)%3].voter().status()
			w.expect(status.Active == "backup" && status.Pinned == "backup", "status says %+v", status)
		}
		w.edit(func(_ *config.Cluster, f *config.Feed) { f.Use = "" })
		return 0
	}},
}

// jump moves a head end's timestamps either way, by seconds or hours.
func (w *world) jump(input anchor.Input) {
	by := w.between(1200*ms, pick(w, 2*second, 5*second, 30*second, 13*time.Hour)) * pick[time.Duration](w, 1, -1)
	w.tracef("the %s jumps by %v", input, by)
	w.headEnds[input].shift += timeline.PTSOf(by)
}

// silence stops the primary for a time, and returns how many segments that may cost.
func (w *world) silence(d time.Duration) (mayLose int) {
	w.tracef("the primary is silent for %v", d)
	w.headEnds[anchor.Primary].on = false
	w.run(d)
	w.headEnds[anchor.Primary].on = true
	const untilKeyframe = 1100 * ms
	return 2 + int((d+untilKeyframe)/w.channel.SegmentDuration())
}

// foreignProgramme may also stop the true feed for as long as a head end takes to restart. That must not put the other on air.
func foreignProgramme(w *world, faulty *site) (mayLose int) {
	way := &faulty.paths[anchor.Primary]
	way.foreign = timeline.PTSOf(w.between(20*second, 26*time.Hour))
	w.run(15 * second)
	if faulty.voter().core != nil && !slices.Contains(w.cut[faulty.index][:], true) {
		w.expect(faulty.voter().status().Standings[0].Differs, "status does not name site %d", faulty.index)
		if w.dice.IntN(2) == 0 {
			mayLose = w.silence(w.between(2*second, 6*second))
			w.run(5 * second)
		}
	}
	way.foreign = 0
	return mayLose
}

// open starts the feed of a channel that has been waiting for it, and checks that it is on air within three segments.
func (w *world) open() {
	w.scene = "the channel opens"
	odd := pick(w, w.sites[:]...)
	switch w.dice.IntN(4) {
	case 0:
		odd.clock = pick(w, time.Minute, -time.Minute)
	case 1:
		odd.paths[anchor.Primary].delay = w.between(second, 3*second)
	}
	w.tracef("site %d has %+v; parts %d, loss %v, latency %v", odd.index, *odd, w.channel.Parts, w.loss, w.latency)
	w.run(w.between(6*second, 10*second))
	switch w.dice.IntN(4) {
	case 0:
		w.lead = w.between(-10*second, 10*second)
		w.giveOffset(w.lead)
	case 1:
		w.giveOffset(time.Hour)
	}
	w.headEnds[anchor.Primary].on = true
	w.run(3 * w.channel.SegmentDuration())
	w.expect(len(w.slots[anchor.Primary]) >= int(w.channel.Slots(1)), "nothing is made yet")
	w.headEnds[anchor.Backup].on = w.dice.IntN(2) == 0
	w.run(20 * second)
	w.expectWell()
}

// offsetFor returns the offset that puts the primary so far ahead of true time.
func (w *world) offsetFor(lead time.Duration) timeline.PTS {
	grid := w.channel.FinestGrid()
	at := grid.FrameTime(grid.NearestFrame(w.trueTime() + lead))
	return (timeline.PTSOf(at) - w.timestampOf(w.headEnds[anchor.Primary])) & (timeline.PTSWrap - 1)
}

func (w *world) giveOffset(lead time.Duration) {
	w.tracef("the plan's offset puts the feed %v ahead", lead)
	w.edit(func(_ *config.Cluster, f *config.Feed) {
		f.FindOffset, f.Offsets = false, []config.FeedOffset{{Ticks: w.offsetFor(lead)}}
	})
}

// play runs a scene under a fault, and checks what it cost and that all is well afterwards.
func (w *world) play(sc scene, f fault) {
	faulty, since := pick(w, w.sites[:]...), w.newest
	w.scene = sc.name + " while " + f.name
	w.tracef("%s, at site %d", w.scene, faulty.index)
	mend := f.begin(w, faulty)
	w.run(second)
	mayLose := sc.play(w, faulty)
	w.run(10 * second)
	if mend != nil {
		mend()
	}
	w.run(20 * second)
	w.expectLost(since, mayLose)
	for waited := 0; waited < 30 && w.switches().At(w.newest) != anchor.Primary; waited++ {
		w.run(10 * second)
	}
	w.expectLost(since, mayLose)
	w.expectWell()
}

// Run plays a seed's story, and returns its scenes and the first thing that was wrong. trace may be nil.
func Run(seed uint64, trace func(string, ...any)) (played []string, violation error) {
	return newWorld(seed, trace).playScenes()
}

func (w *world) playScenes() (played []string, violation error) {
	w.open()
	for len(played) < 4 && w.violation == nil {
		sc := pick(w, scenes...)
		if !sc.needsBackup || w.headEnds[anchor.Backup].on {
			w.play(sc, pick(w, faults...))
			played = append(played, sc.name)
		}
	}
	return played, w.violation
}

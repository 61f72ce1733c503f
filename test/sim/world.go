// Package sim runs the production cores of encoder, store and packager on a simulated clock, network
// and disk. A seed picks the cluster and the faults, and replays the run exactly.
//
// The files that start with "check" judge the run. They go by what crosses the network, what lies on
// the disks and what packagers publish, never by a core's own account of itself.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Result is the end of one run.
type Result struct {
	Violation *Violation     // nil if the run was clean
	Digest    uint64         // of every envelope and its time
	Elapsed   time.Duration  // simulated
	Marks     map[string]int // what the run reached: faults, rare paths and checks that were in force
}

// Violation is a broken promise.
type Violation struct {
	Kind, Detail string
	At           time.Duration
}

func (v *Violation) String() string { return fmt.Sprintf("%s at %v: %s", v.Kind, v.At, v.Detail) }

type world struct {
	loop
	seed  uint64
	dice  dice
	trace io.Writer // nil for none
	log   *slog.Logger

	// onLate, if set, is told of each look that finds promise 5 broken, and the run goes on. It lets a test bound an open bug.
	onLate func(*Violation)

	abstainsUntil time.Duration // until when the live window may wait for slots that a recovery holds back from

	began   time.Time       // true time at the start
	cluster *config.Cluster // the newest plan
	control controlLog
	net     network
	habits
	load
	protection
	linkRate          int64             // bytes a second between any two places; 0 for no limit
	linkFree          [][]time.Duration // when each link has sent all that it holds
	delayedUntil      [][]time.Duration // when the last thing that a fault held up on each link arrives
	connections       []*connection
	crossed, messages int64 // bytes and messages that stores have sent to other sites

	source    source
	processes map[string]*process
	sites     [outcome.Sites]*site
	stores    []*storeNode
	packagers []*packagerNode
	regions   []*region
	channels  []*channel
	byID      map[uint64]*channel
	prints    map[*config.Channel]uint64 // see fingerprint

	oneLane       bool   // a store does all its work in the order in which it came
	generalOnly   bool   // the stores' straight path is off
	steadyTime    bool   // see keepSteadyTime
	hadClockFault bool   // a clock has been stepped or slewed, or the source has jumped
	onTime        bool   // a scene demands promise 5, whatever the sites' health
	promptViewers bool   // a scene demands that no viewer waits for a slot which is still undecided
	afterScene    func() // ends what a scene has left in force
	ambush        ambush
	faults        []*activeFault
	unlucky       outcome.Site // the one site that may lose data in this round
	calm          spell        // every store and link is well
	links         [][]spell    // between places
	twoLostState  bool         // two sites have waited for admission at once
	recovered     bool         // an operator has run recover after a loss during a move
	amnesia       bool         // a vote that nobody heard of may have been lost unnoticed

	inputQuality func(outcome.Site, timeline.Slot) quality // a test's, in place of the seed's

	digest uint64
	marks  map[string]int
}

// site is what the nodes of one site have in common.
type site struct {
	index             outcome.Site
	encoder           *encoderNode
	planned           config.Encoder
	rehire            func() // lets a tiebreaker's encoder start again
	habits            config.Habits
	input             input
	lateUntil         time.Duration // when the last frame that was held up arrives
	heardAt           time.Duration // when pendingSlots last held
	pendingSlots      spell         // its encoder runs, resends, and tells the stores what it owes
	fed               spell         // its encoder runs as configured, gets every frame, and reaches the stores
	resends, hasInput spell         // like those two, whether or not it reaches them
}

// Run plays one seed. With a trace, it writes every event there.
func Run(seed uint64, trace io.Writer) Result { return play(seed, trace, (*world).playSeed) }

// playSeed draws a cluster and its faults, and plays them.
func (w *world) playSeed() {
	c := w.drawCluster()
	if w.seed%EvidenceSeeds >= ProtectSeeds || focus == protected {
		w.protect(c)
		w.keepBlackingOut(newDice(w.seed, 48))
		w.keepNotingStarts()
	} else if s, ok := w.drawScene(); ok {
		w.perform(s, c)
		return
	}
	w.build(c)
	if w.dice.chance(0.02) || strings.HasPrefix(focus, "recover") {
		w.disaster(false)
		return
	}
	if w.round(w.drawMenu()); w.dice.chance(0.125) && !w.crowded() {
		w.round(w.drawMenu())
	}
}

func play(seed uint64, trace io.Writer, script func(*world)) (result Result) {
	w := &world{seed: seed, dice: newDice(seed, 0), trace: trace, processes: map[string]*process{}, byID: map[uint64]*channel{}, marks: map[string]int{}, prints: map[*config.Channel]uint64{}}
	w.protection = newProtection()
	if w.log = slog.New(slog.DiscardHandler); trace != nil {
		w.log = slog.New(slog.NewTextHandler(trace, nil))
	}
	defer func() {
		result = Result{Digest: w.digest, Elapsed: w.now, Marks: w.marks}
		switch cause := recover().(type) {
		case nil, excused:
		case *Violation:
			result.Violation = cause
		default:
			result.Violation = &Violation{"panic", fmt.Sprintf("%v\n%s", cause, debug.Stack()), w.now}
		}
	}()
	script(w)
	return result
}

// round is faults anywhere, then faults at one site only, then none.
func (w *world) round(menu []fault) {
	w.unlucky = w.anySite()
	w.runFor(w.dice.skewed(0, 6*time.Second))
	w.disturb(menu, w.dice.skewed(4*time.Second, 40*time.Second), nil)

	third := w.anySite()
	if w.forgetful(w.unlucky) {
		third = w.unlucky
	}
	w.tracef("two sites heal; site %d is the third", third)
	w.heal(func(f *activeFault) bool { return !f.local || f.site != third })
	w.disturb(menu, grace+2*w.segment(), &third)

	w.tracef("everything heals")
	w.heal(func(*activeFault) bool { return true })
	w.awaitRecovery()
}

func (w *world) anySite() outcome.Site { return outcome.Site(w.dice.IntN(outcome.Sites)) }

func (w *world) failf(kind, format string, args ...any) {
	panic(&Violation{kind, fmt.Sprintf(format, args...), w.now})
}

// excused ends a run that has reached a case which the design does not cover.
type excused struct{}

func (w *world) mark(what string) { w.marks[what]++ }

func (w *world) fold(envelope []byte) { w.digest = xxh3.HashSeed(envelope, w.digest+uint64(w.now)) }

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) traceItems(from, to string, items []wire.Item, lost bool) {
	for _, item := range items {
		w.tracef("%s > %s%s %s %s", from, to, map[bool]string{true: " (lost)"}[lost], w.channel(item.ID).Name, describe(item.Message))
	}
}

func describe(m wire.Message) string {
	switch m := m.(type) {
	case *wire.Part:
		r := m.Record
		text := fmt.Sprintf("Part %d/%d+%d offer %s stage %d promised %d.%d", m.Track, m.From, m.To-m.From, short(r.Offer), r.Stage, r.Promised.Round(), r.Promised.Leader())
		if r.Voted {
			text += fmt.Sprintf(" voted %s in %d.%d", short(r.Vote), r.VotedIn.Round(), r.VotedIn.Leader())
		}
		return text
	case *wire.Outcome:
		return fmt.Sprintf("Outcome %d/%d+%d %s at %03b", m.Track, m.From, m.To-m.From, short(m.Choice.Decree()), m.Choice.Holders)
	case *wire.Row:
		text := fmt.Sprintf("Row %d+%d", m.From, m.To-m.From)
		for _, c := range m.Tracks {
			text += " " + short(c.Decree())
		}
		return text
	case *wire.Init:
		return fmt.Sprintf("Init %d %.6s", m.Track, m.Digest)
	}
	return fmt.Sprintf("%T %+v", m, m)
}

func short(v outcome.Decree) string {
	text := "-"
	if !v.IsGap() {
		text = v.Digest.String()[2:6]
	}
	for i, mark := range [...]outcome.Marks{outcome.Paused, outcome.Skipped, outcome.Resumes} {
		if v.Marks.Has(mark) {
			text += "*SR"[i : i+1]
		}
	}
	return text
}

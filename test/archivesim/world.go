// Package archivesim plays days of archiving through faults and changes of plan. It runs the production catalog, tally,
// reconciler and worker, and stands in for the log, the stores' disks and the archives' objects. A seed replays exactly.
//
// A slot is an hour and a span three, so that a notice is eight spans and a channel's whole life fits in one word of bits.
package archivesim

import (
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	spanSlots   = 3
	maxSpans    = 63
	maxChannels = 2
	maxRegions  = 6
	noticeSpans = 8
	day         = 24 * time.Hour

	// firstSpan puts span 0 in the year 2030.
	firstSpan = 176_000
)

// spans is a set of a channel's spans, with a bit for each.
type spans uint64

func one(n int) spans { return 1 << n }
func between(from, to int) spans {
	return (one(min(max(to, 0), maxSpans)) - 1) &^ (one(min(max(from, 0), maxSpans)) - 1)
}
func (s spans) has(n int) bool { return s&one(n) != 0 }
func (s spans) first() int     { return bits.TrailingZeros64(uint64(s)) }
func (s spans) count() int     { return bits.OnesCount64(uint64(s)) }

func (s spans) all(yield func(int) bool) {
	for s != 0 && yield(s.first()) {
		s &= s - 1
	}
}

func (s spans) String() string {
	var list []int
	for n := range s.all {
		list = append(list, n)
	}
	return fmt.Sprint(list)
}

func slotOf(span int) timeline.Slot { return timeline.Slot(firstSpan+span) * spanSlots }
func spanOf(slot timeline.Slot) int { return int(min(slot/spanSlots-firstSpan, maxSpans)) }

// channel is one channel, with the spans that it has and those that are taken down.
type channel struct {
	reconcile.Grid
	n         int
	life      spans
	takenDown spans
}

func (c *channel) slots(s spans) (slots reconcile.Slots) {
	for s != 0 {
		from := s.first()
		to := (^s &^ between(0, from)).first()
		slots, s = append(slots, c.Over(slotOf(from), slotOf(to))...), s&^between(from, to)
	}
	return slots
}

func (c *channel) spans(slots reconcile.Slots) (s spans) {
	for from, to := range slots.Ranges() {
		s |= between(spanOf(from), spanOf(to-1)+1)
	}
	return s & c.life
}

// world is one run.
type world struct {
	rand  *rand.Rand
	trace io.Writer
	slot  timeline.Slot // the present is just after its start

	channels  []*channel
	takedowns config.Takedowns
	regions   []*region // also those that have left
	stores    [3]store
	log       replicatedLog
	judge     judge

	undos     []undo
	reached   map[string]bool
	violation error
}

// undo ends a fault.
type undo struct {
	at timeline.Slot
	do func()
}

// newWorld returns a cluster at the start of span 0, with one channel. Zero retentions are for ever.
func newWorld(seed uint64, trace io.Writer, retentions ...time.Duration) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 43)), trace: trace, slot: slotOf(0), reached: map[string]bool{}}
	w.log.world, w.judge.world = w, w
	w.log.commit()
	w.addChannel(slotOf(0), config.Forever)
	for _, retention := range retentions {
		w.addRegion(retention, &place{})
	}
	return w
}

func (w *world) addChannel(first, end timeline.Slot) *channel {
	// No span starts on a whole millisecond, which is what the catalog counts in.
	ch := &config.Channel{Name: fmt.Sprint("ch", len(w.channels)), Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(3600*7+1, 7), First: first, End: end}
	c := &channel{Grid: reconcile.Grid{Channel: ch, Span: spanSlots}, n: len(w.channels), life: between(spanOf(first), spanOf(end-1)+1)}
	w.channels = append(w.channels, c)
	w.judge.addChannel(c)
	return c
}

func (w *world) timeOf(slot timeline.Slot) time.Time { return w.channels[0].Channel.Start(slot) }
func (w *world) now() time.Time                      { return w.timeOf(w.slot).Add(time.Second) }
func (w *world) span() int                           { return spanOf(w.slot) }
func (w *world) chance(percent int) bool             { return w.rand.IntN(100) < percent }

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// decided returns the spans of a channel that are over.
func (w *world) decided(c *channel) spans { return c.spans(c.Below(w.slot)) }

// present returns the regions that are in the plan.
func (w *world) present() (regions []*region) {
	for _, r := range w.regions {
		if !r.left {
			regions = append(regions, r)
		}
	}
	return regions
}

// note traces an event, and counts its kind as reached.
func (w *world) note(kind string, details ...any) {
	w.reached[kind] = true
	if w.trace != nil {
		fmt.Fprintln(w.trace, append([]any{fmt.Sprintf("%d.%d", w.span(), w.slot%spanSlots), kind}, details...)...)
	}
}

// require notes the run's first broken promise.
func (w *world) require(holds bool, format string, args ...any) {
	if !holds && w.violation == nil {
		w.violation = fmt.Errorf("in span %d: "+format, append([]any{w.span()}, args...)...)
		w.note("violation", w.violation)
	}
}

// after does something a number of slots from now, or when the world is healed.
func (w *world) after(slots int, do func()) {
	w.undos = append(w.undos, undo{w.slot + timeline.Slot(slots), do})
}

func (w *world) undoUpTo(slot timeline.Slot) {
	undos := w.undos
	w.undos = nil
	for _, u := range undos {
		if u.at <= slot {
			u.do()
		} else {
			w.undos = append(w.undos, u)
		}
	}
}

// heal ends every fault that can be ended.
func (w *world) heal() {
	w.note("all is healed")
	w.undoUpTo(config.Forever)
}

// run plays some spans with no new faults.
func (w *world) run(count int) {
	for range count * spanSlots {
		w.step(func() {})
	}
}

// step plays one slot. At some moment in it, which may be in the middle of any packager's work, it calls meddle.
func (w *world) step(meddle func()) {
	if w.violation != nil {
		return
	}
	w.slot++
	w.require(w.span() < maxSpans-1, "the story is too long")
	w.undoUpTo(w.slot)
	w.judge.refresh()
	for _, c := range w.channels {
		w.saveNewSpans(c)
	}
	w.judge.noteDelays()
	var busy []*packager
	for _, r := range w.regions {
		for _, p := range r.packagers {
			if p.wake() {
				busy = append(busy, p)
			}
		}
	}
	meddleAt, tallyAt := w.rand.IntN(len(busy)+1), w.rand.IntN(len(busy)+1)
	for move := 0; len(busy) > 0 || move <= max(meddleAt, tallyAt); move++ {
		if move == tallyAt {
			w.log.tally()
		}
		if move == meddleAt {
			meddle()
		}
		if len(busy) == 0 {
			continue
		}
		i := w.rand.IntN(len(busy))
		if !busy[i].move() {
			busy = append(busy[:i], busy[i+1:]...)
		}
	}
	for i := range w.stores {
		w.free(&w.stores[i])
	}
	w.judge.checkAnswers()
}

// settle heals the world, lets every notice run out, and judges what is left.
func (w *world) settle() {
	w.heal()
	w.run(noticeSpans + 4)
	keptLately := w.judge.kept
	w.run(2)
	w.judge.checkSettled(keptLately)
}

// close ends the packagers' coroutines.
func (w *world) close() {
	for _, r := range w.regions {
		for _, p := range r.packagers {
			p.kill()
		}
	}
}

// wanted returns what a revision of the catalog has a region want, and owe.
func (w *world) wanted(revision int, r *region, c *channel) (wanted, owed spans, duty catalog.Duty) {
	duty, _ = w.log.terms(revision, c).Of(r.name)
	if duty.Left {
		return 0, 0, duty
	}
	return c.spans(c.Touching(duty.Wanted)), c.spans(c.Touching(duty.Owed)), duty
}

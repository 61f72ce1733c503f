package anchorsim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// keptPictures is some twelve seconds' worth.
const keptPictures = 130

// encoder makes each slot that it has every picture of, from both inputs.
type encoder struct {
	*world
	site      *site
	follower  *anchor.Follower // nil while it is down
	inputs    [anchor.Inputs]reader
	startedAt time.Duration // true time since the epoch
}

// reader holds an input's newest pictures, since the first keyframe after the last break.
type reader struct {
	pictures []picture
	next     timeline.Slot // to make
}

func (w *world) newEncoder(s *site) *encoder {
	e := &encoder{world: w, site: s}
	e.start()
	w.every(store.StateEvery, e.report)
	return e
}

func (e *encoder) start() {
	e.follower, e.inputs, e.startedAt = anchor.NewFollower(e.dice.Uint32()), [anchor.Inputs]reader{}, e.trueTime()
	e.follower.MostAhead = anchor.MostAhead(e.cluster.MaxSourceSkew)
}

func (e *encoder) stop() { e.follower = nil }

func (e *encoder) receive(input anchor.Input, p picture) {
	if e.follower == nil {
		return
	}
	r := &e.inputs[input]
	begins := e.follower.Picture(input, p.timestamp, p.timestamp, e.now)
	e.follower.Mark(input, strconv.AppendBool(strconv.AppendInt(nil, p.number, 10), p.foreign))
	if begins {
		e.tracef("encoder %d has a new time base on the %s", e.site.index, input)
	}
	if begins || len(r.pictures) > 0 && r.pictures[len(r.pictures)-1].number+1 != p.number {
		r.pictures = nil
	}
	if p.key || len(r.pictures) > 0 {
		r.pictures = append(r.pictures[max(len(r.pictures)-keptPictures, 0):], p)
	}
	e.make(input)
}

func (e *encoder) make(input anchor.Input) {
	r, grid := &e.inputs[input], e.channel.FinestGrid()
	if len(r.pictures) == 0 {
		return
	}
	for _, a := range e.follower.Anchors(input) {
		first := grid.NearestFrame(a.Place(r.pictures[0].timestamp, e.follower.Now(e.now)))
		end := first + int64(len(r.pictures))
		for n := max(a.From, r.next, grid.SlotOf(first-1)+1); n < a.Until && grid.FirstFrame(n+1) <= end; n++ {
			p := r.pictures[grid.FirstFrame(n)-first]
			r.next = n + 1
			e.made(e.site, input, n, p, a)
			e.follower.Select(input, selectionOf(input, p))
		}
		if grid.SlotOf(end) < a.Until {
			return // the next anchor waits its turn
		}
	}
}

func selectionOf(input anchor.Input, p picture) anchor.Selection {
	if p.foreign {
		return anchor.Selection{Program: 99, PIDs: []uint16{999}}
	}
	return anchor.Selection{Program: 1 + uint16(input), PIDs: []uint16{256}, Listed: []anchor.Stream{{PID: 256}, {PID: 257, Label: "en"}}}
}

// report asks every store of the site, through the bytes of a real post.
func (e *encoder) report() {
	asker := e.follower
	if asker == nil {
		return
	}
	post := wire.AppendProgressReports(nil, []wire.ProgressReport{{Timed: asker.Answered(), Now: asker.Now(e.now), Feeds: asker.Report(e.now)}})
	for _, node := range slices.Backward(e.site.stores) {
		node.later(e.between(ms, 5*ms), func() {
			answer := node.state(post)
			if e.follower == asker {
				e.hear(answer)
			}
		})
	}
}

func (e *encoder) hear(answer *anchor.Answer) {
	before := *e.follower
	e.follower.Hear(answer, e.now)
	for input := range anchor.Inputs {
		if !slices.Equal(before.Anchors(input), e.follower.Anchors(input)) {
			e.tracef("encoder %d places the %s by %v", e.site.index, input, e.follower.Anchors(input))
		}
		for _, a := range e.follower.Anchors(input) {
			if answer != nil {
				e.decidedBy[a.ID()] = cmp.Or(e.decidedBy[a.ID()], answer.Number)
			}
		}
		e.make(input)
	}
}

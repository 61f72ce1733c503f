package anchorsim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/evidence"
)

const (
	// inTime is how long after its last picture has reached a site a slot may be made. Stores wait 1.5 segments.
	inTime = 2500 * ms
	// nearTrueTime is how far a picture's slot may be from when it was taken: drift that waits for a site, and a slow path.
	nearTrueTime = 9 * second
)

// judge knows only what the encoders made and what went between the stores.
type judge struct {
	violation  error
	scene      string
	mayOverlap bool // jumps come quicker than their anchors, so two anchors may place one slot

	slots         [anchor.Inputs]map[timeline.Slot]madeSlot
	allowsForeign bool
	newest        timeline.Slot
	lead          time.Duration               // by which the plan's offset puts the channel ahead of true time
	skipped       time.Duration               // by which every clock has been put forward, so that the channel follows
	versions      map[uint64]uint64           // the digest of each decision, by its number
	decidedBy     map[outcome.AnchorID]uint64 // the first decision by which an encoder was given each anchor
	noticed       uint64                      // the last decision that was sent to a store which is handing over
	largest       int                         // message about anchors, in bytes
}

type madeSlot struct {
	first  picture
	anchor anchor.Anchor
	by     outcome.SiteSet
	inTime bool
}

func newJudge() judge {
	return judge{slots: [anchor.Inputs]map[timeline.Slot]madeSlot{{}, {}}, versions: map[uint64]uint64{}, decidedBy: map[outcome.AnchorID]uint64{}}
}

func (w *world) expect(ok bool, format string, args ...any) {
	if !ok && w.violation == nil {
		w.violation = fmt.Errorf("at %v, as %s: %s", w.now.Round(ms), w.scene, fmt.Sprintf(format, args...))
	}
}

func (w *world) must(err error) {
	if err != nil {
		panic(err)
	}
}

// made checks a slot against every other site's, and against the time.
func (w *world) made(by *site, input anchor.Input, n timeline.Slot, first picture, a anchor.Anchor) {
	slot, known := w.slots[input][n]
	if known {
		w.expect(!w.missedFirstVersion(by, slot, first, a), "site %d makes slot %d again, from timestamps that have repeated", by.index, n)
	}
	if known && slot.first != first {
		w.expect(w.mayOverlap && w.laterAnchorWins(slot, madeSlot{first: first, anchor: a}),
			"site %d starts slot %d of the %s with %+v, and sites %03b with %+v", by.index, n, input, first, slot.by, slot.first)
	}
	w.expect(!first.foreign || w.allowsForeign, "site %d made slot %d of another programme", by.index, n)
	ahead := w.channel.Segment.Times(n) - first.takenAt - w.lead
	if ahead > w.skipped/2 {
		ahead -= w.skipped
	}
	w.expect(ahead.Abs() < nearTrueTime, "slot %d of the %s is %v ahead of when its pictures were taken", n, input, ahead)
	waited := w.trueTime() - first.takenAt - w.channel.Duration() - by.paths[input].delay
	w.slots[input][n] = madeSlot{first, a, slot.by.With(by.index), slot.inTime || waited <= inTime}
	w.newest = max(w.newest, n)
}

// missedFirstVersion reports whether the source has given a slot's timestamps to other pictures under one anchor, and the site's
// encoder has started since the first of them. Nothing tells it that they repeat.
func (w *world) missedFirstVersion(by *site, slot madeSlot, later picture, a anchor.Anchor) bool {
	first, frame := slot.first, w.channel.FinestGrid().FrameTime(1)
	repeats := (later.source-first.source).Unwrap(0) < later.takenAt-first.takenAt-frame && slot.anchor.ID() == a.ID()
	return repeats && !later.foreign && by.encoder.startedAt > first.takenAt
}

// laterAnchorWins reports whether stores rank the copy of the later decision first, even if two sites have the other.
func (w *world) laterAnchorWins(a, b madeSlot) bool {
	if w.decidedBy[a.anchor.ID()] > w.decidedBy[b.anchor.ID()] {
		a, b = b, a
	}
	return evidence.Rank(evidence.Set{a.evidence(), a.evidence(), b.evidence()}, 0).Losers() == 0b011
}

func (s madeSlot) evidence() outcome.Evidence {
	return outcome.Evidence{Measured: true, Fingerprint: uint64(s.first.number), Anchor: s.anchor.ID()}
}

// overhear checks that no two stores know different decisions by one number.
func (w *world) overhear(envelope []byte) {
	_, items, err := wire.Open(envelope)
	w.must(err)
	for _, item := range items {
		m, isOurs := item.Message.(*wire.Anchors)
		if !isOurs {
			continue
		}
		digest, known := w.versions[m.Version.Number]
		w.expect(!known || digest == m.Version.Digest, "decision %d was made twice", m.Version.Number)
		w.versions[m.Version.Number] = m.Version.Digest
		if (*anchor.Message)(m).IsNotice() {
			w.noticed = m.Version.Number
		}
		w.largest = max(w.largest, len(wire.Append(nil, item.Topic, m)))
	}
}

// switches returns the active inputs, on which all the running encoders whose stores are in touch must agree.
func (w *world) switches() (agreed anchor.Switches) {
	var views []anchor.Switches
	for _, s := range w.sites {
		if s.encoder.follower != nil && s.encoder.follower.Answered() {
			views = append(views, s.encoder.follower.Switches())
		}
	}
	for n := w.newest - w.channel.Slots(30); n < w.newest; n++ {
		differs := func(view anchor.Switches) bool { return view.At(n) != views[0].At(n) }
		w.expect(!slices.ContainsFunc(views, differs), "the sites differ on the input of slot %d: %v", n, views)
	}
	return views[0]
}

// expectLost checks how many segments since a slot lack some of their active input, and that the channel is on air now.
func (w *world) expectLost(since timeline.Slot, most int) {
	if w.violation != nil {
		return
	}
	switches, lost := w.switches(), map[int64]bool{}
	for n := since; n < w.channel.Segment.Into(w.trueTime()+w.lead-nearTrueTime); n++ {
		if !w.slots[switches.At(n)][n].inTime {
			w.tracef("slot %d is lost", n)
			lost[w.channel.SegmentOf(n)] = true
		}
	}
	w.expect(len(lost) <= most, "%d segments are lost since slot %d, where %d may be", len(lost), since, most)
}

// expectWell checks that every site makes the primary, knows what is taken from it, and is named for nothing but its clock.
func (w *world) expectWell() {
	if w.violation != nil {
		return
	}
	n := w.newest - w.channel.Slots(4)
	w.expect(w.slots[anchor.Primary][n].by == 1<<outcome.Sites-1, "only sites %03b made slot %d", w.slots[anchor.Primary][n].by, n)
	w.expect(w.switches().At(w.newest) == anchor.Primary, "the primary is not active")
	for _, s := range w.sites {
		status := s.voter().status()
		w.expect(status.Standings[0].Standing == anchor.Placed.String(), "site %d says %+v", s.index, status)
		w.expect((status.ClockOff-s.clock).Abs() < second, "site %d's clock is %v off, and status says %v", s.index, s.clock, status.ClockOff)
		recorded := s.encoder.follower.Recorded(anchor.Primary)
		w.expect(recorded.Equal(selectionOf(anchor.Primary, picture{})), "site %d is told to take %+v", s.index, recorded)
	}
}

package sim

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
)

// shownSlots are slots that were announced with one presentation record.
type shownSlots struct {
	from, to timeline.Slot
	*presentation.Record
}

func newProtection() protection {
	return protection{records: map[outcome.Digest]*presentation.Record{}, shown: map[*channel][]shownSlots{}, promised: map[*channel][]config.BlackoutStart{}}
}

// checkProtection judges the first announcement of the lead track's slots [from, to).
func (w *world) checkProtection(ch *channel, from, to timeline.Slot, v outcome.Decree) {
	r := w.records[v.Names.Record()]
	switch hasKeys := r != nil && r.Keys != nil; {
	case hasKeys != ch.Protected():
		w.failf("slot without keys", "%s/%d has keys: %v", ch.Name, from, hasKeys)
	case hasKeys && r.Keys.WrappingID != rightWrapping:
		w.failf("keys that no packager can open", "%s/%d", ch.Name, from)
	case hasKeys:
		period, _ := presentation.KeyPeriod(ch.Channel, from)
		w.mark(map[bool]string{true: "keys of the period", false: "keys of another period"}[r.Keys.From == period])
	case r == nil:
		return
	}
	for _, b := range r.Blackouts {
		w.mark("blackout")
		if !w.wasPlanned(ch, b, from, to) {
			w.failf("blackout that nobody asked for", "%s [%d, %d) has %+v", ch.Name, from, to, b)
		}
	}
	w.shown[ch] = append(w.shown[ch], shownSlots{from, to, r})
	for _, start := range w.promised[ch] {
		w.checkHidden(ch, shownSlots{from, to, r}, start)
	}
}

// startsPeriod reports whether a change from one record to another starts a Period on every output.
func (w *world) startsPeriod(from, to outcome.Digest) bool {
	a, b := w.records[from], w.records[to]
	if from == to || a == nil || b == nil || !a.Corrected() || !b.Corrected() {
		return from != to
	}
	return !a.Keys.Equal(b.Keys) || !slices.Equal(a.Bitrates, b.Bitrates)
}

func (w *world) wasPlanned(ch *channel, b config.Blackout, from, to timeline.Slot) bool {
	covers := func(planned config.Blackout) bool {
		return planned.SameStart(b) && planned.From <= from && to <= planned.To
	}
	return slices.ContainsFunc(w.control.plans, func(c *config.Cluster) bool {
		return c.Channel(ch.Name) != nil && slices.ContainsFunc(c.Channel(ch.Name).Blackouts, covers)
	})
}

// promiseBlackout holds every slot from its first to it: those that are announced, and those that will be.
func (w *world) promiseBlackout(ch *channel, start config.BlackoutStart) {
	w.tracef("the API reports %+v", start)
	w.mark("blackout reported")
	w.promised[ch] = append(w.promised[ch], start)
	for _, slots := range w.shown[ch] {
		w.checkHidden(ch, slots, start)
	}
}

// followBlackouts ends each promise where a new plan ends its blackout, and drops it with the blackout.
func (w *world) followBlackouts(c *config.Cluster) {
	for ch, starts := range w.promised {
		for i, start := range starts {
			end := start.From
			for _, b := range c.Channel(ch.Name).Blackouts {
				if b.SameStart(start.Blackout) {
					end = max(end, b.To)
				}
			}
			starts[i].To = min(start.To, end)
		}
	}
}

func (w *world) checkHidden(ch *channel, slots shownSlots, start config.BlackoutStart) {
	if max(slots.from, start.First) < min(slots.to, start.To) && !slices.ContainsFunc(slots.Blackouts, start.SameStart) {
		w.failf("slot shown in a blackout", "%s [%d, %d), though the API has reported %+v", ch.Name, slots.from, slots.to, start)
	}
}

// noteRecordSent marks whether a record with keys travels before its first slot has ended.
func (w *world) noteRecordSent(ch *channel, m *wire.Init) {
	if !ch.Protected() {
		return
	}
	r, err := presentation.Decode(m.Bytes)
	if err == nil && r.Keys != nil {
		w.mark(map[bool]string{true: "keys sent ahead", false: "keys sent late"}[w.liveSlot(ch) <= r.Keys.From])
	}
}

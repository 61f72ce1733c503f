package ingest

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/subtitle"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Subtitles have no frames to count and no keyframes to cut at. Their samples are cut at the slots' ends,
// and a slot's copy is made whole once they cover it. They never tell the Progress source the time,
// since they may run ahead of the pictures or far behind.

const (
	// MaxText is the most bytes of subtitles in one fragment, and in one slot.
	MaxText = 256 << 10
	// maxTextSlots is how many of a fragment's segments are kept: its last. One blank sample may last for days.
	// So many segments are also held until their time.
	maxTextSlots = 32
	// textSlack is how near a slot's edge counts as on it. Encoders cut text with the pictures, whose
	// first frame may lie this far into the slot.
	textSlack = 50 * time.Millisecond
)

func (u *Upload) subtitles() subtitle.Track {
	return subtitle.Track{Grid: u.config.Grid, Entry: u.config.Codec}
}

func (u *Upload) textFragment(f cmaf.Fragment) error {
	const longest = int64(farFuture / time.Second)
	switch end := f.DecodeTime + f.Duration + max(u.encoding.Edit, 0); {
	case f.DataBytes > MaxText:
		return refuse(ErrTooLarge, "a fragment has %d bytes of subtitles; the limit is %d", f.DataBytes, MaxText)
	case end/u.encoding.Timescale > longest || -u.encoding.Edit/u.encoding.Timescale > longest:
		return refuse(ErrMisaligned, "tfdt %d is centuries away; expected ticks since the channel's epoch", f.DecodeTime)
	}
	start := u.textTicks(f.DecodeTime)
	u.noteMedia(start / u.config.Grid.Name(1))
	u.signalEvents(start/u.config.Grid.Name(1), start)
	end, length := u.textTicks(f.DecodeTime+f.Duration), u.config.Grid.Name(1)-u.textSlack()
	opening := u.textOpening(u.lastSlot)
	if opening < start {
		opening = u.textOpening(u.lastSlot + 1)
	}
	u.opensText = opening < end
	u.filler = u.isFiller(start, end, length)
	u.textFlaws = u.Flaws | u.stypFlaws(start, length)
	u.events, u.text, u.left = u.events[:0], u.text[:0], f.DataBytes
	return nil
}

// textData holds a fragment's bytes until all have come, so that a broken fragment changes nothing.
func (u *Upload) textData(p []byte) (err error) {
	if u.text, u.left = append(u.text, p...), u.left-int64(len(p)); u.left > 0 {
		return nil
	}
	rest := u.text
	for i := range u.samples {
		s := &u.samples[i]
		if s.Data, err = u.subtitles().Clean(rest[:s.Size]); err != nil {
			return refuse(ErrBroken, "%w", err)
		}
		from, to := u.textTicks(s.DecodeTime), u.textTicks(s.DecodeTime+s.Duration)
		s.DecodeTime, s.Duration, rest = from, to-from, rest[s.Size:]
	}
	end := endOf(u.samples[len(u.samples)-1])
	if u.filler {
		u.skipText(max(u.samples[0].DecodeTime, end-u.textSlack()) / u.config.Grid.Name(1))
		return nil
	}
	return u.cutText(end)
}

// skipText leaves a hole where filler reaches slot n, so that this site has no copy. The store still hears that
// the encoder is sending, or it would give the next slot up before its words come.
func (u *Upload) skipText(n timeline.Slot) {
	u.shortNote = fmt.Sprintf("slot %d: %v", n, Filler)
	_ = u.Host.Incarnation().Do(func(s Store, now timeline.Instant) error {
		_, err := s.Begin(u.ref(n), now)
		s.Discount(u.ref(n))
		return err
	})
}

// textTicks converts one of the encoder's times to the nearest of the track's.
func (u *Upload) textTicks(sent int64) int64 {
	at := timeline.Ratio{Num: 1, Den: u.encoding.Timescale}.Times(sent+u.encoding.Edit) + u.offset().Times(1)
	tick := timeline.Ratio{Num: 1, Den: u.config.Grid.Timescale}
	return tick.Into(at + tick.Times(1)/2)
}

// textSlack returns the constant in the track's ticks.
func (u *Upload) textSlack() int64 {
	return int64(textSlack) * u.config.Grid.Timescale / int64(time.Second)
}

// textOpening returns the tick that stands for a slot's first frame. It is far enough in that the segment before does not reach it.
func (u *Upload) textOpening(n timeline.Slot) int64 { return u.config.Grid.Name(n) + 2*u.textSlack() }

// addText is textSlot.add. A slot has the flaws of the samples that opened it.
func (u *Upload) addText(t *textSlot, samples []cmaf.Sample, flaws outcome.Flaws, from, to int64) error {
	opening := u.textOpening(t.slot)
	wasOpened := t.has(opening)
	err := t.add(samples, from, to)
	if !wasOpened && t.has(opening) {
		t.flaws = flaws
	}
	return err
}

// cutText divides the fragment, which ends at that tick, among its slots.
func (u *Upload) cutText(end int64) error {
	g, open := &u.config.Grid, &u.Track.text
	length, slack := g.Name(1), u.textSlack()
	if !u.mayResume() {
		open = new(textSlots) // each request is one whole slot
	}
	start := u.samples[0].DecodeTime
	first := max(start/length, end/length-u.Channel.Slots(maxTextSlots), 0)
	isLeftOut := func(s cmaf.Sample) bool { return s.DecodeTime+slack < g.Name(first) && u.subtitles().HasWords(s.Data) }
	if first > 0 && slices.ContainsFunc(u.samples, isLeftOut) {
		u.drop(u.ref(first-1), refuse(ErrTooLarge, "only the last %d segments of a fragment of subtitles are kept, and this one has words before those; send shorter fragments", maxTextSlots))
	}
	for n := first; g.Name(n) < end; n++ {
		from, to := max(start, g.Name(n)), min(end, g.Name(n+1))
		u.recallText(n)
		if isSliver := from >= g.Name(n+1)-slack; isSliver && !open.awaits(n) {
			continue // of a slot that has been dealt with
		}
		t := open.turnTo(n)
		if err := u.addText(t, u.samples, u.textFlaws, from, to); err != nil {
			return err
		}
		if err := u.addText(u.brought.turnTo(n), u.samples, u.textFlaws, from, to); err != nil {
			return err
		}
		// A copy with a hole would compete with other sites' whole ones.
		switch covered := t.covered(); {
		case t.end() < g.Name(n+1)-slack:
		case covered < length-2*slack:
			u.shortNote = Copy{Slot: n, Verdict: Short, Frames: covered / g.FrameTicks, Wanted: g.Frames(n)}.String()
		default:
			t.made, u.brought = true, u.brought[:len(u.brought)-1] // it is the latest
			if err := u.keepText(t); err != nil {
				return err
			}
		}
	}
	return nil
}

// keepText saves a slot's copy, if the store needs it.
func (u *Upload) keepText(t *textSlot) error {
	n, ref := t.slot, u.ref(t.slot)
	u.collect()
	u.turnToIncarnation()
	u.visits, u.note = u.visits+1, ""
	a := &assembly{ref: ref, track: u.config, run: u.Run, encoding: u.encoding, incarnation: u.incarnation, doubted: u.doubted, limit: CopyLimit(ref)}
	var keep bool
	err := u.incarnation.Do(func(s Store, now timeline.Instant) (err error) { keep, err = u.beginText(s, t, now); return err })
	switch a.draft, err = u.divert(ref, u.passOver(ref, err)); {
	case a.draft != nil:
		a.passed = true
	case err == nil && keep:
		a.draft, err = u.Host.Open(ref)
	case err != nil && !mayPass(err):
		return err
	}
	if err == nil && a.draft != nil {
		segment := u.subtitles().Segment(n, t.samples)
		if err = a.draft.Write(segment); err == nil {
			steps := u.config.Grid.Frames(n)
			c := Copy{Slot: n, Verdict: Complete, Frames: steps, Wanted: steps, Value: outcome.Of(segment), Init: u.encoding.canonical, Flaws: t.flaws}
			c.Value.Init, u.note = u.encoding.digest, c.rankNote()
			u.unsaved = append(u.unsaved, &delivery{assembly: a, copy: c, progressSource: u.ProgressSource, text: u.earlyTextOf(t)})
			return nil
		}
		a.closeDraft()
	}
	if err != nil {
		u.drop(ref, err)
		_ = u.incarnation.Do(func(s Store, now timeline.Instant) error { s.Refused(ref, now); return nil })
	}
	return nil
}

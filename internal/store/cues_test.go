package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/cluster/cue"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

// signal gives a host a cue that was sent so long after the start of slot 105, for a break of 2 s in that slot and the next.
func (h *host) signal(verb scte35.Verb, sent time.Duration) {
	start := h.ch.Segment.Times(105)
	section := scte35.Insert(scte35.Action{Verb: verb, Event: 1, Duration: cue.Ticks(2 * time.Second)}, timeline.PTSOf(start+time.Second/2))
	s, err := cue.FromSection(section, 0, start+sent)
	h.check(err)
	h.check(h.Signal(h.ch, s, h.trio.now))
}

// slotsWithBreaks runs to just before slot to, and returns the slots that have any break.
func (r *trio) slotsWithBreaks(from, to timeline.Slot) (slots []timeline.Slot) {
	r.supply(from, to, 1, r.hosts...)
	r.run(time.Second)
	r.hosts[1].expectMedia(100, to)
	for _, e := range r.hosts[1].channels[r.ch.ID()].lead().ledger {
		if !e.Val.Cues.IsZero() {
			slots = append(slots, e.From)
		}
	}
	return slots
}

// Pictures that trail the sound bring the cue only after the lead track has been decided past its break.
func TestAShortBreakThatComesWithTrailingPicturesIsListed(t *testing.T) {
	for _, n := range []timeline.Slot{108, 135} {
		r := newTrio(t)
		r.slotsWithBreaks(100, n)
		r.hosts[2].signal(scte35.Out, -2*time.Second)
		got := r.slotsWithBreaks(n, n+3)
		if len(got) == 0 {
			openbug.Expect(t, "cue-in-trailing-pictures", "never listed").Error("the break is never listed")
			continue
		}
		if len(got) != 1 || got[0] != n {
			t.Fatalf("heard in slot %d, it is in %v", n, got)
		}
		b := cue.Unpack(r.hosts[0].channels[r.ch.ID()].lead().ledger.At(n).Val.Cues)[0]
		if start := r.ch.Segment.Times(105) + time.Second/2; b.Start != start || b.End != start+2*time.Second {
			t.Errorf("%+v", b)
		}
	}
}

func TestABreakWhoseCueAndCancelBothTrailIsNotListed(t *testing.T) {
	r := newTrio(t)
	r.slotsWithBreaks(100, 108)
	r.hosts[2].signal(scte35.Out, -4*time.Second)
	r.slotsWithBreaks(108, 109)
	r.hosts[2].signal(scte35.Cancel, -2*time.Second)
	if got := r.slotsWithBreaks(109, 112); len(got) > 0 {
		t.Errorf("it is in %v", got)
	}
}

func TestStoresThatForgotACancelListNoBreakThatIsOver(t *testing.T) {
	r := newTrio(t)
	r.slotsWithBreaks(100, 104)
	r.hosts[1].signal(scte35.Out, -4*time.Second)
	r.hosts[1].signal(scte35.Cancel, -2*time.Second)
	r.slotsWithBreaks(104, 112)
	r.restartAllAfter(0)
	r.hosts[0].signal(scte35.Out, -4*time.Second)
	if got := r.slotsWithBreaks(112, 118); len(got) > 0 {
		t.Errorf("it is in %v", got)
	}
}

// The pictures of slot 103 have the cue, and those of 104 its cancel. The sound of slot 105 comes between them.
func TestACancelThatComesWithTrailingPicturesWithdrawsItsBreak(t *testing.T) {
	r := newTextTrio(t)
	const from, lag = 103, 2
	verbs := map[timeline.Slot]scte35.Verb{103: scte35.Out, 104: scte35.Cancel}
	for n := timeline.Slot(from); n < 110; n++ {
		r.speakUntil(n, 0, [][]Slots{picturesTrack: {{max(n-lag, from), n + 2}}})
		if verb, ok := verbs[n-lag]; ok {
			r.hosts[0].signal(verb, r.ch.Segment.Times(n-lag)-r.ch.Segment.Times(105))
		}
		if r.send(n, r.hosts, soundTrack); n-lag >= from {
			r.send(n-lag, r.hosts, textTrack, picturesTrack)
		}
	}
	r.run(time.Second)
	if e := r.hosts[1].channels[r.ch.ID()].lead().ledger.At(105); e == nil {
		t.Error("slot 105 is undecided")
	} else if !e.Val.Cues.IsZero() {
		openbug.Expect(t, "cancel-in-trailing-pictures", "is listed").Error("the cancelled break is listed")
	}
}

func TestStoresThatRestartListNoBreakAgain(t *testing.T) {
	for _, heardIn := range []timeline.Slot{104, 108} {
		r := newTrio(t)
		r.slotsWithBreaks(100, heardIn)
		r.hosts[0].signal(scte35.Out, -2*time.Second)
		before := r.slotsWithBreaks(heardIn, 112)
		if heardIn == 104 && len(before) != 2 {
			t.Fatalf("heard in time, it is in %v", before)
		}
		r.restartAllAfter(0)
		for _, h := range r.hosts {
			h.signal(scte35.Out, -2*time.Second)
		}
		if got := r.slotsWithBreaks(112, 118); !slices.Equal(got, before) {
			t.Errorf("heard in slot %d, it is in %v", heardIn, got)
		}
	}
}

func TestAStoreThatMissedACancelListsNoBreak(t *testing.T) {
	r := newTrio(t)
	all := r.hosts
	r.slotsWithBreaks(100, 103)
	all[0].signal(scte35.Out, -4*time.Second)
	r.run(time.Second / 2)
	r.hosts = all[1:]
	all[1].signal(scte35.Cancel, -2*time.Second)
	r.slotsWithBreaks(103, 114)
	r.hosts = all[:2]
	if got := r.slotsWithBreaks(114, 120); len(got) > 0 {
		t.Errorf("it is in %v", got)
	}
}

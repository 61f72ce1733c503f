package store

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// signal gives a host a cue that was sent so long after the start of slot 105, for a break of 2 s in that slot and the next.
func (h *host) signal(verb scte35.Verb, sent time.Duration) { h.signalFor(2*time.Second, verb, sent) }

func (h *host) signalFor(lasts time.Duration, verb scte35.Verb, sent time.Duration) {
	start := h.ch.Segment.Times(105)
	section := scte35.Insert(scte35.Action{Verb: verb, Event: 1, Duration: cue.Ticks(lasts)}, timeline.PTSOf(start+time.Second/2))
	s, err := cue.FromSection(section, 0, start+sent)
	h.check(err)
	h.check(h.Signal(h.ch, s, h.now))
}

// slotsWithBreaks runs to just before slot to, and returns the slots that have any break.
func (r *trio) slotsWithBreaks(from, to timeline.Slot) (slots []timeline.Slot) {
	r.supply(from, to, 1, r.hosts...)
	r.run(time.Second)
	r.hosts[1].expectMedia(100, to)
	for _, e := range r.hosts[1].channels[r.ch.ID()].lead().Ledger() {
		if len(cue.Unpack(e.Val.Cues)) > 0 {
			slots = append(slots, e.From)
		}
	}
	return slots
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

func TestACancelThatComesAfterItsBreakIsListedIsLoggedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		heardIn  timeline.Slot
		restored bool
		warnings int
	}{"in time": {104, false, 0}, "late": {108, false, 1}, "late, with the cue that restored it": {108, true, 0}} {
		var log strings.Builder
		r := newTrio(t)
		r.hosts[1].log = slog.New(slog.NewTextHandler(&log, nil))
		r.slotsWithBreaks(100, 103)
		r.hosts[0].signal(scte35.Out, -4*time.Second)
		r.slotsWithBreaks(103, c.heardIn)
		if r.hosts[2].signal(scte35.Cancel, -2*time.Second); c.restored {
			r.hosts[2].signal(scte35.Out, -time.Second)
		}
		r.slotsWithBreaks(c.heardIn, 112)
		if strings.Count(log.String(), `too late" channel=news event=1 start=1970-01-01T00:03:30.500Z`) != c.warnings {
			t.Errorf("%s, the log has:\n%s", name, &log)
		}
	}
}

func TestStoresThatLostStateACancelListNoBreakThatIsOver(t *testing.T) {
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

func TestACancelOutlivesARestartOfEveryStore(t *testing.T) {
	for _, checkpoint := range []bool{false, true} {
		r := newTrio(t)
		r.slotsWithBreaks(100, 104)
		r.hosts[1].signalFor(time.Minute, scte35.Out, -4*time.Second)
		r.hosts[1].signal(scte35.Cancel, -2*time.Second)
		for _, h := range r.hosts {
			h.commits.CheckpointDue = checkpoint
		}
		r.slotsWithBreaks(104, 112)
		r.restartAllAfter(0)
		r.hosts[0].signalFor(time.Minute, scte35.Out, -4*time.Second)
		if got := r.slotsWithBreaks(112, 118); len(got) > 0 {
			t.Errorf("with a checkpoint %t, it is in %v", checkpoint, got)
		}
	}
}

// missCancel has the first store hear of a long break, and be away for its cancel.
func (r *trio) missCancel() (all []*host) {
	all = r.hosts
	r.slotsWithBreaks(100, 103)
	all[0].signalFor(time.Minute, scte35.Out, -4*time.Second)
	r.run(time.Second / 2)
	r.hosts = all[1:]
	all[1].signal(scte35.Cancel, -2*time.Second)
	r.slotsWithBreaks(103, 114)
	return all
}

func TestAStoreThatMissedTheCancelOfALongBreakIsToldOfIt(t *testing.T) {
	r := newTrio(t)
	r.hosts = r.missCancel()[:2]
	if got := r.slotsWithBreaks(114, 120); len(got) > 0 {
		t.Errorf("it is in %v", got)
	}
}

func TestASavedCueOutlivesARestartOfEveryStore(t *testing.T) {
	r := newTrio(t)
	r.slotsWithBreaks(100, 103)
	r.hosts[0].signal(scte35.Out, -4*time.Second)
	r.run(time.Second / 2)
	r.restartAllAfter(0)
	if got := r.slotsWithBreaks(103, 110); !slices.Equal(got, []timeline.Slot{105, 106}) {
		t.Errorf("it is in %v", got)
	}
}

func TestAStoreThatWasDownForTheCancelOfALongBreakDoesNotBringItBack(t *testing.T) {
	r := newTrio(t)
	r.hosts = r.missCancel()[:2]
	r.hosts[0].mustOpen()
	if got := r.slotsWithBreaks(114, 120); len(got) > 0 {
		t.Errorf("it is in %v", got)
	}
}

func TestAMessageIsDecidedOnEitherSideOfTheGate(t *testing.T) {
	eachSideOfTheGate(t, func(t *testing.T, newTrio func(...func(*config.Channel)) *trio) {
		r := newTrio()
		r.slotsWithBreaks(100, 104)
		h, due := r.hosts[2], r.ch.Segment.Times(105)
		s, err := cue.FromSection(scte35.TimeSignal(0x10, 1, timeline.PTSOf(due)), 0, due-time.Second)
		h.check(err)
		h.check(h.Signal(h.ch, s, h.now))
		if got := r.slotsWithBreaks(104, 112); !slices.Contains(got, 105) {
			t.Errorf("it is in %v", got)
		}
	})
}

package supply

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

func newChannel(t *testing.T) (*slotstest.Rig, *Channel, *Track) {
	r := slotstest.New(t)
	ch := New(r.Channel, new(Shared))
	return r, ch, ch.Follow(r.Track)
}

func TestAnOverdueCopyIsMissingOnlyOnTheEncodersWord(t *testing.T) {
	pending := [][]Slots{{{From: first, To: first + 1}}}
	for name, c := range map[string]struct {
		pending [][]Slots
		refused bool
		want    policy.Supply
	}{
		"pending":     {pending, false, policy.Arriving},
		"refused":     {pending, true, policy.Withheld},
		"not pending": {nil, false, policy.Missing},
	} {
		r, ch, track := newChannel(t)
		r.RunTo(first + 5)
		ch.Hear(ProgressReport{From: "encoder", Now: r.Now(), Pending: c.pending})
		if c.refused {
			ch.NoteRefused()
		}
		if got := track.Supply(track.RangeOf(first)); got != c.want {
			t.Errorf("%s: the supply is %d, not %d", name, got, c.want)
		}
	}
}

func TestAReportSetsTheSourcesTimeAndAJumpBackRevivesShortSlots(t *testing.T) {
	r, ch, track := newChannel(t)
	r.RunTo(first + 5)
	track.NoteShort(first + 4)
	ch.Hear(ProgressReport{Now: r.Cfg.Segment.Times(first + 1)})
	if own := track.RangeOf(first + 4).Val.Own(); r.Slot() != first+1 || own != slots.OwnAbsent {
		t.Errorf("it is at slot %d, and the copy is in state %d", r.Slot(), own)
	}
}

func TestAStatusIsRepeatedUntilItIsAcknowledged(t *testing.T) {
	r, ch, _ := newChannel(t)
	r.RunTo(first + 20) // so that the status no longer changes
	ch.TendStatuses(wire.Hints{})
	r.Told(r.C)
	ch.HearStatusHeard(r.B, &wire.StatusHeard{Serial: r.Told(r.B)[0].(*wire.Status).Serial})
	r.Run(policy.StatusRepeat)
	ch.TendStatuses(wire.Hints{})
	isStatus := func(m wire.Message) bool {
		_, is := m.(*wire.Status)
		return is
	}
	toB, toC := slices.ContainsFunc(r.Told(r.B), isStatus), slices.ContainsFunc(r.Told(r.C), isStatus)
	if toB || !toC {
		t.Errorf("repeated to b: %v; to c: %v", toB, toC)
	}
}

func TestAShortCopyRulesNothingOutWhileTheBackupIsFillingItsSlot(t *testing.T) {
	r, ch, track := newChannel(t)
	r.Cfg.Feed = &config.Feed{Backups: [...]string{"udp://:1", "udp://:1", "udp://:1"}}
	r.RunTo(first + 1)
	track.NoteShort(first)
	for want, pending := range map[policy.Supply][][]Slots{policy.Arriving: {{{From: first, To: first + 1}}}, policy.Missing: nil} {
		ch.Hear(ProgressReport{From: "encoder", Now: r.Now(), Pending: pending})
		if got := track.Supply(track.RangeOf(first)); got != want {
			t.Errorf("with %v pending, the supply is %d, not %d", pending, got, want)
		}
	}
}

func TestASilenceDoesNotCountJustAfterAPauseOrAReportedBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		pendingFrom timeline.Slot
		pause       time.Duration
		isExcused   bool
	}{
		"on time":        {first + 5, 0, false},
		"with a backlog": {first + 2, 0, true},
		"after a pause":  {first + 5, 5 * time.Second, true},
	} {
		r, ch, _ := newChannel(t)
		r.RunTo(first + 5)
		ch.Hear(ProgressReport{From: "encoder", Now: r.Now(), Pending: [][]Slots{{{From: c.pendingFrom, To: first + 6}}}})
		r.Clock.Advance(timeline.Instant{Mono: r.Clock.Now.Mono + c.pause, Wall: r.Clock.Now.Wall.Add(c.pause)})
		for _, want := range []bool{!c.isExcused, true} {
			if r.Run(2500 * time.Millisecond); ch.progressSourceGone(false) != want {
				t.Errorf("%s: expected the encoder to be given up: %t", name, want)
			}
		}
	}
}

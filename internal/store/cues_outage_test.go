package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
)

func (r *trio) cuesIn(n timeline.Slot) []cue.Break {
	r.tb.Helper()
	e := r.hosts[1].news().lead().Ledger().At(n)
	if e == nil {
		r.tb.Fatalf("slot %d is undecided", n)
	}
	return cue.Unpack(e.Val.Cues)
}

func TestACueOutlastsALongOutageOfEveryStore(t *testing.T) {
	for _, outage := range []time.Duration{cue.Reach * 3 / 4, cue.Reach * 3 / 2} {
		for _, lasts := range []time.Duration{2 * time.Second, cue.Longest} {
			for _, how := range []string{"saved", "saved with its cancel", "kept by an encoder"} {
				r := newTrio(t)
				r.slotsWithBreaks(100, 103)
				if how != "kept by an encoder" {
					r.hosts[0].signalFor(lasts, scte35.Out, -4*time.Second)
				}
				if how == "saved with its cancel" {
					r.hosts[2].signal(scte35.Cancel, -3*time.Second)
				}
				r.run(time.Second / 2)
				if r.restartAllAfter(outage); how == "kept by an encoder" {
					r.hosts[0].signalFor(lasts, scte35.Out, -4*time.Second)
				}
				r.run(time.Minute)
				listed := how != "saved with its cancel"
				own, live := r.cuesIn(105), r.cuesIn(r.ch.SlotAt(r.now.Wall)-5)
				if len(own) == 1 != listed || len(live) == 1 != (listed && lasts > outage) {
					t.Errorf("a cue for %v is %s for %v: its slot has %+v, and live has %+v", lasts, how, outage, own, live)
				}
			}
		}
	}
}

// Its peers have decided the slot, and dropped the cancel.
func TestAStoreThatWasDownForHoursDoesNotBringBackACancelledBreak(t *testing.T) {
	r := newTrio(t)
	all := r.hosts
	r.slotsWithBreaks(100, 103)
	all[0].signalFor(cue.Longest, scte35.Out, -4*time.Second)
	r.run(time.Second / 2)
	r.hosts = all[1:]
	all[1].signal(scte35.Cancel, -2*time.Second)
	r.slotsWithBreaks(103, 114)
	r.restartAllAfter(cue.Reach * 3 / 2)
	r.run(time.Minute)
	r.hosts = all[:2]
	all[0].mustOpen()
	r.run(time.Minute)
	for _, e := range all[1].news().lead().Ledger() {
		if len(cue.Unpack(e.Val.Cues)) > 0 {
			t.Fatalf("slot %d has it", e.From)
		}
		if e.To > 105 && !e.Val.Cues.IsZero() {
			t.Fatalf("slot %d announces it after it was due", e.From)
		}
	}
}

func TestTheBackupsCueDoesNotCountInASlotThatItOnlyFills(t *testing.T) {
	const n = 105
	for _, atFirstSite := range []anchor.Input{anchor.Primary, anchor.Backup} {
		r := withTwoTracks(t, n)
		sent := r.ch.Segment.Times(n) + time.Second/2
		s, err := cue.FromSection(scte35.Insert(scte35.Action{Event: 1}, timeline.PTSOf(sent+time.Second)), 0, sent)
		r.check(err)
		s.Source = cue.SourceOf(anchor.Backup)
		r.check(r.hosts[2].Signal(r.ch, s, r.now))
		r.run(TickEvery)
		for site, input := range []anchor.Input{atFirstSite, anchor.Backup, anchor.Backup} {
			for track := range 2 {
				r.hosts[site].sendFrom(input, Ref{Channel: r.ch, Track: track, Slot: n})
			}
		}
		r.feed(6 * time.Second)
		if got := r.cuesIn(n); len(got) > 0 {
			t.Errorf("with the %s at the first site, the slot has %+v", atFirstSite, got)
		}
	}
}

// Slots 104 to 111 are still owed when the live ones after them are decided. Then a cue comes, and then those slots.
func TestABacklogsBreaksAgreeWithTheLiveSlotsThatWereDecidedFirst(t *testing.T) {
	for name, c := range map[string]struct {
		lasts       time.Duration
		returns     bool
		first, last timeline.Slot
	}{
		"a return":                    {16 * time.Second, true, 105, 113},
		"a break within the backlog":  {4 * time.Second, false, 105, 107},
		"one that ends in live slots": {16 * time.Second, false, 105, 111},
		"one that is still running":   {28 * time.Second, false, 116, 119},
	} {
		r := newTrio(t)
		r.slotsWithBreaks(100, 104)
		if c.returns {
			r.hosts[0].signalFor(c.lasts, scte35.Out, -4*time.Second)
		}
		for n := timeline.Slot(112); n < 116; n++ {
			r.adaptUntil(n, r.hosts, [][]Slots{{{From: 104, To: n + 2}}})
			r.send(n, r.hosts, 0)
		}
		r.run(5 * TickEvery)
		r.cuesIn(115)
		r.hosts[0].signalFor(c.lasts, scte35.Out, -4*time.Second)
		if at := r.ch.Segment.Times(108); c.returns {
			s, err := cue.FromSection(scte35.Insert(scte35.Action{Verb: scte35.In, Event: 1}, timeline.PTSOf(at)), 0, at)
			r.check(err)
			r.check(r.hosts[0].Signal(r.ch, s, r.now))
		}
		r.run(2 * TickEvery)
		for n := timeline.Slot(104); n < 112; n++ {
			r.send(n, r.hosts, 0)
		}
		listed := r.slotsWithBreaks(116, 122)
		closing := slices.DeleteFunc(slices.Clone(listed), func(n timeline.Slot) bool { return !r.cuesIn(n)[0].Closed() })
		if len(listed) != int(c.last-c.first)+1 || !slices.Equal(closing, []timeline.Slot{c.last}) || r.ch.Segment.Into(r.cuesIn(listed[0])[0].Opens) != c.first {
			t.Errorf("%s: the break is in %v, and closes in %v", name, listed, closing)
		}
	}
}

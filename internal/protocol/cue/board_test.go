package cue

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

const slot, backupFrom = 2 * time.Second, 20 * time.Second

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func sent(when float64, verb scte35.Verb, event uint32, at, lasts float64) Signal {
	a := scte35.Action{Verb: verb, Event: event, Duration: Ticks(seconds(lasts))}
	s, _ := FromSection(scte35.Insert(a, timeline.PTSOf(seconds(at))), 0, seconds(when))
	return s
}

// play decides slots in turn, each on the signals sent before its end. It tells where each break opens and closes.
func play(t *testing.T, restarts bool, signals ...Signal) string {
	t.Helper()
	var board Board
	var before outcome.Cues
	var story []string
	for from := slot; from < time.Minute; from += slot {
		if restarts {
			board = Board{}
		}
		for _, s := range signals {
			if s.Sent < from+slot {
				board.Hear(s)
			}
		}
		board.Learn(before)
		board.Settle(from)
		board.Follow([]Turn{{backupFrom, SourceOf(anchor.Backup)}})
		cues := board.Propose(from, from+slot, Neighbours{Before: before, Settled: from})
		for _, b := range Unpack(cues) {
			if b.Opens >= from {
				story = append(story, fmt.Sprintf("%d out %v in slot %d", b.Event, b.Start, from/slot))
			} else if !slices.ContainsFunc(Unpack(before), b.Is) {
				t.Errorf("slot %d goes on with a break that the one before lacks", from/slot)
			}
			if b.Closed() {
				story = append(story, fmt.Sprintf("%d %s %v in slot %d", b.Event, map[bool]string{true: "ends", false: "in"}[b.In == ""], b.End, from/slot))
			}
		}
		before = cues
	}
	return strings.Join(story, ", ")
}

func TestSignalsBecomeBreaks(t *testing.T) {
	const out, in, cancel = scte35.Out, scte35.In, scte35.Cancel
	first, plain := sent(5, out, 1, 11, 6), "1 out 11s in slot 5, 1 ends 17s in slot 8"
	endless := sent(5, out, 1, 11, 0)
	heardAgain := Signal{Section: endless.Section, At: seconds(20), Sent: seconds(20)}
	for name, c := range map[string]struct {
		signals []Signal
		want    string
	}{
		"repeats":                           {[]Signal{first, sent(6, out, 1, 11, 6), sent(13, out, 1, 11, 6)}, plain},
		"an update":                         {[]Signal{sent(3, out, 1, 30, 2), first}, plain},
		"a late update":                     {[]Signal{first, sent(13, out, 1, 11, 20)}, plain},
		"a cancel":                          {[]Signal{first, sent(6, out, 1, 11, 6), sent(7, cancel, 1, 0, 0), first}, ""},
		"repeated beside its cancel":        {[]Signal{first, sent(7, cancel, 1, 0, 0), sent(7, out, 1, 11, 6), sent(9, out, 1, 11, 6)}, ""},
		"cancelled, and restored":           {[]Signal{first, sent(7, cancel, 1, 0, 0), sent(8, out, 1, 11, 6)}, plain},
		"heard again only when due":         {[]Signal{first, sent(7, cancel, 1, 0, 0), sent(11.5, out, 1, 11, 6)}, ""},
		"cancelled twice":                   {[]Signal{first, sent(6, cancel, 1, 0, 0), sent(7, out, 1, 20, 6), sent(8, cancel, 1, 0, 0)}, ""},
		"moved, and moved back":             {[]Signal{first, sent(6, out, 1, 20, 6), sent(8, out, 1, 11, 6)}, plain},
		"placed anew":                       {[]Signal{sent(6, out, 1, 8, 6), {Section: sent(5, out, 1, 8, 6).Section, At: first.At, Sent: first.Sent, Decision: 1}}, plain},
		"a late cancel":                     {[]Signal{first, sent(12, cancel, 1, 0, 0)}, plain},
		"another's cancel":                  {[]Signal{first, sent(7, cancel, 2, 0, 0)}, plain},
		"cancelled, and anew":               {[]Signal{sent(3, out, 1, 9, 6), sent(4, cancel, 1, 0, 0), first}, plain},
		"an early return":                   {[]Signal{first, sent(12, in, 1, 14, 0)}, "1 out 11s in slot 5, 1 in 14s in slot 7"},
		"a return's own id":                 {[]Signal{first, sent(12, in, 9, 17, 0)}, "1 out 11s in slot 5, 1 in 17s in slot 8"},
		"a later return":                    {[]Signal{first, sent(15, in, 1, 21, 0)}, "1 out 11s in slot 5, 1 in 21s in slot 10"},
		"a return too late":                 {[]Signal{first, sent(19, in, 1, 21, 0)}, plain},
		"a cancelled return":                {[]Signal{first, sent(12, in, 1, 15, 0), sent(13, cancel, 1, 0, 0)}, plain},
		"a return alone":                    {[]Signal{sent(12, in, 1, 14, 0)}, ""},
		"no duration":                       {[]Signal{sent(5, out, 1, 11, 0), sent(40, in, 1, 44, 0)}, "1 out 11s in slot 5, 1 in 44s in slot 22"},
		"a lost return":                     {[]Signal{sent(5, out, 1, 11, 0), sent(27, out, 2, 31, 4)}, "1 out 11s in slot 5, 1 ends 31s in slot 15, 2 out 31s in slot 15, 2 ends 35s in slot 17"},
		"a lost return, and one id for all": {[]Signal{sent(5, out, 1, 11, 0), sent(27, out, 1, 31, 4)}, "1 out 11s in slot 5, 1 ends 31s in slot 15, 1 out 31s in slot 15, 1 ends 35s in slot 17"},
		"a splice stamped anew":             {[]Signal{sent(5, out, 1, 11, 0), sent(12, out, 1, 11.02, 0), sent(40, in, 1, 44, 0)}, "1 out 11s in slot 5, 1 in 44s in slot 22"},
		"repeated while it runs":            {[]Signal{endless, heardAgain, sent(40, in, 1, 44, 0)}, "1 out 11s in slot 5, 1 in 44s in slot 22"},
		"heard late":                        {[]Signal{sent(13, out, 1, 11, 8), sent(17, in, 1, 15, 0)}, "1 out 11s in slot 6, 1 in 15s in slot 8"},
		"heard when over":                   {[]Signal{sent(20, out, 1, 11, 6)}, ""},
		"the id again, a frame early":       {[]Signal{first, sent(13, out, 1, 16.96, 4)}, "1 out 11s in slot 5, 1 ends 16.96s in slot 8, 1 out 16.96s in slot 8, 1 ends 20.96s in slot 10"},
		"repeated with what is left":        {[]Signal{first, sent(13, out, 1, 14, 3)}, plain},
		"a return just into the next":       {[]Signal{first, sent(13, out, 2, 17, 4), sent(17.04, in, 1, 17.04, 0)}, plain + ", 2 out 17s in slot 8, 2 ends 21s in slot 10"},
		"the same, with one id for all":     {[]Signal{first, sent(13, out, 1, 17, 4), sent(17.04, in, 1, 17.04, 0)}, plain + ", 1 out 17s in slot 8, 1 ends 21s in slot 10"},
		"the id again":                      {[]Signal{first, sent(13, out, 1, 17, 4)}, plain + ", 1 out 17s in slot 8, 1 ends 21s in slot 10"},
	} {
		for _, restarts := range []bool{false, true} {
			if got := play(t, restarts, c.signals...); got != c.want {
				t.Errorf("%s, restarting %t: %q; want %q", name, restarts, got, c.want)
			}
		}
	}
}

func TestTheBreaksAreThoseOfTheInputOnAir(t *testing.T) {
	const out, in, cancel = scte35.Out, scte35.In, scte35.Cancel
	primary := func(s Signal) Signal { s.Source = SourceOf(anchor.Primary); return s }
	backup := func(s Signal) Signal { s.Source = SourceOf(anchor.Backup); return s }
	for name, c := range map[string]struct {
		signals []Signal
		want    string
	}{
		"each is off air":                {[]Signal{backup(sent(5, out, 1, 11, 2)), primary(sent(5, out, 2, 25, 2))}, ""},
		"the other cancels":              {[]Signal{backup(sent(5, out, 1, 25, 2)), primary(sent(7, cancel, 1, 0, 0))}, "1 out 25s in slot 12, 1 ends 27s in slot 13"},
		"the other returns":              {[]Signal{primary(sent(5, out, 1, 9, 6)), backup(sent(10, in, 1, 11, 0))}, "1 out 9s in slot 4, 1 ends 15s in slot 7"},
		"it returns from off air":        {[]Signal{primary(sent(5, out, 1, 11, 0)), primary(sent(22, in, 1, 25, 0))}, "1 out 11s in slot 5, 1 in 25s in slot 12"},
		"it returns late from off air":   {[]Signal{primary(sent(5, out, 1, 11, 14)), primary(sent(22, in, 1, 31, 0))}, "1 out 11s in slot 5, 1 ends 25s in slot 12"},
		"it leaves before a late return": {[]Signal{primary(sent(5, out, 1, 11, 6)), primary(sent(13, in, 1, 31, 0))}, "1 out 11s in slot 5, 1 ends 20s in slot 10"},
		"an older release names none":    {[]Signal{sent(5, out, 1, 25, 2)}, "1 out 25s in slot 12, 1 ends 27s in slot 13"},
		"the switch skips the splice":    {[]Signal{primary(sent(5, out, 1, 20.5, 2)), backup(sent(5, out, 1, 19.5, 2))}, "1 out 19.5s in slot 9, 1 ends 21.5s in slot 10"},
	} {
		if got := play(t, false, c.signals...); got != c.want {
			t.Errorf("%s: %q; want %q", name, got, c.want)
		}
	}
}

func TestACarriersRepeatsNeverRestoreABreakHoweverMany(t *testing.T) {
	signals := []Signal{sent(3, scte35.Cancel, 1, 0, 0)}
	for i := range 2 * MaxSignals {
		signals = append(signals, sent(2+float64(i)/4, scte35.Out, 1, 50, 6))
	}
	if story := play(t, false, signals...); story != "" {
		t.Error(story)
	}
}

func TestTrimmingKeepsARestoredCueWhateverTheOrder(t *testing.T) {
	restored := sent(9, scte35.Out, 1, 50, 6)
	signals := []Signal{sent(7, scte35.Cancel, 1, 0, 0), sent(5, scte35.Out, 1, 50, 6), restored}
	for i := range MaxSignals - 2 {
		signals = append(signals, sent(1, scte35.Out, uint32(100+i), 30, 1))
	}
	if !slices.Contains(Trimmed(signals), restored) {
		t.Error("it is dropped as a repeat")
	}
}

func TestBoardsAgreeWhateverOrderTheyHearIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var signals []Signal
		for range rapid.IntRange(1, 8).Draw(t, "count") {
			draw := func(limit int) int { return rapid.IntRange(0, limit).Draw(t, "") }
			signals = append(signals, sent(float64(1+draw(3)), scte35.Verb(draw(2)), uint32(draw(2)), float64(2+draw(12)), float64(draw(6))))
		}
		var one, other Board
		for i, s := range rapid.Permutation(signals).Draw(t, "order") {
			one.Hear(s)
			other.Hear(signals[i])
		}
		if a, b := one.Propose(0, time.Minute, Neighbours{}), other.Propose(0, time.Minute, Neighbours{}); a != b {
			t.Fatalf("%+v against %+v", Unpack(a), Unpack(b))
		}
		if slices.ContainsFunc(signals, one.Hear) {
			t.Fatal("a repeat is news, so stores would pass it round for ever")
		}
	})
}

func TestTheLargestCuesFitAnOutcome(t *testing.T) {
	section, far := strings.Repeat("x", scte35.MaxSection), time.Duration(1<<62)
	largest := Break{1<<32 - 1, 0xff, far, far, section, far, far, section, far, Inside, false}
	if cues := Pack(slices.Repeat([]Break{largest}, 2*MaxBreaks)); len(cues.Coded()) > outcome.MaxCues || len(Unpack(cues)) != MaxBreaks {
		t.Errorf("%d breaks take %d bytes", len(Unpack(cues)), len(cues.Coded()))
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack([]Break{{Event: 1, Start: 5, Out: "out"}}).Coded())
	f.Fuzz(func(t *testing.T, coded string) {
		if all := Unpack(outcome.CuesOf(coded)); !slices.Equal(Unpack(Pack(all)), all) {
			t.Errorf("%+v does not survive packing", all)
		}
	})
}

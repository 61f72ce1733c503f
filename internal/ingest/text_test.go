package ingest

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/subtitle"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const text = audio // a rig has two tracks

// textRig has been sent an init segment that counts in milliseconds. It is in slot 17.
func textRig(t *testing.T, codec string) (*rig, subtitle.Track) {
	r := newRig(t, true)
	grid, _ := config.TextGrid(r.ch.Segment)
	r.ch.Tracks[text] = config.Track{Name: "en", Kind: config.Text, Codec: codec, Grid: grid}
	track := subtitle.Track{Grid: grid, Entry: codec}
	r.put(text, cmaf.TextInit(track.Codec(), 1000))
	return r, track
}

func said(from, to int64, words string) cmaf.Sample {
	s := cmaf.Sample{DecodeTime: from, Duration: to - from, Sync: true, Data: box("vtte")}
	if words != "" {
		s.Data = box("vttc", box("iden", []byte{byte('0' + from%10)}), box("payl", []byte(words)))
	}
	return s
}

func textFragment(samples ...cmaf.Sample) []byte { return fragment(samples) }

func TestSubtitlesAreTheSameBytesHoweverTheyAreCut(t *testing.T) {
	for name, requests := range map[string][][]byte{
		"one fragment":  {textFragment(said(30000, 31500, ""), said(31500, 32500, "Hello"), said(32500, 34000, ""))},
		"at the slots":  {textFragment(said(30000, 31500, ""), said(31500, 32000, "Hello")), textFragment(said(32000, 32500, "Hello"), said(32500, 34000, ""))},
		"a sample each": {textFragment(said(30000, 31500, "")), textFragment(said(31500, 31701, "Hello")), textFragment(said(31701, 32500, "Hello")), textFragment(said(32500, 34000, ""))},
		"with pictures": {textFragment(said(30030, 31500, ""), said(31500, 32032, "Hello")), textFragment(said(32032, 32500, "Hello"), said(32500, 34034, ""))},
		"resent":        {textFragment(said(30000, 31000, "")), textFragment(said(30000, 31500, ""), said(31500, 32500, "Hello"), said(32500, 34000, ""))},
	} {
		t.Run(name, func(t *testing.T) {
			r, track := textRig(t, config.WebVTT)
			r.put(text, requests...)
			r.expect("complete 15, complete 16")
			for i, want := range [][]byte{track.Saying(15, 31500*90, 32000*90, "Hello"), track.Saying(16, 32000*90, 32500*90, "Hello")} {
				if !bytes.Equal(r.saved[i].segment, want) || !bytes.Equal(r.saved[i].init, track.Init()) {
					t.Errorf("copy %d is %q; want %q", i, r.saved[i].segment, want)
				}
			}
		})
	}
}

func TestALongFragmentOfSubtitlesKeepsItsSegmentsOrSaysSo(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.ch, _ = r.ch.InParts(timeline.NewRatio(1, 5))
	if r.put(text, textFragment(said(10000, 30000, "Hello"))); len(r.saved) != 100 {
		t.Errorf("20 s in parts of 0.2 s gave %d copies", len(r.saved))
	}
	for words, want := range map[string]error{"": nil, "Too early": ErrTooLarge} {
		r, _ = textRig(t, config.WebVTT)
		r.pass(time.Minute)
		if _, err := r.upload(text, 100, textFragment(said(2000, 4000, words), said(4000, 80000, ""))); !errors.Is(err, want) {
			t.Errorf("with %q at the start of 39 segments: %v", words, err)
		}
	}
}

func TestSubtitlesWithAHoleMakeNoCopy(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.put(text, textFragment(said(30000, 30500, "One")), textFragment(said(31500, 34000, "Three")))
	r.expect("complete 16")
}

func TestBrokenSubtitlesAreRefusedAndHarmNoOthers(t *testing.T) {
	document := func(xml string) []byte {
		return textFragment(cmaf.Sample{DecodeTime: 32000, Duration: 2000, Data: []byte(xml)})
	}
	r, _ := textRig(t, config.IMSC)
	for want, body := range map[string][]byte{
		"not XML":     document(`<tt xmlns="http://www.w3.org/ns/ttml"><body>`),
		"expected tt": document(`<html/>`),
		"the limit":   document(strings.Repeat(" ", MaxText+1)),
	} {
		if _, err := r.upload(text, 999, body); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
	r.put(text, document(`<tt xmlns="http://www.w3.org/ns/ttml"/>`))
	r.expect("complete 16")
	if _, err := r.upload(text, 999, cmaf.TextInit(cmaf.WebVTT, 1000)); !errors.Is(err, ErrInit) {
		t.Errorf("WebVTT for an IMSC track: got %v", err)
	}
}

func FuzzSubtitles(f *testing.F) {
	f.Add(textFragment(said(30000, 31500, ""), said(31500, 34000, "a\n\n00:01.000 --> 00:02.000\nb")))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, track := textRig(t, config.WebVTT)
		_, _ = r.upload(text, 13, body)
		for _, s := range r.saved {
			if _, err := track.File(s.Slot, s.segment); err != nil {
				t.Errorf("slot %d was saved, and cannot be served: %v", s.Slot, err)
			}
		}
	})
}

func TestSubtitlesThatTheStoreCannotKeepAreReportedToIt(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.full = true
	if _, err := r.upload(text, 100, textFragment(said(32000, 34000, "Hello"))); err == nil {
		t.Error("they are confirmed")
	}
	r.expect("refused 16")
}

func TestTrailingSubtitlesAreNotWaitedForAtAnyPace(t *testing.T) {
	for _, perSlot := range []int64{1, 2} {
		r, _ := textRig(t, config.WebVTT)
		from := int64(0)
		for n := range int64(6) {
			r.putSlot(video, 16+n)
			for range perSlot {
				r.put(text, textFragment(said(from, from+2000, "Hello")))
				from += 2000
			}
			r.pass(2 * time.Second)
			if n > 2 && r.owes(text, from/2000) {
				t.Errorf("at %d times real time, %v are owed after slot %d", perSlot, r.stated.Pending[text], 16+n)
			}
		}
	}
}

func TestSubtitlesJoinInAnyOrderAndWithRepeats(t *testing.T) {
	// Fragments 0 to 3 make slot 16, and 4 and 5 make slot 15.
	starts := []int64{32000, 32500, 33000, 33500, 30000, 31000}
	ends := []int64{32500, 33000, 33500, 34000, 31000, 32000}
	var want []byte
	for _, order := range [][]int{{0, 1, 2, 3}, {0, 1, 2, 2, 3}, {0, 2, 1, 3}, {3, 2, 1, 0}, {0, 4, 1, 2, 5, 3}} {
		r, _ := textRig(t, config.WebVTT)
		for _, i := range order {
			r.put(text, textFragment(said(starts[i], ends[i], string(rune('a'+i)))))
		}
		if len(order) == 6 {
			r.expect("complete 15, complete 16")
		} else if r.expect("complete 16"); t.Failed() {
			t.Fatal(order)
		}
		got := r.saved[len(r.saved)-1].segment
		if want == nil {
			want = got
		}
		if !bytes.Equal(got, want) {
			t.Errorf("in the order %v the copy is %q; want %q", order, got, want)
		}
	}
}

func TestTheLastFragmentOfSubtitlesIsEnoughToSendAgain(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.put(text, textFragment(said(32000, 33000, "One")))
	for _, r.full = range []bool{true, false} {
		_, _ = r.upload(text, 100, textFragment(said(33000, 34000, "Two")))
	}
	r.expect("refused 16, complete 16")
}

func TestSubtitlesBringCues(t *testing.T) {
	for name, emsg := range map[string][]byte{"absolute": absoluteEvent(32500, splice), "relative": relativeEvent(500)} {
		t.Run(name, func(t *testing.T) {
			r, _ := textRig(t, config.WebVTT)
			r.put(text, join(emsg, textFragment(said(32000, 33000, "")), textFragment(said(33000, 34000, ""))))
			r.expectSplice(32500*time.Millisecond, 32*time.Second)
		})
	}
}

func TestSubtitlesThatRunFarAheadAreHeld(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.horizon = 18
	for n := int64(18); n < 30; n++ {
		if _, err := r.upload(text, 100, textFragment(said(n*2000, n*2000+2000, "Hello"))); !errors.Is(err, ErrEarly) {
			t.Fatalf("slot %d is answered with %v", n, err)
		}
		r.pass(time.Second)
	}
	r.horizon = 30
	if r.pass(time.Second); len(r.events) != 12 || r.events[0] != "complete 18" {
		t.Errorf("the store heard %v", r.events)
	}
}

func TestEarlySubtitlesThatAreSentAgainTakeNoMoreRoom(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.horizon = 18
	for n := int64(18); n < 38; n++ {
		for range 2 {
			if _, err := r.upload(text, 100, textFragment(said(n*2000, n*2000+2000, "Hello"))); !errors.Is(err, ErrEarly) {
				t.Fatalf("slot %d is answered with %v", n, err)
			}
		}
	}
	r.horizon = 38
	if r.pass(time.Second); len(r.events) != 20 || r.events[19] != "complete 37" {
		t.Errorf("the store heard %v", r.events)
	}
}

func TestFillerSubtitlesMakeNoCopy(t *testing.T) {
	blank, words := textFragment(said(30030, 32000, "")), textFragment(said(32000, 34000, "Hello"))
	for name, requests := range map[string][][]byte{
		"before a styp": {join(slat, blank), join(styp, words)},
		"with none":     {join(slat, blank), words},
		"in chunks":     {join(slat, textFragment(said(30000, 31000, ""))), textFragment(said(31000, 32000, "")), join(styp, words)},
	} {
		t.Run(name, func(t *testing.T) {
			r, track := textRig(t, config.WebVTT)
			r.put(text, requests...)
			r.expect("complete 16")
			if !slices.Equal(slices.Compact(r.discounted), []int64{15}) {
				t.Errorf("the store heard of uploads of %v that give no copy; want slot 15", r.discounted)
			}
			r.put(text, join(styp, textFragment(said(30000, 32000, "Sent again"))))
			if want := track.Saying(15, 30000*90, 32000*90, "Sent again"); !bytes.Equal(r.saved[len(r.saved)-1].segment, want) {
				t.Errorf("in the filler's place came %q; want %q", r.saved[len(r.saved)-1].segment, want)
			}
		})
	}
}

// The styp of slot 17, which is sent in two halves, was missed in a restart.
func TestSubtitlesThatMayBeFillerRankLast(t *testing.T) {
	for _, restartsWithin := range []bool{false, true} {
		r, track := textRig(t, config.WebVTT)
		r.run = "A"
		r.put(text, cmaf.TextInit(track.Codec(), 1000), join(styp, textFragment(said(30000, 32000, "One"))))
		r.restart()
		r.put(text, textFragment(said(34000, 35000, "")))
		if restartsWithin {
			r.restart()
		}
		note, err := r.upload(text, 100, textFragment(said(35000, 36030, "")))
		if err != nil || !strings.Contains(note, "slot 17: ranks last: it may be filler") {
			t.Errorf("the answer is %q, %v", note, err)
		}
		note, err = r.upload(text, 100, join(styp, textFragment(said(36030, 38000, "Two"))))
		r.expect("complete 15, complete 17, complete 18")
		if note != "" || err != nil || len(r.flaws) != 1 || r.flaws[17] != outcome.MissingStyp {
			t.Errorf("the flaws are %v, and the next segment's answer is %q, %v", r.flaws, note, err)
		}
	}
}

func TestSubtitlesThatArePassedOnKeepTheirFlaw(t *testing.T) {
	r, track := textRig(t, config.WebVTT)
	u := r.begin(text)
	defer u.Abort()
	u.Reset(Request{Host: r, Channel: r.ch, Index: text, Track: u.Track, ProgressSource: u.ProgressSource, Passed: true, Flaws: outcome.MissingStyp})
	err := u.Write(join(cmaf.TextInit(track.Codec(), 1000), textFragment(said(32000, 34000, ""))))
	if err != nil || r.flaws[16] != outcome.MissingStyp {
		t.Errorf("the flaws are %v: %v", r.flaws, err)
	}
}

func TestSubtitlesThatAreHandedOverKeepTheirFlaw(t *testing.T) {
	old, track := textRig(t, config.WebVTT)
	owner, _ := textRig(t, config.WebVTT)
	old.movesAt, old.sibling, owner.sibling, old.run, owner.run = 16, owner, old, "A", "A"
	old.put(text, cmaf.TextInit(track.Codec(), 1000), join(slat, textFragment(said(30000, 32000, ""))), textFragment(said(32000, 33000, "")))
	old.handOverSome(len(old.handovers))
	owner.put(text, textFragment(said(33000, 34000, "")))
	if owner.flaws[16] != outcome.MissingStyp {
		t.Errorf("the new store heard %v, with the flaws %v", owner.events, owner.flaws)
	}
}

func TestSubtitlesBesideAFeedMayComeInPieces(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.ch.Feed = &config.Feed{}
	r.put(text, textFragment(said(30000, 31000, "One")), join(textFragment(said(31000, 33000, "Two")), textFragment(said(33000, 34000, ""))))
	r.expect("complete 15, complete 16")
}

func TestSubtitlesThatAreHeldOutlastARestart(t *testing.T) {
	r, track := textRig(t, config.WebVTT)
	r.horizon = 18
	if _, err := r.upload(text, 99, textFragment(said(50000, 52000, "Later"))); !errors.Is(err, ErrEarly) {
		t.Fatal(err)
	}
	r.restart()
	if err := r.begin(text).ResumeText(25); err != nil {
		t.Fatal(err)
	}
	r.pass(14 * time.Second) // to slot 24, which has that horizon
	r.horizon = 26
	r.pass(time.Second)
	if r.expect("complete 25"); !bytes.Equal(r.saved[len(r.saved)-1].segment, track.Saying(25, 50000*90, 52000*90, "Later")) {
		t.Error("they say something else")
	}
}

func TestSubtitlesBeyondABookingAreKeptForItsChange(t *testing.T) {
	for name, booked := range map[string][2]int64{"a later end": {0, 20}, "an earlier start": {100, 200}} {
		t.Run(name, func(t *testing.T) {
			r, track := textRig(t, config.WebVTT)
			r.ch.First, r.ch.End = booked[0], booked[1]
			r.put(text, textFragment(said(50000, 52000, "Later")))
			r.restart()
			if err := r.begin(text).ResumeText(25); !errors.Is(err, ErrEarly) {
				t.Errorf("before the change, the error is %v", err)
			}
			r.ch.First, r.ch.End = 0, 200
			if err := r.begin(text).ResumeText(25); err != nil {
				t.Fatal(err)
			}
			r.pass(15 * time.Second)
			if r.expect("complete 25"); len(r.saved) != 1 || !bytes.Equal(r.saved[0].segment, track.Saying(25, 50000*90, 52000*90, "Later")) {
				t.Error("they say something else")
			}
		})
	}
}

func TestSubtitlesBeyondABookingAreRefusedIfTheyCannotBeKept(t *testing.T) {
	r, _ := textRig(t, config.WebVTT)
	r.ch.First, r.full = 100, true
	r.put(text, textFragment(said(30000, 32000, "Past")))
	if _, err := r.upload(text, 99, textFragment(said(50000, 52000, "Later"))); err == nil {
		t.Error("they are confirmed")
	}
}

func TestSubtitlesAreNotVotedOnWhileTheirSlotMayBeReplanned(t *testing.T) {
	r, _ := textRig(t, config.WebVTT) // its store has no horizon, as if segments were long
	if _, err := r.upload(text, 99, textFragment(said(42000, 44000, "Soon"))); !errors.Is(err, ErrEarly) {
		t.Fatalf("8 s before their slot, the error is %v", err)
	}
	if err := r.begin(text).ResumeText(21); err != nil || len(r.saved) != 1 {
		t.Errorf("offered again while they wait, they are saved %d times: %v", len(r.saved), err)
	}
	r.pass(4 * time.Second)
	r.expect("complete 21")
}

func FuzzHeldSubtitles(f *testing.F) {
	var c codec.Coder
	(&earlyText{init: cmaf.TextInit(cmaf.WebVTT, 1000), samples: []cmaf.Sample{said(32000*90, 34000*90, "")}}).code(&c)
	f.Add(c.Buf)
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, second earlyText
		var again codec.Coder
		c := codec.Reader(b)
		if first.code(c); c.Err() != nil {
			return
		}
		first.code(&again)
		if second.code(codec.Reader(again.Buf)); !reflect.DeepEqual(first, second) {
			t.Errorf("%+v comes back as %+v", first, second)
		}
	})
}

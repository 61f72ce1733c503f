package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

func TestARequestIsNotConfirmedIfAnyOfItsSlotsWasDropped(t *testing.T) {
	keyless := fragments(changed(pictures(1019, 1079), func(_ int, s *cmaf.Sample) { s.Sync = false }), 1)
	for name, c := range map[string]struct {
		second []byte
		fullAt int // the part for which the disk has no room
		status int
		note   string
	}{
		"no room":             {second: frames(1019, 1079), fullAt: 1, status: http.StatusServiceUnavailable},
		"misaligned":          {second: keyless, status: http.StatusBadRequest},
		"misaligned, no room": {second: keyless, fullAt: 2, status: http.StatusServiceUnavailable},
		"short":               {second: frames(1019, 1039), status: http.StatusOK, note: "slot 17: short, 20 of 60"},
	} {
		r := newRig(t, true)
		u := r.begin(video)
		for i, part := range [][]byte{join(goodInit, frames(960, 1019)), c.second, frames(1079, 1139), frames(1139, 1199)} {
			r.full = i > 0 && i == c.fullAt
			if err := u.Write(part); err != nil {
				t.Fatal(err)
			}
		}
		if err := u.Close(); err != nil {
			t.Fatal(err)
		}
		answer, ready := u.Answer()
		status := http.StatusOK
		if answer.Err != nil {
			status = CauseOf(answer.Err).Status
		}
		if !ready || status != c.status || !strings.Contains(answer.Note, c.note) {
			t.Errorf("%s: %+v after %v", name, answer, r.events)
		}
	}
}

func TestASlotThatHasLongBeenAGapIsRefusedAndAStreamGoesOn(t *testing.T) {
	r := newRig(t, true)
	r.gapsBelow = 17
	if _, err := r.upload(video, 100, frames(960, 1019)); !errors.Is(err, store.ErrTooLate) {
		t.Errorf("a segment: %v", err)
	}
	if _, err := r.upload(video, 100, join(goodInit, frames(960, 1019), frames(1019, 1079))); !errors.Is(err, store.ErrTooLate) {
		t.Errorf("a stream: %v", err)
	}
	r.expect("dropped 16: time, refused 16, complete 17")
}

func TestAnOldBacklogMayBeginWithWhatWasPublished(t *testing.T) {
	r := newRig(t, true)
	r.publishedBelow = 17
	if _, err := r.upload(video, 100, frames(960, 1019)); !errors.Is(err, store.ErrOutOfTime) {
		t.Errorf("a published segment alone: %v", err)
	}
	if _, err := r.upload(video, 100, join(frames(960, 1019), frames(1019, 1079))); err != nil {
		t.Errorf("with a gap after it: %v", err)
	}
	r.expect("complete 17")
}

func TestASegmentThatKeepsFailingIsNotWaitedFor(t *testing.T) {
	const bad = 17
	start, rest := frames(1019, 1039), frames(1039, 1079)
	for name, try := range map[string]func(r *rig){
		"refused": func(r *rig) { _, _ = r.upload(video, 100, join(start, frames(1030, 1079))) },
		"too large": func(r *rig) {
			huge := changed(pictures(1039, 1040), func(_ int, s *cmaf.Sample) { s.Data = make([]byte, MinCopyLimit) })
			_, _ = r.upload(video, 1<<20, join(start, fragment(huge)))
		},
		"cut off": func(r *rig) { _, _ = r.upload(video, 100, join(start, rest[:len(rest)-1])) },
		"broken off": func(r *rig) {
			u := r.begin(video)
			defer u.Abort()
			_ = u.Write(start)
		},
	} {
		for _, goesOn := range []bool{false, true} {
			r := newRig(t, true)
			g := &r.ch.Tracks[video].Grid
			r.put(video, frames(960, 1019))
			for n := timeline.Slot(bad); n < bad+4; n++ {
				for range 4 {
					if r.pass(time.Second / 2); r.now >= r.ch.Segment.Times(bad+1) {
						try(r)
					}
				}
				if goesOn && n > bad {
					r.put(video, frames(g.FirstFrame(n), g.FirstFrame(n+1)))
				}
			}
			pending := slices.ContainsFunc(r.stated.Pending[video], func(s store.Slots) bool { return s.From <= bad && bad < s.To })
			if pending || !slices.Contains(r.discounted, bad) {
				t.Errorf("%s, and later slots come: %v; it is owed: %v; discounted are %v", name, goesOn, pending, r.discounted)
			}
			if r.put(video, join(start, rest)); r.events[len(r.events)-1] != "complete 17" {
				t.Errorf("%s: a try that succeeds gives %v", name, r.events)
			}
		}
	}
}

func TestASegmentThatTheStoreCouldNotKeepIsStillWaitedFor(t *testing.T) {
	r := newRig(t, true)
	r.full = true
	for range 4 {
		u := r.begin(video)
		_ = u.Write(frames(960, 990))
		u.Abort()
	}
	if len(r.discounted) > 0 {
		t.Errorf("%v are discounted", r.discounted)
	}
}

func TestOtherCodecsInTheSampleEntryOfAACAreRefused(t *testing.T) {
	for _, objectType := range []byte{0x69, 0x6b, 0xa9, 0xdd} { // MP2, MP3, DTS and Vorbis
		init := bytes.Replace(stereo, []byte{0x40, 0x15}, []byte{objectType, 0x15}, 1)
		if _, err := newRig(t, true).upload(audio, 100, init); !errors.Is(err, cmaf.ErrUnsupported) {
			t.Errorf("object type %#x: %v", objectType, err)
		}
	}
}

func TestFillerLastsForTheWholeOfItsSegment(t *testing.T) {
	r := newRig(t, true)
	r.put(video, join(styp, frames(1079, 1139)), join(slat, frames(1139, 1199), frames(1199, 1259), styp, frames(1259, 1319)))
	r.expect("complete 18, short 19, short 20, complete 21")

	r = newRig(t, true)
	r.ch.Segment, r.ch.Parts = timeline.NewRatio(1, 2), 4
	g := &r.ch.Tracks[audio].Grid
	*g, _ = timeline.NewGrid(r.ch.Segment, g.Rate, g.Phase, g.Timescale)
	r.put(audio, join(stereo, slat, fragment(sound(g.FirstFrame(64), g.FirstFrame(68))), fragment(sound(g.FirstFrame(68), g.FirstFrame(69)))))
	r.expect("short 64, short 65, short 66, short 67, complete 68")
}

func TestABoxBeforeTheSamplesShiftsNothing(t *testing.T) {
	whole, odd := frames(960, 1019), box("mfra", make([]byte, 40))
	mdat := bytes.Index(whole, []byte("mdat")) - 4
	offset := whole[bytes.Index(whole, []byte("trun"))+12:]
	binary.BigEndian.PutUint32(offset, binary.BigEndian.Uint32(offset)+uint32(len(odd)))
	r := newRig(t, true)
	r.put(video, join(whole[:mdat], odd, whole[mdat:]))
	r.expectShown(video, 960, 1019, 0)
}

func TestFillerLastsAcrossTheRequestsOfItsSegment(t *testing.T) {
	r := newNamedRig(t)
	r.ch.Segment, r.ch.Parts = timeline.NewRatio(1, 2), 4
	g := &r.ch.Tracks[audio].Grid
	*g, _ = timeline.NewGrid(r.ch.Segment, g.Rate, g.Phase, g.Timescale)
	part := func(n timeline.Slot) []byte { return fragment(sound(g.FirstFrame(n), g.FirstFrame(n+1))) }
	r.put(audio, join(slat, part(64)), part(65), part(66), join(slat, part(68)), part(67), part(69), join(styp, part(70)), part(71))
	r.expect("short 64, short 65, short 66, short 68, short 67, short 69, complete 70, complete 71")

	// A segment of 59 frames does not reach into the next, and programme may be sent in its place.
	r = newNamedRig(t)
	r.put(video, join(slat, frames(960, 1019)), frames(1019, 1079), frames(960, 990), frames(990, 1019))
	r.expect("short 16, complete 17, complete 16")

	r = newNamedRig(t)
	r.put(video, join(styp, frames(1079, 1139)), join(slat, frames(1139, 1199)), frames(1199, 1259), join(styp, frames(1259, 1319)))
	r.expect("complete 18, short 19, short 20, complete 21")
}

func TestFillerThatSpansTwoSlotsIncompletesBoth(t *testing.T) {
	r := newRig(t, true)
	r.put(video, join(goodInit, slat, frames(960, 1079)))
	r.expect("short 16, short 17")

	// The same init segment again is no sign of another encoder.
	r = newRig(t, true)
	r.put(video, join(goodInit, styp, frames(960, 1019)), join(goodInit, slat, frames(1019, 1079), frames(1079, 1139)))
	r.expect("complete 16, short 17, short 18")
}

func TestFillerDoesNotOutlastItsEncoder(t *testing.T) {
	r := newRig(t, true)
	r.put(video, join(goodInit, styp, frames(960, 1019)), join(slat, frames(1019, 1079)), goodInit, frames(1079, 1139), frames(1139, 1199))
	r.expect("complete 16, short 17, complete 18, complete 19")
}

func TestAnEncoderThatReconnectsWithinFillerIsStillKnownToTypeEverySegment(t *testing.T) {
	r := newRig(t, true)
	r.put(video, join(goodInit, styp, frames(960, 1079)), join(slat, frames(1079, 1139)), join(goodInit, frames(1139, 1199)))
	r.put(video, join(slat, frames(1199, 1259), frames(1259, 1319)))
	r.expect("complete 16, complete 17, short 18, short 19, short 20, short 21")
	r.events = nil

	// One that has long sent no styp is another, whose filler must end without one.
	r.put(video, goodInit, frames(1739, 1799), join(slat, frames(1799, 1859)), frames(1859, 1919))
	r.expect("complete 29, short 30, complete 31")
}

// Each letter is a slot, in a request of its own. P starts programme with a styp and F filler, p and f have
// none, and - is not sent. | is the same init segment again. x is programme that cannot be told from filler.
func TestFillerEndsWhereItsOwnEncoderWouldEndIt(t *testing.T) {
	for name, sent := range map[string]string{
		"replaced by one with no styp":         "PP|ppFpppppppppp",
		"replaced just before filler":          "PP|pFppp",
		"replaced after a silence":             "PP--|pFppp",
		"replaced in filler after a silence":   "PP----F|pppppppp",
		"replaced after long filler":           "PPFfffPF|ppp",
		"replaced by one that begins so":       "PP|FxppFpp",
		"long segments, replaced":              "PpPp|pFppp",
		"long segments, replaced in filler":    "PpFf|pppFpp",
		"an init segment before each":          "|Ppp|P|Fff|Fff|Ppp",
		"reconnected in programme":             "PpP|pFfFfPp",
		"reconnected within a later segment":   "PpP--|pFfFfPp",
		"one styp for all of an input's loss":  "PPFffffffffffffP",
		"one that gives only filler a styp":    "ppFppFpp",
		"one that gives all a styp takes over": "ppFp|PFffP",
	} {
		r := newRig(t, true)
		g, n := &r.ch.Tracks[video].Grid, timeline.Slot(16)
		var want []string
		for _, c := range sent {
			if c == '|' {
				r.put(video, goodInit)
				continue
			}
			if c != '-' {
				r.put(video, join(map[rune][]byte{'P': styp, 'F': slat}[c], fragments(pictures(g.FirstFrame(n), g.FirstFrame(n+1)), 15)))
				want = append(want, fmt.Sprint(map[bool]string{true: "complete ", false: "short "}[c == 'P' || c == 'p'], n))
			}
			n++
		}
		if !slices.Equal(r.events, want) {
			t.Errorf("%s, %s: %v", name, sent, r.events)
		}
	}
}

func TestFillerThatComesLateOrAgainEndsAtTheNextStyp(t *testing.T) {
	filler := join(slat, frames(1019, 1079))
	for _, before := range [][]byte{filler, nil} {
		r := newNamedRig(t)
		r.put(video, join(styp, frames(960, 1019)), before, join(styp, frames(1079, 1100)), filler, frames(1100, 1139))
		if r.events[len(r.events)-1] != "complete 18" {
			t.Error(r.events)
		}
	}
}

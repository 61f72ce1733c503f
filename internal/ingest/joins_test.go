package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
)

// takeover plays the requests of a dead encoder (D) and of its replacement (R) in a slot of 59 frames, where "R20-50" is those frames.
// name gives each its run. The store restarts before that step. It returns whose copy was saved, or "" if none, and the steps that were refused.
func takeover(t *testing.T, script string, name func(who string) string, restartAt int) (makers, refused string) {
	r := newRig(t, true)
	for i, step := range strings.Fields(script) {
		if i == restartAt {
			r.restart()
		}
		var from, to int64
		_, _ = fmt.Sscanf(step[1:], "%d-%d", &from, &to)
		_, err := r.as(name(step[:1]), video).upload(video, 13, fragments(signed(step[:1], pictures(960+from, 960+to)), 10))
		if errors.Is(err, ErrUnjoined) && CauseOf(err).Status == 400 {
			refused = strings.TrimSpace(refused + " " + step)
		} else if err != nil {
			t.Fatal(err)
		}
	}
	r.pass(10 * time.Second)
	if r.shown(); r.unclosed != 0 || len(r.flaws) > 0 {
		t.Errorf("%s: %d drafts stay open, and the flaws are %v", script, r.unclosed, r.flaws)
	}
	if len(r.saved) > 0 {
		makers = r.makers(r.saved[0])
	}
	return makers, refused
}

// With the letters of some requests swapped, a script is one that must end otherwise. So only names tell them apart,
// and a request that has none must be refused unless it repeats frames.
func TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused(t *testing.T) {
	for _, c := range []struct{ script, named, unnamed, refused string }{
		{"D0-50 R0-50 D50-59", "D0", "", "D50-59"},
		{"D0-50 R0-50 R50-59", "R0", "", "R50-59"},
		{"D0-20 R0-20 D20-50 R50-59", "", "", "D20-50 R50-59"},
		{"D0-20 R0-20 R20-50 D50-59 R50-59", "R0", "", "R20-50 D50-59 R50-59"},
		{"D0-20 R0-10 R10-20 R20-30 R30-59", "R0", "", "R10-20 R20-30 R30-59"},
		{"D0-50 R0-10 R50-59 R10-50", "R0", "", "R50-59 R10-50"},
		{"D0-30 R20-59", "", "", "R20-59"},
		{"D0-30 R0-59", "R0", "R0", ""},
		{"D0-30 R0-10 D25-59", "D0", "D0", ""},
		{"D0-20 R0-10 R5-25 R22-50 R45-59", "R0", "R0", ""},
		{"D0-30 R20-40 D20-59", "D0", "D0", "R20-40"},
	} {
		for restartAt := range strings.Fields(c.script) {
			if makers, refused := takeover(t, c.script, func(who string) string { return who }, restartAt); makers != c.named || refused != "" {
				t.Errorf("%s, named, restarted at %d: the copy is %q, and %q are refused", c.script, restartAt, makers, refused)
			}
			for _, name := range []string{"", "shared"} {
				if makers, refused := takeover(t, c.script, func(string) string { return name }, restartAt); makers != c.unnamed || refused != c.refused {
					t.Errorf("%s, as %q, restarted at %d: the copy is %q, and %q are refused", c.script, name, restartAt, makers, refused)
				}
			}
		}
	}
}

// These orders once gave a copy with two encoders' frames, or lost one. The second column is what named runs must give.
func TestNoOrderOfATakeoverMixesTwoEncoders(t *testing.T) {
	for script, named := range map[string]string{
		"D0-20 D20-30 R20-30 R30-40 R40-59":       "",
		"D0-30 R40-59 R20-30 R30-40":              "",
		"D0-10 D20-30 R20-30 R30-59 D10-20":       "",
		"D0-10 D30-59 R0-10 R10-30 R30-59":        "R0",
		"D0-20 R0-10 D20-30 R10-20 R20-59":        "R0",
		"D0-10 D30-40 R0-10 R10-30 R30-40 R40-59": "R0",
		"D0-10 D50-59 R0-10 R20-50 R10-20 R50-59": "R0",
		"D0-20 R0-20 D20-50 D50-59 R20-50 R50-59": "D0",
		"D0-20 R0-30 D30-59 R30-59":               "R0",
		"D0-50 R0-10 R50-59 R10-50 D50-59":        "R0",
		"D0-20 R0-20 D50-59 R20-50":               "",
		"D0-30 R0-30 D30-59 R30-59":               "D0",
		"D0-20 R0-10 R20-30 R10-20 R40-59 R30-40": "R0",
		"D0-10 R0-50 R30-50 R50-59":               "R0",
	} {
		for restartAt := range strings.Fields(script) {
			if makers, refused := takeover(t, script, func(who string) string { return who }, restartAt); makers != named || refused != "" {
				t.Errorf("%s, named, restarted at %d: the copy is %q, and %q are refused", script, restartAt, makers, refused)
			}
			for _, name := range []string{"", "shared"} {
				makers, refused := takeover(t, script, func(string) string { return name }, restartAt)
				if len(strings.Fields(makers)) > 1 || makers == "" && refused == "" && named != "" {
					t.Errorf("%s, as %q, restarted at %d: the copy is %q, and %q are refused", script, name, restartAt, makers, refused)
				}
			}
		}
	}
}

func TestAnUnnamedStreamThatBreaksGoesOnIfItRepeatsAWholeFrame(t *testing.T) {
	samples := reordered(960, 1079)
	first, second := fragment(samples[:20]), fragment(samples[20:40])
	wholeFrame := bytes.Index(second, samples[20].Data) + len(samples[20].Data)
	for at := range len(second) {
		r := newRig(t, true)
		broken := r.begin(video)
		if err := broken.Write(join(goodInit, first, second[:at])); err != nil {
			t.Fatal(err)
		}
		_, err := r.upload(video, 13, join(goodInit, fragments(samples[20:], 9)))
		broken.Abort()
		from, want := int64(960), error(nil)
		if at < wholeFrame {
			from, want = 1019, ErrUnjoined
		}
		if r.expectShown(video, from, 1079, 0); !errors.Is(err, want) {
			t.Fatalf("after a break at byte %d, the answer is %v", at, err)
		}
	}
}

func TestUnnamedSoundGoesOnAtAnyFrame(t *testing.T) {
	for _, from := range []int64{1525, 1540} {
		r := newRig(t, true)
		r.put(audio, fragment(signed("A", sound(1500, 1540))), fragment(signed("B", sound(from, 1560))), fragment(signed("B", sound(1560, 1594))))
		if r.expect("complete 16"); r.makers(r.saved[0]) != "A0 B40" {
			t.Errorf("the copy is %s", r.makers(r.saved[0]))
		}
	}
}

// tuned returns an init segment that differs for each number.
func tuned(number int) []byte {
	return cmaf.AVC{Timescale: 30000, Width: 640, Height: 360, SPS: []byte{0x67, 0x42, 0xc0, 0x1e, 1}, PPS: []byte("\x68" + strconv.Itoa(number))}.Init()
}

package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
)

// takeover plays the requests of a dead encoder (D) and of its replacement (R), each on a connection of its own or else all on one.
// "R20-50" is those frames, counted from the start of a slot of 59, and "wait" is 600 ms.
type takeover struct {
	script            string
	numbered, proxied bool                             // numbered: the replacement counts its fragments from 1, and the other is far on
	kept              bool                             // the replacement has one connection for all of its requests
	named             bool                             // each has a run of its own
	oneName           bool                             // both use the same name for their runs
	count             func(who rune, from int64) int64 // if not nil, the number of a fragment that starts with that frame
}

// play returns what became of the slot: "lost", "mixed", "mixed, and last" if it also has a flaw, or the encoder whose copy was saved. The store restarts before that step.
func (k takeover) play(t *testing.T, restartAt int) string {
	r := newRig(t, true)
	for i, step := range strings.Fields(k.script) {
		if i == restartAt {
			r.restart()
		}
		var who rune
		var from, to int64
		if _, err := fmt.Sscanf(step, "%c%d-%d", &who, &from, &to); err != nil {
			r.pass(600 * time.Millisecond)
			continue
		}
		body := fragment(changed(pictures(960+from, 960+to), func(_ int, s *cmaf.Sample) { s.Data = fmt.Appendf(nil, "%c%s", who, s.Data) }))
		if number := body[bytes.Index(body, []byte("mfhd"))+8:]; k.count != nil {
			binary.BigEndian.PutUint32(number, uint32(k.count(who, from)))
		} else if k.numbered {
			binary.BigEndian.PutUint32(number, map[rune]uint32{'R': 1, 'D': 700}[who]+uint32(from/10))
		}
		if k.kept && who == 'R' {
			r.from.Connection = "R"
		} else if !k.proxied {
			r.from.Connection = strconv.Itoa(i)
		}
		switch {
		case k.named:
			r.as(string(who), video)
		case k.oneName:
			r.as("fixed", video)
		}
		r.put(video, body)
	}
	r.pass(10 * time.Second)
	if r.shown(); r.unclosed != 0 {
		t.Errorf("%d drafts stay open", r.unclosed)
	}
	if !slices.Contains(r.events, "complete 16") {
		return "lost"
	}
	has := func(text string) bool { return bytes.Contains(r.saved[0].segment, []byte(text)) }
	if has("Dframe") && has("Rframe") && r.flaws[16] != 0 {
		return "mixed, and last"
	}
	return map[[2]bool]string{{true, true}: "mixed", {true, false}: "D", {false, true}: "R"}[[2]bool{has("Dframe"), has("Rframe")}]
}

// expect plays it with a restart before each request in turn, and with none.
func (k takeover) expect(t *testing.T, want ...string) {
	t.Helper()
	for restartAt, step := range strings.Fields(k.script) {
		if step == "wait" {
			continue
		}
		if got := k.play(t, restartAt); !slices.Contains(want, got) {
			t.Errorf("%+v, with the store started before step %d: the slot is %s", k, restartAt, got)
		}
	}
}

func TestAStalledEncoderDoesNotVouchForItsOwnLateChunk(t *testing.T) {
	for _, numbered := range []bool{false, true} {
		const script = "D0-30 R0-30 D30-59 D59-69 wait wait wait R30-59 R59-69"
		takeover{script: script, numbered: numbered, kept: true}.expect(t, "R")
		takeover{script: script, numbered: numbered}.expect(t, "R", "lost")
	}
}

// The slot may be the channel's last, or be due at once, so its copy must need neither a wait nor a later slot.
func TestAReplacementsSlotIsWholeWithItsLastRequest(t *testing.T) {
	ours := pictures(960, 1019)
	r := newRig(t, true)
	r.as("dead", video).put(video, fragment(changed(ours[:12], func(_ int, s *cmaf.Sample) { s.Data = append([]byte("D"), s.Data...) })))
	r.as("replacement", video)
	for from := 0; from < len(ours); from += 12 {
		r.from.Connection = strconv.Itoa(from)
		r.put(video, fragment(ours[from:min(from+12, len(ours))]))
	}
	r.expectShown(video, 960, 1019, 0)
}

func TestADeadEncodersLateChunksAreNotTakenForItsReplacements(t *testing.T) {
	for _, script := range []string{
		"D0-50 R0-50 D50-59 D59-69 wait R50-59 R59-69",
		"D0-50 R0-50 D50-59 R59-69 wait R50-59 R69-79",
		"D0-50 R0-50 D50-59 wait wait wait R50-59 R59-69",
		"D0-50 R0-50 D50-59",
		"D0-50 R0-50 D50-59 R59-69",
	} {
		takeover{script: script}.expect(t, "R", "lost")
	}
}

func TestAReplacementThatSendsAllOfItsSlotCompletesIt(t *testing.T) {
	for _, script := range []string{
		"D0-20 R0-10 R10-20 R20-30 R30-59 R59-69",
		"D0-20 D50-59 R0-20 R20-50 R50-59 R59-69",
	} {
		takeover{script: script, named: true}.expect(t, "R")
		takeover{script: script, kept: true}.expect(t, "R")
		takeover{script: script}.expect(t, "lost") // any of its later requests may be the dead encoder's
	}
	for _, script := range []string{
		"D0-50 R0-50 R50-59",
		"D0-50 R0-50 R50-59 R59-69",
		"D0-50 R0-50 R50-59 wait wait wait R59-69",
		"D0-50 R0-50 R59-69 R50-59 R69-79",
		"D0-50 R0-50 R50-59 R50-59 R59-69",
		"D0-20 R0-10 R20-30 R10-20 R40-59 R30-40 R59-69",
	} {
		takeover{script: script, kept: true}.expect(t, "R")
		for _, numbered := range []bool{false, true} {
			takeover{script: script, numbered: numbered, named: true}.expect(t, "R")
			takeover{script: script, numbered: numbered}.expect(t, "R", "lost")
		}
	}
}

// With the letters of some requests swapped, each script is one that must end otherwise. So only the runs' names tell them apart.
func TestChunksThatMayBeEitherEncodersAreToldApart(t *testing.T) {
	const neitherSendsAll = "D0-20 R0-20 D20-50 R50-59"
	for _, numbered := range []bool{false, true} {
		takeover{script: "D0-50 R0-50 D50-59 R50-59 R59-69", numbered: numbered, named: true}.expect(t, "D")
		takeover{script: "D0-50 R0-50 R50-59 D50-59 R59-69", numbered: numbered, named: true}.expect(t, "R")
		for _, k := range []takeover{
			{script: "D0-20 R0-20 D20-50 D50-59 R20-50 R50-59 R59-69"},
			{script: neitherSendsAll},
			{script: "D0-20 R0-20 R20-50 D50-59 R50-59"},
			{script: "D0-20 R0-20 D20-50 D50-59 R20-50 R50-59", kept: true},
			{script: "D0-20 R0-30 D30-59 R30-59 R59-69"},
			{script: "D0-50 R0-10 R50-59 R10-50 D50-59"},
			{script: "D0-50 R0-50 D50-59 R50-59", proxied: true},
		} {
			k.numbered = numbered
			named := k
			named.named = true
			if k.script == neitherSendsAll {
				named.expect(t, "lost")
			} else {
				named.expect(t, "R", "D")
			}
			allowed := []string{"R", "lost"}
			if k.proxied {
				allowed = append(allowed, "mixed, and last")
			}
			k.expect(t, allowed...)
			k.oneName = true
			k.expect(t, allowed...)
		}
	}
}

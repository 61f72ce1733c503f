package cue

import (
	"encoding/binary"
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
)

// Two breaks follow each other under one event id. Each cue gives its avail_num, so the return can only be the second's.
func TestAReturnThatNumbersItsBreakEndsItInItsFirstSecond(t *testing.T) {
	numbered := func(avail byte, when float64, verb scte35.Verb, at, lasts float64) Signal {
		const availFromEnd, crcBytes = 8, 4
		section := scte35.Insert(scte35.Action{Verb: verb, Event: 1, Duration: Ticks(seconds(lasts))}, timeline.PTSOf(seconds(at)))
		copy(section[len(section)-availFromEnd:], []byte{avail, 2})
		body := section[:len(section)-crcBytes]
		s, _ := FromSection(binary.BigEndian.AppendUint32(body, mpegts.CRC(body)), 0, seconds(when))
		return s
	}
	got := play(t, false, numbered(1, 5, scte35.Out, 11, 6), numbered(2, 13, scte35.Out, 17, 4), numbered(2, 17.2, scte35.In, 17.5, 0))
	if strings.HasSuffix(got, " 21s in slot 10") {
		openbug.Expect(t, "early-return-under-one-id", "runs its full length").Errorf("the second break runs its full length: %q", got)
	} else if !strings.HasSuffix(got, "1 in 17.5s in slot 8") {
		t.Errorf("the breaks are %q", got)
	}
}

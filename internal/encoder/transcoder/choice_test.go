package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// spoken is a sound of the feed. Each of its frames ends in the low byte of its PID.
type spoken struct {
	pid       uint16
	language  string
	audioType byte
	empty     bool
}

// firstInMPEG is the first PID whose sound is listed as MPEG audio, and not as AAC.
const firstInMPEG = 400

const described, effects, commentary = 3, 1, 0x84

// withSounds lists some sounds beside the pictures, and sends them from now on.
func (h *headEnd) withSounds(sounds ...spoken) {
	table := []byte{2, 0xb0, 0, 0, 1, 0xc1, 0, 0, 0xff, 0xff, 0xf0, 0, 0x1b, 0xe1, 0, 0xf0, 0}
	for _, s := range sounds {
		var languages []byte
		for language := range strings.SplitSeq(s.language, "+") {
			languages = append(fmt.Appendf(languages, "%-3s", language), s.audioType)
		}
		codec := byte(0x0f)
		if s.pid >= firstInMPEG {
			codec = 0x03
		}
		table = append(append(table, codec, 0xe1, byte(s.pid), 0xf0, byte(2+len(languages)), 0x0a, byte(len(languages))), languages...)
	}
	table[2] = byte(len(table) + 1)
	table = binary.BigEndian.AppendUint32(table, mpegts.CRC(table))
	h.Receive(slices.Concat([]byte{0x47, 0x40, 0x20, 0x10, 0}, table, bytes.Repeat([]byte{0xff}, mpegts.PacketSize))[:mpegts.PacketSize], h.now())
	h.beside = func() (packets []byte) {
		for ; h.soundSent <= timeline.PTS(h.frame*frameTicks); h.soundSent += soundTicks {
			for _, s := range slices.DeleteFunc(slices.Clone(sounds), func(s spoken) bool { return s.empty }) {
				pts, frame := firstPTS+h.soundSent, []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x3f, 0xfc, 0, byte(s.pid)}
				packets = h.muxer.AppendUnit(packets, mpegts.Unit{Stream: &mpegts.Stream{PID: s.pid}, Timed: true, PTS: pts, DTS: pts, Data: frame}, 0)
			}
		}
		return packets
	}
}

// withTracks gives the channel audio tracks, each written as "language role pid".
func (h *headEnd) withTracks(tracks ...string) {
	next := *h.cfg
	next.Tracks = next.Tracks[:1:1]
	for i, text := range tracks {
		t, words := h.cfg.Tracks[1], strings.Split(text+"  ", " ")
		t.Name, t.Language, t.Role, t.PID = fmt.Sprint("audio-", i), words[0], config.Role(words[1]), 0
		_, _ = fmt.Sscan(words[2], &t.PID)
		next.Tracks = append(next.Tracks, t)
	}
	h.cfg = &next
	h.Configure(h.cfg, time.Minute, tenures)
}

// pidsIn returns the stream that each audio track carries in a slot, or 0 for a gap.
func (h *headEnd) pidsIn(n timeline.Slot) (pids []uint16) {
	for track := 1; track < len(h.cfg.Tracks); track++ {
		pids = append(pids, 0)
		if chunks := h.copies[track][first+n]; chunks != nil {
			last := chunks[len(chunks)-1]
			pids[track-1] = 0x100 | uint16(last[len(last)-1])
		}
	}
	return pids
}

func TestATrackTakesItsOwnSoundOrNone(t *testing.T) {
	type sounds = []spoken
	eng, second := spoken{pid: 257, language: "eng"}, spoken{pid: 258, language: "eng"}
	for name, c := range map[string]struct {
		feed   sounds
		tracks []string
		want   []uint16
	}{
		"by language":                     {sounds{{pid: 257, language: "ger"}, second}, []string{"en-GB", "de", "fr"}, []uint16{258, 257, 0}},
		"dual mono":                       {sounds{{pid: 257, language: "eng+fra"}}, []string{"en", "fr", "de"}, []uint16{257, 257, 0}},
		"two bitrates":                    {sounds{eng, second}, []string{"en", "en", ""}, []uint16{257, 257, 257}},
		"one sound with no language":      {sounds{{pid: 257}}, []string{"en", "fr"}, []uint16{257, 0}},
		"the same, for a lone dub":        {sounds{{pid: 257, language: "und"}}, []string{"es dub"}, []uint16{257}},
		"a stated language goes first":    {sounds{{pid: 257, language: "und"}, second}, []string{"en"}, []uint16{258}},
		"a blank language is not English": {sounds{{pid: 257, language: "   "}, second}, []string{"en"}, []uint16{258}},
		"nor is the original language":    {sounds{{pid: 257, language: "qaa"}, second}, []string{"en"}, []uint16{258}},
		"one sound in another language":   {sounds{eng}, []string{"de"}, []uint16{0}},
		"a description is listed first":   {sounds{{257, "eng", described, false}, second}, []string{"en", "", "en description"}, []uint16{258, 258, 257}},
		"there is no description":         {sounds{eng, second}, []string{"en", "en description"}, []uint16{257, 0}},
		"there is only a description":     {sounds{{257, "eng", described, false}}, []string{"en"}, []uint16{0}},
		"a description with no language":  {sounds{eng, {pid: 258, language: "nar"}}, []string{"en", "en description"}, []uint16{257, 258}},
		"a commentary that is marked":     {sounds{{257, "eng", commentary, false}, second}, []string{"en commentary", "en"}, []uint16{257, 258}},
		"one that is not":                 {sounds{eng, second}, []string{"en commentary", "en"}, []uint16{0, 257}},
		"one that is named by its pid":    {sounds{eng, second}, []string{"en", "en commentary 257"}, []uint16{258, 257}},
		"a dub in a language of its own":  {sounds{eng, {pid: 258, language: "spa"}}, []string{"", "es dub", "en dub"}, []uint16{257, 258, 0}},
		"a pid outweighs the labels":      {sounds{eng, {258, "eng", described, false}}, []string{"de  258", "fr  259"}, []uint16{258, 0}},
		"main sound is marked as effects": {sounds{{257, "eng", effects, false}}, []string{"en"}, []uint16{257}},
		"the first is empty":              {sounds{{257, "eng", 0, true}, second}, []string{"en", ""}, []uint16{258, 258}},
		"the next is in another language": {sounds{{257, "fra", 0, true}, second}, []string{""}, []uint16{0}},
	} {
		h := newHeadEnd(t)
		h.withTracks(c.tracks...)
		h.withSounds(c.feed...)
		h.send(3*perSlot+10, nil)
		h.expect(0, 1, 2)
		if got := h.pidsIn(2); !slices.Equal(got, c.want) {
			t.Errorf("%s: the tracks carry %v, want %v", name, got, c.want)
		}
		var unfed []int
		for i, pid := range c.want {
			if pid == 0 {
				unfed = append(unfed, i+1)
			}
		}
		if s := h.Status(); !slices.Equal(s.Tracks, unfed) || s.Condition == transcoder.NoStream != (unfed != nil) {
			t.Errorf("%s: the status is %+v", name, s)
		}
	}
}

func TestATrackKeepsItsSoundWhenOthersComeOrItGoes(t *testing.T) {
	own, other := spoken{pid: 257, language: "eng"}, spoken{pid: 258, language: "eng"}
	for name, c := range map[string]struct {
		then []spoken
		want uint16
	}{
		"another is added in front": {[]spoken{{pid: 259, language: "eng"}, own, other}, 257},
		"the order changes":         {[]spoken{other, own}, 257},
		"it falls silent":           {[]spoken{{257, "eng", 0, true}, other}, 0},
		"it leaves the programme":   {[]spoken{other}, 0},
		"it becomes a description":  {[]spoken{{257, "eng", described, false}, other}, 0},
		"it moves to another pid":   {[]spoken{other, {pid: 300, language: "eng"}}, 300},
	} {
		h := newHeadEnd(t)
		h.withSounds(own, other)
		h.send(2*perSlot+10, nil)
		h.withSounds(c.then...)
		h.send(7*perSlot+10, nil)
		for n := timeline.Slot(2); n < 7; n++ {
			if got := h.pidsIn(n)[0]; got != c.want {
				t.Errorf("%s: slot %d carries %d, want %d", name, n, got, c.want)
			}
		}
	}
}

func TestATrackFollowsOnlyAMoveOrItsOwnSoundInAnotherCodec(t *testing.T) {
	own := spoken{pid: 257, language: "eng"}
	for name, c := range map[string]struct {
		added   spoken
		overlap int
		want    uint16
	}{
		"a move":                           {spoken{pid: 258, language: "eng"}, 2, 258},
		"a commentary with the same label": {spoken{pid: 258, language: "eng"}, 15, 0},
		"another codec":                    {spoken{pid: firstInMPEG, language: "eng"}, 15, firstInMPEG},
		"another codec and language":       {spoken{pid: firstInMPEG, language: "fra"}, 15, 0},
	} {
		h := newHeadEnd(t)
		h.withSounds(own)
		h.send(2*perSlot+10, nil)
		h.withSounds(own, c.added)
		h.send((2+c.overlap)*perSlot+10, nil)
		h.withSounds(c.added)
		h.send((7+c.overlap)*perSlot+10, nil)
		if got := h.pidsIn(timeline.Slot(5 + c.overlap))[0]; got != c.want {
			t.Errorf("%s: the track carries %d, want %d", name, got, c.want)
		}
	}
}

func TestANewPIDInTheFileTakesOverWithNoGap(t *testing.T) {
	h := newHeadEnd(t)
	h.withSounds(spoken{pid: 257}, spoken{pid: 258})
	h.send(2*perSlot+10, nil)
	h.withTracks("  258")
	h.send(5*perSlot+10, nil)
	if got := slices.Concat(h.pidsIn(1), h.pidsIn(2), h.pidsIn(3), h.pidsIn(4)); !slices.Equal(got, []uint16{257, 257, 258, 258}) {
		t.Errorf("slots 1 to 4 carry %v", got)
	}
}

func TestTheStatusSaysWhyNothingIsMade(t *testing.T) {
	for _, c := range []struct {
		want   transcoder.Condition
		detail string
		fault  func(h *headEnd) (path func(int, []byte) []byte)
	}{
		{transcoder.Working, "programme 1", func(*headEnd) func(int, []byte) []byte { return nil }},
		{transcoder.NotMPEGTS, "no MPEG-TS", func(h *headEnd) func(int, []byte) []byte {
			h.beside = nil
			return func(int, []byte) []byte { return bytes.Repeat([]byte("RTMP"), 300) }
		}},
		{transcoder.NoProgramme, "programme 9 is not in the feed, which lists [1]", func(h *headEnd) func(int, []byte) []byte {
			h.cfg.Feed.Program = 9
			h.withTracks("")
			var m mpegts.Muxer
			return func(frame int, p []byte) []byte {
				association := m.AppendTables(nil, nil)[:mpegts.PacketSize]
				association[3] |= byte(frame & 15)
				return append(p, association...)
			}
		}},
		{transcoder.NoStream, `no main sound in fr for track audio-0; the programme has pid 257 ("eng", main)`, func(h *headEnd) func(int, []byte) []byte {
			h.withTracks("fr")
			return nil
		}},
		{transcoder.NoStream, `in en for track audio-0; the programme has pid 257 ("eng", main) taken by audio-1`, func(h *headEnd) func(int, []byte) []byte {
			h.withTracks("en", "en commentary 257")
			return nil
		}},
		{transcoder.NoAnchor, "no anchor for these timestamps", func(h *headEnd) func(int, []byte) []byte {
			h.jump = timeline.PTSOf(time.Hour)
			return nil
		}},
		{transcoder.FFmpegFailing, "no libx264", func(h *headEnd) func(int, []byte) []byte {
			return func(_ int, p []byte) []byte {
				for _, c := range h.ffmpegs {
					c.run.Ended(errors.New("no\nlibx264"), h.now())
				}
				return p
			}
		}},
	} {
		h := newHeadEnd(t)
		h.withSounds(spoken{pid: 257, language: "eng"})
		h.send(perSlot, nil)
		h.send(4*perSlot, c.fault(h))
		if s := h.Status(); s.Condition != c.want || !strings.Contains(s.Detail, c.detail) || len(s.Tracks) == 0 != (c.want == transcoder.Working) {
			t.Errorf("the status is %+v, want %s with %q", s, c.want, c.detail)
		}
		for range 2 * perSlot {
			h.frame++
			h.Tick(h.now())
		}
		if s := h.Status(); s.Condition != transcoder.NoPackets {
			t.Errorf("once the feed has stopped, the status is %+v", s)
		}
	}
}

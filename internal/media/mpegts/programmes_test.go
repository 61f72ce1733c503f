package mpegts

import (
	"encoding/binary"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

// spell is two seconds of a multiplex. Programme n has its pictures on the identifier 0x100+n, unless samePID is set.
type spell struct {
	listed, mapped, sent []uint16
	samePID              bool
}

func carrying(numbers ...uint16) spell { return spell{listed: numbers, mapped: numbers, sent: numbers} }

// programmesRead returns whose pictures a demuxer gives in each spell.
func programmesRead(asked uint16, provisional bool, spells ...spell) (read [][]uint16) {
	d := &Demuxer{Provisional: provisional}
	d.Choose(asked)
	return readBy(d, spells...)
}

func readBy(d *Demuxer, spells ...spell) (read [][]uint16) {
	m := Muxer{counters: map[uint16]byte{}}
	d.OnUnit = func(u Unit) {
		if now := &read[len(read)-1]; !slices.Contains(*now, uint16(u.Data[0])) {
			*now = append(*now, uint16(u.Data[0]))
		}
	}
	var pts timeline.PTS
	for _, s := range spells {
		read = append(read, nil)
		pidOf := func(n uint16) uint16 {
			if s.samePID {
				n = 5
			}
			return 0x100 + n
		}
		for range 20 {
			var entries []byte
			for _, n := range s.listed {
				entries = binary.BigEndian.AppendUint32(entries, uint32(n)<<16|0xf000|uint32(n))
			}
			stream := m.append(nil, 0, section(0, entries))
			for _, n := range s.mapped {
				table := section(2, []byte{0xff, 0xff, 0xf0, 0, typeH264, 0xe1, byte(pidOf(n)), 0xf0, 0})
				table[5] = byte(n)
				binary.BigEndian.PutUint32(table[len(table)-4:], CRC(table[1:len(table)-4]))
				stream = m.append(stream, 0x1000+n, table)
			}
			pts += timeline.PTSRate / 10
			for _, n := range s.sent {
				stream = m.AppendUnit(stream, Unit{Stream: &Stream{PID: pidOf(n)}, Timed: true, PTS: pts, DTS: pts, Data: []byte{byte(n)}, id: 0xe0}, 0)
			}
			_, _ = d.Write(stream)
		}
	}
	return read
}

func TestOnlyTheChannelsOwnProgrammeIsRead(t *testing.T) {
	both, five := []uint16{2, 5}, []uint16{5}
	renumbered := carrying(7)
	renumbered.samePID = true
	for name, c := range map[string]struct {
		asked  uint16
		spells []spell
		want   []uint16 // in each spell; 0 for none
	}{
		"another is added in front":        {0, []spell{carrying(5), carrying(2, 5)}, []uint16{5, 5}},
		"it leaves, and comes back":        {0, []spell{carrying(5), carrying(2, 5), carrying(2), carrying(2, 5)}, []uint16{5, 5, 0, 5}},
		"another replaces it":              {0, []spell{carrying(5), carrying(2)}, []uint16{5, 0}},
		"it gets another number":           {0, []spell{carrying(5), renumbered}, []uint16{5, 7}},
		"a number that was asked for goes": {5, []spell{carrying(5), renumbered}, []uint16{5, 0}},
		"the reader starts among several":  {0, []spell{carrying(2, 5), {both, both, []uint16{2}, false}, carrying(2)}, []uint16{0, 0, 0}},
		"one of several is asked for":      {5, []spell{carrying(2, 5), carrying(5, 2)}, []uint16{5, 5}},
		"that one is not there at first":   {5, []spell{carrying(2), carrying(2, 5)}, []uint16{0, 5}},
		"a gateway leaves the whole list":  {0, []spell{{both, five, five, false}, carrying(2, 5)}, []uint16{5, 5}},
		"it leaves all the maps too":       {0, []spell{{both, both, five, false}}, []uint16{5}},
	} {
		got := programmesRead(c.asked, false, c.spells...)
		for i, want := range c.want {
			if want == 0 && len(got[i]) > 0 || want != 0 && !slices.Equal(got[i], []uint16{want}) {
				t.Errorf("%s: the programmes read are %v, want %v", name, got, c.want)
			}
		}
	}
}

func TestAReaderThatRestartsTakesNoOtherProgramme(t *testing.T) {
	running := programmesRead(0, false, carrying(5), carrying(2), carrying(2, 5))[1:]
	d := &Demuxer{Provisional: true}
	d.Resume(5)
	restarted := readBy(d, carrying(2), carrying(2, 5))
	if !slices.EqualFunc(restarted, running, slices.Equal) {
		t.Errorf("after a restart it reads %v, and otherwise %v", restarted, running)
	}
}

func TestAProvisionalProgrammeGivesWayOnlyToOneThatReplacesIt(t *testing.T) {
	got := programmesRead(0, true, carrying(5), carrying(2), carrying(2, 5), carrying(5))
	if !slices.EqualFunc(got, [][]uint16{{5}, {2}, {2}, nil}, slices.Equal) {
		t.Errorf("the programmes read are %v", got)
	}
}

func TestASoundsPurposeIsReadFromEachKindOfMark(t *testing.T) {
	for descriptors, want := range map[string]Stream{
		"\x0a\x04eng\x00":                    {Language: "eng"},
		"\x0a\x04eng\x03":                    {Language: "eng", Purpose: Description},
		"\x0a\x04eng\x02":                    {Language: "eng", Purpose: HardOfHearing},
		"\x0a\x04nar\x00":                    {Purpose: Description},
		"\x7f\x05\x06\x87eng\x0a\x04nar\x00": {Language: "eng", Purpose: Description},
		"\x0a\x04deu\x00\x7f\x02\x06\x86":    {Language: "deu", Purpose: Description},
		"\x0a\x04deu\x00\x7f\x02\x06\x82":    {Language: "deu"},
		"\x6a\x02\x80\x52":                   {Purpose: Description},
		"\x6a\x02\x80\x44":                   {},
		"\x81\x03\x08\x28\xa5":               {Purpose: Commentary},
		"\xcc\x02\x80\xd2":                   {Purpose: Description},
	} {
		got := describe(append([]byte{typeADTS, 0, 0, 0, 0}, descriptors...))
		if got.Language != want.Language || got.Purpose != want.Purpose {
			t.Errorf("%x is read as %q, %s", descriptors, got.Language, got.Purpose)
		}
	}
}

// The pictures are too large to state their length, so each is still open when the next packet comes.
func TestAStreamThatMovesToAnotherIdentifierLosesNothing(t *testing.T) {
	for name, mapFirst := range map[string]bool{"the map changes with the move": false, "it changes a picture before": true} {
		var m, later Muxer
		was, is := &Stream{PID: 0x100, Type: typeH264}, &Stream{PID: 0x200, Type: typeH264}
		picture := func(s *Stream) []byte { return m.AppendUnit(nil, Unit{Stream: s, Data: make([]byte, 70_000)}, 0) }
		pieces := [][]byte{m.AppendTables(nil, []*Stream{was}), picture(was), picture(was), later.AppendTables(nil, []*Stream{is}), picture(is), picture(is)}
		if mapFirst {
			pieces[2], pieces[3] = pieces[3], pieces[2]
		}
		var streams []*Stream
		d := Demuxer{OnUnit: func(u Unit) { streams = append(streams, u.Stream) }, OnLoss: func(*Stream) { t.Errorf("%s: a loss", name) }}
		_, _ = d.Write(slices.Concat(pieces...))
		if len(streams) != 3 || streams[0] != streams[2] || streams[2].PID != is.PID {
			t.Errorf("%s: the units are of %v", name, streams)
		}
	}
}

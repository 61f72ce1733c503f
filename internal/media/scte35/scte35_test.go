package scte35

import (
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

func sealed(b []byte) []byte {
	b = slices.Clone(b[:len(b)-crcBytes])
	return binary.BigEndian.AppendUint32(b, mpegts.CRC(b))
}

func changed(section []byte, at int, to ...byte) []byte {
	section = slices.Clone(section)
	copy(section[at:], to)
	return sealed(section)
}

func descriptor(event byte, rest ...byte) []byte {
	return slices.Concat([]byte{segmentationTag, byte(8 + len(rest))}, []byte("CUEI"), []byte{0, 0, 0, event}, rest)
}

func TestTheChecksumIsMPEG2s(t *testing.T) {
	if got := mpegts.CRC([]byte("123456789")); got != 0x0376e6e7 {
		t.Errorf("the standard check value is %#x", got)
	}
}

func TestSectionsAreRead(t *testing.T) {
	const last = timeline.PTSWrap - 1
	out, at5 := Action{Verb: Out, Event: 7, Duration: 540000}, []byte{0xfe, 0, 0, 0, 5}
	for name, c := range map[string]struct {
		section []byte
		want    Section
	}{
		"out":               {Insert(out, last), Section{true, last, []Action{out}}},
		"in":                {Insert(Action{Verb: In, Event: 7}, 9), Section{true, 9, []Action{{Verb: In, Event: 7}}}},
		"cancel":            {Insert(Action{Verb: Cancel, Event: 7}, 9), Section{Actions: []Action{{Verb: Cancel, Event: 7}}}},
		"adjusted, wrapped": {changed(Insert(out, last), 8, 3), Section{true, 2, []Action{out}}},
		"no length":         {changed(Insert(out, 1), 11, 0xff, 0xff), Section{true, 1, []Action{out}}},
		"immediate":         {section(spliceInsert, []byte{0, 0, 0, 7, 0x7f, 0xdf, 0, 0, 0, 0}, nil), Section{Actions: []Action{{Event: 7}}}},
		"by component":      {section(spliceInsert, slices.Concat([]byte{0, 0, 0, 7, 0x7f, 0x8f, 1, 1}, at5, make([]byte, 4)), nil), Section{true, 5, []Action{{Event: 7}}}},
		"null":              {section(0, nil, nil), Section{}},
		"a programme's end": {TimeSignal(0x11, 3, 5), Section{true, 5, []Action{{Pass, 3, Message, 0, 0}}}},
		"a bare time":       {section(timeSignal, at5, nil), Section{true, 5, []Action{{Verb: Pass, Type: Message}}}},
		"private":           {section(0xff, []byte("ACME!"), nil), Section{Actions: []Action{{Verb: Pass, Type: Message}}}},
		"null, with more":   {section(0, nil, []byte{9, 4, 'A', 'C', 'M', 'E'}), Section{Actions: []Action{{Verb: Pass, Type: Message}}}},
		"time signal": {section(timeSignal, at5, slices.Concat(
			descriptor(1, 0x7f, 0xbf, 0, 0, 0x35, 0, 0),
			[]byte{0, 4, 'C', 'U', 'E', 'I'},
			descriptor(2, 0x7f, 0xff, 0, 0, 0, 1, 0, 9, 2, 'i', 'd', 0x30, 3, 4),
			descriptor(3, 0x7f, 0xbf, 0, 0, 0x10, 0, 0), // a programme starts
			descriptor(4, 0xff),
		)), Section{true, 5, []Action{{In, 1, 0x34, 0, 0}, {Out, 2, 0x30, 256, 3}, {Cancel, 4, Segmentation, 0, 0}}}},
	} {
		if got, err := Parse(c.section); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v, %v; want %+v", name, got, err, c.want)
		}
	}
}

func TestABadSectionNamesItsFault(t *testing.T) {
	good := Insert(Action{Event: 7}, 1)
	for want, bad := range map[string][]byte{
		"table id":       good[1:],
		"another length": good[:len(good)-1],
		"CRC":            append(slices.Clone(good[:len(good)-1]), ^good[len(good)-1]),
		"encrypted":      changed(good, 4, 0x80),
		"inside a field": changed(good, 12, 3),
		"the limit":      section(0, nil, make([]byte, MaxSection)),
	} {
		if s, err := Parse(bad); err == nil || !strings.Contains(err.Error(), want) || s.Actions != nil {
			t.Errorf("%+v, %v; want an error with %q", s, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(byte(spliceInsert), []byte{0, 0, 0, 7, 0x7f, 0xdf, 0, 0, 0, 0}, []byte{})
	f.Add(byte(timeSignal), []byte{0x7f}, descriptor(1, 0x7f, 0xbf, 0, 0, 0x35, 0, 0))
	f.Fuzz(func(t *testing.T, kind byte, command, descriptors []byte) {
		_, _ = Parse(command)
		if s, err := Parse(section(kind, command, descriptors)); s.Time < 0 || s.Time >= timeline.PTSWrap || err != nil && s.Actions != nil {
			t.Errorf("%+v, %v", s, err)
		}
	})
}

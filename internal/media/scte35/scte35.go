// Package scte35 reads the part of an SCTE-35 section that starts, ends or cancels an ad break, tells when any other is due, and writes
// the sections that the simulated source sends.
package scte35

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/media/bitstream"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// MaxSection is the size of the longest section that is taken. The standard allows four times as much.
const MaxSection = 1024

const (
	tableID      = 0xfc
	spliceNull   = 0x00
	spliceInsert = 0x05
	timeSignal   = 0x06
	reservation  = 0x07 // of bandwidth
	crcBytes     = 4
	// unknownLength stands for a command's length in sections of the standard's first editions.
	unknownLength = 0xfff

	segmentationTag = 0x02
	identifier      = 0x43554549 // "CUEI"
)

// breakTypes are the segmentation types that start a break, an advertisement, a placement opportunity
// or an ad block. The type that ends each is one more.
var breakTypes = []uint8{0x22, 0x30, 0x32, 0x34, 0x36, 0x38, 0x3a, 0x44, 0x46}

// IsOverlay reports whether an Action's Type is a chance to show an advertisement over the programme, which goes on.
func IsOverlay(kind uint8) bool { return kind == 0x38 || kind == 0x3a }

// IsAdvertisement reports whether an Action's Type is one advertisement, a provider's or a distributor's.
func IsAdvertisement(kind uint8) bool { return kind == 0x30 || kind == 0x32 }

// Verb is what an Action does to a break.
type Verb uint8

// The verbs.
const (
	Out    Verb = iota // leave the programme
	In                 // return to it
	Cancel             // withdraw an Out or an In that is not yet due
	Pass               // nothing: the section is about something else, and is only passed on
)

// Action is one thing that a section asks for.
type Action struct {
	Verb  Verb
	Event uint32 // the splice event's id, or the segmentation event's
	// Type is 0 for a splice_insert. For a segmentation descriptor it is the type that starts the pair, or
	// Segmentation if it cancels.
	Type     uint8
	Duration int64 // of an Out, in 90 kHz ticks; 0 if it is not given
	// Number is the avail_num or segment_num, which tells apart the breaks of one event. It is 0 if the source does not count them.
	Number uint8
}

// Segmentation is the Type of a descriptor that cancels, which does not say what type it had.
const Segmentation = 0xff

// Message is the Type of a Pass.
const Message = 0xfe

// Section is a splice_info_section. One that only keeps its stream alive has no Actions.
type Section struct {
	Timed   bool         // otherwise it takes effect as it arrives
	Time    timeline.PTS // with the section's adjustment added
	Actions []Action
}

// Parse reads one whole section, from its table id to its CRC.
func Parse(b []byte) (s Section, err error) {
	const head = 3
	switch {
	case len(b) < head+crcBytes || b[0] != tableID:
		return s, errors.New("an SCTE-35 section must start with the table id 0xFC")
	case len(b) > MaxSection:
		return s, fmt.Errorf("an SCTE-35 section of %d bytes; the limit is %d", len(b), MaxSection)
	case head+int(b[1]&15)<<8+int(b[2]) != len(b):
		return s, fmt.Errorf("an SCTE-35 section of %d bytes states another length", len(b))
	case mpegts.CRC(b) != 0:
		return s, errors.New("an SCTE-35 section does not match its CRC")
	}
	r := new(bitstream.New(b[head : len(b)-crcBytes]))
	version, encrypted := r.Uint(8), r.Flag()
	if version != 0 || encrypted {
		return s, errors.New("an SCTE-35 section is encrypted, or of a protocol version other than 0")
	}
	r.Uint(6)
	adjustment := timeline.PTS(r.Uint(33))
	r.Uint(8 + 12) // the control word and the tier
	length, kind, command := r.Int(12), r.Uint(8), r
	if length != unknownLength {
		command = r.Sub(length)
	}
	switch kind {
	case spliceInsert:
		s.readInsert(command)
	case timeSignal:
		s.readTime(command)
		s.readDescriptors(r)
		if len(s.Actions) == 0 {
			s.pass(0)
		}
	case spliceNull, reservation:
		if r.Left() > 0 && r.Int(16) > 0 { // it has descriptors
			s.pass(0)
		}
	default:
		s.pass(0)
	}
	if slices.ContainsFunc(s.Actions, func(a Action) bool { return a.Verb == Out || a.Verb == In }) {
		s.Actions = slices.DeleteFunc(s.Actions, Action.passes) // the break lists the whole section
	}
	if r.Failed() || command.Failed() {
		return Section{}, errors.New("an SCTE-35 section ends inside a field")
	}
	s.Time = (s.Time + adjustment) % timeline.PTSWrap
	return s, nil
}

// Durations returns the different ones that the section gives to the breaks that it starts, the longest first.
func (s Section) Durations() (ticks []int64) {
	for _, a := range s.Actions {
		if a.Verb == Out && a.Duration > 0 && !slices.Contains(ticks, a.Duration) {
			ticks = append(ticks, a.Duration)
		}
	}
	slices.Sort(ticks)
	slices.Reverse(ticks)
	return ticks
}

func (a Action) passes() bool { return a.Verb == Pass }

// pass has the section passed on, under the first event id that asks for it.
func (s *Section) pass(event uint32) {
	if !slices.ContainsFunc(s.Actions, Action.passes) {
		s.Actions = append(s.Actions, Action{Verb: Pass, Event: event, Type: Message})
	}
}

func (s *Section) readTime(r *bitstream.Reader) {
	if !r.Flag() {
		r.Uint(7)
		return
	}
	r.Uint(6)
	s.Timed, s.Time = true, timeline.PTS(r.Uint(33))
}

func (s *Section) readInsert(r *bitstream.Reader) {
	a := Action{Verb: Cancel, Event: uint32(r.Uint(32))}
	if cancels := r.Uint(8)&0x80 != 0; cancels {
		s.Actions = append(s.Actions, a)
		return
	}
	out, wholeProgramme, lasts, immediate := r.Flag(), r.Flag(), r.Flag(), r.Flag()
	r.Uint(4)
	times := uint64(1)
	if !wholeProgramme {
		times = r.Uint(8)
	}
	for range times { // all tracks are cut at the last component's time
		if !wholeProgramme {
			r.Uint(8)
		}
		if !immediate {
			s.readTime(r)
		}
	}
	if lasts {
		r.Uint(7)
		a.Duration = int64(r.Uint(33))
	}
	if r.Left() >= 32 { // some sources leave these out
		r.Uint(16) // the programme's id
		a.Number = uint8(r.Uint(8))
	}
	if a.Verb = In; out {
		a.Verb = Out
	}
	s.Actions = append(s.Actions, a)
}

func (s *Section) readDescriptors(r *bitstream.Reader) {
	loop := r.Sub(r.Int(16))
	for loop.Left() > 0 {
		tag := loop.Uint(8)
		body := loop.Sub(loop.Int(8))
		if tag == segmentationTag && body.Uint(32) == identifier {
			s.readSegmentation(body)
		}
		r.FailIf(loop.Failed() || body.Failed())
	}
}

func (s *Section) readSegmentation(r *bitstream.Reader) {
	a := Action{Verb: Cancel, Event: uint32(r.Uint(32)), Type: Segmentation}
	if cancels := r.Uint(8)&0x80 != 0; cancels {
		s.Actions = append(s.Actions, a)
		return
	}
	wholeProgramme, lasts := r.Flag(), r.Flag()
	r.Uint(6)
	if !wholeProgramme {
		const componentBytes = 6
		r.Sub(componentBytes * r.Int(8))
	}
	if lasts {
		a.Duration = int64(r.Uint(40))
	}
	r.Uint(8) // the content's id: its type, its length and itself
	r.Sub(r.Int(8))
	kind := uint8(r.Uint(8))
	if r.Left() >= 16 {
		a.Number = uint8(r.Uint(8))
	}
	if a.Verb, a.Type = Out, kind&^1; kind != a.Type {
		a.Verb = In
	}
	if slices.Contains(breakTypes, a.Type) {
		s.Actions = append(s.Actions, a)
	} else {
		s.pass(a.Event)
	}
}

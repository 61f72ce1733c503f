package parse

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"

	"lockstep/internal/verify/judge"
)

// notSync is the bit of a sample's flags that says it is no keyframe.
const notSync = 1 << 16

// Init is what a track's segments take from its init segment.
type Init struct {
	Timescale             int64
	duration, size, flags uint32 // defaults for samples
	key                   keyUse
}

// ParseInit returns the zero Init if b is not an init segment.
func ParseInit(b []byte) Init {
	moov := child(b, "moov")
	mdia := child(child(moov, "trak"), "mdia")
	mdhd := &fields{b: child(mdia, "mdhd")}
	if mdhd.u32()>>24 == 1 {
		mdhd.take(8)
	}
	mdhd.take(8)
	trex := &fields{b: child(child(moov, "mvex"), "trex")}
	trex.take(12)
	init := Init{int64(mdhd.u32()), trex.u32(), trex.u32(), trex.u32(), trackKey(mdia)}
	if mdhd.short || trex.short {
		return Init{}
	}
	return init
}

// Segment measures a media segment of one or more chunks.
func Segment(b []byte, init Init) judge.Shape {
	m := measure{Shape: judge.Shape{Sound: true, Shortest: math.MaxUint32, Encrypted: init.IsProtected()}}
	covered := 0
	for kind, body := range boxes(b) {
		covered += 8 + len(body)
		switch kind {
		case "styp":
			m.Filler = m.Filler || bytes.Contains(body, []byte("slat"))
		case "moof":
			m.require(m.owed == 0)
			m.fragment(child(body, "traf"), init)
		case "mdat":
			m.require(int64(len(body)) >= m.owed)
			m.owed = 0
		}
	}
	m.require(covered == len(b) && m.owed == 0 && m.Samples > 0)
	return m.Shape
}

type measure struct {
	judge.Shape
	next  int64    // decode time after the last sample
	owed  int64    // bytes that the next mdat must hold
	sizes []uint32 // of each sample
}

func (m *measure) require(ok bool) { m.Sound = m.Sound && ok }

func (m *measure) fragment(traf []byte, init Init) {
	tfdt := &fields{b: child(traf, "tfdt")}
	at := int64(tfdt.either(tfdt.u32()>>24, 0))<<32 | int64(tfdt.u32())
	if m.Samples == 0 {
		m.DecodeTime, m.next = at, at
	}
	m.require(!tfdt.short && at == m.next)
	m.Encrypted = m.Encrypted && fragmentKey(traf) == init.key
	m.runs(traf, init)
}

func (m *measure) runs(traf []byte, defaults Init) {
	tfhd := &fields{b: child(traf, "tfhd")}
	has := tfhd.u32()
	tfhd.take(4 + 8*int(has&1) + 4*int(has>>1&1))
	defaults.duration = tfhd.either(has&0x08, defaults.duration)
	defaults.size = tfhd.either(has&0x10, defaults.size)
	defaults.flags = tfhd.either(has&0x20, defaults.flags)
	m.require(!tfhd.short)
	for kind, body := range boxes(traf) {
		if kind == "trun" {
			m.run(&fields{b: body}, defaults)
		}
	}
}

func (m *measure) run(trun *fields, defaults Init) {
	has, count := trun.u32(), trun.u32()
	trun.either(has&0x01, 0)
	firstFlags := trun.either(has&0x04, defaults.flags)
	m.require(count <= math.MaxUint16)
	for i := uint32(0); i < count && m.Sound; i++ {
		duration := trun.either(has&0x100, defaults.duration)
		size := trun.either(has&0x200, defaults.size)
		m.owed, m.sizes = m.owed+int64(size), append(m.sizes, size)
		flags := trun.either(has&0x400, firstFlags)
		shown := m.next + int64(int32(trun.either(has&0x800, 0))) - m.DecodeTime
		if m.Samples == 0 || shown < m.Delay {
			m.Delay = shown
		}
		m.require(!trun.short && (m.Samples > 0 || flags&notSync == 0))
		m.Samples++
		m.next += int64(duration)
		m.Shortest, m.Longest = min(m.Shortest, duration), max(m.Longest, duration)
	}
}

// boxes yields the type and body of each whole box in b.
func boxes(b []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for len(b) >= 8 {
			size := int64(binary.BigEndian.Uint32(b))
			if size < 8 || size > int64(len(b)) || !yield(string(b[4:8]), b[8:size]) {
				return
			}
			b = b[size:]
		}
	}
}

func child(b []byte, want string) []byte {
	for kind, body := range boxes(b) {
		if kind == want {
			return body
		}
	}
	return nil
}

// fields reads a box's body from the front. Past the end it reads zeros and sets short.
type fields struct {
	b     []byte
	short bool
}

func (f *fields) take(n int) []byte {
	if n > len(f.b) {
		f.short = true
		return make([]byte, n)
	}
	taken := f.b[:n]
	f.b = f.b[n:]
	return taken
}

func (f *fields) u32() uint32 { return binary.BigEndian.Uint32(f.take(4)) }

// either reads a field that is present only if its flag is set.
func (f *fields) either(flag, absent uint32) uint32 {
	if flag == 0 {
		return absent
	}
	return f.u32()
}

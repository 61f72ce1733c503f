// Package mpegts reads one programme of an MPEG transport stream, and says where bytes of it were
// lost. General demuxers hide that, and it is what a redundant encoder most needs to know.
package mpegts

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"time"

	"lockstep/internal/media/timeline"
)

// PacketSize is the size of every packet, and Datagram what senders usually put in one.
const PacketSize, Datagram = 188, 7 * PacketSize

const (
	syncByte = 0x47
	// maxUnit bounds the memory of a stream that never starts another unit.
	maxUnit = 16 << 20
)

// Hole returns what to put in a stream in place of up to so many missing bytes, for a Demuxer to report a loss there.
// That is nothing if the packets' own counters would, since they also say which streams were spared.
func Hole(missing int64) []byte {
	if missing < hiddenLoss*PacketSize {
		return nil
	}
	return make([]byte, PacketSize) // no packet
}

// Unit is one whole PES packet: a picture, or some frames of sound.
type Unit struct {
	Stream   *Stream
	Timed    bool // it has timestamps; if not, it goes on from the one before
	PTS, DTS timeline.PTS
	Key      bool // a picture at which decoding can start
	Data     []byte

	id byte
}

// Demuxer takes a transport stream in pieces of any size. Set its callbacks, which may be nil, before use.
type Demuxer struct {
	// OnProgramme gets the streams, before their first unit and whenever they change.
	OnProgramme func([]*Stream)
	OnUnit      func(Unit)
	// OnLoss says that something of a stream is missing or damaged, after the last unit that it gave.
	OnLoss func(*Stream)
	// OnCue gets each SCTE-35 section, unchecked.
	OnCue func(section []byte)
	// OnDoubt asks whether a picture is whole. Nothing more is read until Settle gives the answer, which must be after it returns.
	// Without it, such a picture is a loss.
	OnDoubt func(Doubt)
	// Provisional lets a stream's only programme give way to another that is then its only one, as when one match follows another.
	Provisional bool

	partial []byte // the start of a packet, or all that has come since a doubt
	doubted *pid   // whose last packet waits for Settle
	multiplex
	maps    map[uint16]*pid // the tables
	pids    map[uint16]*pid // the programme's streams
	table   []byte          // those, as last listed
	streams []*Stream

	clockPID uint16
	tally    tally
	held     []event // since the last clock reference, in a stream whose next one may show a loss
}

// event is a unit, or a loss in its stream.
type event struct {
	Unit
	lost bool
}

// pid is the state of one packet identifier.
type pid struct {
	stream *Stream // nil for a table
	last   []byte  // packet with a payload
	open   bool    // the unit or section in body began at its start
	body   []byte
	// spliced is set from a discontinuity_indicator to the next payload, whose counter may then be any.
	spliced bool
	untimed bool // some unit has had no timestamps of its own
	rest    int  // how many units must start before the next doubt
	inPES   bool // cues come in PES packets, as ffmpeg writes them, and not as bare sections
	// former is the identifier that the stream has moved from. It is read until a unit starts here.
	former   *pid
	pictures *pictures // nil for a stream of another kind
	aac      AAC
	newest   [2]Unit // that have ended, in order
}

// endsUnit reports whether nothing more of the unit under way is to come. One that states no length shows that
// by its last packet, or by the code that ends a sequence of pictures.
func (state *pid) endsUnit() bool {
	return !state.open || isStuffed(state.last) || precedesSplice(state.last) || state.pictures != nil && endsSequence(state.stream.Type, state.body)
}

func isStuffed(p []byte) bool {
	const withClock = 7
	return p[3]&0x20 != 0 && (p[4] == 0 || p[5]&0x1f == 0 || p[4] > withClock && p[min(4+int(p[4]), PacketSize-1)] == 0xff)
}

// precedesSplice reports whether a packet's splice_countdown is zero, which says that its last byte is a picture's or a frame's last.
func precedesSplice(p []byte) bool {
	const clocks, clockSize, countdown = 0x18, 6, 0x04
	at := 6 + clockSize*bits.OnesCount8(p[5]&clocks)
	return p[3]&0x20 != 0 && at <= 4+int(p[4]) && p[5]&countdown != 0 && p[at] == 0
}

// Write takes the next bytes. It never fails.
func (d *Demuxer) Write(p []byte) (int, error) {
	if d.maps == nil {
		d.maps = map[uint16]*pid{0: {}}
	}
	rest := append(d.partial, p...)
	for len(rest) >= PacketSize && !d.InDoubt() {
		if rest[0] == syncByte && (len(rest) == PacketSize || rest[PacketSize] == syncByte) {
			d.packet(rest[:PacketSize])
			rest = rest[PacketSize:]
			continue
		}
		d.loseAll()
		d.tally = tally{} // bytes that are not packets spoil the count
		d.release()
		if skip := bytes.IndexByte(rest[1:], syncByte); skip >= 0 {
			rest = rest[1+skip:]
		} else {
			rest = nil
		}
	}
	d.partial = append(d.partial[:0], rest...)
	return len(p), nil
}

func (d *Demuxer) packet(p []byte) {
	if checked, lost := d.tally.count(p, d.clockPID); lost {
		d.held = nil
		d.loseAll()
	} else if checked || !d.tally.steady() {
		d.release()
	}
	if d.arriving != nil {
		d.watch(p)
	}
	id := pidAt(p[1:])
	state := cmp.Or(d.maps[id], d.pids[id])
	if state == nil {
		return
	}
	flagged, scrambled, starts := p[1]&0x80 != 0, p[3]&0xc0 != 0, p[1]&0x40 != 0
	payload := payloadOf(p)
	if p[3]&0x20 != 0 {
		state.spliced = state.spliced || !flagged && p[4] > 0 && p[5]&0x80 != 0
	}
	switch {
	case flagged || scrambled:
		d.lose(state)
		return
	case p[3]&0x10 == 0:
		return // no payload, so the counter stands still
	case state.last == nil || (state.last[3]+1)&15 == p[3]&15:
	case state.last[3] == p[3] && bytes.HasSuffix(state.last, payload):
		state.spliced = false
		return // the standard lets a packet be sent twice
	case !starts || !state.spliced && !state.restartsAt(p):
		d.skip(state)
	case state.endsUnit():
		// Whole units may be missing too, which their timestamps show.
	case !d.doubt(state):
		d.skip(state)
	}
	if state.last, state.spliced = append(state.last[:0], p...), false; !d.InDoubt() {
		d.gather(state)
	}
}

// skip follows a jump of a counter that has lost something.
func (d *Demuxer) skip(state *pid) {
	d.tally.skipped = true
	d.lose(state)
}

// gather adds the payload of an identifier's last packet to its unit or section.
func (d *Demuxer) gather(state *pid) {
	id, payload, starts := pidAt(state.last[1:]), payloadOf(state.last), state.last[1]&0x40 != 0
	if starts && state.stream != nil && state.stream.Kind == Cues && state.inPES != bytes.HasPrefix(payload, startCode) {
		state.inPES, state.open, state.body = !state.inPES, false, nil
	}
	if state.stream == nil || state.stream.Kind == Cues && !state.inPES {
		d.sections(id, state, payload, starts)
	} else {
		d.units(state, payload, starts)
	}
}

func payloadOf(packet []byte) []byte {
	if packet[3]&0x20 != 0 {
		return packet[min(5+int(packet[4]), PacketSize):]
	}
	return packet[4:]
}

func (d *Demuxer) lose(state *pid) {
	state.open, state.body, state.newest = false, nil, [2]Unit{}
	if state.pictures != nil {
		state.pictures.headers, state.pictures.recent = nil, recent{}
	}
	if state.stream != nil {
		d.report(event{Unit{Stream: state.stream}, true})
	}
}

func (d *Demuxer) loseAll() {
	for _, state := range d.maps {
		d.lose(state)
	}
	for _, state := range d.pids {
		d.lose(state)
	}
}

func (d *Demuxer) report(e event) {
	if d.held = append(d.held, e); !d.tally.steady() {
		d.release()
	}
}

func (d *Demuxer) release() {
	for _, e := range d.held {
		if e.lost && d.OnLoss != nil {
			d.OnLoss(e.Stream)
		} else if !e.lost && d.OnUnit != nil {
			d.OnUnit(e.Unit)
		}
	}
	d.held = nil
}

// units gathers a PES packet. One that states no length ends where the next starts.
func (d *Demuxer) units(state *pid, payload []byte, starts bool) {
	if starts {
		if state.former != nil {
			d.leave(state)
		}
		if state.open {
			d.finish(state)
		}
		state.open, state.rest = true, max(state.rest-1, 0)
	}
	if !state.open {
		return
	}
	state.body = append(state.body, payload...)
	if size := statedSize(state.body); len(state.body) > maxUnit {
		d.lose(state)
	} else if size > 0 && len(state.body) >= size {
		state.body = state.body[:size]
		d.finish(state)
	}
}

// leave ends the unit under way at the identifier that a stream has moved from, and reads that no more.
func (d *Demuxer) leave(state *pid) {
	former := state.former
	state.former = nil
	maps.DeleteFunc(d.pids, func(_ uint16, p *pid) bool { return p == former })
	if former.open {
		d.finish(former)
	}
}

func statedSize(pes []byte) int {
	if len(pes) < 6 || pes[4]|pes[5] == 0 {
		return 0
	}
	return 6 + int(pes[4])<<8 + int(pes[5])
}

func hasHeader(pes []byte) bool {
	return len(pes) >= 9 && bytes.HasPrefix(pes, startCode) && len(pes) >= 9+int(pes[8])
}

func (d *Demuxer) finish(state *pid) {
	pes := state.body
	if !hasHeader(pes) || statedSize(pes) > len(pes) {
		d.lose(state)
		return
	}
	state.open, state.body = false, nil
	u := unitOf(state.stream, pes)
	state.newest = [...]Unit{state.newest[1], u}
	if state.stream.Kind == Cues {
		d.cue(state.stream, u.Data)
		return
	}
	if state.stream.Type == typeADTS {
		u.Data = state.aac.complete(u)
	}
	ready := true
	if state.pictures != nil {
		if u, ready = state.pictures.take(u); ready {
			state.pictures.recent.note(u, state.pictures.form)
		}
	}
	if state.untimed = state.untimed || !u.Timed || !ready; ready {
		d.report(event{Unit: u})
	}
}

// unitOf reads a PES packet, of which only the header need have come.
func unitOf(s *Stream, pes []byte) Unit {
	if !hasHeader(pes) {
		return Unit{Stream: s}
	}
	u, fields := Unit{Stream: s, Data: pes[9+int(pes[8]):], id: pes[3]}, pes[9:9+int(pes[8])]
	if u.Timed = pes[7]&0x80 != 0 && len(fields) >= 5; u.Timed {
		u.PTS, u.DTS = timestamp(fields), timestamp(fields)
		if pes[7]&0x40 != 0 && len(fields) >= 10 {
			u.DTS = timestamp(fields[5:])
		}
	}
	return u
}

func timestamp(b []byte) timeline.PTS {
	return timeline.PTS(b[0]>>1&7)<<30 | timeline.PTS(b[1])<<22 | timeline.PTS(b[2]>>1)<<15 | timeline.PTS(b[3])<<7 | timeline.PTS(b[4]>>1)
}

func pidAt(b []byte) uint16 { return uint16(b[0]&0x1f)<<8 | uint16(b[1]) }

// Between returns the time from one timestamp to another, the short way round the wrap.
func Between(from, to timeline.PTS) time.Duration { return (to - from).Unwrap(0) }

package mpegts

import (
	"bytes"
	"slices"
)

// A counter may jump at a splice, or where a segmenter starts a file. If the picture before states no length and exactly fills its
// last packet, only a decoder can tell whether it has ended or was cut short. See journal/bugs/splice-after-a-full-packet.md.

const (
	// doubtEvery is the fewest units from one doubt to the next, which bounds the work that a feed can cause. It counts
	// units and not time, so that every site passes over the same ones.
	doubtEvery = 20
	// mostWaiting is how many bytes may have gathered behind one doubt for another to be raised.
	mostWaiting = 64 << 20
)

// Doubt is a frame that may have been cut short, as an elementary stream that can be decoded. It follows its keyframe.
// The frames between the two are left out, since they change how it looks and not how it is parsed.
type Doubt struct {
	Stream     Stream
	Key, Frame []byte // the first is empty if the frame is a keyframe
}

// recent is what a Doubt is made of.
type recent struct {
	key, newest frame
}

// frame is the units of one, or of a pair of fields.
type frame struct {
	pieces       [][]byte
	size, fields int
	isKey        bool
}

func (r *recent) note(u Unit, form Form) {
	fields := form.CountFields(u)
	if fields > 0 && r.newest.fields >= 2 || u.Key && !r.newest.isKey || r.newest.size > maxUnit {
		if r.newest.isKey {
			r.key = r.newest
		}
		r.newest = frame{isKey: u.Key}
	}
	r.newest.pieces = append(r.newest.pieces, u.Data)
	r.newest.size += len(u.Data) + PacketSize // so that empty units are bounded too
	r.newest.fields += fields
}

// doubt asks whether the unit under way ends a whole frame, and reports whether it could.
func (d *Demuxer) doubt(state *pid) bool {
	p, pes := state.pictures, state.body
	if d.OnDoubt == nil || p == nil || state.rest > 0 || len(d.partial) > mostWaiting || !hasHeader(pes) || statedSize(pes) > 0 {
		return false
	}
	u := Unit{Stream: state.stream, Data: pes[9+int(pes[8]):]}
	if p.headers != nil {
		u.Data = slices.Concat(p.headers.Data, u.Data)
	}
	var found bool
	if u.Key, found = firstPicture(u.Stream.Type, u.Data); !found && isHeaders(u) {
		return false
	}
	u.Data = p.sets.complete(u)
	form, r := p.form, p.recent
	if stated, ok := u.Form(); ok {
		form = stated
	}
	r.note(u, form)
	var key [][]byte
	if !r.newest.isKey {
		key = slices.Concat(r.key.pieces, p.preamble(u.Stream))
	}
	if r.newest.fields != 2 || !r.newest.isKey && r.key.fields != 2 {
		return false
	}
	d.doubted, state.rest = state, doubtEvery
	d.OnDoubt(Doubt{Stream: *u.Stream, Key: bytes.Join(key, nil), Frame: bytes.Join(r.newest.pieces, nil)})
	return true
}

// preamble returns what stands in for the frames that are left out: the parameter sets that they may have changed, or
// the header of a closed group, without which an MPEG-2 decoder skips a B-frame that has only one picture before it.
func (p *pictures) preamble(s *Stream) (pieces [][]byte) {
	if !s.IsH264() && !s.IsHEVC() {
		return [][]byte{startCode, {0xb8, 0, 0x08, 0, 0x40}}
	}
	for _, set := range p.sets.units {
		if s.roleOf(set[0]) == otherSet {
			pieces = append(pieces, startCode, set)
		}
	}
	return pieces
}

// InDoubt reports whether the Demuxer waits for Settle.
func (d *Demuxer) InDoubt() bool { return d.doubted != nil }

// Settle answers OnDoubt. The next Write reads what has come since.
func (d *Demuxer) Settle(whole bool) {
	state := d.doubted
	if d.doubted = nil; d.pids[pidAt(state.last[1:])] != state {
		return // another programme has been chosen
	}
	if !whole {
		d.skip(state)
	}
	d.gather(state)
}

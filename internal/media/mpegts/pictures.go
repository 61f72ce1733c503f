package mpegts

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// mostHeaders bounds the bytes that wait for their picture.
	mostHeaders = 64 << 10
	// mostReordered is the most frames that H.264 and HEVC let a decoder hold.
	mostReordered = 16
	// slowFrame stands in for a frame's length where the headers state none.
	slowFrame = time.Second / 24
	// jumped is a distance between two pictures that no reordering explains.
	jumped = time.Second
)

// pictures puts a stream's units into one form, however its multiplexer cut and stamped them: a unit that has
// timestamps starts a picture, holds that picture's headers, and says when it is decoded.
type pictures struct {
	headers *Unit // that came with no picture
	sets    parameterSets
	form    Form
	shown   timeline.PTS // by the newest unit that had timestamps
	begun   bool
	order   decodeOrder
	recent  recent
}

// take returns a PES packet as a unit, or false if it waits for the next.
func (p *pictures) take(u Unit) (Unit, bool) {
	if h := p.headers; h != nil {
		if !u.Timed {
			u.Timed, u.PTS, u.DTS = h.Timed, h.PTS, h.DTS
		}
		u.Data, p.headers = append(h.Data, u.Data...), nil
	}
	key, found := firstPicture(u.Stream.Type, u.Data)
	if !found && isHeaders(u) {
		p.headers = &u
		return u, false
	}
	// Some multiplexers repeat a picture's timestamp on each piece of it, and on its second field.
	if u.Timed && p.begun && u.PTS == p.shown && p.form.CountFields(u) < 2 {
		u.Timed, u.PTS, u.DTS = false, 0, 0
	}
	u.Key = key && u.Timed
	u.Data = p.sets.complete(u)
	if !u.Timed {
		if p.form.CountFields(u) >= 2 {
			p.order = decodeOrder{sparse: true}
		}
		return u, true
	}
	p.shown, p.begun = u.PTS, true
	if form, ok := u.Form(); ok {
		p.form = form
	}
	u.DTS = p.order.decodeTime(u, p.form)
	return u, true
}

// isHeaders reports whether a unit in which no picture starts is the next one's headers, and not a piece of the last.
func isHeaders(u Unit) bool {
	return opensWithStartCode(u.Data) && len(u.Data) < mostHeaders && !isSlice(u)
}

func opensWithStartCode(data []byte) bool {
	rest := bytes.TrimLeft(data, "\x00")
	return len(data)-len(rest) >= 2 && len(rest) > 0 && rest[0] == 1
}

// isSlice reports whether a unit that opens with a start code goes on with an MPEG-2 picture whose header has gone before.
func isSlice(u Unit) bool {
	const firstSlice, lastSlice = 0x01, 0xaf
	_, rest, _ := bytes.Cut(u.Data, startCode)
	return !u.Stream.IsH264() && !u.Stream.IsHEVC() && len(rest) > 0 && firstSlice <= rest[0] && rest[0] <= lastSlice
}

// decodeOrder supplies decode times where a multiplexer writes only presentation times for reordered pictures.
//
// It does as a decoder does, which holds some pictures and shows the earliest of them as each new one comes. With one
// held, the pictures 0 3 1 2 6 4 5 are decoded at -1 0 1 2 3 4 5. A picture that is missing leaves a hole in those times.
type decodeOrder struct {
	held    []timeline.PTS
	recent  []timeline.PTS // when the latest pictures are shown, in order
	key     timeline.PTS   // and when the latest keyframe is
	last    timeline.PTS   // the newest decode time
	begun   bool
	unknown bool // nothing since the last keyframe has had a decode time of its own
	sparse  bool // a frame since the last keyframe has had no timestamp, so the pictures cannot be counted
}

func (o *decodeOrder) decodeTime(u Unit, form Form) timeline.PTS {
	if u.DTS != u.PTS {
		*o = decodeOrder{last: u.DTS, begun: true}
		return u.DTS
	}
	frame := cmp.Or(form.Frame, slowFrame)
	ahead := Between(o.last, u.PTS)
	if o.begun && (ahead.Abs() > jumped+mostReordered*frame || u.Key && ahead <= 0) {
		*o = decodeOrder{}
	} else if o.unknown && ahead < 0 && !o.hasRoomFor(u.PTS, form) {
		*o = decodeOrder{} // a step back; were it taken for reordering, every later loss would show too late
	}
	o.recent = append(o.recent[max(len(o.recent)+1-mostReordered, 0):], u.PTS)
	slices.SortFunc(o.recent, inOrder)
	if u.Key {
		o.key = u.PTS
		o.unknown, o.sparse = !o.sparse, false
		if o.unknown {
			o.hold(form.reordered, u.PTS, frame)
		}
	}
	o.held = append(o.held, u.PTS)
	slices.SortFunc(o.held, inOrder)
	// A picture that comes too late shows that the headers did not say how many to hold. Its time stands still, as at a loss.
	if tooLate := o.unknown && !u.Key && ahead < 0; !tooLate || len(o.held) > mostReordered {
		o.last, o.held = o.held[0], o.held[1:]
	}
	o.begun = true
	return o.last
}

func inOrder(a, b timeline.PTS) int { return cmp.Compare(Between(b, a), 0) }

// hasRoomFor reports whether the latest pictures have left a place for one that is shown among them, as they do for a B-frame.
func (o *decodeOrder) hasRoomFor(shown timeline.PTS, form Form) bool {
	at, taken := slices.BinarySearchFunc(o.recent, shown, inOrder)
	isYoung := len(o.recent) < mostReordered
	if taken || at == 0 || at == len(o.recent) {
		return !taken && isYoung && o.recent[len(o.recent)-1] == o.key // an open group starts with pictures from before its keyframe
	}
	picture := form.Frame
	if form.Fields {
		picture /= 2
	}
	if !isYoung {
		picture = jumped
		for i, next := range o.recent[1:] {
			picture = min(picture, Between(o.recent[i], next))
		}
	}
	return Between(o.recent[at-1], o.recent[at]) >= picture*7/4
}

// hold makes up as many times before a keyframe as it takes to hold so many pictures. They divide the time since the last evenly.
func (o *decodeOrder) hold(count int, key timeline.PTS, frame time.Duration) {
	lacking, next := min(count, mostReordered)-len(o.held), key
	if len(o.held) > 0 {
		next = o.held[0]
	}
	span := time.Duration(lacking+1) * frame
	if o.begun {
		span = min(span, Between(o.last, next))
	}
	for i := range lacking {
		before := span * time.Duration(i+1) / time.Duration(lacking+1)
		o.held = append(o.held, (next-timeline.PTSOf(before))&(timeline.PTSWrap-1))
	}
}

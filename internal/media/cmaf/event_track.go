package cmaf

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
)

// Event is a timed message: an emsg box, or the emib box of an event track (ISO/IEC 23001-18).
type Event struct {
	Scheme string
	Time   time.Duration // on the encoder's timeline
	Lasts  time.Duration // 0 if it is not known
	Data   []byte        // within the box
}

// TimeOf returns a count of ticks as a time, or an error if that is over a century.
func TimeOf(ticks, timescale int64) (time.Duration, error) {
	const century = 100 * 365 * 24 * 3600
	if timescale <= 0 || ticks/timescale > century || ticks/timescale < -century {
		return 0, fmt.Errorf("%d ticks of %d a second is not a time", ticks, timescale)
	}
	return time.Duration(ticks/timescale)*time.Second + time.Duration(ticks%timescale*int64(time.Second)/timescale), nil
}

// Events returns the events among some whole boxes. start is when the sample or segment that carries them
// starts, and timescale is its track's.
func Events(boxes []byte, start time.Duration, timescale int64) (all []Event, err error) {
	for box, err := range Boxes(boxes) {
		if err != nil {
			return nil, err
		}
		if box.Type != Emsg && box.Type != typeOf("emib") {
			continue
		}
		e, err := readEvent(box, start, timescale)
		if err != nil {
			return nil, err
		}
		all = append(all, e)
	}
	return all, nil
}

func readEvent(box Box, start time.Duration, timescale int64) (e Event, err error) {
	r := reader{box: box.Type, rest: box.Body}
	var ticks int64
	var lasts uint32
	version, _ := r.fullBox()
	namesFirst := box.Type == Emsg && version == 0
	switch {
	case namesFirst:
		e.Scheme, _ = r.text(), r.text()
		timescale, ticks = int64(r.u32()), int64(r.u32())
	case box.Type == Emsg:
		timescale, ticks, start = int64(r.u32()), int64(r.u64()), 0
	default:
		r.u32()
		ticks = int64(r.u64()) // negative in the later samples of an event
	}
	if lasts, _ = r.u32(), r.u32(); !namesFirst {
		e.Scheme, _ = r.text(), r.text()
	}
	e.Time, err = TimeOf(ticks, timescale)
	if e.Time, e.Data = e.Time+start, r.rest; lasts != math.MaxUint32 {
		e.Lasts, _ = TimeOf(int64(lasts), timescale) // one that is absurd is not known
	}
	return e, cmp.Or(r.err, err)
}

// text reads a string that ends in a zero byte.
func (r *reader) text() string {
	s, _, _ := bytes.Cut(r.rest, []byte{0})
	r.take(len(s) + 1)
	return string(s)
}

// ParseEventInit reads the init segment of an event track, for ReadFragment.
func ParseEventInit(b []byte) (in Init, err error) {
	tkhd, mdhd := open(b, "moov", "trak", "tkhd"), open(b, "moov", "trak", "mdia", "mdhd")
	in.TrackID, in.Timescale = tkhd.afterDates(), int64(mdhd.afterDates())
	hdlr, trex := open(b, "moov", "trak", "mdia", "hdlr"), open(b, "moov", "mvex", "trex")
	hdlr.take(8)
	handler := Type(hdlr.u32())
	trex.take(12)
	in.Defaults = SampleDefaults{Duration: trex.u32(), Size: trex.u32(), Flags: trex.u32()}
	switch err := cmp.Or(tkhd.err, mdhd.err, hdlr.err, trex.err); {
	case err != nil:
		return Init{}, err
	case handler != typeOf("meta"):
		return Init{}, fmt.Errorf("a track of type %s; expected meta for an event track", handler)
	case in.Timescale == 0:
		return Init{}, errors.New("the track's timescale is 0")
	}
	return in, nil
}

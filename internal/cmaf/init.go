package cmaf

import (
	"cmp"
	"errors"
	"fmt"
)

// The kinds of track.
const (
	Video = "video"
	Audio = "audio"
)

// Init is what an init segment says about its one track.
type Init struct {
	Kind      string // Video or Audio
	TrackID   uint32
	Timescale int64
	Codec     string // RFC 6381; only letters, digits, '.' and '-', so it is safe in a manifest

	Width, Height        int // video only
	SampleRate, Channels int // audio only

	Defaults SampleDefaults // from trex
}

// SampleDefaults apply to a sample for which a fragment gives no value of its own.
type SampleDefaults struct{ Duration, Size, Flags uint32 }

// ParseInit reads a whole init segment: ftyp, then a moov with one fragmented track.
func ParseInit(b []byte) (Init, error) {
	if first, err := ReadBoxHeader(b); err != nil || first.Type != Ftyp {
		return Init{}, errors.New("an init segment must start with an ftyp box")
	}
	for box, err := range Boxes(b) {
		if err == nil && (box.Type == Moof || box.Type == Mdat) {
			return Init{}, fmt.Errorf("an init segment must hold no %s box", box.Type)
		}
	}
	trak, err := descend(b, "moov", "trak")
	if err != nil {
		return Init{}, fmt.Errorf("an init segment must describe one track: %w", err)
	}

	var in Init
	tkhd := open(trak, "tkhd")
	in.TrackID = tkhd.afterDates()
	mdhd := open(trak, "mdia", "mdhd")
	in.Timescale = int64(mdhd.afterDates())

	hdlr := open(trak, "mdia", "hdlr")
	hdlr.take(8)
	handler := Type(hdlr.u32())

	trex := open(b, "moov", "mvex", "trex")
	trex.fullBox()
	extended := trex.u32()
	trex.u32() // sample description index
	in.Defaults = SampleDefaults{Duration: trex.u32(), Size: trex.u32(), Flags: trex.u32()}

	stsd := open(trak, "mdia", "minf", "stbl", "stsd")
	stsd.fullBox()
	entries := stsd.u32()

	switch err := cmp.Or(tkhd.err, mdhd.err, hdlr.err, trex.err, stsd.err); {
	case err != nil:
		return Init{}, err
	case in.Timescale == 0:
		return Init{}, errors.New("the track's timescale is 0")
	case extended != in.TrackID:
		return Init{}, fmt.Errorf("trex is for track %d, but the track is %d", extended, in.TrackID)
	case entries != 1:
		return Init{}, fmt.Errorf("expected one sample description, found %d", entries)
	}

	entry, err := firstBox(stsd.rest)
	switch {
	case err != nil:
	case handler == typeOf("vide"):
		err = in.readVideoEntry(entry)
	case handler == typeOf("soun"):
		err = in.readAudioEntry(entry)
	default:
		err = fmt.Errorf("%w: a track of type %s; expected video or audio", ErrUnsupported, handler)
	}
	if err != nil {
		return Init{}, err
	}
	return in, nil
}

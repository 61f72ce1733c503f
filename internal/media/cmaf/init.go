package cmaf

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// The kinds of track.
const (
	Video = "video"
	Audio = "audio"
	Text  = "text"
)

// Init is what an init segment says about its one track.
type Init struct {
	Kind      string // Video, Audio or Text
	TrackID   uint32
	Timescale int64
	Codec     string // RFC 6381; only letters, digits, '.' and '-', so it is safe in a manifest

	// Config is the body of the avcC, hvcC, dac3 or dec3 box, or the AudioSpecificConfig.
	Config string

	Width, Height        int    // video only
	Colour               Colour // video only
	Vision               Vision // video only
	SampleRate, Channels int    // audio only; what the decoder puts out
	Language             string // audio only; BCP 47, of letters, digits and '-'; empty if undetermined

	// Edit is what the edit list adds to a sample's composition time to give its presentation time, in
	// ticks. A canonical init segment has no edit list.
	Edit int64
	// Delay is how many ticks after its decode time every segment's presentation starts. Only a canonical
	// init segment states it.
	Delay int64
	// TenBitSlate says that its slates are Main 10. A canonical init segment of 10-bit HEVC states it. It does not follow
	// from the depth, since earlier releases have published 8-bit slates for such init segments, and those must keep their bytes.
	TenBitSlate bool
	// ColourWasMissed says that c35a30af finds no Colour in it. That has no colr box, and an SPS of HEVC with sub-layers or
	// long-term references. Its canonical form has the box, which every release reads.
	ColourWasMissed bool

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
	case handler == typeOf("text"), handler == typeOf("subt"):
		err = in.readTextEntry(entry)
	default:
		err = fmt.Errorf("%w: a track of type %s; expected video, audio or subtitles", ErrUnsupported, handler)
	}
	if err == nil {
		in.Edit, err = readEdit(b, trak, in.Timescale)
	}
	if err != nil {
		return Init{}, err
	}
	if in.Kind == Audio {
		in.Language = readLanguage(trak)
	}
	delay := open(trak, "udta", delayBox)
	in.Delay, in.TenBitSlate = int64(delay.u32()), open(trak, "udta", tenBitSlateBox).err == nil
	return in, nil
}

// Family returns the codec without its profile or packing. Players cross a change of init segment
// only within one family.
func (in Init) Family() string {
	switch code, _, _ := strings.Cut(in.Codec, "."); code {
	case "avc1", "avc3":
		return "H.264"
	case "hvc1", "hev1":
		return "HEVC"
	case "mp4a":
		return "AAC"
	case "ac-3":
		return "AC-3"
	case "wvtt", "stpp":
		return code
	default:
		return "E-AC-3"
	}
}

// readEdit reads an edit list (ISO/IEC 14496-12, 8.6.6): any empty edits, which delay the track, and
// then one that says where its media starts.
func readEdit(file, trak []byte, timescale int64) (shift int64, err error) {
	const emptyEdit, most = -1, 1 << 60
	elst, mvhd := open(trak, "edts", "elst"), open(file, "moov", "mvhd")
	if elst.err != nil {
		return 0, nil //nolint:nilerr // most tracks have none
	}
	movieScale := int64(mvhd.afterDates())
	version, _ := elst.fullBox()
	for left := elst.u32(); left > 0 && elst.err == nil; left-- {
		length, start := int64(elst.time(version)), int64(elst.time(version))
		if elst.u32(); version == 0 {
			start = int64(int32(start))
		}
		switch {
		case start >= 0 && start < most && left == 1:
			return shift - start, elst.err
		case start != emptyEdit || movieScale == 0 || length < 0 || length/movieScale > (most-shift)/timescale:
			return 0, errors.New("the edit list cuts the track; expected at most a delay, and one edit that plays it to its end")
		}
		shift += length/movieScale*timescale + int64(uint64(length%movieScale)*uint64(timescale)/uint64(movieScale))
	}
	return shift, elst.err
}

var languageTag = regexp.MustCompile(`^[A-Za-z]{2,3}(-[A-Za-z0-9]{1,8}){0,4}$`)

// readLanguage takes the tag of an elng box, or else the three letters of mdhd.
func readLanguage(trak []byte) string {
	elng, mdhd := open(trak, "mdia", "elng"), open(trak, "mdia", "mdhd")
	elng.fullBox()
	tag, _, _ := strings.Cut(string(elng.rest), "\x00")
	if !languageTag.MatchString(tag) {
		version, _ := mdhd.fullBox()
		mdhd.time(version)
		mdhd.time(version)
		mdhd.u32()
		mdhd.time(version)
		packed := mdhd.u16()
		tag = string([]byte{byte(packed>>10&31) + 0x60, byte(packed>>5&31) + 0x60, byte(packed&31) + 0x60})
	}
	if tag == "und" || !languageTag.MatchString(tag) {
		return ""
	}
	return tag
}

// KindOf returns Video, Audio or Text if an init segment's one track is that, whatever its codec.
func KindOf(segment []byte) string {
	hdlr := open(segment, "moov", "trak", "mdia", "hdlr")
	hdlr.take(8)
	return map[Type]string{typeOf("vide"): Video, typeOf("soun"): Audio, typeOf("text"): Text, typeOf("subt"): Text}[Type(hdlr.u32())]
}

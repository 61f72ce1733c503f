package cmaf

import (
	"cmp"
	"errors"
	"fmt"
	"math"
)

// MaxSamples is the most samples that one fragment may hold.
const MaxSamples = 1 << 16

// Flags of tfhd, of trun and of a sample (ISO/IEC 14496-12, 8.8).
const (
	tfhdBaseDataOffset   = 0x1
	tfhdDescriptionIndex = 0x2
	tfhdDuration         = 0x8
	tfhdSize             = 0x10
	tfhdFlags            = 0x20
	tfhdBaseIsMoof       = 0x20000

	trunDataOffset        = 0x1
	trunFirstFlags        = 0x4
	trunDuration          = 0x100
	trunSize              = 0x200
	trunFlags             = 0x400
	trunCompositionOffset = 0x800

	sampleNotSync     = 0x00010000
	sampleDependent   = 0x01000000
	sampleIndependent = 0x02000000
)

// Fragment is what one moof says about the samples in the mdat after it.
type Fragment struct {
	Sequence       uint32 // from mfhd; encoders disagree on its meaning, so it places nothing
	DecodeTime     int64  // of the first sample, in ticks; never negative
	Samples        int64  // at least 1
	Duration       int64  // of all samples
	SampleDuration int64  // of each sample, or 0 if they are not all equal
	FirstIsSync    bool   // decoding can start here

	// The samples fill DataBytes bytes, starting DataOffset bytes after the moof's first byte.
	DataOffset, DataBytes int64
}

// Sample is one frame of pictures or sound. Times are in ticks.
type Sample struct {
	DecodeTime, Duration int64
	Offset               int64 // from its decode time to its composition time
	Size                 uint32
	Sync                 bool   // decoding can start here
	Data                 []byte // set only by Samples
}

// ReadFragment reads one whole moof box, header included, of the track that in describes. It appends
// each sample to samples, unless that is nil.
func ReadFragment(moof []byte, in Init, samples *[]Sample) (Fragment, error) {
	traf, err := descend(moof, "moof", "traf")
	if err != nil {
		return Fragment{}, err
	}
	var f Fragment
	mfhd := open(moof, "moof", "mfhd")
	mfhd.fullBox()
	f.Sequence = mfhd.u32()

	tfdt := open(traf, "tfdt")
	version, _ := tfdt.fullBox()
	decodeTime := tfdt.time(version)
	f.DecodeTime = int64(decodeTime)

	defaults, err := readDefaults(open(traf, "tfhd"), in)
	if err := cmp.Or(mfhd.err, tfdt.err, err); err != nil {
		return Fragment{}, err
	}
	if decodeTime > math.MaxInt64/2 {
		return Fragment{}, fmt.Errorf("decode time %d is negative or too large", f.DecodeTime)
	}
	for box, err := range Boxes(traf) {
		if err == nil && box.Type == typeOf("trun") {
			err = f.addRun(reader{box: box.Type, rest: box.Body}, defaults, in.Kind, samples)
		}
		if err != nil {
			return Fragment{}, err
		}
	}
	switch {
	case f.Samples == 0:
		return Fragment{}, errors.New("the fragment holds no samples")
	case f.DataOffset < int64(len(moof))+MinHeaderSize:
		return Fragment{}, fmt.Errorf("data offset %d does not point past the moof of %d bytes into an mdat", f.DataOffset, len(moof))
	}
	return f, nil
}

// CheckData returns an error unless the samples lie within an mdat box that starts at bytes after
// the moof's first byte.
func (f Fragment) CheckData(mdat BoxHeader, at int64) error {
	from, to := at+int64(mdat.HeaderSize), at+mdat.Size
	switch {
	case mdat.Type != Mdat:
		return fmt.Errorf("expected an mdat box after the moof, found %s", mdat.Type)
	case f.DataOffset < from || f.DataOffset+f.DataBytes > to:
		return fmt.Errorf("the samples lie at bytes %d to %d after the moof's start, but the mdat holds %d to %d",
			f.DataOffset, f.DataOffset+f.DataBytes, from, to)
	}
	return nil
}

func readDefaults(tfhd reader, in Init) (SampleDefaults, error) {
	_, flags := tfhd.fullBox()
	track := tfhd.u32()
	description := tfhd.optional(flags, tfhdDescriptionIndex, 1)
	defaults := SampleDefaults{
		Duration: tfhd.optional(flags, tfhdDuration, in.Defaults.Duration),
		Size:     tfhd.optional(flags, tfhdSize, in.Defaults.Size),
		Flags:    tfhd.optional(flags, tfhdFlags, in.Defaults.Flags),
	}
	switch {
	case tfhd.err != nil:
		return defaults, tfhd.err
	case flags&tfhdBaseDataOffset != 0:
		return defaults, errors.New("tfhd has an absolute base data offset; CMAF requires default-base-is-moof")
	case track != in.TrackID:
		return defaults, fmt.Errorf("the fragment is of track %d, but the init segment is of track %d", track, in.TrackID)
	case description != 1:
		return defaults, fmt.Errorf("the fragment uses sample description %d, but there is only one", description)
	}
	return defaults, nil
}

// addRun takes in one trun, whose samples must follow those of the run before.
func (f *Fragment) addRun(trun reader, defaults SampleDefaults, kind string, samples *[]Sample) error {
	_, flags := trun.fullBox()
	count := int64(trun.u32())
	next := f.DataOffset + f.DataBytes
	offset := int64(int32(trun.optional(flags, trunDataOffset, uint32(next))))
	nextFlags := trun.optional(flags, trunFirstFlags, defaults.Flags)
	switch {
	case trun.err != nil:
		return trun.err
	case f.Samples+count > MaxSamples:
		return fmt.Errorf("the fragment holds more than %d samples", MaxSamples)
	case f.Samples == 0:
		f.DataOffset = offset
	case offset != next:
		return fmt.Errorf("a run of samples starts at byte %d, but the one before ends at %d", offset, next)
	}
	for range count {
		duration := int64(trun.optional(flags, trunDuration, defaults.Duration))
		size := int64(trun.optional(flags, trunSize, defaults.Size))
		// Every frame of the audio codecs carried is a starting point, however an encoder flags it.
		sync := trun.optional(flags, trunFlags, nextFlags)&sampleNotSync == 0 || kind == Audio
		// Version 0 makes the offset unsigned, but muxers write negative ones there too.
		composition := int64(int32(trun.optional(flags, trunCompositionOffset, 0)))
		nextFlags = defaults.Flags
		switch {
		case trun.err != nil:
			return trun.err
		case size == 0:
			return fmt.Errorf("sample %d of the fragment is empty", f.Samples)
		case f.Samples == 0:
			f.SampleDuration, f.FirstIsSync = duration, sync
		case duration != f.SampleDuration:
			f.SampleDuration = 0
		}
		if samples != nil {
			*samples = append(*samples, Sample{DecodeTime: f.DecodeTime + f.Duration, Duration: duration, Offset: composition, Size: uint32(size), Sync: sync})
		}
		f.Samples++
		f.Duration += duration
		f.DataBytes += size
	}
	return nil
}

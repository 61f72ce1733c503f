package cmaf

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lockstep/internal/media/nal"
)

// WithParameterSets returns a keyframe that carries its init segment's parameter sets. It then decodes
// where a player has been given another init segment of the track.
func WithParameterSets(sample []byte, init Init) []byte {
	const avcDelimiter, hevcDelimiter = 9, 35
	units, lengthSize := ParameterSets(init)
	lacks := func(unit []byte) bool { return !bytes.Contains(sample, nal.AppendUnits(nil, unit)) }
	if lengthSize != nal.LengthSize || len(sample) <= nal.LengthSize || !slices.ContainsFunc(units, lacks) {
		return sample
	}
	at, header := 0, sample[nal.LengthSize]
	if init.Family() == "HEVC" && header>>1 == hevcDelimiter || init.Family() == "H.264" && header&31 == avcDelimiter {
		at = min(len(sample), nal.LengthSize+int(binary.BigEndian.Uint32(sample))) // an access unit's delimiter stays first
	}
	return slices.Concat(sample[:at], nal.AppendUnits(nil, units...), sample[at:])
}

// ParameterSets reads an avcC or hvcC box (ISO/IEC 14496-15, 5.3.3.1 and 8.3.3.1).
func ParameterSets(init Init) (units [][]byte, lengthSize int) {
	rest := []byte(init.Config)
	take := func(count int) []byte {
		taken := make([]byte, count)
		rest = rest[copy(taken, rest):]
		return taken
	}
	takeUnits := func(count int) {
		for ; count > 0 && len(rest) > 0; count-- {
			units = append(units, take(int(binary.BigEndian.Uint16(take(2)))))
		}
	}
	if init.Family() == "HEVC" {
		header := take(23)
		for range header[22] {
			takeUnits(int(binary.BigEndian.Uint16(take(3)[1:])))
		}
		return units, int(header[21]&3) + 1
	}
	header := take(6)
	takeUnits(int(header[5] & 31))
	takeUnits(int(take(1)[0]))
	return units, int(header[4]&3) + 1
}

// SelfDescribing returns a video segment or part whose first frame carries the parameter sets of its
// init segment, so that it decodes after another's. All else in it stays as it is.
func SelfDescribing(segment []byte, init Init) ([]byte, error) {
	var samples []Sample
	fragments, err := readSegment(segment, init, &samples)
	if err != nil {
		return nil, err
	}
	var moofAt, mdatEnd int
	for box, err := range Boxes(segment) {
		if err != nil {
			return nil, err
		}
		if box.Type == Moof {
			moofAt = mdatEnd
		}
		if mdatEnd += len(box.Bytes); box.Type == Mdat {
			break
		}
	}
	first := fragments[0]
	samples = samples[:first.Samples]
	if samples[0].Data = WithParameterSets(samples[0].Data, init); len(samples[0].Data) == int(samples[0].Size) {
		return segment, nil // its encoder repeats them
	}
	return append(appendFragment(slices.Clone(segment[:moofAt]), first.Sequence, samples), segment[mdatEnd:]...), nil
}

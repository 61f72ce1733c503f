package cmaf

import "slices"

// AppendCut appends, with no styp, the samples of a segment of pictures or sound whose decode times are in [from, to). They keep
// their fragments. An emsg box goes with the first sample after it, and keeps its time.
func AppendCut(dst, segment []byte, in Init, from, to int64) ([]byte, error) {
	var samples []Sample
	fragments, err := readSegment(segment, in, &samples)
	if err != nil {
		return nil, err
	}
	start := samples[0].DecodeTime
	outside := func(s Sample) bool { return s.DecodeTime < from || s.DecodeTime >= to }
	for box, err := range Boxes(segment) {
		switch {
		case err != nil:
			return nil, err
		case box.Type == typeOf("emsg") && len(samples) > 0 && !outside(samples[0]):
			dst = append(dst, AbsoluteEvents(box.Bytes, start, in.Timescale)...)
		case box.Type == Moof:
			f := fragments[0]
			if kept := slices.DeleteFunc(samples[:f.Samples], outside); len(kept) > 0 {
				f.Sequence += uint32((kept[0].DecodeTime - f.DecodeTime) / max(f.SampleDuration, 1))
				dst = appendFragment(dst, f.Sequence, kept)
			}
			fragments, samples = fragments[1:], samples[f.Samples:]
		}
	}
	return dst, nil
}

// appendFragment appends a moof and an mdat with some samples of equal duration.
func appendFragment(dst []byte, sequence uint32, samples []Sample) []byte {
	chunk := Chunk{Sequence: sequence, DecodeTime: samples[0].DecodeTime, SampleDuration: samples[0].Duration}
	for _, s := range samples {
		chunk.Sizes, chunk.Sync = append(chunk.Sizes, uint32(len(s.Data))), append(chunk.Sync, s.Sync)
		chunk.Offsets = append(chunk.Offsets, int32(s.Offset))
	}
	dst = AppendChunkHeader(dst, chunk)
	for _, s := range samples {
		dst = append(dst, s.Data...)
	}
	return dst
}

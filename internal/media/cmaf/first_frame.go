package cmaf

import "errors"

// FirstFrame returns a media segment that holds only the first picture of a video segment, shown for
// duration ticks. It decodes under the same init segment.
//
// It needs no init segment itself, so that the result depends on the segment's bytes alone. The first
// release kept segments as encoders sent them, so the track's number is read from the fragment and kept.
func FirstFrame(segment []byte, duration int64) ([]byte, error) {
	end := 0
	for box, err := range Boxes(segment) {
		if err != nil {
			return nil, err
		}
		if end += len(box.Bytes); box.Type == Mdat {
			return firstOfChunk(segment[:end], duration)
		}
	}
	return nil, errors.New("the segment holds no mdat")
}

func firstOfChunk(chunk []byte, duration int64) ([]byte, error) {
	tfhd := open(chunk, "moof", "traf", "tfhd")
	tfhd.fullBox()
	init := Init{Kind: Video, TrackID: tfhd.u32()}
	var samples []Sample
	fragments, err := readSegment(chunk, init, &samples)
	if err != nil {
		return nil, err
	}
	first := samples[0]
	header := AppendChunkHeader(AppendSegmentType(nil), Chunk{
		Track: init.TrackID, Sequence: fragments[0].Sequence, DecodeTime: first.DecodeTime, SampleDuration: duration,
		Sizes: []uint32{first.Size}, Offsets: []int32{int32(first.Offset)}, FirstIsSync: true,
	})
	return append(header, first.Data...), nil
}

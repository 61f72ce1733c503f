package cmaf

import (
	"errors"
	"io"
)

// ParseSegment returns the fragments of a media segment that is whole in memory, having checked
// that each one's samples are in the mdat that follows it.
func ParseSegment(segment []byte, in Init) ([]Fragment, error) {
	return readSegment(segment, in, new([]Sample))
}

// Samples returns the samples of a media segment in decode order. Their Data is part of segment.
func Samples(segment []byte, in Init) (samples []Sample, err error) {
	_, err = readSegment(segment, in, &samples)
	return samples, err
}

func readSegment(segment []byte, in Init, samples *[]Sample) ([]Fragment, error) {
	var fragments []Fragment
	rest := segment
	for box, err := range Boxes(segment) {
		if err != nil {
			return nil, err
		}
		if rest = rest[len(box.Bytes):]; box.Type != Moof {
			continue
		}
		f, err := ReadFragment(box.Bytes, in, samples)
		if err != nil {
			return nil, err
		}
		mdat, err := ReadBoxHeader(rest)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("the segment ends after a moof, with no mdat")
		}
		if err == nil {
			_, err = firstBox(rest)
		}
		if err == nil {
			err = f.CheckData(mdat, int64(len(box.Bytes)))
		}
		if err != nil {
			return nil, err
		}
		data := rest[f.DataOffset-int64(len(box.Bytes)):]
		for i := len(*samples) - int(f.Samples); i < len(*samples); i++ {
			s := &(*samples)[i]
			s.Data, data = data[:s.Size], data[s.Size:]
		}
		fragments = append(fragments, f)
	}
	if len(fragments) == 0 {
		return nil, errors.New("the segment holds no moof")
	}
	return fragments, nil
}

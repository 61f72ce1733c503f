package cmaf

import (
	"errors"
	"io"
)

// ParseSegment returns the fragments of a media segment that is whole in memory, having checked
// that each one's samples are in the mdat that follows it.
func ParseSegment(segment []byte, in Init) ([]Fragment, error) {
	var fragments []Fragment
	rest := segment
	for box, err := range Boxes(segment) {
		if err != nil {
			return nil, err
		}
		if rest = rest[len(box.Bytes):]; box.Type != Moof {
			continue
		}
		f, err := ParseFragment(box.Bytes, in)
		if err != nil {
			return nil, err
		}
		mdat, err := ReadBoxHeader(rest)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("the segment ends after a moof, with no mdat")
		}
		if err == nil {
			err = f.CheckData(mdat, int64(len(box.Bytes)))
		}
		if err != nil {
			return nil, err
		}
		fragments = append(fragments, f)
	}
	if len(fragments) == 0 {
		return nil, errors.New("the segment holds no moof")
	}
	return fragments, nil
}

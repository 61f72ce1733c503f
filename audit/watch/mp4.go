package watch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/audit/record"
)

var errBoxes = errors.New("a fragment lacks a box, or the samples do not fill their mdat")

// segmentReader measures a CMAF segment. mp4ff reads its boxes, so that a misreading of ISO/IEC 14496-12 which
// the product and this checker might share does not go unseen.
type segmentReader struct {
	shape       record.Shape
	clock, owed int64 // the next sample's time; bytes of samples that no mdat has held yet
}

func parseSegment(body []byte) (record.Shape, error) {
	var r segmentReader
	for from := bits.NewFixedSliceReader(body); from.NrRemainingBytes() > 0; {
		box, err := mp4.DecodeBoxSR(uint64(from.GetPos()), from)
		if err = errors.Join(err, from.AccError()); err == nil {
			err = r.take(box)
		}
		if err != nil {
			return r.shape, fmt.Errorf("before byte %d: %w", from.GetPos(), err)
		}
	}
	if r.owed != 0 {
		return r.shape, errBoxes
	}
	return r.shape, nil
}

func (r *segmentReader) take(box mp4.Box) error {
	switch box := box.(type) {
	case *mp4.StypBox:
		r.shape.Filler = r.shape.Filler || box.MajorBrand() == "slat" || slices.Contains(box.CompatibleBrands(), "slat")
	case *mp4.MoofBox:
		for _, traf := range box.Trafs {
			if traf.Tfhd == nil || traf.Tfdt == nil {
				return errBoxes
			}
			r.fragment(traf)
		}
	case *mp4.MdatBox:
		if r.owed != int64(len(box.Data)) {
			return errBoxes
		}
		r.owed = 0
	}
	return nil
}

func (r *segmentReader) fragment(traf *mp4.TrafBox) {
	at := int64(traf.Tfdt.BaseMediaDecodeTime())
	if r.shape.Samples == 0 {
		r.shape.Start = at
	} else if at != r.clock {
		r.shape.Broken = true
	}
	r.clock = at
	for _, run := range traf.Truns {
		run.AddSampleDefaultValues(traf.Tfhd, nil)
		for _, sample := range run.Samples {
			r.sample(sample)
		}
	}
}

func (r *segmentReader) sample(s mp4.Sample) {
	duration := int64(s.Dur)
	if r.shape.Samples == 0 {
		r.shape.NoKeyframe, r.shape.Shortest = mp4.DecodeSampleFlags(s.Flags).SampleIsNonSync, duration
	}
	r.shape.Shortest, r.shape.Longest = min(r.shape.Shortest, duration), max(r.shape.Longest, duration)
	r.shape.Samples++
	r.clock, r.owed = r.clock+duration, r.owed+int64(s.Size)
}

package cenc

import (
	"bytes"
	"errors"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/mp4"

	"lockstep/internal/media/cmaf"
)

// subsamples divides a picture into runs, each of some clear bytes and then some protected ones. Sound has none.
type subsamples = []mp4.SubSamplePattern

// Segment returns a media segment or part encrypted. init is its clear init segment. Neither is changed.
func Segment(clear, init []byte, key Key) ([]byte, error) { return Order{}.Segment(clear, init, key) }

// Order says how a fragment's boxes are arranged.
type Order struct {
	// EntriesFirst puts senc before a saiz of version 1, which a picture of over 42 slices needs. ffmpeg cannot read that
	// version, and skips it after senc.
	EntriesFirst bool
}

// Segment is the package's, in that order.
func (o Order) Segment(clear, init []byte, key Key) ([]byte, error) {
	track, err := parseInit(init)
	if err != nil {
		return nil, err
	}
	samples, err := cmaf.Samples(clear, track)
	if err != nil {
		return nil, err
	}
	layout := make([]subsamples, len(samples))
	if track.Kind == cmaf.Video {
		pictures := newPictures(track)
		for i, sample := range samples {
			layout[i] = pictures.divide(sample.Data)
		}
	}
	out, err := o.described(clear, keyGroup(key.defaults(track.Kind)), layout)
	if err != nil {
		return nil, err
	}
	samples, err = cmaf.Samples(out, track)
	if err != nil {
		return nil, err
	}
	cipher := newSampleCipher(key)
	for i, sample := range samples {
		cipher.encrypt(sample.Data, layout[i])
	}
	return out, nil
}

// FirstFrame is cmaf.FirstFrame for what Segment has made. It needs no key, since each sample is encrypted alone.
func FirstFrame(encrypted []byte, duration int64) ([]byte, error) {
	frame, err := cmaf.FirstFrame(encrypted, duration)
	if err != nil {
		return nil, err
	}
	for box, err := range cmaf.Boxes(encrypted) {
		if err != nil {
			return nil, err
		}
		if box.Type != cmaf.Moof {
			continue
		}
		moof, err := decodeMoof(box)
		if err != nil {
			return nil, err
		}
		traf := moof.Traf
		if traf.Senc == nil || traf.Sgpd == nil || traf.Senc.ParseReadBox(0, traf.Saiz) != nil || len(traf.Senc.SubSamples) == 0 {
			break
		}
		o := Order{EntriesFirst: slices.Index(traf.Children, mp4.Box(traf.Senc)) < slices.Index(traf.Children, mp4.Box(traf.Saiz))}
		return o.described(frame, traf.Sgpd, traf.Senc.SubSamples[:1])
	}
	return nil, errors.New("the segment's pictures are not encrypted")
}

// keyGroup returns the box by which a fragment names its own key. The init segment names it too, but Shaka
// Player reads the first part of a new key under the old init segment.
func keyGroup(tenc *mp4.TencBox) *mp4.SgpdBox {
	entry := &mp4.SeigSampleGroupEntry{
		CryptByteBlock: tenc.DefaultCryptByteBlock, SkipByteBlock: tenc.DefaultSkipByteBlock,
		IsProtected: 1, KID: tenc.DefaultKID, ConstantIV: tenc.DefaultConstantIV,
	}
	return &mp4.SgpdBox{Version: 1, GroupingType: "seig", DefaultLength: uint32(entry.Size()), SampleGroupEntries: []mp4.SampleGroupEntry{entry}}
}

// described returns a copy of a segment in which each moof says how its samples are encrypted. layout has an entry for each sample.
func (o Order) described(segment []byte, group *mp4.SgpdBox, layout []subsamples) ([]byte, error) {
	var boxes [][]byte
	for box, err := range cmaf.Boxes(segment) {
		if err == nil && box.Type == cmaf.Moof {
			box.Bytes, layout, err = o.describedMoof(box, group, layout)
		}
		if err != nil {
			return nil, err
		}
		boxes = append(boxes, box.Bytes)
	}
	return bytes.Join(boxes, nil), nil
}

// describedMoof does that for one moof, and returns the layout of the samples after its own.
func (o Order) describedMoof(box cmaf.Box, group *mp4.SgpdBox, layout []subsamples) (coded []byte, rest []subsamples, err error) {
	const firstGroupOfFragment = 0x10001
	moof, err := decodeMoof(box)
	if err != nil {
		return nil, nil, err
	}
	traf, count := moof.Traf, uint32(0)
	for _, run := range traf.Truns {
		count += run.SampleCount()
	}
	members := &mp4.SbgpBox{GroupingType: "seig", SampleCounts: []uint32{count}, GroupDescriptionIndices: []uint32{firstGroupOfFragment}}
	traf.Children = append(traf.Children, members, group)
	if layout[0] != nil {
		err = o.listSubsamples(moof, layout[:count])
		if err != nil {
			return nil, nil, err
		}
	}
	growth := int32(moof.Size()) - int32(len(box.Bytes))
	for _, run := range traf.Truns {
		run.DataOffset += growth
	}
	coded, err = appendEncoded(nil, moof)
	return coded, layout[count:], err
}

// listSubsamples adds a senc box, and the saiz and saio boxes that point into it.
func (o Order) listSubsamples(moof *mp4.MoofBox, layout []subsamples) error {
	const entriesAt = 16 // in senc: after the header, the version, the flags and the count
	sizes, offsets, entries := mp4.NewSaizBox(len(layout)), mp4.NewSaioBox(), mp4.NewSencBox(0, len(layout))
	for _, sample := range layout {
		err := errors.Join(sizes.AddSampleInfo(nil, sample), entries.AddSample(mp4.SencSample{SubSamples: sample}))
		if err != nil {
			return err
		}
	}
	boxes, fromEnd := []mp4.Box{sizes, offsets, entries}, entries.Size()
	if o.EntriesFirst && sizes.Version > 0 {
		boxes, fromEnd = []mp4.Box{entries, sizes, offsets}, fromEnd+sizes.Size()+offsets.Size()
	}
	moof.Traf.Children = append(moof.Traf.Children, boxes...)
	trafEnd := uint64(cmaf.MinHeaderSize)
	for _, child := range moof.Children {
		trafEnd += child.Size()
		if child == mp4.Box(moof.Traf) {
			break
		}
	}
	offsets.SetOffset(int64(trafEnd - fromEnd + entriesAt))
	return nil
}

func decodeMoof(box cmaf.Box) (*mp4.MoofBox, error) {
	decoded, err := mp4.DecodeBoxSR(0, bits.NewFixedSliceReader(box.Bytes))
	if err != nil {
		return nil, err
	}
	moof, ok := decoded.(*mp4.MoofBox)
	if !ok || len(moof.Trafs) != 1 {
		return nil, errors.New("expected a fragment of one track")
	}
	return moof, nil
}

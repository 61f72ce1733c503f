package mpegts

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

func TestFieldsAreCountedAndNotSlices(t *testing.T) {
	const (
		frame, field, laterSlice = " 419a2011", " 419a3011", " 41409a11"
		mpeg2Frame, mpeg2Field   = " 00000fff b58ffff341 01aabbcc", " 00000fff b58ffff141 01aabbcc"
		hevc, hevcLater, layer   = " 0201d011", " 02014011", " 0209d011"
	)
	for _, c := range []struct {
		kind           byte
		fieldFlagAfter int
		pieces         string
		want           int
	}{
		{typeH264, 0, "", 0},
		{typeH264, 0, "06ffffff" + frame + laterSlice + laterSlice, 2},
		{typeH264, 0, frame + laterSlice + field, 4},
		{typeH264, 4, field + laterSlice + field, 2},
		{typeH264, 4, frame + frame, 4},
		{typeH264, 4, field + field + frame + field + field, 6},
		{typeMPEG2, 0, mpeg2Field + mpeg2Field, 2},
		{typeMPEG2, 0, mpeg2Frame + mpeg2Field + mpeg2Field, 4},
		{typeH264, 4, field + laterSlice, 1},
		{typeMPEG2, 0, mpeg2Field, 1},
		{typeHEVC, 0, "4e01ffff" + hevc + hevcLater + layer, 2},
		{typeHEVC, 0, hevc + hevc, 4},
	} {
		data, err := hex.DecodeString("000001" + strings.Join(strings.Fields(c.pieces), "000001"))
		f := Form{VideoFormat: VideoFormat{Width: 16}, fieldFlagAfter: c.fieldFlagAfter}
		if got := f.CountFields(Unit{Stream: &Stream{Type: c.kind}, Data: data}); err != nil || got != c.want {
			t.Errorf("%+v has %d fields, %v", c, got, err)
		}
	}
}

func TestEachPictureOfAUnitHasItsNumberAndItsRepeats(t *testing.T) {
	avc := numbering{order: Order{Bits: 4, Stride: 2}, after: 4, structure: true}
	mpeg2 := numbering{order: Order{Bits: 10, Stride: 1}}
	for _, c := range []struct {
		kind   byte
		form   Form
		pieces string
		want   string // each picture's count, fields and repeats
	}{
		{typeH264, Form{numbering: avc}, "0601015080 419a2c11 41409a11 419a2811 0601018080 419a2411", "6 2 1,4 2 0,2 2 4,"},
		{typeH264, Form{numbering: avc, fieldFlagAfter: 4}, "419a2611 419a3411 419a3c91", "6 2 0,8 1 0,9 1 0,"},
		{typeHEVC, Form{numbering: numbering{order: Order{Bits: 8, Stride: 1}, structure: true}}, "4e0101017080 0201d02811 02014011 0201d01811", "5 2 2,3 2 0,"},
		{typeMPEG2, Form{numbering: mpeg2, Fields: true}, "00008fff b58ffff343 01aabbcc 02aabbcc 00004fff b58ffff141 01aabbcc", "2 2 1,1 1 0,"},
		{typeMPEG2, Form{numbering: mpeg2}, "00008fff b58ffff343 01aabbcc 00004fff b58ffff3c3 01aabbcc", "2 2 2,1 2 4,"},
	} {
		data, err := hex.DecodeString("000001" + strings.Join(strings.Fields(c.pieces), "000001"))
		got := ""
		for p := range c.form.Pictures(Unit{Stream: &Stream{Type: c.kind}, Data: data}) {
			got += fmt.Sprintf("%d %d %d,", p.Order.Count, p.Fields, p.Repeats)
		}
		if err != nil || got != c.want {
			t.Errorf("%s has the pictures %s want %s %v", c.pieces, got, c.want, err)
		}
	}
}

package mpegts

import (
	"encoding/hex"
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

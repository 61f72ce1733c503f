package mpegts

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
)

const frameTicks = 3600

func demux(t *testing.T, streamType byte, sent []Unit) (units []Unit) {
	var m Muxer
	s := &Stream{PID: 0x100, Type: streamType}
	stream := m.AppendTables(nil, []*Stream{s})
	for _, u := range sent {
		u.Stream = s
		stream = m.AppendUnit(stream, u, 0)
	}
	d := Demuxer{OnUnit: func(u Unit) { units = append(units, u) }, OnLoss: func(*Stream) { t.Error("a loss was reported") }}
	_, _ = d.Write(stream)
	return units
}

func stamped(frame int, data string) Unit {
	pts := timeline.PTS(frame*frameTicks) & (timeline.PTSWrap - 1)
	return Unit{Timed: true, PTS: pts, DTS: pts, Data: []byte(data)}
}

func TestAKeyframeIsOneUnitWithTimestampsHoweverItIsCut(t *testing.T) {
	for streamType, p := range map[byte]struct{ headers, start, rest, next string }{
		typeH264:  {"\x00\x00\x00\x01\x09\x10\x00\x00\x01\x67\x64\x00", "\x00\x00\x01\x65\x88\x80\x01", "\x00\x00\x01\x65\x08\x80\x01", "\x00\x00\x01\x41\x9a\x80\x01"},
		typeHEVC:  {"\x00\x00\x01\x40\x01\x0c", "\x00\x00\x01\x26\x01\xaf\x01", "\x00\x00\x01\x26\x01\x2f\x01", "\x00\x00\x01\x02\x01\xaf\x01"},
		typeMPEG2: {"\x00\x00\x01\xb3\x10\x00", "\x00\x00\x01\x00\x00\x0f\x01", "\x00\x00\x01\x01\xaa\xbb\xcc", "\x00\x00\x01\x00\x00\x17\x01"},
	} {
		bare := func(data string) Unit { return Unit{Data: []byte(data)} }
		for name, pieces := range map[string][]Unit{
			"only the headers are stamped":  {stamped(1, p.headers), bare(p.start), bare(p.rest)},
			"every piece is stamped":        {stamped(1, p.headers), stamped(1, p.start), stamped(1, p.rest)},
			"the headers are not stamped":   {bare(p.headers), stamped(1, p.start+p.rest)},
			"they have the time before":     {stamped(0, p.headers), stamped(1, p.start+p.rest)},
			"the cut is inside the picture": {stamped(1, p.headers+p.start[:4]), bare(p.start[4:] + p.rest)},
		} {
			var data []byte
			var times []timeline.PTS
			for _, u := range demux(t, streamType, slices.Concat([]Unit{stamped(0, p.next)}, pieces, []Unit{stamped(2, p.next)})) {
				if data = append(data, u.Data...); u.Timed {
					times = append(times, u.PTS/frameTicks)
				}
				if u.Key != (u.PTS == frameTicks) {
					t.Errorf("type %#x, %s: the unit at %d has Key %v", streamType, name, u.PTS, u.Key)
				}
			}
			if !slices.Equal(times, []timeline.PTS{0, 1, 2}) || !bytes.Equal(data, []byte(p.next+p.headers+p.start+p.rest+p.next)) {
				t.Errorf("type %#x, %s: the times are %v, and the bytes %x", streamType, name, times, data)
			}
		}
	}
}

func TestDecodeTimesAreSuppliedWhereOnlyPresentationTimesAre(t *testing.T) {
	for name, c := range map[string]struct {
		group   []int // the pictures of one, as they are decoded
		stated  int
		settles int // pictures
	}{
		"two B-frames":           {[]int{0, 3, 1, 2, 6, 4, 5}, 1, 0},
		"a pyramid":              {[]int{0, 4, 2, 1, 3, 8, 6, 5, 7}, 2, 0},
		"a pyramid, not stated":  {[]int{0, 4, 2, 1, 3, 8, 6, 5, 7}, 0, 9},
		"open groups":            {[]int{2, 0, 1, 5, 3, 4}, 1, 6},
		"none, though announced": {[]int{0, 1, 2, 3, 4, 5}, 2, 0},
	} {
		for _, lost := range []int{-1, 3*len(c.group) + 1} {
			var order decodeOrder
			var last timeline.PTS
			holes := 0
			for i := range 6 * len(c.group) {
				u := stamped(i-i%len(c.group)+c.group[i%len(c.group)]-12, "") // across the wrap
				if u.Key = i%len(c.group) == 0; i == lost {
					continue
				}
				dts := order.decodeTime(u, Form{Frame: Between(0, frameTicks), reordered: c.stated})
				if i > c.settles && (Between(last, dts) != Between(0, frameTicks) || Between(dts, u.PTS) < 0) {
					holes++
				}
				last = dts
			}
			if holes != min(lost+1, 1) {
				t.Errorf("%s, with picture %d lost: %d holes in the decode times", name, lost, holes)
			}
		}
	}
}

func TestAStepBackIsNotTakenForReordering(t *testing.T) {
	for _, at := range []int{5, 37} {
		for _, back := range []timeline.PTS{3 * frameTicks, 15 * frameTicks, 15 * frameTicks / 2} {
			var order decodeOrder
			for i := range 100 {
				u := stamped(100+i, "")
				if u.Key = i%25 == 0; i >= at {
					u.PTS, u.DTS = u.PTS-back, u.DTS-back
				}
				if dts := order.decodeTime(u, Form{Frame: Between(0, frameTicks)}); dts != u.PTS {
					t.Fatalf("after a step of %d at picture %d, picture %d is decoded %v early", back, at, i, Between(dts, u.PTS))
				}
			}
		}
	}
}

func TestAKeyframeWithNoParameterSetsGainsThoseInForce(t *testing.T) {
	const profile, rest = "\x00\x00\x01\x67\x42\xc0", "\xd9\x1e\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xc8\x3c\x48\x99\x20"
	const sps, newSPS = profile + "\x0a" + rest, profile + "\x0b" + rest // their levels differ
	const delimiter, pps = "\x00\x00\x01\x09\x10", "\x00\x00\x01\x68\xee"
	const idr, slice = "\x00\x00\x01\x65\x88\x80\x01", "\x00\x00\x01\x41\x9a\x80\x01"
	sent := []string{delimiter + sps + pps + idr, slice, delimiter + idr, slice + newSPS + pps, idr}
	want := []string{sent[0], slice, sent[0], sent[3], newSPS + pps + idr}
	var units []Unit
	for i, data := range sent {
		units = append(units, stamped(i, data))
	}
	for i, u := range demux(t, typeH264, units) {
		if string(u.Data) != want[i] {
			t.Errorf("unit %d is %x, want %x", i, u.Data, want[i])
		}
	}
}

func FuzzPictures(f *testing.F) {
	f.Add(true, []byte("\x00\x00\x01\x67\x64\x00\x00\x01\x65\x88\x80\x01"), []byte("\x00\x00\x01\x65\x88\x80\x01"), uint16(1))
	f.Fuzz(func(t *testing.T, h264 bool, one, other []byte, frame uint16) {
		streamType := byte(typeHEVC)
		if h264 {
			streamType = typeH264
		}
		demux(t, streamType, []Unit{stamped(3, string(one)), stamped(int(frame), string(other)), {Data: one}, stamped(2, string(other))})
	})
}

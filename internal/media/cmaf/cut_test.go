package cmaf

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestACutKeepsItsSamplesAndTheTimesOfItsEvents(t *testing.T) {
	in := Init{Kind: Video, TrackID: trackID, Timescale: 1000}
	var samples []Sample
	for k := range int64(8) {
		samples = append(samples, Sample{DecodeTime: 5000 + 40*k, Duration: 40, Offset: k % 2 * 40, Size: 1, Sync: k%3 == 0, Data: []byte{byte(k)}})
	}
	relative := AppendBox(nil, "emsg", []byte("\x00\x00\x00\x00s\x00\x00\x00\x00\x03\xe8\x00\x00\x00\xc8\x00\x00\x00\x00\x00\x00\x00\x01")) // 200 ms into its segment
	segment := appendFragment(append(appendFragment(AppendSegmentType(nil), 1, samples[:4]), relative...), 5, samples[4:])
	for _, c := range []struct{ from, to, events int }{{0, 3, 0}, {3, 8, 1}, {6, 8, 0}} {
		cut, err := AppendCut(nil, segment, in, 5000+40*int64(c.from), 5000+40*int64(c.to))
		got, _ := Samples(cut, in)
		same := func(a, b Sample) bool {
			return a.DecodeTime == b.DecodeTime && a.Offset == b.Offset && a.Sync == b.Sync && bytes.Equal(a.Data, b.Data)
		}
		events, _ := Events(cut, 0, in.Timescale)
		if err != nil || !slices.EqualFunc(got, samples[c.from:c.to], same) || len(events) != c.events || c.events > 0 && events[0].Time != 5200*time.Millisecond {
			t.Errorf("frames %d to %d give %+v and %+v: %v", c.from, c.to, got, events, err)
		}
	}
}

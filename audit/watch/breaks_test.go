package watch

import (
	"encoding/xml"
	"testing"

	"lockstep/audit/layout"
)

func TestBothFormatsGiveTheSameBreak(t *testing.T) {
	cluster, err := layout.Parse([]byte(`
sites: [{name: a}, {name: b}, {name: c}]
regions: [{name: north}]
ladders: {l: [{name: v, kind: video, rate: 25, timescale: 25000}]}
channels: [{name: ch, ladder: l, start: "1970-01-01T00:00:00Z"}]`))
	if err != nil {
		t.Fatal(err)
	}
	hls, err := parseHLS([]byte(`#EXTM3U
#EXT-X-DATERANGE:ID="7-42",START-DATE="1970-01-01T00:00:20.500Z",PLANNED-DURATION=3.000,SCTE35-OUT=0xFC3025
#EXT-X-CUE-OUT:3.000
#EXTINF:2.000000,
500000.m4s
#EXTINF:2.000000,
550000.m4s
`), 0, 0)
	if err != nil || len(hls.breaks) != 1 || hls.entries[0].Cues != "#EXT-X-CUE-OUT:3.000\n" || hls.entries[1].Cues != "" {
		t.Fatalf("%+v, %v", hls, err)
	}
	var p period
	if err := xml.Unmarshal([]byte(`<Period id="10"><EventStream timescale="90000" presentationTimeOffset="1800000">
<Event id="42" presentationTime="1845000" duration="270000"><Signal><Binary>/DAl</Binary></Signal></Event>
</EventStream></Period>`), &p); err != nil {
		t.Fatal(err)
	}
	dash, err := p.breaks(cluster.Channels[0])
	if err != nil || len(dash) != 1 || dash[0] != hls.breaks[0] || dash[0].Start != 20500 {
		t.Errorf("DASH has %+v and HLS %+v: %v", dash, hls.breaks, err)
	}
}

package watch

import (
	"encoding/binary"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const playlist = `#EXTM3U
#EXT-X-MEDIA-SEQUENCE:3
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:06.000Z
#EXT-X-GAP
#EXTINF:2.002000,
150000.m4s
#EXTINF:1.985317,
200000.m4s
`

const dynamic = `<MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z" publishTime="1970-01-01T00:00:10Z" timeShiftBufferDepth="PT6S">
<Period start="PT4S"><AdaptationSet><Representation id="v"><SegmentTemplate timescale="25000" presentationTimeOffset="100000">
<SegmentTimeline><S t="100000" d="50000" r="1"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period></MPD>`

func testChannel(t testing.TB) *layout.Channel {
	c, err := layout.Parse([]byte(`{sites: [{}, {}, {}], regions: [{}], ladders: {l: [{name: v, rate: 25, timescale: 25000}]},
  channels: [{ladder: l, start: "1970-01-01T00:00:00Z"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return c.Channels[0]
}

func TestPlaylist(t *testing.T) {
	got, err := parseHLS([]byte(playlist), 0)
	want := listing{first: 3, last: 4, entries: []record.Entry{
		{Slot: 3, Gap: true, Name: 150000, Length: 2002000, Date: 6000}, {Slot: 4, Name: 200000, Length: 1985317},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := parseHLS([]byte(playlist+"#EXT-X-ENDLIST\n"), 0); err == nil {
		t.Error("a live playlist may end")
	}
}

func TestMPD(t *testing.T) {
	got, err := parseDASH([]byte(dynamic), testChannel(t), record.Manifest{})
	want := listing{first: 2, last: 4, entries: []record.Entry{
		{Slot: 2, DASH: true, Name: 100000, Length: 50000}, {Slot: 3, DASH: true, Name: 150000, Length: 50000}, {Slot: 4, DASH: true, Gap: true},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for from, to := range map[string]string{`"PT4S"`: `"PT5S"`, `r="1"`: `r="3"`, `"25000"`: `"90000"`} {
		if _, err := parseDASH([]byte(strings.Replace(dynamic, from, to, 1)), testChannel(t), record.Manifest{}); err == nil {
			t.Errorf("%s was accepted", to)
		}
	}
}

func words(values ...uint32) (data []byte) {
	for _, v := range values {
		data = binary.BigEndian.AppendUint32(data, v)
	}
	return data
}

func box(name string, parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return slices.Concat(words(uint32(8+len(content))), []byte(name), content)
}

// fragment has two samples of 1,000 ticks and two bytes each.
func fragment(at, firstFlags uint32) []byte {
	traf := box("traf", box("tfhd", words(0x28, 1, 1000, 0x10000)), box("tfdt", words(1<<24, 1, at)), box("trun", words(0x204, 2, firstFlags, 2, 2)))
	return slices.Concat(box("moof", traf), box("mdat", words(0)))
}

func TestSegment(t *testing.T) {
	whole := slices.Concat(fragment(0, 0), fragment(2000, 0x10000))
	want := record.Shape{Start: 1 << 32, Samples: 4, Shortest: 1000, Longest: 1000}
	if got, err := parseSegment(whole); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	want.Broken, want.NoKeyframe, want.Filler = true, true, true
	if got, err := parseSegment(slices.Concat(box("styp", []byte("slat")), fragment(0, 0x10000), fragment(3000, 0))); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, cut := range []int{1, 12} {
		if _, err := parseSegment(whole[:len(whole)-cut]); err == nil {
			t.Errorf("a segment %d bytes short was accepted", cut)
		}
	}
}

func FuzzParsersDoNotPanic(f *testing.F) {
	for _, seed := range [][]byte{[]byte(playlist), []byte(dynamic), fragment(0, 0)} {
		f.Add(seed)
	}
	ch := testChannel(f)
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = parseHLS(data, 0)
		_, _ = parseDASH(data, ch, record.Manifest{})
		_, _ = parseSegment(data)
	})
}

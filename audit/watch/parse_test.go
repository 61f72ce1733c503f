package watch

import (
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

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

// periods has media in slots 2 and 3, and a gap in slot 4.
const periods = `<Period id="2" start="PT4S" duration="PT4S"><AdaptationSet id="0"><Representation id="v">
<SegmentTemplate timescale="25000" presentationTimeOffset="100000" initialization="$RepresentationID$/init.mp4" media="$RepresentationID$/$Time$.m4s">
<SegmentTimeline><S t="100000" d="50000" r="1"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet></Period>
<Period id="4" start="PT8S" duration="PT2S">` + gapSet + `</Period></MPD>`

const gapSet = `<AdaptationSet id="2"><EssentialProperty/><Representation id="v">
<SegmentTemplate timescale="25000" presentationTimeOffset="200000" initialization="$RepresentationID$/gap/init.mp4" media="$RepresentationID$/gap/$Time$.m4s">
` + failover + `<SegmentTimeline><S t="200000" d="50000"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>`

const failover = `<FailoverContent valid="false"><FCS t="200000"/></FailoverContent>`

const dynamic = `<MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z" publishTime="1970-01-01T00:00:10Z" timeShiftBufferDepth="PT6S">` + periods

func testChannel(t testing.TB) *layout.Channel {
	c, err := layout.Parse([]byte(`{sites: [{}, {}, {}], regions: [{}], ladders: {l: [{name: v, rate: 25, timescale: 25000}]},
  channels: [{ladder: l, start: "1970-01-01T00:00:00Z"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return c.Channels[0]
}

func TestPlaylist(t *testing.T) {
	got, err := parseHLS([]byte(playlist), 0, 0)
	want := listing{first: 3, last: 4, entries: []record.Entry{
		{Slot: 3, Gap: true, Name: 150000, Length: 2002000, Date: 6000}, {Slot: 4, Name: 200000, Length: 1985317},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := parseHLS([]byte(playlist+"#EXT-X-ENDLIST\n"), 0, 0); err == nil {
		t.Error("a live playlist may end")
	}
}

func TestPlaylistWithParts(t *testing.T) {
	const part = "#EXT-X-PART:DURATION=1.0,URI=\"part/250000.m4s\""
	text := playlist + "#EXT-X-MAP:URI=\"init-02.mp4\"\n" + part + "\n" + part + ",GAP=YES\n"
	got, err := parseHLS([]byte(text), 0, 2)
	want := []record.Entry{{Slot: 10, Part: true, Init: "init-02.mp4", Name: 250000, Length: 1e6}, {Slot: 11, Part: true, Gap: true, Name: 250000, Length: 1e6}}
	if err != nil || got.last != 4 || got.open != 2 || !slices.Equal(got.entries[2:], want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := parseHLS([]byte(text), 0, 1); err == nil {
		t.Error("a segment may have too many parts")
	}
}

func TestMPD(t *testing.T) {
	got, err := parseDASH([]byte(dynamic), testChannel(t), record.Manifest{})
	media, gap := record.Period{ID: 2, Start: 4 * time.Second, Offset: 100000}, record.Period{ID: 4, Start: 8 * time.Second, Offset: 200000}
	want := listing{first: 2, last: 4, entries: []record.Entry{
		{Slot: 2, DASH: true, Period: media, Init: "init.mp4", Name: 100000, Length: 50000},
		{Slot: 3, DASH: true, Period: media, Init: "init.mp4", Name: 150000, Length: 50000},
		{Slot: 4, DASH: true, Period: gap, Name: 200000, Length: 50000, Gap: true},
	}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, change := range [][2]string{
		{`start="PT4S"`, `start="PT5S"`}, {`start="PT4S"`, `start="PT6S"`}, {`r="1"`, `r="3"`}, {`"25000"`, `"90000"`},
		{`Offset="200000"`, `Offset="150000"`}, {`duration="PT4S"`, `duration="PT2S"`}, {` duration="PT4S"`, ``}, {`id="4"`, `id="5"`},
		{failover, ``}, {`valid="false"`, `valid="true"`}, {`FCS t="200000"`, `FCS t="200001"`}, {`FCS t`, `FCS d="1" t`},
		{`gap/$Time$`, `$Time$`}, {`ID$/$Time$`, `ID$/gap/$Time$`}, {`Depth="PT6S"`, `Depth="PT4S"`},
	} {
		if _, err := parseDASH([]byte(strings.Replace(dynamic, change[0], change[1], 1)), testChannel(t), record.Manifest{}); err == nil {
			t.Errorf("%q was accepted for %q", change[1], change[0])
		}
	}
}

func TestWhatAnMPDHidesIsAbsent(t *testing.T) {
	for _, c := range []struct {
		from, to string
		want     []int64
	}{
		{gapSet, ``, []int64{4}},
		{` r="1"`, ``, []int64{3}},
		{`<AdaptationSet id="0">`, `<AdaptationSet id="0"><EssentialProperty/>`, []int64{2, 3}},
	} {
		l, err := parseDASH([]byte(strings.Replace(dynamic, c.from, c.to, 1)), testChannel(t), record.Manifest{})
		var absent []int64
		for _, e := range l.entries {
			if e.Absent {
				absent = append(absent, e.Slot)
			}
		}
		if err != nil || !slices.Equal(absent, c.want) {
			t.Errorf("with %q for %q: absent %v, %v", c.to, c.from, absent, err)
		}
	}
}

func TestALiveMPDStartsWithItsFirstEntry(t *testing.T) {
	l, err := parseDASH([]byte(strings.Replace(dynamic, `Depth="PT6S"`, `Depth="PT8S"`, 1)), testChannel(t), record.Manifest{})
	if err != nil || l.first != 2 || len(l.entries) != 3 {
		t.Errorf("got %+v, %v", l, err)
	}
}

func TestARecordingsRangeIsWhatItSpans(t *testing.T) {
	static := `<MPD type="static" mediaPresentationDuration="PT6S">` + strings.NewReplacer(`start="PT4S"`, `start="PT0S"`, `start="PT8S"`, `start="PT4S"`).Replace(periods)
	asked := record.Manifest{Form: record.Finished, From: 2, To: 9}
	if l, err := parseDASH([]byte(static), testChannel(t), asked); err != nil || l.first != 2 || l.last != 4 || l.kind != "VOD" {
		t.Errorf("got %+v, %v", l, err)
	}
	if _, err := parseDASH([]byte(strings.Replace(static, "PT6S", "PT16S", 1)), testChannel(t), asked); err == nil {
		t.Error("a recording may claim more than its Periods hold")
	}
	for _, c := range []struct {
		lastTicks, beyond string
		right             bool
	}{{"50500", ".021", true}, {"50500", "", false}, {"50500", ".019", false}, {"50500", ".022", false}, {"50000", ".021", false}} {
		text := strings.NewReplacer(`t="200000" d="50000"`, `t="200000" d="`+c.lastTicks+`"`, "PT6S", "PT6"+c.beyond+"S", `duration="PT2S"`, `duration="PT2`+c.beyond+`S"`).Replace(static)
		if _, err := parseDASH([]byte(text), testChannel(t), asked); (err == nil) != c.right {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestMarker(t *testing.T) {
	marker := box("styp", []byte("msdh"), words(0), []byte("miss"))
	if !isMarker(marker) || isMarker(slices.Concat(marker, fragment(0, 0))) || isMarker(box("styp", []byte("msdh"), words(0), []byte("msdh"))) {
		t.Error("a marker is one styp box with the brand miss, and nothing else")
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
	if got, err := parseSegment(slices.Concat(box("styp", []byte("slat"), words(0)), fragment(0, 0x10000), fragment(3000, 0))); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, cut := range []int{1, 12} {
		if _, err := parseSegment(whole[:len(whole)-cut]); err == nil {
			t.Errorf("a segment %d bytes short was accepted", cut)
		}
	}
}

// object has a segment in slot 7, and gaps in slots 8 and 9.
func object() []byte {
	segment := fragment(0, 0)
	digest := xxh3.Hash128(segment).Bytes()
	index := slices.Concat(words(112), []byte("freeLKAR"), words(0x10001, 0, 0, 0, 30, 0, 7, 0, 10),
		words(0, 1, uint32(len(segment))), digest[:], words(0, 2, 0, 0, 0, 0, 0))
	return slices.Concat(binary.BigEndian.AppendUint64(index, xxh3.Hash(index)), segment)
}

func TestArchiveObject(t *testing.T) {
	whole := record.Filed{Slot: 7, Hash: xxh3.Hash(fragment(0, 0)), Media: hashSamples(fragment(0, 0)), Shape: record.Shape{Start: 1 << 32, Samples: 2, Shortest: 1000, Longest: 1000}}
	want := []record.Filed{whole, {Slot: 8, Gap: true}, {Slot: 9, Gap: true}}
	if got, err := parseObject(object(), record.Filed{}); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for at := range object() {
		damaged := object()
		damaged[at] ^= 1
		if got, err := parseObject(damaged, record.Filed{}); err == nil && got[0].Problem == "" {
			t.Errorf("damage to byte %d went unseen", at)
		}
	}
}

func TestMaxAge(t *testing.T) {
	for control, want := range map[string]int32{"no-store": 0, "no-cache": 0, "public, max-age=1, immutable": 1, "": math.MaxInt32} {
		if got := maxAge(control); got != want {
			t.Errorf("%q gave %d", control, got)
		}
	}
}

func FuzzParsersDoNotPanic(f *testing.F) {
	for _, seed := range [][]byte{[]byte(playlist), []byte(dynamic), fragment(0, 0), object()} {
		f.Add(seed)
	}
	ch := testChannel(f)
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = parseHLS(data, 0, 0)
		_, _ = parseDASH(data, ch, record.Manifest{})
		_, _ = piecesOfPlaylist(data, 0, 25000)
		_, _ = piecesOfMPD(data, ch)
		_, _ = parseSegment(data)
		_, _ = parseObject(data, record.Filed{})
	})
}

package manifest

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// rich has H.264 and HDR HEVC; English, Spanish and described AAC; and English E-AC-3 5.1.
func rich(gaps ...int) Listing {
	ch := news()
	ch.First, ch.External = today, true
	sound := func(name, language string, role config.Role) config.Track {
		t := ch.Tracks[2]
		t.Name, t.Language, t.Role = name, language, role
		return t
	}
	ch.Tracks = []config.Track{ch.Tracks[0], ch.Tracks[1], sound("english", "eng", config.Main), sound("spanish", "es", config.Main),
		sound("described", "en", config.AudioDescription), sound("dolby", "en", config.Main)}
	l := history{ch, make([]int, len(gaps))}.whole(Live)
	for i, lost := range gaps {
		if lost >= 0 {
			l.Rows[i].Tracks[lost] = outcome.Choice{}
		}
	}
	hevc := slate.Track{Grid: ch.Tracks[0].Grid, Width: 1280, Height: 720, Like: cmaf.Init{Codec: "hvc1"}}.Init()
	l.Inits[outcome.InitName{Track: 0}] = withColour(hevc, "\x00\x09\x00\x10\x00\x09")
	l.Inits[outcome.InitName{Track: 5}] = cmaf.Dolby{Timescale: 48000, SampleRate: 48000, Enhanced: true, Config: []byte{6, 0, 0x20, 0x0f, 0}}.Init()
	return l
}

// withColour adds a colr box to an HEVC init segment.
func withColour(init []byte, codes string) []byte {
	return withBox(init, "\x00\x00\x00\x13colrnclx"+codes+"\x00")
}

func withBox(init []byte, box string) []byte {
	for _, parent := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd", "hvc1"} {
		size := init[bytes.Index(init, []byte(parent))-2:]
		grown := int(size[0])<<8 | int(size[1]) + len(box)
		size[0], size[1] = byte(grown>>8), byte(grown)
	}
	return slices.Insert(init, bytes.Index(init, []byte("hvcC"))-4, []byte(box)...)
}

func expectAll(t *testing.T, text []byte, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !bytes.Contains(text, []byte(part)) {
			t.Errorf("%q is not in:\n%s", part, text)
		}
	}
}

func TestAudioIsGroupedByCodingAndNamedByContent(t *testing.T) {
	expectAll(t, Master(rich(-1)),
		`GROUP-ID="audio-0",NAME="english",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2"`,
		`GROUP-ID="audio-0",NAME="spanish",LANGUAGE="es",AUTOSELECT=YES,CHANNELS="2"`,
		`NAME="described",LANGUAGE="en",AUTOSELECT=YES,CHARACTERISTICS="public.accessibility.describes-video"`,
		`GROUP-ID="audio-0-1",NAME="english",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="6",URI="dolby/`,
		`CODECS="avc1.42c01f,mp4a.40.2",RESOLUTION=640x360,FRAME-RATE=29.970,AUDIO="audio-0"`,
		`,ec-3",RESOLUTION=1280x720,FRAME-RATE=59.940,VIDEO-RANGE=PQ,AUDIO="audio-0-1"`)
}

func TestDolbyAtmosAndVisionAreAnnouncedOnceTheGateIsOpen(t *testing.T) {
	for _, version := range []outcome.Version{outcome.Corrected, outcome.Recorded} {
		l := rich(-1)
		pictures, sound := outcome.InitName{Track: 0}, outcome.InitName{Track: 5}
		l.Inits[pictures] = withBox(l.Inits[pictures], string(cmaf.AppendBox(nil, "dvvC", append([]byte{1, 0, 8 << 1, 6<<3 | 5, 1 << 4}, make([]byte, 19)...))))
		l.Inits[sound] = cmaf.Dolby{Timescale: 48000, SampleRate: 48000, Enhanced: true, Config: []byte{6, 0, 0x20, 0x0f, 0, 1, 16}}.Init()
		nameRecord(l.Inits, l.Rows[0], presentation.Record{Version: version})
		for _, part := range []string{
			`CHANNELS="16/JOC",URI="dolby/`, `VIDEO-RANGE=PQ,SUPPLEMENTAL-CODECS="dvh1.08.06/db1p"`,
			`scte214:supplementalCodecs="dvh1.08.06"`, `EC3_ExtensionType:2018" value="JOC"`, `EC3_ExtensionComplexityIndex:2018" value="16"`,
		} {
			if has := bytes.Contains(append(Master(l), MPD(l)...), []byte(part)); has != (version == outcome.Recorded) {
				t.Errorf("at version %d, having %s is %v", version, part, has)
			}
		}
		parseMPD(t, MPD(l))
	}
}

// A player that has lost its language or its codec for a slot must not be handed another.
// The sets that some players drop come last, so that the others have the same places with and without them.
func TestEverySetKeepsItsPlaceThroughAGap(t *testing.T) {
	text := MPD(rich(-1, 0, 2, 3, 5))
	expectAll(t, text, `TransferCharacteristics" value="16"`, `<Accessibility schemeIdUri="urn:mpeg:dash:role:2011" value="description"/>`)
	sets := regexp.MustCompile(`(?s)<AdaptationSet id="(\d+)"(?:[^>]* lang="(\w+)")?.*?<Representation id="(\w+)".*?codecs="([^."]+)`)
	for _, period := range strings.Split(string(text), "<Period")[1:] {
		var got []string
		for _, set := range sets.FindAllStringSubmatch(period, -1) {
			got = append(got, strings.Join(set[1:], " "))
		}
		if want := []string{"4  360p avc1", "1 en english mp4a", "5 es spanish mp4a", "9 en described mp4a", "0  720p hvc1", "13 en dolby ec-3"}; !slices.Equal(got, want) {
			t.Errorf("the sets are %q, want %q", got, want)
		}
	}
}

// c35a30af finds no colour in this SPS, and may list the same slots. Later stores add a colr box, which it reads.
func TestAColourThatTheLastReleaseMissesIsListedOnlyFromItsBox(t *testing.T) {
	missed, _ := os.ReadFile("../../media/cmaf/testdata/sub-layers-pq.init")
	stated, err := cmaf.Canonical(missed, 60000, 0)
	if err != nil {
		t.Fatal(err)
	}
	for isHDR, init := range map[bool][]byte{false: missed, true: stated} {
		l := rich(-1)
		l.Inits[outcome.InitName{Track: 0}] = init
		if bytes.Contains(Master(l), []byte("VIDEO-RANGE=PQ")) != isHDR || bytes.Contains(MPD(l), []byte("TransferCharacteristics")) != isHDR {
			t.Errorf("HDR should be %t in:\n%s%s", isHDR, Master(l), MPD(l))
		}
	}
}

func TestARadioChannelsLanguagesAreNotBitrates(t *testing.T) {
	ch := news()
	ch.Tracks = []config.Track{ch.Tracks[2], ch.Tracks[2]}
	ch.Tracks[1].Name, ch.Tracks[1].Language = "welsh", "cy"
	text := Master(history{ch, []int{0}}.whole(Live))
	if expectAll(t, text, `NAME="welsh",LANGUAGE="cy"`, "BANDWIDTH=153600,"); bytes.Count(text, []byte("STREAM-INF")) != 1 {
		t.Errorf("want one variant:\n%s", text)
	}
}

func TestBandwidthIsNeverBelowAListedSegment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := history{news(), []int{0, 0}}.whole(Live)
		size := rapid.Uint32Range(1, 50<<20).Draw(t, "size")
		l.Rows[1].Tracks[0].Size = size
		var stated int64
		_, attributes, _ := strings.Cut(string(Master(l)), "BANDWIDTH=")
		_, _ = fmt.Sscanf(attributes, "%d", &stated)
		if rate := int64(size) * 8 * 1000 / 2002; stated < rate || stated > max(rate*5/4, 5_400_000)+153_600 {
			t.Fatalf("a segment of %d bit/s is listed as %d", rate, stated)
		}
	})
}

func TestAChangeOfInitSegmentIsSignalledWhereItIsPresented(t *testing.T) {
	ch := news()
	ch.First = today
	l := history{ch, []int{0, 0, 0}}.whole(Live)
	g := &ch.Tracks[1].Grid
	late, err := cmaf.Canonical(l.Inits[outcome.InitName{Track: 1}], g.Timescale, 2*g.FrameTicks)
	if err != nil {
		t.Fatal(err)
	}
	digest := outcome.DigestOf(late)
	l.Rows[1].Tracks[1].Init, l.Inits[outcome.InitName{Track: 1, Digest: digest}] = digest, late
	shown := newText(0).date(ch.Epoch.Add(g.FrameTime(g.FirstFrame(today+1) + 2))).b
	expectAll(t, Media(l, 1, false), fmt.Sprintf("#EXT-X-MAP:URI=%q\n#EXT-X-PROGRAM-DATE-TIME:%s\n", outcome.InitFile(digest), shown),
		fmt.Sprintf("%d.m4s\n#EXT-X-MAP:URI=\"init.mp4\"", g.Name(today+1)))
	expectAll(t, MPD(l), fmt.Sprintf(`<Period id="%d"`, today+1), fmt.Sprintf(`<Period id="%d"`, today+2),
		outcome.InitFile(digest), fmt.Sprintf(`<S t="%d"`, g.Name(today+1)+2*g.FrameTicks))
}

func TestATrackThatEndsLeavesTheLadderAndShowsNoSlate(t *testing.T) {
	l := history{news(), []int{0, 0}}.whole(Recording)
	l.Channel.Slate, l.Rows[1].Tracks[0] = true, outcome.Choice{Marks: outcome.Absent}
	expectAll(t, Media(l, 0, false), "#EXT-X-GAP")
	if master, mpd := Master(l), MPD(l); bytes.Contains(master, []byte("720p")) || bytes.Count(mpd, []byte(`id="720p"`)) != 1 || bytes.Contains(mpd, []byte("Failover")) {
		t.Errorf("the track is on offer after its end:\n%s\n%s", master, mpd)
	}
}

func TestANewTracksLivePlaylistStartsWithIt(t *testing.T) {
	l := history{news(), []int{0, 0, 0}}.whole(Live)
	l.Rows[0].Tracks[1] = outcome.Choice{Marks: outcome.Absent}
	expectAll(t, Media(l, 1, false), "#EXT-X-MEDIA-SEQUENCE:1\n")
	l.Form = Event
	expectAll(t, Media(l, 1, false), "#EXT-X-MEDIA-SEQUENCE:0\n", "#EXT-X-GAP")
}

func TestFoldingChangesNoManifest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := drawHistory(t).whole(rapid.SampledFrom([]Form{Event, Recording}).Draw(t, "form"))
		other := outcome.Digest{1}
		l.Inits[outcome.InitName{Digest: other}] = l.Inits[outcome.InitName{}]
		for _, row := range l.Rows {
			if !row.Tracks[0].IsGap() && rapid.IntRange(0, 9).Draw(t, "init") == 0 {
				row.Tracks[0].Init = other
			}
		}
		folded, skip := l, rapid.Bool().Draw(t, "skip")
		folded.Rows = AppendFolded(nil, l.Rows...)
		if !bytes.Equal(Media(l, 0, skip), Media(folded, 0, skip)) || !bytes.Equal(MPD(l), MPD(folded)) || !bytes.Equal(Master(l), Master(folded)) {
			t.Fatal("the manifests differ")
		}
	})
}

func TestSegmentsAreCalledAlignedOnlyIfTheyAre(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		l := history{h.ch, []int{0}}.whole(Live)
		a, b := &h.ch.Tracks[0].Grid, &h.ch.Tracks[1].Grid
		claimed := bytes.Contains(MPD(l), []byte(`video/mp4" segmentAlignment`))
		for n := range timeline.Slot(100) {
			if claimed && (a.FrameTime(a.FirstFrame(n)) != b.FrameTime(b.FirstFrame(n))) {
				t.Fatalf("slot %d starts at two times", n)
			}
		}
	})
}

package clip

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"lockstep/internal/archive/clip/cliptest"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

type recording struct{ *cliptest.Recording }

func newRecording(slots string) *recording {
	return &recording{cliptest.NewRecording(local.ReferenceChannel(0, 0.01, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)), slots)}
}

func (r *recording) request(t *testing.T) Request {
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	origin, _ := url.Parse(server.URL)
	return Request{Origin: origin, Channel: r.Channel.Name, Start: r.Channel.Start(r.Channel.First), End: r.Channel.Start(r.Rows[len(r.Rows)-1].To)}
}

func TestAClipHoldsEveryFrameAtItsTrueTimeAndNamesTheGaps(t *testing.T) {
	for _, slate := range []bool{false, true} {
		r := newRecording("-xx--xvxxxxx")
		ch := r.Channel
		ch.Slate = slate
		r.Busy.Store(2)
		var file memoryFile
		var progress []int
		req := r.request(t)
		req.Progress = func(done, _ int, _ int64) { progress = append(progress, done) }
		result, err := Export(t.Context(), req, &file)
		if err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(progress, []int{8, 11}) || result.Bytes != int64(len(file)) {
			t.Errorf("progress %v, and %d of %d bytes", progress, result.Bytes, len(file))
		}
		var gaps []string
		for _, gap := range result.Gaps {
			gaps = append(gaps, fmt.Sprint(gap.Track, " ", gap.Start.Sub(req.Start).Round(time.Second), gap.End.Sub(req.Start).Round(time.Second)))
		}
		if got, want := strings.Join(gaps, ", "), "1080p 0s 2s, 1080p 6s 10s, 1080p 12s 14s, audio 0s 2s, audio 6s 10s"; got != want {
			t.Errorf("gaps: %s; want %s", got, want)
		}
		for i, track := range []int{0, len(ch.Tracks) - 1} {
			expectFrames(t, file, i+1, r, track)
		}
	}
}

// expectFrames reads the file with an independent parser.
func expectFrames(t *testing.T, file []byte, id int, r *recording, track int) {
	t.Helper()
	var movie pmp4.Presentation
	if err := movie.Unmarshal(bytes.NewReader(file)); err != nil || len(movie.Tracks) != 2 || movie.Tracks[id-1].ID != id {
		t.Fatalf("the file has tracks %+v: %v", movie.Tracks, err)
	}
	var got, want []int64
	var at int64
	for _, sample := range movie.Tracks[id-1].Samples {
		got, at = append(got, at), at+int64(sample.Duration)
	}
	ch, first := r.Channel, r.Channel.First+1
	grid := ch.Tracks[track].Grid
	for _, row := range r.Rows[1:] {
		filled := !row.Tracks[track].IsGap() || ch.Tracks[track].Kind == config.Audio
		for k := grid.FirstFrame(row.From); k < grid.FirstFrame(row.To) && filled; k++ {
			want = append(want, grid.DecodeTime(k)-grid.Name(first))
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("track %d has %d frames from %v, want %d from %v", id, len(got), got[:3], len(want), want[:3])
	}
}

type memoryFile []byte

func (f *memoryFile) WriteAt(b []byte, at int64) (int, error) {
	*f = append(*f, make([]byte, max(0, int(at)+len(b)-len(*f)))...)
	return copy((*f)[at:], b), nil
}

func TestAClosedOutputIsReadWithItsSecret(t *testing.T) {
	r := newRecording("xx")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Header.Get("Lockstep-CDN-Secret") != "sesame" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		r.ServeHTTP(w, req)
	}))
	defer server.Close()
	req := r.request(t)
	req.Origin.Host, req.Secret = server.Listener.Addr().String(), "sesame"
	_, err := Export(t.Context(), req, new(memoryFile))
	if err != nil {
		t.Error(err)
	}
}

func TestEncryptedMediaIsRefused(t *testing.T) {
	_, err := readPlaylist("#EXT-X-KEY:METHOD=SAMPLE-AES\n#EXTINF:2,\n0.m4s\n#EXT-X-ENDLIST\n", "1080p")
	if !errors.Is(err, ErrEncrypted) {
		t.Errorf("got %v", err)
	}
}

func TestAChangeOfCodecIsRefusedWithItsTime(t *testing.T) {
	r := newRecording("xx-x")
	other := bytes.Replace(picture.Init(r.Channel, 0), []byte("avc1"), []byte("avc3"), 1)
	hevc := cmaf.HEVC{Timescale: r.Channel.Tracks[0].Grid.Timescale, Width: 1920, Height: 1080, Config: append([]byte{1, 1}, make([]byte, 21)...)}.Init()
	for want, init := range map[string][]byte{"<nil>": other, "from H.264 to HEVC, and a clip holds one codec: end one clip at 2030-01-01T00:00:05": hevc} {
		r.Rows[3].Tracks[0].Init = outcome.DigestOf(init)
		r.Inits = r.Inits.With(outcome.InitName{Digest: outcome.DigestOf(init)}, init)
		if _, err := Export(t.Context(), r.request(t), new(memoryFile)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// describeAs gives one slot of a track another init segment.
func (r *recording) describeAs(slot, track int, init []byte) {
	r.Rows[slot].Tracks[track].Init = outcome.DigestOf(init)
	r.Inits = r.Inits.With(outcome.InitName{Track: track, Digest: outcome.DigestOf(init)}, init)
}

// exported returns a box of the clip's first track.
func (r *recording) exported(t *testing.T, path ...string) []byte {
	t.Helper()
	var file memoryFile
	if _, err := Export(t.Context(), r.request(t), &file); err != nil {
		t.Fatal(err)
	}
	found, err := find(file, 8, append([]string{"moov", "trak"}, path...)...)
	if err != nil {
		t.Fatal(err)
	}
	return found.Body
}

func TestATracksDescriptionsHaveOneCode(t *testing.T) {
	ch := newRecording("").Channel
	avc := picture.Init(ch, 0)
	hevc := cmaf.HEVC{Timescale: ch.Tracks[0].Grid.Timescale, Width: 1920, Height: 1080, Config: append([]byte{1, 1}, make([]byte, 21)...)}.Init()
	as := func(init []byte, was, code string) []byte { return bytes.ReplaceAll(init, []byte(was), []byte(code)) }
	for _, c := range []struct {
		first, second []byte
		want          string
	}{
		{avc, as(avc, "avc1", "avc3"), "avc3 avc3"},
		{as(avc, "avc1", "avc3"), avc, "avc3 avc3"},
		{hevc, as(hevc, "hvc1", "hev1"), "hev1 hev1"},
		{avc, picture.Init(ch, 1), "avc1 avc1"},
	} {
		r := newRecording("xx")
		r.describeAs(0, 0, c.first)
		r.describeAs(1, 0, c.second)
		var codes []string
		for entry, err := range cmaf.Boxes(r.exported(t, "mdia", "minf", "stbl", "stsd")[8:]) {
			if err != nil {
				t.Fatal(err)
			}
			codes = append(codes, string(entry.Bytes[4:8]))
		}
		if got := strings.Join(codes, " "); got != c.want {
			t.Errorf("got %s, want %s", got, c.want)
		}
	}
}

func TestAClipLastsUntilItsLastPictureHasBeenShown(t *testing.T) {
	ch := newRecording("").Channel
	grid := ch.Tracks[0].Grid
	late := 2 * (grid.DecodeTime(1) - grid.DecodeTime(0))
	init, err := cmaf.ParseInit(picture.Init(ch, 0))
	if err != nil {
		t.Fatal(err)
	}
	e := entry{end: time.Time{}.Add(2 * time.Second)}
	m := newMovie([]*track{{inits: []namedInit{{Init: init}}, timescale: grid.Timescale, frameTicks: late / 2, entries: []entry{e}}})
	pictures := m.tracks[0]
	pictures.inits[0].Edit = late // as another site's B-frames would, this shows each picture two frames late
	if err := m.add(io.Discard, pictures, e, picture.Segment(ch, 0, ch.First, 1, 0)); err != nil {
		t.Fatal(err)
	}
	if got, want := pictures.length()*grid.Timescale/movieTimescale, pictures.duration+late; got != want {
		t.Errorf("it plays for %d ticks, and its last picture ends at %d", got, want)
	}
}

func TestAClipsSoundDecodesByItsFirstDescription(t *testing.T) {
	r := newRecording("xx")
	sound := r.Channel.Tracks[len(r.Channel.Tracks)-1]
	r.Channel.Tracks, r.Inits = []config.Track{sound}, nil
	for slot, a := range []cmaf.AAC{{Channels: 2, Config: []byte{0x11, 0x90}}, {Channels: 6, Config: []byte{0x11, 0xb0}}} {
		a.Timescale, a.SampleRate = sound.Grid.Timescale, 48000
		r.Rows[slot].Tracks = r.Rows[slot].Tracks[:1]
		r.describeAs(slot, 0, a.Init())
	}
	if count := be.Uint32(r.exported(t, "mdia", "minf", "stbl", "stsd")[4:]); count != 1 {
		t.Errorf("one track has %d layouts of sound", count)
	}
}

func TestAClipOfARadioChannelHasOneTrack(t *testing.T) {
	r := newRecording("xx")
	best := r.Channel.Tracks[len(r.Channel.Tracks)-1]
	low := best
	low.Name, low.Bitrate = "low", best.Bitrate/2
	r.Channel.Tracks, r.Inits = []config.Track{low, best}, nil
	for track := range 2 {
		r.Inits = r.Inits.With(outcome.InitName{Track: track}, picture.Init(r.Channel, track))
		r.Rows[track].Tracks = r.Rows[track].Tracks[:2]
	}
	for asked, want := range map[string]string{"": "audio", "audio": "audio", "low": "low"} {
		req := r.request(t)
		req.Audio = strings.Fields(asked)
		if result, err := Export(t.Context(), req, new(memoryFile)); err != nil || !slices.Equal(result.Tracks, []string{want}) {
			t.Errorf("for %q: %q, %v", asked, result.Tracks, err)
		}
	}
}

func TestATrackOfTheOtherKindIsRefused(t *testing.T) {
	req := newRecording("xx").request(t)
	req.Audio = []string{"1080p"}
	if _, err := Export(t.Context(), req, new(memoryFile)); !strings.Contains(fmt.Sprint(err), `no such track "1080p"; choose from ["audio"]`) {
		t.Errorf("got %v", err)
	}
}

func TestAnySlotNumberWillDo(t *testing.T) {
	r := newRecording("xx")
	r.Channel.First += 1 << 31
	for i := range r.Rows {
		r.Rows[i].From, r.Rows[i].To = r.Rows[i].From+1<<31, r.Rows[i].To+1<<31
	}
	if _, err := Export(t.Context(), r.request(t), new(memoryFile)); err != nil {
		t.Error(err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for want, edit := range map[string]func(*Request){
		"no such channel":      func(r *Request) { r.Channel = "other" },
		`no such track "4k"`:   func(r *Request) { r.Video = "4k" },
		"must be after":        func(r *Request) { r.End = r.Start },
		"whole range is a gap": func(*Request) {},
	} {
		req := newRecording("--").request(t)
		edit(&req)
		if _, err := Export(t.Context(), req, new(memoryFile)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func FuzzMovie(f *testing.F) {
	ch := newRecording("").Channel
	for _, track := range []int{len(ch.Tracks) - 2, len(ch.Tracks) - 1} {
		f.Add(picture.Init(ch, track), picture.Segment(ch, track, ch.First, 1, 0))
	}
	f.Fuzz(func(t *testing.T, init, segment []byte) {
		parsed, err := cmaf.ParseInit(init)
		if err != nil {
			return
		}
		e := entry{end: time.Time{}.Add(2 * time.Second)}
		var samples bytes.Buffer
		m := newMovie([]*track{{inits: slices.Repeat([]namedInit{{Init: parsed, bytes: init}}, 2), timescale: 48000, frameTicks: 200, entries: []entry{e}}})
		if m.add(&samples, m.tracks[0], e, segment) != nil {
			return
		}
		head, err := m.head()
		if err != nil {
			return
		}
		for _, err := range cmaf.Boxes(append(head, samples.Bytes()...)) {
			if err != nil {
				t.Error(err)
			}
		}
	})
}

func FuzzPlaylist(f *testing.F) {
	f.Add(string(manifest.Media(newRecording("x-x").Listing, 0, false)))
	f.Fuzz(func(t *testing.T, text string) {
		if entries, err := readPlaylist(text, "1080p"); err == nil && len(entries) == 0 {
			t.Error("a recording has no slot")
		}
	})
}

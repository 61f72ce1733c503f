//go:build system

package players

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// stitcher is a small ad inserter for one break. Like a real one it goes by the CUE tags in HLS, and replaces a DASH Period that has an Event.
// Its advertisement is grey and silent, and has its own init segments and timestamps. It also serves that as an interstitial.
type stitcher struct {
	channel *config.Channel
	origin  string

	mu       sync.Mutex
	segments map[string][2]int64 // by path: the advertisement's ticks that it starts at and lasts
	breaks   map[string]*stitched
}

// stitched is what a stitcher remembers of the break in one track's playlist.
type stitched struct {
	out, in int64           // media sequence numbers
	starts  map[int64]int64 // of the advertisement's segments, by those
}

func newStitcher() *stitcher {
	return &stitcher{segments: map[string][2]int64{}, breaks: map[string]*stitched{}}
}

func (s *stitcher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if strings.HasPrefix(r.URL.Path, "/ad/") {
		s.serveAd(w, r)
		return
	}
	answer, err := http.Get(s.origin + strings.Replace(r.URL.RequestURI(), "_HLS_skip", "skip", 1)) //nolint:noctx,gosec // it is the test's own cluster
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	s.mu.Lock()
	switch file := path.Base(r.URL.Path); {
	case answer.StatusCode != http.StatusOK:
	case file == "media.m3u8" && !strings.Contains(r.URL.Path, "/iframe/"):
		body = []byte(s.stitchPlaylist(s.track(r.URL.Path), string(body)))
	case file == "manifest.mpd":
		body = []byte(wholePeriod.ReplaceAllStringFunc(string(body), s.stitchPeriod))
	}
	s.mu.Unlock()
	w.Header().Set("Content-Type", answer.Header.Get("Content-Type"))
	w.WriteHeader(answer.StatusCode)
	_, _ = w.Write(body)
}

func (s *stitcher) track(file string) *config.Track {
	return &s.channel.Tracks[s.channel.Track(path.Base(path.Dir(file)))]
}

// offer returns the path of a segment of the advertisement.
func (s *stitcher) offer(track *config.Track, form string, at, lasts int64) string {
	name := fmt.Sprintf("/ad/%s/%s-%d.m4s", track.Name, form, at)
	s.segments[name] = [2]int64{at, lasts}
	return name
}

func (s *stitcher) stitchPlaylist(track *config.Track, playlist string) string {
	if s.breaks[track.Name] == nil {
		s.breaks[track.Name] = &stitched{math.MaxInt64, math.MaxInt64, map[int64]int64{}}
	}
	b, adMap := s.breaks[track.Name], `#EXT-X-MAP:URI="/ad/`+track.Name+"/init.mp4\"\n"
	var out, programmeMap string
	var n, lasts int64
	for line := range strings.Lines(playlist) {
		switch tag, value, _ := strings.Cut(strings.TrimSpace(line), ":"); tag {
		case "#EXT-X-MEDIA-SEQUENCE":
			n, _ = strconv.ParseInt(value, 10, 64)
			passed, _ := slices.BinarySearch([]int64{b.out, b.in}, n)
			line += fmt.Sprintf("#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", passed)
		case "#EXT-X-PART", "#EXT-X-PART-INF", "#EXT-X-PRELOAD-HINT", "#EXT-X-SERVER-CONTROL": // it has no parts of its advertisement
			continue
		case "#EXT-X-MAP":
			if programmeMap = line; b.out < n && n < b.in {
				line = adMap
			}
		case "#EXT-X-CUE-OUT":
			b.out, line = n, "#EXT-X-DISCONTINUITY\n"+adMap
		case "#EXT-X-CUE-IN":
			b.in, line = n, "#EXT-X-DISCONTINUITY\n"+programmeMap
		case "#EXTINF":
			seconds, _ := strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
			lasts = int64(math.Round(seconds * float64(track.Grid.Timescale)))
		}
		if line[0] != '#' {
			if b.out <= n && n < b.in {
				b.starts[n+1], line = b.starts[n]+lasts, s.offer(track, "hls", b.starts[n], lasts)+"\n"
			}
			n++
		}
		out += line
	}
	return out
}

var (
	wholePeriod   = regexp.MustCompile(`(?s)<Period .*?</Period>`)
	wholeTemplate = regexp.MustCompile(`(?s)(<Representation id="(\w+)".*?)<SegmentTemplate.*?</SegmentTemplate>`)
	timelineEntry = regexp.MustCompile(`<S(?: t="(\d+)")? d="(\d+)"(?: r="(\d+)")?`)
)

func (s *stitcher) stitchPeriod(period string) string {
	if !strings.Contains(period, "<Event ") {
		return period
	}
	return wholeTemplate.ReplaceAllStringFunc(period, func(representation string) string {
		found := wholeTemplate.FindStringSubmatch(representation)
		track, entries := &s.channel.Tracks[s.channel.Track(found[2])], timelineEntry.FindAllStringSubmatch(representation, -1)
		number := func(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }
		_, offset, _ := strings.Cut(representation, `presentationTimeOffset="`)
		at, list := max(0, number(entries[0][1])-number(offset[:strings.IndexByte(offset, '"')])), ""
		for _, entry := range entries {
			for range 1 + number(entry[3]) {
				s.offer(track, "dash", at, number(entry[2]))
				at, list = at+number(entry[2]), list+fmt.Sprintf(`<S t="%d" d="%s"/>`, at, entry[2])
			}
		}
		const template = `%s<SegmentTemplate timescale="%d" initialization="/ad/%s/init.mp4" media="/ad/%[3]s/dash-$Time$.m4s"><SegmentTimeline>%s</SegmentTimeline></SegmentTemplate>`
		return fmt.Sprintf(template, found[1], track.Grid.Timescale, track.Name, list)
	})
}

func (s *stitcher) serveAd(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seconds := r.URL.Query().Get("duration")
	switch path.Base(r.URL.Path) {
	case "list.json":
		fmt.Fprintf(w, `{"ASSETS": [{"URI": "http://%s/ad/master.m3u8?duration=%s", "DURATION": %[2]s}]}`, r.Host, seconds)
	case "master.m3u8":
		const master = "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"audio\",DEFAULT=YES,URI=\"audio/ad.m3u8?duration=%s\"\n" +
			"#EXT-X-STREAM-INF:BANDWIDTH=100000,CODECS=\"avc1.42c01e,mp4a.40.2\",AUDIO=\"a\"\n%s/ad.m3u8?duration=%[1]s\n"
		fmt.Fprintf(w, master, seconds, s.channel.Tracks[0].Name)
	case "ad.m3u8":
		track := s.track(r.URL.Path)
		length, _ := strconv.ParseFloat(seconds, 64)
		const playlist = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:%f,\n%s\n#EXT-X-ENDLIST\n"
		fmt.Fprintf(w, playlist, length, length, s.offer(track, "whole", 0, int64(length*float64(track.Grid.Timescale))))
	case "init.mp4":
		_, _ = w.Write(advertisement(s.track(r.URL.Path)).Init())
	default:
		ticks := s.segments[r.URL.Path]
		_, _ = w.Write(adSegment(s.track(r.URL.Path), ticks[0], ticks[1]))
	}
}

func advertisement(track *config.Track) slate.Track {
	g, _ := timeline.NewGrid(timeline.NewRatio(8, 1), track.Grid.Rate, timeline.Ratio{}, track.Grid.Timescale)
	return slate.Track{Grid: g, Width: track.Width, Height: track.Height, Plain: true}
}

func adSegment(track *config.Track, at, lasts int64) []byte {
	frames, _ := cmaf.Samples(advertisement(track).Segment(0), cmaf.Init{TrackID: 1})
	chunk := cmaf.Chunk{DecodeTime: at, SampleDuration: track.Grid.FrameTicks, FirstIsSync: true, RestAreSync: track.Kind == config.Audio}
	var data []byte
	for _, frame := range frames[:(lasts+track.Grid.FrameTicks/2)/track.Grid.FrameTicks] {
		chunk.Sizes, data = append(chunk.Sizes, frame.Size), append(data, frame.Data...)
	}
	return append(cmaf.AppendChunkHeader(cmaf.AppendSegmentType(nil), chunk), data...)
}

package clip

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"lockstep/internal/cmaf"
	"lockstep/internal/manifest"
)

const (
	maxDownload    = 256 << 20
	attempts       = 6 // about 15 s in all, since an origin sheds rewinding viewers first
	attemptTimeout = time.Minute
)

// track is one rendition's part of the range.
type track struct {
	name      string
	init      []byte
	timescale int64
	entries   []entry // one for each slot
}

type entry struct {
	url        *url.URL
	decodeTime int64
	start, end time.Time
	gap        bool // a slate counts as the gap that it covers
}

// openTracks reads the playlists and init segments of one video and one audio track.
func openTracks(ctx context.Context, req Request) ([]*track, error) {
	folder := req.Origin.JoinPath("live", url.PathEscape(req.Channel))
	folder.RawQuery = url.Values{
		"start": {req.Start.UTC().Format(time.RFC3339Nano)},
		"end":   {req.End.UTC().Format(time.RFC3339Nano)},
	}.Encode()
	var master playlist.Multivariant
	if err := getPlaylist(ctx, folder.JoinPath("master.m3u8"), &master); err != nil {
		return nil, err
	}
	slices.SortStableFunc(master.Variants, func(a, b *playlist.MultivariantVariant) int { return b.Bandwidth - a.Bandwidth })
	var video, audio []string
	for _, v := range master.Variants {
		video = appendName(video, v.URI)
	}
	for _, r := range master.Renditions {
		if r.URI != nil {
			audio = appendName(audio, *r.URI)
		}
	}

	var tracks []*track
	for _, pick := range []struct {
		name  string
		among []string
	}{{req.Video, video}, {req.Audio, audio}} {
		if pick.name == "" && len(pick.among) == 0 {
			continue
		} else if pick.name == "" {
			pick.name = pick.among[0]
		} else if !slices.Contains(pick.among, pick.name) {
			return nil, fmt.Errorf("%s has no such track %q; choose from %q", req.Channel, pick.name, pick.among)
		}
		t, err := openTrack(ctx, folder.JoinPath(pick.name), pick.name)
		if err != nil {
			return nil, err
		}
		if tracks = append(tracks, t); len(t.entries) != len(tracks[0].entries) {
			return nil, fmt.Errorf("%s and %s list different slots", t.name, tracks[0].name)
		}
	}
	return tracks, nil
}

// appendName adds the track that a playlist's URL names, unless a backup region repeats it.
func appendName(names []string, uri string) []string {
	uri, _, _ = strings.Cut(uri, "?")
	if name := path.Base(path.Dir(uri)); !slices.Contains(names, name) {
		return append(names, name)
	}
	return names
}

func openTrack(ctx context.Context, folder *url.URL, name string) (*track, error) {
	var media playlist.Media
	if err := getPlaylist(ctx, folder.JoinPath("media.m3u8"), &media); err != nil {
		return nil, err
	}
	files := *folder
	files.RawQuery = ""
	init, err := get(ctx, files.JoinPath("init.mp4"))
	if err != nil {
		return nil, err
	}
	parsed, err := cmaf.ParseInit(init)
	if err != nil {
		return nil, fmt.Errorf("the init segment of %s: %w", name, err)
	}
	t := &track{name: name, init: init, timescale: parsed.Timescale}
	for _, s := range media.Segments {
		decodeTime, err := strconv.ParseInt(strings.TrimSuffix(path.Base(s.URI), ".m4s"), 10, 64)
		if err != nil || s.DateTime == nil {
			return nil, fmt.Errorf("%s lists %q, which is not a dated segment of this origin", name, s.URI)
		}
		t.entries = append(t.entries, entry{
			url: files.JoinPath(s.URI), decodeTime: decodeTime, start: *s.DateTime, end: s.DateTime.Add(s.Duration),
			gap: s.Gap || strings.HasPrefix(s.URI, manifest.SlateFolder),
		})
	}
	return t, nil
}

func getPlaylist(ctx context.Context, from *url.URL, into playlist.Playlist) error {
	text, err := get(ctx, from)
	if err != nil {
		return err
	}
	if err := into.Unmarshal(text); err != nil {
		return fmt.Errorf("%s: %w", from, err)
	}
	return nil
}

// get downloads a URL, and tries again while the origin is busy or a download breaks off.
func get(ctx context.Context, from *url.URL) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, passing, err := getOnce(ctx, from)
		if err == nil || !passing || attempt == attempts {
			return body, err
		}
		select {
		case <-time.After(250 * time.Millisecond << attempt):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func getOnce(ctx context.Context, from *url.URL) (body []byte, passing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, from.String(), nil)
	if err != nil {
		return nil, false, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, true, err
	}
	defer func() { _ = resp.Body.Close() }()
	body, err = io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxDownload))
	if resp.StatusCode != http.StatusOK {
		return nil, resp.StatusCode >= 500, fmt.Errorf("%s: %s: %.200q", from, resp.Status, strings.TrimSpace(string(body)))
	}
	return body, true, err
}

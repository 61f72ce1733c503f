package clip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/packager/secrets"
)

const (
	maxDownload    = 256 << 20
	attempts       = 6 // about 15 s in all, since an origin sheds rewinding viewers first
	attemptTimeout = time.Minute
)

// errGone is the answer for a gap, and for what has expired or is taken down.
var errGone = errors.New("410 Gone")

// track is one rendition's part of the range.
type track struct {
	source
	name                  string
	folder                *url.URL
	entries               []entry     // one for each slot
	inits                 []namedInit // in the order of their first use; none if the range is all gaps
	timescale, frameTicks int64

	late        lateTrack
	lateUnknown error // why a gap may have a late copy that was not found
}

type namedInit struct {
	cmaf.Init
	file  string
	bytes []byte
}

func (t *track) isSound() bool { return t.inits[0].Kind == cmaf.Audio }

func (t *track) initNamed(file string) int {
	return slices.IndexFunc(t.inits, func(init namedInit) bool { return init.file == file })
}

// frames returns how many frames a slot has.
func (t *track) frames(e entry) int64 {
	return int64(math.Round(e.end.Sub(e.start).Seconds() * float64(t.timescale) / float64(t.frameTicks)))
}

// openTracks reads the playlists and init segments of one video and one audio track.
func openTracks(ctx context.Context, req Request) ([]*track, error) {
	from, folder := req.source()
	folder.RawQuery = url.Values{
		"start": {req.Start.UTC().Format(time.RFC3339Nano)},
		"end":   {req.End.UTC().Format(time.RFC3339Nano)},
	}.Encode()
	var master playlist.Multivariant
	text, err := from.get(ctx, folder.JoinPath("master.m3u8"))
	if err != nil {
		return nil, err
	}
	if err := master.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("the master playlist: %w", err)
	}
	slices.SortStableFunc(master.Variants, func(a, b *playlist.MultivariantVariant) int { return b.Bandwidth - a.Bandwidth })
	var video, audio []string
	for _, r := range master.Renditions {
		if r.URI != nil && r.Type == playlist.MultivariantRenditionTypeAudio {
			audio = appendName(audio, *r.URI)
		}
	}
	for _, v := range master.Variants {
		if v.Resolution == "" { // on a radio channel
			audio = appendName(audio, v.URI)
		} else {
			video = appendName(video, v.URI)
		}
	}

	var tracks []*track
	var used provenances
	for _, pick := range []struct {
		name  string
		among []string
		sound bool
	}{{req.Video, video, false}, {req.Audio, audio, true}} {
		if pick.name == "" && len(pick.among) == 0 {
			continue
		} else if pick.name == "" {
			pick.name = pick.among[0]
		}
		// The master may leave out a track that starts or ends within the range.
		t, err := openTrack(ctx, from, folder.JoinPath(pick.name), pick.name, req.Archives, &used)
		if err != nil && !slices.Contains(pick.among, pick.name) || err == nil && len(t.inits) > 0 && t.isSound() != pick.sound {
			return nil, fmt.Errorf("%s has no such track %q; choose from %q", req.Channel, pick.name, pick.among)
		} else if err != nil {
			return nil, err
		}
		if err := t.checkOneCodec(); err != nil {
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

func openTrack(ctx context.Context, from source, folder *url.URL, name string, archives func() (Archives, error), used *provenances) (*track, error) {
	text, err := from.get(ctx, folder.JoinPath("media.m3u8"))
	if err != nil {
		return nil, err
	}
	t := &track{source: from, name: name, folder: folder}
	folder.RawQuery = ""
	if t.entries, err = readPlaylist(string(text)); err != nil {
		return nil, err
	}
	t.lateUnknown = t.fillGaps(ctx, archives, used)
	for _, e := range t.entries {
		if !e.gap && t.initNamed(e.init) < 0 {
			if err := t.readInit(ctx, e); err != nil {
				return nil, fmt.Errorf("%s at %s: %w", name, e.start, err)
			}
		}
	}
	return t, nil
}

// checkOneCodec refuses a track that changes its codec, since players read only the samples of an MP4 track's first.
func (t *track) checkOneCodec() error {
	middle := func(e entry) string {
		return e.start.Add(e.end.Sub(e.start) / 2).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	for i, e := range t.entries {
		if e.gap {
			continue
		}
		if was, is := t.inits[0].Family(), t.inits[t.initNamed(e.init)].Family(); is != was {
			return fmt.Errorf("%s changes from %s to %s, and a clip holds one codec: end one clip at %s, and start another at %s",
				t.name, was, is, middle(t.entries[i-1]), middle(e))
		}
	}
	return nil
}

// readInit fetches a slot's init segment. With the first, it learns a frame's length from the slot itself.
func (t *track) readInit(ctx context.Context, e entry) (err error) {
	init := namedInit{file: e.init}
	if init.bytes, err = t.getInit(ctx, e); err != nil {
		return err
	}
	if init.Init, err = cmaf.ParseInit(init.bytes); err != nil {
		return err
	}
	if t.inits = append(t.inits, init); len(t.inits) > 1 {
		return nil
	}
	segment, err := t.getSegment(ctx, e)
	if err != nil {
		return err
	}
	fragments, err := cmaf.ParseSegment(segment, init.Init)
	if err != nil {
		return err
	}
	t.timescale, t.frameTicks = init.Timescale, max(1, fragments[0].Duration/fragments[0].Samples)
	return nil
}

// get downloads a URL, and tries again while the origin is busy or a download breaks off.
func (s source) get(ctx context.Context, from *url.URL) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, passing, err := s.getOnce(ctx, from)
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

func (s source) getOnce(ctx context.Context, from *url.URL) (body []byte, passing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, from.String(), nil)
	if err != nil {
		return nil, false, err
	}
	if s.secret != "" {
		req.Header.Set(secrets.Header, s.secret)
	}
	resp, err := s.client.Do(req)
	if err != nil {
		return nil, true, err
	}
	defer func() { _ = resp.Body.Close() }()
	// With the length known, the body is read into one buffer that never grows.
	whole := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), maxDownload)+bytes.MinRead))
	_, err = whole.ReadFrom(http.MaxBytesReader(nil, resp.Body, maxDownload))
	body = whole.Bytes()
	if resp.StatusCode == http.StatusGone {
		return nil, false, fmt.Errorf("%s: %w: %.200q", from, errGone, strings.TrimSpace(string(body)))
	}
	if resp.StatusCode != http.StatusOK {
		return nil, resp.StatusCode >= 500, fmt.Errorf("%s: %s: %.200q", from, resp.Status, strings.TrimSpace(string(body)))
	}
	return body, true, err
}

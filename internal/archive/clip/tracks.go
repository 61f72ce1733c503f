package clip

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
)

// track is one rendition's part of the range.
type track struct {
	Source
	rendition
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

func rangeQuery(start, end time.Time) string {
	return url.Values{"start": {start.UTC().Format(time.RFC3339Nano)}, "end": {end.UTC().Format(time.RFC3339Nano)}}.Encode()
}

// openTracks reads the playlists and init segments of a clip's tracks.
func openTracks(ctx context.Context, req Request) (tracks []*track, err error) {
	from, folder := req.source()
	folder.RawQuery = rangeQuery(req.Start, req.End)
	text, err := from.get(ctx, folder.JoinPath("master.m3u8"))
	if err != nil {
		return nil, err
	}
	ladder, err := readLadder(text)
	if err != nil {
		return nil, err
	}
	if req.Recordings == nil && len(req.Audio) == 0 {
		err = ladder.addOtherSounds(ctx, from, folder)
		if err != nil {
			return nil, err
		}
	}
	if req.Video == "" {
		err = ladder.preferLongest(ctx, from, folder)
		if err != nil && !isUnpublished(err) { // that shows again below
			return nil, err
		}
	}
	copies := lateCopies{takesDoubted: req.Doubted}
	var unpublished error
	for _, r := range ladder.choose(req.Video, req.Audio) {
		t, err := openTrack(ctx, from, folder.JoinPath(url.PathEscape(r.name)), r, req.Archives, &copies)
		listed := namesOf(ladder.ofKind(r.sound))
		answer, answered := errors.AsType[*OriginError](err)
		unknown := answered && answer.Status == http.StatusNotFound && !slices.Contains(listed, r.name)
		switch {
		case isUnpublished(err):
			unpublished = err
			continue // so that a mistake in a later name shows before the wait
		case unknown, err == nil && len(t.inits) > 0 && t.isSound() != r.sound:
			return nil, refuse("%s has no such track %.80q; choose from %q", req.Channel, r.name, listed)
		case err != nil:
			return nil, err
		}
		err = t.checkOneCodec()
		if err == nil && !req.MixedLayouts {
			err = t.checkOneLayout()
		}
		if err != nil {
			return nil, err
		}
		tracks = append(tracks, t)
	}
	evenOut(tracks)
	for _, t := range tracks {
		if len(t.entries) != len(tracks[0].entries) {
			return nil, fmt.Errorf("%s and %s list different slots", t.name, tracks[0].name)
		}
	}
	return tracks, unpublished
}

func openTrack(ctx context.Context, from Source, folder *url.URL, r rendition, archives func() (Archives, error), copies *lateCopies) (*track, error) {
	text, err := from.get(ctx, folder.JoinPath("media.m3u8"))
	if err != nil {
		return nil, err
	}
	t := &track{Source: from, rendition: r, folder: folder}
	folder.RawQuery = ""
	if t.entries, err = readPlaylist(string(text), r.name); err != nil {
		return nil, err
	}
	t.lateUnknown = t.fillGaps(ctx, archives, copies)
	for _, e := range t.entries {
		if !e.gap && t.initNamed(e.init) < 0 {
			if err := t.readInit(ctx, e); err != nil {
				return nil, fmt.Errorf("%s at %s: %w", r.name, e.start, err)
			}
		}
	}
	return t, nil
}

// checkOneCodec refuses a track that changes its codec, since players read only the samples of an MP4 track's first.
func (t *track) checkOneCodec() error {
	return t.refuseChange("a clip holds one codec", func(init namedInit) string { return fmt.Sprint(init.Family()) })
}

// checkOneLayout refuses sound that would need two descriptions, since browsers read only the first. Decoders cross between mono and stereo unaided.
func (t *track) checkOneLayout() error {
	if len(t.inits) == 0 || !t.isSound() || newTable(t).widenings != nil {
		return nil
	}
	return t.refuseChange("browsers play one layout, so unless you ask for mixed layouts", func(init namedInit) string {
		if init.Channels <= 2 {
			return "mono or stereo"
		}
		return fmt.Sprint(init.Channels, " channels")
	})
}

// refuseChange refuses a track whose init segments are not all of one kind, and says where to cut it.
func (t *track) refuseChange(reason string, kindOf func(namedInit) string) error {
	middle := func(e entry) string {
		return e.start.Add(e.end.Sub(e.start) / 2).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	for i, e := range t.entries {
		if e.gap {
			continue
		}
		if was, is := kindOf(t.inits[0]), kindOf(t.inits[t.initNamed(e.init)]); is != was {
			return refuse("%s changes from %s to %s, and %s: end one clip at %s, and start another at %s",
				t.name, was, is, reason, middle(t.entries[i-1]), middle(e))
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

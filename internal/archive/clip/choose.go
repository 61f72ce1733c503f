package clip

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

// rendition is a track as the master playlist has it.
type rendition struct {
	name     string
	sound    bool
	language string // BCP 47, or empty
}

// ladder is a range's tracks: the best pictures first, and the default sound first.
type ladder struct {
	video, audio []rendition
	// oneSound says that the audio tracks are one sound at several bitrates, as on most radio channels.
	oneSound bool
}

func readLadder(text []byte) (l ladder, err error) {
	var master playlist.Multivariant
	err = master.Unmarshal([]byte(withoutCarried(string(text))))
	if err != nil {
		return ladder{}, fmt.Errorf("the master playlist: %w", err)
	}
	isDefault := func(r *playlist.MultivariantRendition) bool {
		return r.Default && r.Type == playlist.MultivariantRenditionTypeAudio
	}
	first := slices.IndexFunc(master.Renditions, isDefault)
	if first > 0 {
		master.Renditions = slices.Insert(master.Renditions, 0, master.Renditions[first])
	}
	for _, r := range master.Renditions {
		if r.URI != nil && r.Type == playlist.MultivariantRenditionTypeAudio {
			l.audio = appendNew(l.audio, rendition{trackOf(*r.URI), true, r.Language})
		}
	}
	l.oneSound = len(l.audio) == 0
	slices.SortStableFunc(master.Variants, func(a, b *playlist.MultivariantVariant) int { return b.Bandwidth - a.Bandwidth })
	for _, v := range master.Variants {
		if v.Resolution == "" {
			l.audio = appendNew(l.audio, rendition{name: trackOf(v.URI), sound: true})
		} else {
			l.video = appendNew(l.video, rendition{name: trackOf(v.URI)})
		}
	}
	return l, nil
}

// trackOf returns the track that a playlist's URL names.
func trackOf(uri string) string {
	uri, _, _ = strings.Cut(uri, "?")
	return path.Base(path.Dir(uri))
}

// appendNew leaves out a repeat, such as a backup region's.
func appendNew(all []rendition, r rendition) []rendition {
	if slices.Contains(namesOf(all), r.name) {
		return all
	}
	return append(all, r)
}

func namesOf(all []rendition) (names []string) {
	for _, r := range all {
		names = append(names, r.name)
	}
	return names
}

func (l ladder) ofKind(sound bool) []rendition {
	if sound {
		return l.audio
	}
	return l.video
}

// choose returns a clip's tracks, given the names in its Request.
func (l ladder) choose(video string, audio []string) (chosen []rendition) {
	if video != "" {
		chosen = append(chosen, l.named(video, false))
	} else if len(l.video) > 0 {
		chosen = append(chosen, l.video[0])
	}
	if len(audio) == 0 {
		audio = namesOf(l.audio)
		if l.oneSound {
			audio = audio[:min(1, len(audio))]
		}
	}
	for i, name := range audio {
		if !slices.Contains(audio[:i], name) {
			chosen = append(chosen, l.named(name, true))
		}
	}
	return chosen
}

// named takes any name, since the master may leave out a track that starts or ends within the range.
func (l ladder) named(name string, sound bool) rendition {
	at := slices.Index(namesOf(l.ofKind(sound)), name)
	if at < 0 {
		return rendition{name: name, sound: sound}
	}
	return l.ofKind(sound)[at]
}

// preferLongest keeps the best video first, unless a change of ladder leaves none that lasts from the range's first
// pictures to its last. Then the one that lasts longest comes first.
func (l *ladder) preferLongest(ctx context.Context, from Source, folder *url.URL) error {
	first, last, longest, length := math.MaxInt, 0, 0, 0
	for i, r := range l.video {
		text, err := from.get(ctx, folder.JoinPath(url.PathEscape(r.name), "media.m3u8"))
		if err != nil {
			return err
		}
		entries, err := readPlaylist(string(text), r.name)
		if err != nil {
			return err
		}
		start, end := slices.IndexFunc(entries, func(e entry) bool { return !e.gap }), len(entries)
		if start < 0 {
			continue
		}
		for entries[end-1].gap {
			end--
		}
		if end-start == len(entries) {
			return nil
		}
		first, last = min(first, start), max(last, end)
		if end-start > length {
			longest, length = i, end-start
		}
	}
	if length < last-first {
		l.video[0], l.video[longest] = l.video[longest], l.video[0]
	}
	return nil
}

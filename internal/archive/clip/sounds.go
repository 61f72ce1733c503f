package clip

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/url"
	"slices"
)

// soundSet is what a clip needs of an MPD's AdaptationSet.
type soundSet struct {
	Kind     string       `xml:"contentType,attr"`
	Language string       `xml:"lang,attr"`
	Roles    []descriptor `xml:"Role"`
	Tracks   []struct {
		Name string `xml:"id,attr"`
	} `xml:"Representation"`
}

type descriptor struct {
	Value string `xml:"value,attr"`
}

// isLike reports whether two sets have one sound, in whatever coding. The main sound need not name its role.
func (s soundSet) isLike(other soundSet) bool {
	roles := func(s soundSet) []descriptor {
		return slices.DeleteFunc(slices.Clone(s.Roles), func(role descriptor) bool { return role.Value == "main" })
	}
	return s.Language == other.Language && slices.Equal(roles(s), roles(other))
}

// addOtherSounds adds the audio tracks that a viewers' master leaves out, because they start or end within the range. The MPD has them.
func (l *ladder) addOtherSounds(ctx context.Context, from Source, folder *url.URL) error {
	text, err := from.get(ctx, folder.JoinPath("manifest.mpd"))
	if err != nil {
		return err
	}
	return l.readOtherSounds(text)
}

func (l *ladder) readOtherSounds(mpd []byte) error {
	var all struct {
		Sets []soundSet `xml:"Period>AdaptationSet"`
	}
	if err := xml.Unmarshal(mpd, &all); err != nil {
		return fmt.Errorf("the MPD: %w", err)
	}
	sets := slices.DeleteFunc(all.Sets, func(s soundSet) bool { return s.Kind != "audio" || len(s.Tracks) == 0 })
	listed := namesOf(l.audio)
	isListed := func(s soundSet) bool { return slices.Contains(listed, s.Tracks[0].Name) }
	for _, s := range sets {
		if isListed(s) {
			continue
		}
		if l.oneSound && len(l.video) == 0 && slices.ContainsFunc(sets, func(own soundSet) bool { return isListed(own) && own.isLike(s) }) {
			continue // a radio clip has only the best coding of its sound
		}
		if l.oneSound {
			l.audio, l.oneSound = l.audio[:min(1, len(l.audio))], false
		}
		for _, track := range s.Tracks {
			l.audio = appendNew(l.audio, rendition{track.Name, true, s.Language})
		}
	}
	return nil
}

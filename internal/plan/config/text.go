package config

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
)

// The codecs of a text track, by the names of their sample entries.
const (
	WebVTT = "wvtt"
	IMSC   = "stpp"
)

const (
	// Subtitles have no frames. Their grid only cuts a slot into equal steps, so that it starts and
	// ends exactly where the slot does. Cues keep their own times, to a tick.
	textSteps, textTimescale = 30, timeline.PTSRate

	defaultTextBitrate = 8000
	defaultTextWait    = time.Second
)

// TextWait returns how long a slot whose pictures and sound are decided waits for a text track's subtitles.
func (t Track) TextWait() time.Duration { return cmp.Or(t.Wait, defaultTextWait) }

func readWait(v value, kind Kind) time.Duration {
	if v.present() && kind != Text {
		v.failf("is how long pictures wait for subtitles, so only a text track has it")
	}
	return v.duration(0, 10*time.Millisecond, time.Minute)
}

// readText completes a text track, but for the grid, which follows from the channel.
func readText(field func(string) value, t *Track) {
	t.Codec = scalar(field("codec").required(), "", "wvtt (WebVTT) or stpp (IMSC)", func(s string) (string, bool) {
		return s, s == WebVTT || s == IMSC
	})
	field("language").required()
	for _, key := range []string{"rate", "phase", "width", "height"} {
		if field(key).present() {
			field(key).failf("does not apply to a text track")
		}
	}
}

// TextGrid returns the grid of a text track whose slots last so many seconds.
func TextGrid(segment timeline.Ratio) (timeline.Grid, error) {
	steps := int64(textSteps)
	for steps > 1 && segment.Num*textTimescale%(steps*segment.Den) != 0 { // as in a part of 0.5005 s
		steps--
	}
	return timeline.NewGrid(segment, timeline.NewRatio(steps*segment.Den, segment.Num), zero, textTimescale)
}

// checkText refuses the channels in which subtitles could not be shown at the right time.
func checkText(ch *Channel, field func(string) value) {
	for i, t := range ch.Tracks {
		switch {
		case t.Kind != Text:
		case i == ch.Lead():
			field("ladder").failf("needs an audio track, or else a video track first: subtitles follow the other tracks")
		case t.Wait > ch.SegmentDuration()*3/2:
			field("ladder").failf("has track %s wait for %v, but a segment is given up %v after its end", t.Name, t.Wait, ch.SegmentDuration()*3/2)
		case t.Codec == IMSC && ch.External && ch.Offset.Num != 0:
			field("offset").failf("cannot go with the IMSC track %s, whose documents hold their own times; use wvtt", t.Name)
		}
	}
}

// Captions lists the CEA-608 and CEA-708 services inside a ladder's pictures, as in "CC1=en SERVICE1=en".
type Captions string

// Service is one of Captions.
type Service struct {
	ID       string // as HLS names it: CC1 to CC4 in CEA-608, and SERVICE1 to SERVICE63 in CEA-708
	Language string
}

// IsCEA708 tells the services of that standard from the channels of CEA-608.
func (s Service) IsCEA708() bool { return strings.HasPrefix(s.ID, "SERVICE") }

var servicePattern = regexp.MustCompile(`^(CC[1-4]|SERVICE([1-9]|[1-5][0-9]|6[0-3]))$`)

// Services returns the services in the order that the file gives them.
func (c Captions) Services() (services []Service) {
	for entry := range strings.FieldsFuncSeq(string(c), func(r rune) bool { return strings.ContainsRune(" ,;", r) }) {
		id, language, _ := strings.Cut(entry, "=")
		services = append(services, Service{id, language})
	}
	return services
}

func readCaptions(v value) Captions {
	return scalar(v, "", "services with their languages, such as CC1=en CC3=es SERVICE1=en", func(s string) (Captions, bool) {
		var ids, entries []string
		for _, service := range Captions(s).Services() {
			if !servicePattern.MatchString(service.ID) || !languagePattern.MatchString(service.Language) || slices.Contains(ids, service.ID) {
				return "", false
			}
			ids, entries = append(ids, service.ID), append(entries, fmt.Sprintf("%s=%s", service.ID, service.Language))
		}
		return Captions(strings.Join(entries, " ")), len(entries) > 0
	})
}

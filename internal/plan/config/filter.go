package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

const maxFilterBytes = 1024

// Filter chooses the tracks that an output offers, as in "video_height:0-720;audio_language:en,es". A track must pass every
// clause about its kind, and passes one by matching any of its values. The zero Filter passes all.
type Filter struct {
	text    string
	clauses []clause
}

type clause struct {
	key       string
	ranges    [][2]float64 // both ends included
	languages []language.Tag
}

// filterKeys gives the kind of track that each key is about, and what it measures. One that measures nothing takes languages.
var filterKeys = map[string]struct {
	kind    Kind
	measure func(*Track) float64
}{
	"video_height":      {Video, func(t *Track) float64 { return float64(t.Height) }},
	"video_bitrate":     {Video, bitrateOf},
	"video_framerate":   {Video, func(t *Track) float64 { return float64(1000*t.Grid.Rate.Num/t.Grid.Rate.Den) / 1000 }}, // as in 29.97 and 23.976
	"audio_bitrate":     {Audio, bitrateOf},
	"audio_language":    {kind: Audio},
	"subtitle_language": {kind: Text},
}

func bitrateOf(t *Track) float64 { return float64(t.Bitrate) }

// ParseFilter reads a filter. Case is ignored.
func ParseFilter(text string) (Filter, error) {
	if len(text) > maxFilterBytes {
		return Filter{}, fmt.Errorf("is longer than %d characters", maxFilterBytes)
	}
	f := Filter{text: text}
	for written := range strings.SplitSeq(strings.ToLower(text), ";") {
		if strings.TrimSpace(written) == "" {
			continue
		}
		c, err := parseClause(written)
		if err != nil {
			return Filter{}, err
		}
		f.clauses = append(f.clauses, c)
	}
	return f, nil
}

func parseClause(text string) (clause, error) {
	key, values, _ := strings.Cut(text, ":")
	c := clause{key: strings.TrimSpace(key)}
	meaning, known := filterKeys[c.key]
	if !known {
		return c, fmt.Errorf("%.40q is not one of %s", c.key, strings.Join(slices.Sorted(maps.Keys(filterKeys)), ", "))
	}
	for value := range strings.SplitSeq(values, ",") {
		value = strings.TrimSpace(value)
		if meaning.measure == nil {
			tag, err := language.Parse(value)
			if err != nil {
				return c, fmt.Errorf("%s: %.40q is not a language, such as en or pt-BR", c.key, value)
			}
			c.languages = append(c.languages, tag)
			continue
		}
		bounds, ok := parseRange(value)
		if !ok {
			return c, fmt.Errorf("%s: %.40q is not a number, or a range such as 0-720", c.key, value)
		}
		c.ranges = append(c.ranges, bounds)
	}
	return c, nil
}

func parseRange(text string) (_ [2]float64, ok bool) {
	lowText, highText, isRange := strings.Cut(text, "-")
	if !isRange {
		highText = lowText
	}
	low, lowErr := strconv.ParseFloat(lowText, 64)
	high, highErr := strconv.ParseFloat(highText, 64)
	return [2]float64{low, high}, lowErr == nil && highErr == nil && low <= high
}

// String returns the filter as it was written.
func (f Filter) String() string { return f.text }

// Excluded returns the tracks of a channel that the filter leaves out in every slot, by what the plan says of them.
func (f Filter) Excluded(ch *Channel) (excluded outcome.TrackSet) {
	for i, t := range ch.Tracks {
		known := f.byPlan(ch, i)
		passesAfter := func(change Change) bool { return change.Bitrates[i] > 0 && known.Passes(t, change.Bitrates[i], "") }
		if !known.Passes(t, t.Bitrate, "") && !slices.ContainsFunc(ch.Changes, passesAfter) {
			excluded |= 1 << i
		}
	}
	return excluded
}

// HasEnded reports whether, by slot n, a change of bitrate has taken a track that the filter passed out of it.
func (f Filter) HasEnded(ch *Channel, track int, n timeline.Slot) bool {
	known := f.byPlan(ch, track)
	passesAt := func(n timeline.Slot) bool { return known.Passes(ch.Tracks[track], ch.BitrateAt(track, n), "") }
	return slices.ContainsFunc(ch.Changes[:ch.changesBy(n)], func(change Change) bool { return passesAt(change.From-1) && !passesAt(change.From) })
}

// byPlan returns the clauses by which the plan alone can judge a track.
func (f Filter) byPlan(ch *Channel, track int) Filter {
	if ch.LeavesLanguageToEncoders(track) {
		f.clauses = slices.DeleteFunc(slices.Clone(f.clauses), clause.takesLanguages)
	}
	return f
}

// Varies reports whether the filter may pass a track of a channel in some slots and not in others.
func (f Filter) Varies(ch *Channel, track int) bool {
	return slices.ContainsFunc(f.clauses, func(c clause) bool {
		mayVary := strings.HasSuffix(c.key, "_bitrate") || c.takesLanguages() && ch.LeavesLanguageToEncoders(track)
		return mayVary && filterKeys[c.key].kind == ch.Tracks[track].Kind
	})
}

// Passes reports whether the filter passes a track where it has that bitrate, and its init segment that language.
func (f Filter) Passes(t Track, bitrate int64, initLanguage string) bool {
	t.Bitrate, t.Language = bitrate, cmp.Or(t.Language, initLanguage)
	return !slices.ContainsFunc(f.clauses, func(c clause) bool { return !c.passes(&t) })
}

// LeavesLanguageToEncoders reports whether only a track's init segments can tell its language.
func (ch *Channel) LeavesLanguageToEncoders(track int) bool {
	return ch.External && ch.Tracks[track].Kind == Audio && ch.Tracks[track].Language == ""
}

func (c clause) takesLanguages() bool { return c.languages != nil }

func (c clause) passes(t *Track) bool {
	meaning := filterKeys[c.key]
	if t.Kind != meaning.kind {
		return true
	}
	if meaning.measure != nil {
		x := meaning.measure(t)
		return slices.ContainsFunc(c.ranges, func(r [2]float64) bool { return r[0] <= x && x <= r[1] })
	}
	own := language.Make(t.Language).String() + "-" // so "en" matches "en-GB", and "und" a track that names none
	return slices.ContainsFunc(c.languages, func(wanted language.Tag) bool { return strings.HasPrefix(own, wanted.String()+"-") })
}

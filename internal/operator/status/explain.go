package status

import (
	"fmt"
	"slices"
	"strings"
)

// explain says what became of a slot and why, once for each group of tracks with the same story.
func (h History) explain(slot Slot) []string {
	var stories []string
	tracks := map[string][]string{}
	for i, track := range slot.Tracks {
		story := h.story(track) + h.verdict(track)
		if !slices.Contains(stories, story) {
			stories = append(stories, story)
		}
		tracks[story] = append(tracks[story], h.Tracks[i])
	}
	if len(stories) == 1 {
		return []string{"Every track: " + stories[0]}
	}
	for i, story := range stories {
		stories[i] = list(tracks[story]) + ": " + story
	}
	return stories
}

func (h History) story(t Track) string {
	switch t.Outcome {
	case "media":
		makers := h.sitesWhere(t, func(c Copy) bool { return c.Chosen })
		if len(makers) == 0 {
			return "published from a site that cannot confirm it now" + h.others(t, "complete but other bytes")
		}
		return "published as encoded at " + list(makers) + h.others(t, "complete but other bytes")
	case "gap":
		return "a gap, because no site delivered a complete copy in time" + h.others(t, "complete but too late")
	case notCarried:
		return "not in the channel's ladder in this slot."
	case noSubtitles:
		return "no subtitles came, so viewers get an empty segment."
	case "open":
		return "not decided yet" + h.others(t, "complete")
	case "archived":
		return "left to the archives; the stores no longer know what each site delivered."
	}
	return "no site answers for this slot."
}

// others ends a sentence with what the sites delivered whose copy was not chosen.
func (h History) others(t Track, complete string) string {
	var parts []string
	for _, kind := range [][2]string{
		{Complete, complete},
		{Short, "frames missing"},
		{Absent, "nothing from the encoder"},
		{Refused, "uploads refused"},
		{Distrusted, "pictures distrusted"},
		{Unknown, "no word from the store"},
	} {
		if sites := h.sitesWhere(t, func(c Copy) bool { return !c.Chosen && c.Own == kind[0] }); len(sites) > 0 {
			parts = append(parts, fmt.Sprintf("%s at %s", kind[1], list(sites)))
		}
	}
	if len(parts) == 0 {
		return "."
	}
	return " (" + strings.Join(parts, "; ") + ")."
}

func (h History) sitesWhere(t Track, keep func(Copy) bool) []string {
	var sites []string
	for i, c := range t.Copies {
		if keep(c) {
			sites = append(sites, h.Sites[i])
		}
	}
	return sites
}

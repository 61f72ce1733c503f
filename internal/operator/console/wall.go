package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/operator/status"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

const (
	pageTiles    = 500
	reasonsShown = 3
	namesShown   = 3 // for each reason

	thumbnailEvery = 3 // segments
)

var (
	troubles   = []status.State{status.Down, status.Halted, status.Paused, status.Late, status.OffAir, status.Gap, status.Degraded}
	worstFirst = append(slices.Clip(troubles), status.Starting, status.OK, booked, status.Ended)
)

// booked is the state of a channel whose start is still to come.
const booked status.State = "booked"

// tile is one channel on the wall.
type tile struct {
	Name string `json:"name"`
	status.Health
	LagMS int64     `json:"lag_ms"`
	Marks []string  `json:"marks,omitempty"`
	At    time.Time `json:"at,omitzero"` // when the incident that was searched for began here

	Thumbnail string `json:"thumbnail,omitempty"` // a recent one's path in the channel's folder
}

// wall is one page of the tiles that match a search.
type wall struct {
	Counts  []count `json:"counts"` // of all channels, by state and then by mark
	Tiles   []tile  `json:"tiles"`
	Matches int     `json:"matches"`
	Page    int     `json:"page"` // from 0
	Pages   int     `json:"pages"`

	Reasons     []*reason `json:"reasons"` // the worst among the matches
	MoreReasons int       `json:"more_reasons,omitempty"`
}

type count struct {
	Word     string `json:"word"`
	Channels int    `json:"channels"`
}

// reason is a trouble that some channels share.
type reason struct {
	status.Health
	Names    []string `json:"names"`
	Channels int      `json:"channels"`
}

var allMarks = []string{"slate", "blackout", "break", "backup", "pinned"}

// marksOf says in what ways a channel is not showing its usual programme, as some of allMarks.
func marksOf(ch status.Channel) (marks []string) {
	isPinned := ch.Feeds != nil && ch.Feeds.Pinned != "" && ch.State != status.Ended
	for i, has := range []bool{ch.Content.Slate, len(ch.Content.Blackout) > 0, ch.Content.Break, ch.Content.Input == "backup", isPinned} {
		if has {
			marks = append(marks, allMarks[i])
		}
	}
	return marks
}

// healthOf tells a booking from a channel that is due, so that next week's matches do not come before today's.
func healthOf(ch status.Channel, planned *config.Channel) status.Health {
	if ch.State == status.Starting && ch.Live < planned.First {
		ch.State = booked
	}
	return ch.Health
}

// thumbnailOf names one that the output live has. It moves on only every few segments, since a packager must decode each.
func thumbnailOf(ch status.Channel, planned *config.Channel, live config.Output) string {
	if !planned.Thumbnails || ch.Edge == nil {
		return ""
	}
	var smallest *config.Track
	excluded := live.Filter.Excluded(planned)
	for i := range planned.Tracks {
		t := &planned.Tracks[i]
		if t.Kind == config.Video && planned.Carries(i, *ch.Edge) && !excluded.Has(i) && (smallest == nil || t.Height < smallest.Height) {
			smallest = t
		}
	}
	if smallest == nil {
		return ""
	}
	n := planned.SegmentOf(*ch.Edge+1) - 1 - live.DelayIn(planned)
	return fmt.Sprint(smallest.Name, "/", manifest.ThumbnailFolder, max(n-n%thumbnailEvery, planned.SegmentOf(planned.First)), manifest.ThumbnailSuffix)
}

// tilesOf sorts by state alone, so that a tile does not move when a break starts.
func tilesOf(report status.Report, plan *config.Cluster) []tile {
	tiles := make([]tile, len(report.Channels))
	live, _ := plan.Output(config.LiveOutput)
	for i, ch := range report.Channels {
		tiles[i] = tile{Name: ch.Name, Health: healthOf(ch, plan.Channels[i]), LagMS: ch.LagMS, Marks: marksOf(ch), Thumbnail: thumbnailOf(ch, plan.Channels[i], live)}
	}
	slices.SortStableFunc(tiles, func(a, b tile) int {
		return cmp.Compare(slices.Index(worstFirst, a.State), slices.Index(worstFirst, b.State))
	})
	return tiles
}

// wallOf returns a page of the matches, or the nearest that there is.
func wallOf(all, matches []tile, page int) wall {
	w := wall{Counts: countsOf(all), Matches: len(matches), Pages: max(1, (len(matches)+pageTiles-1)/pageTiles)}
	w.Page = min(max(page, 0), w.Pages-1)
	w.Tiles = matches[w.Page*pageTiles : min(len(matches), (w.Page+1)*pageTiles)]
	reasons := reasonsOf(matches)
	w.Reasons = reasons[:min(len(reasons), reasonsShown)]
	w.MoreReasons = len(reasons) - len(w.Reasons)
	return w
}

// matching takes parts of names, states and marks, with commas between, and returns the tiles that have any.
func matching(all []tile, find string) []tile {
	const maxTerms = 64
	var terms []string
	for term := range strings.SplitSeq(strings.ToLower(find), ",") {
		term = strings.Join(strings.Fields(term), "-") // as in "off air"
		if term != "" && len(terms) < maxTerms {
			terms = append(terms, term)
		}
	}
	if len(terms) == 0 {
		return all
	}
	matches := []tile{}
	for _, t := range all {
		name := strings.ToLower(t.Name)
		fits := func(term string) bool {
			return strings.Contains(name, term) || term == string(t.State) || slices.Contains(t.Marks, term)
		}
		if slices.ContainsFunc(terms, fits) {
			matches = append(matches, t)
		}
	}
	return matches
}

func countsOf(all []tile) []count {
	channels := map[string]int{}
	for _, t := range all {
		channels[string(t.State)]++
		for _, mark := range t.Marks {
			channels[mark]++
		}
	}
	counts := []count{}
	for _, state := range worstFirst {
		counts = append(counts, count{string(state), channels[string(state)]})
	}
	for _, mark := range allMarks {
		counts = append(counts, count{mark, channels[mark]})
	}
	return slices.DeleteFunc(counts, func(c count) bool { return c.Channels == 0 })
}

func reasonsOf(sorted []tile) []*reason {
	all, known := []*reason{}, map[status.Health]*reason{}
	for _, t := range sorted {
		if !slices.Contains(troubles, t.State) {
			break
		}
		r := known[t.Health]
		if r == nil {
			r = &reason{Health: t.Health}
			all, known[t.Health] = append(all, r), r
		}
		r.Channels++
		if len(r.Names) < namesShown {
			r.Names = append(r.Names, t.Name)
		}
	}
	return all
}

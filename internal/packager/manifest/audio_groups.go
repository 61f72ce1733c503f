package manifest

import (
	"cmp"
	"slices"
)

// The members of an HLS group are a viewer's choices, so two bitrates of one sound cannot share one. Each coding has a group for each
// bitrate. That has every sound, and goes with its share of the pictures, so that the smallest variant has the cheapest sound.

// audioGroup is one of those. A player that lacks its codec drops only its variants.
type audioGroup struct {
	tracks []int
	video  []int
}

// sound is what a viewer chooses among. Tracks that have the same differ only in coding or bitrate.
type sound struct {
	content
	number uint8
}

func (m *master) sound(track int) sound {
	return sound{m.content(track), m.record(m.Rows[len(m.Rows)-1]).Sound(track)}
}

func (m *master) byFallingBitrate(tracks []int) []int {
	return slices.SortedStableFunc(slices.Values(tracks), func(a, b int) int { return cmp.Compare(m.Channel.Tracks[b].Bitrate, m.Channel.Tracks[a].Bitrate) })
}

// audioGroups returns the groups of some tracks of one coding.
func (m *master) audioGroups(tracks []int) (groups []audioGroup) {
	ladders, steps := groupBy(tracks, m.sound), 1
	for i, ladder := range ladders {
		// Tracks of equal bitrate must be different sounds, which an outside encoder has not told apart.
		if len(groupBy(ladder, func(track int) int64 { return m.Channel.Tracks[track].Bitrate })) < len(ladder) || !m.isRecorded() {
			return []audioGroup{{tracks, m.video}}
		}
		ladders[i], steps = m.byFallingBitrate(ladder), max(steps, len(ladder))
	}
	video := m.byFallingBitrate(m.video)
	for step := range steps {
		var g audioGroup
		for _, ladder := range ladders {
			g.tracks = append(g.tracks, ladder[min(step, len(ladder)-1)])
		}
		from, to := step*len(video)/steps, (step+1)*len(video)/steps
		share := video[from:min(max(to, from+1), len(video))]
		g.video = slices.DeleteFunc(slices.Clone(m.video), func(track int) bool { return !slices.Contains(share, track) })
		groups = append(groups, g)
	}
	return groups
}

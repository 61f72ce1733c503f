package config

import "lockstep/internal/media/timeline"

// FinestGrid returns the grid of the video track with the most frames.
func (ch *Channel) FinestGrid() (finest timeline.Grid) {
	for _, t := range ch.Tracks {
		rate := t.Grid.Rate
		if t.Kind == Video && rate.Num*finest.Rate.Den >= finest.Rate.Num*rate.Den {
			finest = t.Grid
		}
	}
	return finest
}

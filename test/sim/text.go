package sim

import (
	"slices"

	"lockstep/internal/plan/config"
)

// TextSeeds is the first seed whose channels have subtitles. They have parts too from TextPartSeeds on.
const TextSeeds, TextPartSeeds = 2 * PartSeeds, 3 * PartSeeds

// addSubtitles gives each channel a text track, whose frames a site may lose with the sound, or alone.
func (w *world) addSubtitles(c *config.Cluster) {
	if w.seed < TextSeeds {
		return
	}
	w.mark("subtitles")
	for _, ch := range c.Channels {
		ch.Tracks = slices.Insert(ch.Tracks, ch.OpeningTracks(), config.Track{
			Name: "text", Kind: config.Text, Codec: pick(w.dice, config.WebVTT, config.IMSC), Grid: must(config.TextGrid(ch.Segment)), Bitrate: 800,
			Description: config.Description{Language: "en"},
		})
	}
}

// drops reports whether a site's input has lost one of a channel's streams. Pictures are the first.
func (in *input) drops(ch *channel, stream uint8) bool {
	return in.dropped[min(stream, 1)] > 0 || in.dropsText > 0 && ch.streams[stream].Kind == config.Text
}

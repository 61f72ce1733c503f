// Package manifest renders a channel's decided slots as HLS playlists and a DASH MPD.
//
// Every function is pure. The bytes depend on the configuration and on the outcomes, and on
// nothing else: no clock, no site and no holder. So every region renders the same manifest.
package manifest

import (
	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// Form is the kind of presentation that a viewer asked for.
type Form uint8

// The forms of presentation.
const (
	Live      Form = iota // a window that slides
	Event                 // append-only from a fixed start
	Recording             // a finished range
)

// Listing is all that a manifest is made from.
type Listing struct {
	Channel *config.Channel
	Inits   [][]byte      // decided init segments, in ladder order
	Rows    []outcome.Row // consecutive and not empty; Master reads only a live window's
	Form    Form

	// Run is the last slot up to Rows[0].From that follows a gap on any track, was made during a
	// pause, or is the channel's first. Only the live MPD reads it.
	Run timeline.Slot

	Query   string   // "start=…&end=…", URL-encoded, passed on to the URLs of other manifests
	Backups []string // every region's base URL, in the cluster file's order; see BackupsOf
	Ended   bool     // the last row is the channel's last slot
}

// BackupsOf returns the base URLs of the regions that have one.
func BackupsOf(c *config.Cluster) []string {
	var urls []string
	for _, region := range c.Regions {
		if region.URL != "" {
			urls = append(urls, region.URL)
		}
	}
	return urls
}

func (l *Listing) from() timeline.Slot { return l.Rows[0].From }
func (l *Listing) to() timeline.Slot   { return l.Rows[len(l.Rows)-1].To }

// finished reports whether the manifest will never change again.
func (l *Listing) finished() bool { return l.Ended || l.Form == Recording }

// describe returns what a track's init segment says. Stores decide only init segments that parse;
// for any other, manifests leave the codec out and players find it themselves.
func (l *Listing) describe(track int) cmaf.Init {
	init, _ := cmaf.ParseInit(l.Inits[track])
	return init
}

// tracksOf returns the ladder positions of the tracks of one kind.
func tracksOf(ch *config.Channel, kind config.Kind) []int {
	tracks := make([]int, 0, len(ch.Tracks))
	for i := range ch.Tracks {
		if ch.Tracks[i].Kind == kind {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

// peakBitrate allows for segments that are larger than a track's average.
func peakBitrate(average int64) int64 { return average + (average+4)/5 }

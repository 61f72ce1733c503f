// Package manifest renders a channel's decided slots as HLS playlists and a DASH MPD.
//
// Every function is pure. The bytes depend on the configuration and on the outcomes, and on
// nothing else: no clock, no site and no holder. So every region renders the same manifest.
package manifest

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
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
	Inits   outcome.Inits // all that Rows name; others tell what a track with only gaps is like
	Firsts  outcome.Inits // each track's first, under the zero digest, as far as they are known
	Rows    []outcome.Row // consecutive and not empty; folded (see AppendFolded) unless the form is Live
	Before  *outcome.Cues // those of the segment before Rows, which a playlist's first tags follow from; nil if they go by their own
	Form    Form
	Parts   *Parts // of a live window, if Rows are parts joined

	// PeriodStart is the last slot up to Rows[0].From that follows a gap on any track, changes an init
	// segment or the ladder, was made during a pause, or is the channel's first. Only the live MPD reads it.
	PeriodStart timeline.Slot

	Output   string // whose manifest it is; "" stands for config.LiveOutput
	Filter   config.Filter
	Excluded outcome.TrackSet // by the filter, in every slot
	Delay    time.Duration    // by which it is behind live, in whole segments

	// PeriodEvery is set if the form is Live, but the slots are the output's own, and Rows are folded. Each multiple of it starts a Period.
	PeriodEvery timeline.Slot
	Takedowns   config.Takedowns // that such a window leaves out; see takedowns.go

	config.Delivery // with CDNs, Backups is not listed
	config.Breaks

	// These are for an output that splits.
	Earlier    []outcome.Row // are read and not listed: LookBack slots, or for an MPD all from where its first Period may start
	Stored     *Parts        // for a playlist of a channel with parts: those of Earlier and Rows, and any that Parts has after them; folded
	BreakEvery timeline.Slot // if set, a break has a new Period after so many segments, since retention may take the start of a longer one
	Bookmarked bool          // the MPD has the cluster's window, and starts a Period wherever that does too

	LicenceBase    string        // the base URL at which an MPD's players ask for Clear Key licences
	LicenceIsGuess bool          // no region has a URL, so that is a packager's own address, which viewers may not reach
	Wrapping       *wrapping.Key // if set, an MPD holds those licences itself, since viewers may not reach LicenceBase
	Licensed       bool          // HLS has players get Clear Key keys in a licence, as hls.js needs, and not each from a URL
	iFrames        bool          // the playlist is read from IFrameFolder

	Query   string   // "start=…&end=…", URL-encoded, passed on to the URLs of other manifests
	Backups []string // every region's base URL, in the cluster file's order; see BackupsOf
	Ended   bool     // the last row is the channel's last slot
	Final   bool     // it was asked for under FinalPrefix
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

// target returns the playlists' target duration. 9b6c3242 doubled the rounded one on an output that splits, which may be too short.
func (l *Listing) target() int64 {
	if l.Split && !l.record(l.Rows[len(l.Rows)-1]).Accounted() {
		return 2 * l.Channel.TargetDuration()
	}
	return l.TargetDuration(l.Channel)
}

// finished reports whether the manifest will never change again.
func (l *Listing) finished() bool { return l.Ended || l.Form == Recording }

// Lists reports whether the output offers the track, and any listed slot has it.
func (l *Listing) Lists(track int) bool {
	return !l.Excluded.Has(track) && slices.ContainsFunc(l.Rows, func(row outcome.Row) bool { return !row.Tracks[track].IsAbsent() && !l.filtersOut(track, row) })
}

// HasPlaylist reports whether the track has a media playlist.
func (l *Listing) HasPlaylist(track int) bool { return l.Lists(track) || l.outlasts(track) }

// outlasts reports whether a live window lies wholly after the end of a track that the output may have had, in the ladder or by its filter.
// Its playlist goes on as gaps, since players keep their master playlist: they stop at EXT-X-ENDLIST, and may stall at a 404.
func (l *Listing) outlasts(track int) bool {
	_, end := l.Channel.Span(track)
	ended := end <= l.from() || l.Filter.HasEnded(l.Channel, track, l.from())
	return l.Form == Live && ended && !l.Lists(track) && !l.Excluded.Has(track) && l.corrected()
}

// tracksOf returns the ladder positions of the listed tracks of one kind.
func (l *Listing) tracksOf(kind config.Kind) []int {
	tracks := make([]int, 0, len(l.Channel.Tracks))
	for i := range l.Channel.Tracks {
		if l.Channel.Tracks[i].Kind == kind && l.Lists(i) {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

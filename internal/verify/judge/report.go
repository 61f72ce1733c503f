package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const outagesShown, windowsShown = 20, 12

// Report is the verdict on a record. Moments in it are seconds after Start.
type Report struct {
	Version        int          `json:"version"`
	Start          time.Time    `json:"start"`
	Seconds        float64      `json:"seconds"`
	Channels       int          `json:"channels"`
	Sampling       Sampling     `json:"sampling"`
	SourceKnown    bool         `json:"source_known"`
	BadSlots       int          `json:"bad_slots"` // a slot of one track counts once, however many ways it is bad
	ByKind         map[Kind]int `json:"by_kind"`
	Unserved       int          `json:"unserved"` // of the late and unfetchable, every case that is more than live being held up for a while
	Examples       []Violation  `json:"examples"`
	Unfed          []string     `json:"unfed,omitempty"`    // channels that listed only gaps, and rightly
	Unlisted       []string     `json:"unlisted,omitempty"` // channels that listed no slot, and owed none
	Lag            Lags         `json:"lag"`
	WorstPlaylist  Worst        `json:"worst_playlist"`
	LongestWait    Worst        `json:"longest_wait"`    // between two updates of a playlist, while promise 5 applied
	PausedSeconds  float64      `json:"paused_seconds"`  // with fewer than two healthy sites, on the channel worst hit
	PublishedBytes int64        `json:"published_bytes"` // by all channels during the watch, estimated from the segments read
	Seen           Seen         `json:"seen"`
	Faults         Faults       `json:"faults"`
	Windows        []WindowLag  `json:"windows"`
	Series         []Point      `json:"series"`
	Machines       []Machine    `json:"machines,omitempty"`
}

// Violation is one bad slot.
type Violation struct {
	Kind     Kind    `json:"kind"`
	Playlist string  `json:"playlist"`
	Slot     int64   `json:"slot"`
	At       float64 `json:"at_s"` // the slot's end
	Detail   string  `json:"detail"`
}

// Lags holds one sample for each slot, playlist and region.
type Lags struct {
	Media       Spread `json:"media"`
	Gaps        Spread `json:"gaps"`
	WindowMedia Spread `json:"fault_window_media"`
	WindowGaps  Spread `json:"fault_window_gaps"`
	SteadyMedia Spread `json:"steady_media"` // outside the fault windows
	Excused     Spread `json:"excused"`      // promise 5 did not apply, so they are in none of the above
}

// Spread describes a set of lags, in milliseconds.
type Spread struct {
	Count  int     `json:"count"`
	Median float64 `json:"median_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
	Worst  float64 `json:"worst_ms"`
}

// Worst says where the longest of some time was seen.
type Worst struct {
	Millis   float64 `json:"ms"`
	Playlist string  `json:"playlist"`
	Origin   string  `json:"origin"`
	Slot     int64   `json:"slot"`
	At       float64 `json:"at_s"`
}

// Point is the lag of the slots that ended in one second, excused ones included.
type Point struct {
	At    float64 `json:"at_s"`
	Media Spread  `json:"media"`
	Gaps  Spread  `json:"gaps"`
}

// WindowLag is the lag in one fault window, while promise 5 applied.
type WindowLag struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Point
}

// Seen counts the evidence.
type Seen struct {
	Playlists    int `json:"playlists"` // followed, counting each region
	Manifests    int `json:"manifests"`
	Refused      int `json:"refused"`     // requests that failed without breaking a promise by that alone
	Slots        int `json:"slots"`       // distinct slots of a track
	BlackedOut   int `json:"blacked_out"` // slots that have a blackout's slate, and so are no gaps
	Gaps         int `json:"gaps"`
	SourceGaps   int `json:"source_gaps"`  // of those, the ones excused only by frames that were late or never made
	OpeningGaps  int `json:"opening_gaps"` // not among them: those of slots that started before a drill's source and encoders ran
	Black        int `json:"black"`        // segments that were read, and had black input in them
	Bodies       int `json:"bodies"`
	Segments     int `json:"segments"`      // distinct segments among the bodies
	Saved        int `json:"saved"`         // times that two sites showed the listed bytes
	SavedUnknown int `json:"saved_unknown"` // times that a site that may have held them could not show them
}

func newReport(r *Record) *Report {
	report := &Report{
		Version: 1, Start: time.Unix(0, r.Start).UTC(), Seconds: millis(time.Duration(r.End-r.Start)) / 1e3,
		Sampling: r.Sampling, SourceKnown: true, Faults: r.Faults, Machines: r.Machines,
		ByKind: map[Kind]int{}, Examples: []Violation{},
	}
	for _, kind := range Kinds {
		report.ByKind[kind] = 0
	}
	return report
}

func (r *Report) add(v Violation) {
	if r.ByKind[v.Kind]++; r.ByKind[v.Kind] <= examplesOfKind {
		r.Examples = append(r.Examples, v)
	}
}

// Clean reports whether every promise was kept.
func (r *Report) Clean() bool { return len(r.Examples) == 0 }

func (r *Report) String() string {
	var b strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	writeMachines(&b, r.Machines)
	s, seen := r.Sampling, r.Seen
	line("Watched %d playlists of %d channels for %.0f s: %d slots, %d of them gaps.", seen.Playlists, r.Channels, r.Seconds, seen.Slots, seen.Gaps)
	line("Sampled %.3g%% of playlists, %.3g%% of their bodies, hops on %.3g%% of slots; read %.3g%% again at the end.",
		100*s.Playlists, 100*s.Bodies, 100*s.Hops, 100*s.Reread)
	line("Read %d manifests (%.0f a second) and %d bodies; %d requests were refused. Found at two sites %d times, could not tell %d times.",
		seen.Manifests, float64(seen.Manifests)/r.Seconds, seen.Bodies, seen.Refused, seen.Saved, seen.SavedUnknown)
	if seen.BlackedOut > 0 {
		line("%d slots have a blackout's slate.", seen.BlackedOut)
	}
	if seen.OpeningGaps > 0 {
		line("%d more are gaps because the channels started before the source and the encoders ran.", seen.OpeningGaps)
	}
	if seen.SourceGaps > 0 {
		line("%d gaps are put down to frames that were late or never made. Unless a fault did that, the source could not keep up.", seen.SourceGaps)
	}
	if !r.SourceKnown {
		line("The source gave no record, so a gap counts as avoidable only if a store shows a copy.")
	}
	if !r.Faults.Complete {
		for _, o := range r.Faults.Outages[:min(len(r.Faults.Outages), outagesShown)] {
			line("Out of order from %.1f to %.1f s: %s %s %s", o.From.Sub(r.Start).Seconds(), o.To.Sub(r.Start).Seconds(), o.Part, o.Place, o.Peer)
		}
	}
	if r.PausedSeconds > 0 {
		line("Fewer than two sites were healthy for %.1f s.", r.PausedSeconds)
	}
	line("\n%-22s %9s %9s %9s %9s %9s", "Lag, ms", "count", "median", "p99", "p99.9", "worst")
	for _, row := range []struct {
		name string
		Spread
	}{
		{"media", r.Lag.Media}, {"gaps", r.Lag.Gaps}, {"media, fault window", r.Lag.WindowMedia},
		{"gaps, fault window", r.Lag.WindowGaps}, {"promise 5 not owed", r.Lag.Excused},
	} {
		if row.Count > 0 {
			line("%-22s %9d %9.0f %9.0f %9.0f %9.0f", row.name, row.Count, row.Median, row.P99, row.P999, row.Worst)
		}
	}
	for _, w := range r.worstWindows() {
		m := w.Media
		line("%-22s %9d %9.0f %9.0f %9.0f %9.0f  %.70s", fmt.Sprintf("  media from %.0f s", w.At), m.Count, m.Median, m.P99, m.P999, m.Worst, w.Name)
	}
	line("Worst playlist: %v\nLongest wait between updates: %v\n", r.WorstPlaylist, r.LongestWait)
	if len(r.Unfed) > 0 {
		line("Not fed: %s. Every slot was a gap, and no site showed a copy. That breaks no promise; look at the encoders and their input.", someOf(r.Unfed))
	}
	if len(r.Unlisted) > 0 {
		line("Not judged: %s. No slot was listed and none was owed: not on air, or too few nodes were running.", someOf(r.Unlisted))
	}
	line("Bad slots: %d", r.BadSlots)
	for _, kind := range Kinds {
		if r.ByKind[kind] > 0 {
			line("  %s: %d", kind, r.ByKind[kind])
		}
		for _, v := range r.Examples {
			switch {
			case v.Kind != kind:
			case kind == RefusedBooking:
				line("    %s: %s", v.Playlist, strings.ReplaceAll(v.Detail, "\n", " "))
			default:
				line("    %s slot %d (ended at %.1f s): %s", v.Playlist, v.Slot, v.At, v.Detail)
			}
		}
	}
	return b.String()
}

// worstWindows returns, in order of time, as many as a reader can take in.
func (r *Report) worstWindows() []WindowLag {
	windows := slices.DeleteFunc(slices.Clone(r.Windows), func(w WindowLag) bool { return w.Media.Count == 0 })
	slices.SortStableFunc(windows, func(a, b WindowLag) int { return cmp.Compare(b.Media.Worst, a.Media.Worst) })
	windows = windows[:min(len(windows), windowsShown)]
	slices.SortFunc(windows, func(a, b WindowLag) int { return cmp.Compare(a.At, b.At) })
	return windows
}

func (w Worst) String() string {
	if w.Playlist == "" {
		return "none"
	}
	return fmt.Sprintf("%.0f ms, %s at %s, slot %d, %.1f s in", w.Millis, w.Playlist, w.Origin, w.Slot, w.At)
}

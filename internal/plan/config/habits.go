package config

import (
	"slices"
	"time"
)

// Habits makes a synthetic encoder as unhelpful as real ones are. They are for tests and drills.
type Habits struct {
	Whole             bool          `yaml:"whole"`         // each segment goes in one piece, after its end
	Chunk             time.Duration `yaml:"chunk"`         // the length of its CMAF chunks; 0 for the usual
	VideoLag          time.Duration `yaml:"video_lag"`     // video goes so much later than audio
	NoResends         bool          `yaml:"no_resends"`    // a finished segment gets one try
	NoProgressReports bool          `yaml:"no_statements"` // the store is told neither the time nor what is owed
	Measures          bool          `yaml:"measures"`      // it states evidence of its pictures, as an encoder of a real feed does
	Restarts          Restarts      `yaml:"restarts"`
}

// Restarts is what changes in an encoder's init segments each time that it starts.
type Restarts string

// The ways to restart.
const (
	SameInits  Restarts = ""
	NewDates   Restarts = "dates"
	NewMeaning Restarts = "meaning" // its video does not decode under the old init segment
)

func readHabits(v value) Habits {
	field := v.fields("whole", "chunk", "video_lag", "no_resends", "no_statements", "measures", "restarts")
	h := Habits{
		Whole: field("whole").flag(), Chunk: field("chunk").duration(0, 0, time.Minute), VideoLag: field("video_lag").duration(0, 0, time.Minute),
		NoResends: field("no_resends").flag(), NoProgressReports: field("no_statements").flag(), Restarts: Restarts(field("restarts").text()),
		Measures: field("measures").flag(),
	}
	if !slices.Contains([]Restarts{SameInits, NewDates, NewMeaning}, h.Restarts) {
		field("restarts").failf("expected %s or %s", NewDates, NewMeaning)
	}
	return h
}

func (h Habits) line() mapping {
	return line().set("whole", h.Whole).set("chunk", h.Chunk).set("video_lag", h.VideoLag).set("no_resends", h.NoResends).
		set("no_statements", h.NoProgressReports).set("measures", h.Measures).set("restarts", string(h.Restarts))
}

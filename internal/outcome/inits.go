package outcome

import (
	"iter"
	"maps"
	"strings"
)

// InitName names one of a channel's init segments. In an outcome of format version 1 the Digest is
// zero, and stands for the one init segment that the track had then.
type InitName struct {
	Track  int
	Digest Digest
}

// Inits is some of a channel's init segments, and of its presentation records under the lead track. It is shared between goroutines, so it is never
// changed: With makes another.
type Inits map[InitName][]byte

// Of returns the init segment that a track's outcome names, or nil if it is not here.
func (in Inits) Of(track int, v Value) []byte { return in[InitName{track, v.Init}] }

// With returns in and one more init segment.
func (in Inits) With(name InitName, segment []byte) Inits {
	more := Inits{name: segment}
	maps.Copy(more, in)
	return more
}

// NamesInit reports whether v is media, or a joined gap that keeps its first part's init segment.
func (v Value) NamesInit() bool { return !v.IsGap() || !v.Init.IsZero() }

func (c *Choice) needsSame(other *Choice) bool {
	return c.Init == other.Init && c.NamesInit() == other.NamesInit() && c.Names == other.Names
}

// Lacks returns an init segment or presentation record that rows name and that is not here, if there is one.
func (in Inits) Lacks(rows ...Row) (InitName, bool) {
	for name := range in.Lacking(rows) {
		return name, true
	}
	return InitName{}, false
}

// Lacking yields each of them once.
func (in Inits) Lacking(rows []Row) iter.Seq[InitName] {
	return func(yield func(InitName) bool) {
		var before []Choice
		yielded := map[InitName]bool{}
		for _, row := range rows {
			for track := range row.Tracks {
				choice := &row.Tracks[track]
				if track < len(before) && before[track].needsSame(choice) {
					continue
				}
				for d := range choice.Needs {
					name := InitName{track, d}
					if in[name] != nil || yielded[name] {
						continue
					}
					yielded[name] = true
					if !yield(name) {
						return
					}
				}
			}
			before = row.Tracks
		}
	}
}

// FirstInitFile is the file name of a track's first init segment: that of its first slot with media.
const FirstInitFile = "init.mp4"

// InitFile returns the file name, in URLs and archives, of the init segment that an outcome names.
func InitFile(d Digest) string {
	if d.IsZero() {
		return FirstInitFile
	}
	return "init-" + d.String() + ".mp4"
}

// ParseInitFile is the inverse of InitFile.
func ParseInitFile(file string) (Digest, bool) {
	if !strings.HasPrefix(file, "init") {
		return Digest{}, false
	}
	d, _ := ParseDigest(strings.TrimSuffix(strings.TrimPrefix(file, "init-"), ".mp4"))
	return d, InitFile(d) == file
}

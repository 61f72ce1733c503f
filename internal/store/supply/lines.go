package supply

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
)

// LinesRecord is the kind of record that names the encoders which are cut off. The number is a released format.
const LinesRecord uint8 = 31

// lines is which of the site's encoders have made progress reports and not hung up, whatever their channels.
//
// Only the silent ones are on disk. One that was speaking when the store stopped, and does not come back,
// is taken for dead: the store would have missed its hanging up.
type lines struct {
	open   []line
	silent []string // in order
	posted []string // those that have posted progress reports since the store's start, even none, and not hung up
}

type line struct {
	encoder  string
	silentAt time.Duration // running time
}

// noteLine notes a progress report on any channel, and when its encoder will count as silent. Only the adapter's has no encoder.
func (s *Shared) noteLine(encoder string, silentAt time.Duration) {
	if encoder != "" {
		s.lines.close(encoder)
		s.lines.open = append(s.lines.open, line{encoder, silentAt})
	}
}

// HangUp says that an encoder has closed its last connection, and so is not cut off.
func (s *Shared) HangUp(encoder string) {
	s.lines.close(encoder)
	s.lines.posted = slices.DeleteFunc(s.lines.posted, func(name string) bool { return name == encoder })
}

func (l *lines) close(encoder string) {
	l.open = slices.DeleteFunc(l.open, func(open line) bool { return open.encoder == encoder })
}

// NotePost notes a post of an encoder that has just been dismissed. It has nothing for a channel that the post leaves out.
func (s *Shared) NotePost(encoder string) { s.lines.posted = append(s.lines.posted, encoder) }

// hasSpoken reports whether an encoder has said what it has for this store, and has not hung up.
func (s *Shared) hasSpoken(encoder string) bool {
	return slices.Contains(s.lines.posted, encoder) || slices.ContainsFunc(s.lines.open, func(l line) bool { return l.encoder == encoder })
}

// isCutOff reports whether an encoder has fallen silent without hanging up, in this incarnation of the store or an earlier one.
func (s *Shared) isCutOff(encoder string) bool { return slices.Contains(s.lines.silent, encoder) }

// Speaking names the encoders that are not silent at that running time.
func (s *Shared) Speaking(now time.Duration) (encoders []string) {
	for _, l := range s.lines.open {
		if now < l.silentAt {
			encoders = append(encoders, l.encoder)
		}
	}
	return encoders
}

// WatchLines works out which encoders are silent at that running time, and saves any change.
func (s *Shared) WatchLines(commits *commit.Group, now time.Duration) {
	var silent []string
	for _, l := range s.lines.open {
		if now >= l.silentAt {
			silent = append(silent, l.encoder)
		}
	}
	slices.Sort(silent)
	if !slices.Equal(silent, s.lines.silent) {
		s.lines.silent = silent
		commits.Save(LinesRecord, s.lines.code)
	}
}

func (l *lines) code(c *codec.Coder) { codec.Slice(c, &l.silent, commit.MaxList, codec.Bytes) }

// AppendSnapshot adds a LinesRecord to b, if any encoder is cut off.
func (s *Shared) AppendSnapshot(b []byte) []byte {
	if len(s.lines.silent) == 0 {
		return b
	}
	return commit.Append(b, LinesRecord, s.lines.code)
}

// Replay reads a LinesRecord.
func (s *Shared) Replay(c *codec.Coder) {
	s.lines = lines{}
	s.lines.code(c)
	for _, encoder := range s.lines.silent {
		s.lines.open = append(s.lines.open, line{encoder, health.Never})
	}
}

package store

import (
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// linesRecord is the kind of record that names the encoders which are cut off. The number is a released format.
const linesRecord uint8 = 31

// lines is which of the site's encoders have made progress reports and not hung up, whatever their channels.
//
// Only the silent ones are on disk. One that was speaking when the store stopped, and does not come back,
// is taken for dead: the store would have missed its hanging up.
type lines struct {
	open   []line
	silent []string // in order
}

type line struct {
	encoder  string
	silentAt time.Duration // running time
}

// noteLine notes a progress report on a channel. Only the adapter's has no encoder.
func (s *Store) noteLine(encoder string, ch *channel) {
	if encoder != "" {
		s.dropLine(encoder)
		s.lines.open = append(s.lines.open, line{encoder, s.clock.Running() + policy.Patience(ch.Segment, false)})
	}
}

func (s *Store) dropLine(encoder string) {
	s.lines.open = slices.DeleteFunc(s.lines.open, func(l line) bool { return l.encoder == encoder })
}

// isCutOff reports whether an encoder has fallen silent without hanging up, in this incarnation of the store or an earlier one.
func (s *Store) isCutOff(encoder string) bool { return slices.Contains(s.lines.silent, encoder) }

// watchLines works out which encoders are silent, and records any change.
func (s *Store) watchLines() {
	var silent []string
	for _, l := range s.lines.open {
		if s.clock.Running() >= l.silentAt {
			silent = append(silent, l.encoder)
		}
	}
	if slices.Sort(silent); !slices.Equal(silent, s.lines.silent) {
		s.lines.silent = silent
		s.commits.Records = commit.Append(s.commits.Records, linesRecord, s.lines.code)
	}
}

func (l *lines) code(c *codec.Coder) { codec.Slice(c, &l.silent, commit.MaxList, codec.Bytes) }

func (l *lines) replay(c *codec.Coder) {
	*l = lines{}
	l.code(c)
	for _, encoder := range l.silent {
		l.open = append(l.open, line{encoder, health.Never})
	}
}

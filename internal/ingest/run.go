package ingest

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"lockstep/internal/store"
)

// A run is one life of an encoder, from its start until it stops. An encoder names its run in each request, so the
// store need not guess whose bytes it has. A run owns its init segment, its timing, its filler and its unfinished slots.
//
//   - One run's bytes join across requests, connections and the stores of a site (handover.go).
//   - Two runs' bytes join only at a sync sample, under equal init segments (splice.go).
//   - Uploads that name none share the unnamed run, which may be several encoders. Its requests join as two runs do (joins.go).

// MaxRunName is the length of the longest name of a run, in bytes.
const MaxRunName = 128

// RunName returns the run that a request names, given all the values of its header and its query. It is "" if they name none.
func RunName(values ...string) (name string, err error) {
	unprintable := func(r rune) bool { return r < ' ' || r > '~' }
	for _, value := range values {
		switch {
		case len(value) > MaxRunName:
			return "", refuse(ErrRun, "it has %d bytes; expected at most %d", len(value), MaxRunName)
		case strings.ContainsFunc(value, unprintable):
			return "", refuse(ErrRun, "it is %+q; expected printable ASCII", value)
		case value != "" && name != "" && value != name:
			return "", refuse(ErrRun, "the request has both %q and %q; expected one", name, value)
		}
		name = cmp.Or(name, value)
	}
	return name, nil
}

// run is what a track knows of one.
type run struct {
	name     string
	direct   bool      // it has sent this store a request since the store started
	encoding *encoding // the last that was read
	heard    unbroken  // under that
	placed   *encoding // of the last media
	placer   placer
	typing   typing
	began    int64         // the decode time of the last fragment that followed a styp
	from     Sender        // of the last media
	heardAt  time.Duration // of that
	given    givenInit
}

// hearRun returns the run of that name, and makes it the newest.
func (t *Track) hearRun(name string) *run {
	if name == "" {
		return &t.unnamed
	}
	at := slices.IndexFunc(t.runs, func(r *run) bool { return r.name == name })
	var heard *run
	if at >= 0 {
		heard = t.runs[at]
		t.runs = slices.Delete(t.runs, at, at+1)
	} else {
		heard = &run{name: name}
	}
	if len(t.runs) == store.MaxRuns {
		// Names that have brought no media go first, so that refused requests cost a running encoder nothing.
		evicted := max(0, slices.IndexFunc(t.runs, func(r *run) bool { return r.placed == nil }))
		t.runs = slices.Delete(t.runs, evicted, evicted+1)
	}
	t.runs = append(t.runs, heard)
	return heard
}

// turnToRun points the request at its run's state, which may have made way for others' since its last bytes.
func (u *Upload) turnToRun() {
	u.run = u.Track.hearRun(u.Run)
	if u.mayResume() {
		u.placer = &u.run.placer
	}
}

// anotherRuns reports whether an encoder other than a request's has lately sent media.
func (t *Track) anotherRuns(own *run, from Sender, now, within time.Duration) bool {
	isAnother := func(r *run) bool {
		return (r != own || r.name == "" && r.from != from) && r.heardAt != 0 && now-r.heardAt < within
	}
	return isAnother(&t.unnamed) || slices.ContainsFunc(t.runs, isAnother)
}

// storedInit returns the init segment that a run sent last, as the store has it.
func storedInit(s Store, ref store.Ref, run string) (segment []byte, sure bool) {
	if run == "" {
		return s.OwnInit(ref.Channel, ref.Track)
	}
	return s.RunInit(ref, run)
}

// read parses one of the run's init segments, unless it is the same as the last.
func (r *run) read(ref store.Ref, segment []byte) (*encoding, error) {
	if r.encoding != nil && bytes.Equal(r.encoding.sent, segment) {
		return r.encoding, nil
	}
	e, err := newEncoding(ref.Channel, &ref.Channel.Tracks[ref.Track], segment)
	if err != nil {
		return nil, err
	}
	r.encoding = e
	return e, nil
}

package ingest

import (
	"errors"
	"fmt"
	"net/http"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/store"
)

// Every error that this package makes wraps one of these, or cmaf.ErrUnsupported.
var (
	// ErrBroken is an upload that is cut off or is not CMAF.
	ErrBroken = errors.New("broken upload")
	// ErrTooLarge is a segment far above its track's bitrate.
	ErrTooLarge = errors.New("segment too large")
	// ErrMisaligned is well-formed media whose frames or keyframes do not lie on the track's grid.
	ErrMisaligned = errors.New("misaligned segment")
	// ErrInit is an init segment that is missing, or does not fit the track.
	ErrInit = errors.New("init segment needed")
	// ErrUnjoined is frames that cannot be shown to come from the encoder of those before them.
	ErrUnjoined = errors.New("cannot carry on the segment")
	// ErrRun is a name of a run that cannot be one.
	ErrRun = errors.New("bad name of a run")
	// ErrEarly is a complete copy that the store may not take yet. It is offered again for a while.
	ErrEarly = errors.New("the copy is ahead of this site's time, and is held until that catches up")

	errDoubt = errors.New("this store has just started, and is not yet sure of the track's init segment")
)

func refuse(kind error, format string, args ...any) error {
	return fmt.Errorf("%w: %w", kind, fmt.Errorf(format, args...))
}

// Cause is one of a few words for why an upload was refused, and the HTTP status that says it
// (DASH-IF ingest, 5.3). With a 5xx a resend may succeed.
type Cause struct {
	Word   string
	Status int
}

var causes = []struct {
	error
	Cause
}{
	{cmaf.ErrUnsupported, Cause{"codec", http.StatusUnsupportedMediaType}},
	{ErrInit, Cause{"init", http.StatusPreconditionFailed}},
	{ErrRun, Cause{"address", http.StatusBadRequest}},
	{ErrUnjoined, Cause{"broken", http.StatusBadRequest}},
	{ErrBroken, Cause{"broken", http.StatusBadRequest}},
	{ErrTooLarge, Cause{"size", http.StatusBadRequest}},
	{ErrMisaligned, Cause{"misaligned", http.StatusBadRequest}},
	{ErrEarly, Cause{"time", http.StatusServiceUnavailable}},
	{store.ErrOutOfTime, Cause{"time", http.StatusBadRequest}},
	{store.ErrTooLate, Cause{"time", http.StatusBadRequest}},
	{store.ErrTiebreaker, Cause{"address", http.StatusForbidden}},
	{store.ErrNotMine, Cause{"address", http.StatusNotFound}},
}

// CauseOf sorts an error. One that is not the encoder's fault is the store's.
func CauseOf(err error) Cause {
	for _, known := range causes {
		if errors.Is(err, known.error) {
			return known.Cause
		}
	}
	return Cause{"store", http.StatusServiceUnavailable}
}

// mayPass reports whether the same upload may fare better later.
func mayPass(err error) bool { return CauseOf(err).Status >= http.StatusInternalServerError }

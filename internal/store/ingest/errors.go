package ingest

import (
	"errors"
	"fmt"
)

// Every error that this package makes wraps one of these, or cmaf.ErrUnsupported.
var (
	// ErrBroken is an upload that is cut off, too large, or not CMAF.
	ErrBroken = errors.New("broken upload")
	// ErrMisaligned is a well-formed segment that is not cut on the track's grid.
	ErrMisaligned = errors.New("misaligned segment")
	// ErrInit is an init segment that is missing, or does not fit the track's configuration.
	ErrInit = errors.New("init segment needed")
)

func refuse(kind error, format string, args ...any) error {
	return fmt.Errorf("%w: %w", kind, fmt.Errorf(format, args...))
}

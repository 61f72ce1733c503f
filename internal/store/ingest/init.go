package ingest

import (
	"errors"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
)

// CheckInit parses an init segment and checks it against the track's configuration.
func CheckInit(track *config.Track, segment []byte) (cmaf.Init, error) {
	in, err := cmaf.ParseInit(segment)
	switch {
	case errors.Is(err, cmaf.ErrUnsupported):
	case err != nil:
		err = refuse(ErrBroken, "%w", err)
	case in.Kind != string(track.Kind):
		err = refuse(ErrInit, "this one is %s; expected %s for track %s", in.Kind, track.Kind, track.Name)
	case in.Timescale != track.Grid.Timescale:
		err = refuse(ErrInit, "this one has timescale %d; expected %d for track %s", in.Timescale, track.Grid.Timescale, track.Name)
	case track.Kind == config.Video && (in.Width != track.Width || in.Height != track.Height):
		err = refuse(ErrInit, "this one is %dx%d; expected %dx%d for track %s", in.Width, in.Height, track.Width, track.Height, track.Name)
	}
	return in, err
}

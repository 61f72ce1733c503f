package manifest

import (
	"lockstep/internal/base/weighted"
	"lockstep/internal/media/cmaf"
)

// initMemory names an init segment by where it lies, since its bytes never change and a track's first has no digest.
type initMemory struct {
	first  *byte
	length int
}

// parsedInits spares each new playlist of a track the parsing of the same init segment.
var parsedInits = weighted.New[initMemory, cmaf.Init](16<<20, nil)

// parseInit returns as much as could be read.
func parseInit(segment []byte) cmaf.Init {
	if len(segment) == 0 {
		return cmaf.Init{}
	}
	key := initMemory{&segment[0], len(segment)}
	init, kept := parsedInits.Get(key)
	if !kept {
		if init, _ = cmaf.ParseInit(segment); init.ColourWasMissed { // it is listed as c35a30af listed it
			init.Colour = cmaf.Colour{}
		}
		parsedInits.Put(key, init, 2*int64(cap(segment)))
	}
	return init
}

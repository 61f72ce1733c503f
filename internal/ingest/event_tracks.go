package ingest

import (
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"

	"lockstep/internal/media/cmaf"
)

// maxEventInits is how many init segments of a channel's event tracks are remembered.
const maxEventInits = 32

// EventName is where an upload to an event track went, and whose it is.
type EventName struct{ Run, Path string }

func (n EventName) words() []string {
	return strings.FieldsFunc(n.Path, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// likeness ranks the names that an init segment may have come under. The plan does not name event tracks, and a template gives
// each upload its own path, such as id3-init.cmfm and id3-12.cmfm. So the folder counts first, then the shared words, and then the run.
func (n EventName) likeness(other EventName) (rank []int) {
	count := func(is bool) int {
		if is {
			return 1
		}
		return 0
	}
	shared, others := 0, other.words()
	for _, word := range n.words() {
		shared += count(slices.Contains(others, word))
	}
	return []int{count(path.Dir(n.Path) == path.Dir(other.Path)), shared, count(n.Run == other.Run)}
}

// EventTracks has the init segments of a channel's event tracks. An encoder may send timed ID3 beside its SCTE-35,
// with another track id and timescale. The zero EventTracks is ready.
type EventTracks struct {
	mu    sync.Mutex
	inits []namedInit // newest first
}

type namedInit struct {
	name EventName
	init *cmaf.Init
}

func (all *EventTracks) put(name EventName, init *cmaf.Init) {
	all.mu.Lock()
	defer all.mu.Unlock()
	others := slices.DeleteFunc(all.inits, func(in namedInit) bool { return in.name == name })
	all.inits = slices.Insert(others[:min(len(others), maxEventInits-1)], 0, namedInit{name, init})
}

// initFor returns the newest of those whose names are most like an upload's, or nil if there is none.
func (all *EventTracks) initFor(name EventName) *cmaf.Init {
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.inits) == 0 {
		return nil
	}
	return slices.MaxFunc(all.inits, func(a, b namedInit) int { return slices.Compare(name.likeness(a.name), name.likeness(b.name)) }).init
}

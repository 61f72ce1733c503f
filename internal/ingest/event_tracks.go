package ingest

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"sync"
	"unicode"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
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
// with another track id and timescale. It may send each only once, so they are on disk too. The zero EventTracks is ready.
type EventTracks struct {
	mu       sync.Mutex
	recalled bool
	inits    []namedInit // newest first
}

type namedInit struct {
	name    EventName
	segment []byte
}

// EventTracksIndex stands for the track of the partial upload that has a channel's EventTracks.
const EventTracksIndex = config.MaxTracks

func codeEventInits(c *codec.Coder, inits *[]namedInit) {
	codeVersion(c, eventsPartialUpload)
	codec.Slice(c, inits, maxEventInits, func(c *codec.Coder, in *namedInit) {
		codec.Bytes(c, &in.name.Run)
		codec.Bytes(c, &in.name.Path)
		codec.Bytes(c, &in.segment)
	})
}

func eventsRef(ch *config.Channel) store.Ref {
	return store.Ref{Channel: ch, Track: EventTracksIndex, Slot: WholeTrack}
}

// recall reads what the store had before its start, once.
func (all *EventTracks) recall(host Host, ch *config.Channel) {
	if all.recalled {
		return
	}
	all.recalled = true
	for _, b := range host.PartialUploads(eventsRef(ch)) {
		var inits []namedInit
		c := unseal(b)
		if codeEventInits(c, &inits); c.Err() == nil {
			all.inits = inits
		}
	}
}

// put returns once the segment is on disk.
func (all *EventTracks) put(host Host, ch *config.Channel, name EventName, segment []byte) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.recall(host, ch); bytes.Equal(all.likest(name), segment) && slices.ContainsFunc(all.inits, func(in namedInit) bool { return in.name == name }) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(all.inits), func(in namedInit) bool { return in.name == name })
	inits := slices.Insert(others[:min(len(others), maxEventInits-1)], 0, namedInit{name, bytes.Clone(segment)})
	var c codec.Coder
	codeEventInits(&c, &inits)
	if err := host.KeepPartialUpload(eventsRef(ch), seal(c.Buf)); err != nil {
		return err
	}
	all.inits = inits
	return nil
}

// initFor returns the init segment for an upload that has none of its own, or nil.
func (all *EventTracks) initFor(host Host, ch *config.Channel, name EventName) *cmaf.Init {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.recall(host, ch)
	in, err := cmaf.ParseEventInit(all.likest(name))
	if err != nil {
		return nil
	}
	return &in
}

// likest returns the newest of the segments whose names are most like that one, or nil if there is none.
func (all *EventTracks) likest(name EventName) []byte {
	if len(all.inits) == 0 {
		return nil
	}
	return slices.MaxFunc(all.inits, func(a, b namedInit) int { return slices.Compare(name.likeness(a.name), name.likeness(b.name)) }).segment
}

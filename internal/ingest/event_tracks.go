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

func (n EventName) saysSCTE() bool { return strings.Contains(strings.ToLower(n.Path), "scte") }

// likeness ranks the names that an init segment may have come under. The plan does not name event tracks, and a template gives
// each upload its own path, such as id3-init.cmfm and id3-12.cmfm. Words count before numbers, since tracks number their segments alike.
func (n EventName) likeness(other EventName) (rank []int) {
	count := func(is bool) int {
		if is {
			return 1
		}
		return 0
	}
	words, numbers, prefix, others := 0, 0, 0, other.words()
	for _, word := range n.words() {
		if isShared := slices.Contains(others, word); strings.ContainsFunc(word, unicode.IsLetter) {
			words += count(isShared)
		} else {
			numbers += count(isShared)
		}
	}
	for prefix < min(len(n.Path), len(other.Path)) && n.Path[prefix] == other.Path[prefix] {
		prefix++
	}
	return []int{count(n.saysSCTE() == other.saysSCTE()), count(path.Dir(n.Path) == path.Dir(other.Path)), words, numbers, count(n.Run == other.Run), prefix}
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
	inits := slices.Insert(others, 0, namedInit{name, bytes.Clone(segment)})
	if len(inits) > maxEventInits {
		i := leastNeeded(inits)
		inits = slices.Delete(inits, i, i+1)
	}
	var c codec.Coder
	codeEventInits(&c, &inits)
	if err := host.KeepPartialUpload(eventsRef(ch), seal(c.Buf)); err != nil {
		return err
	}
	all.inits = inits
	return nil
}

// leastNeeded returns the position of the oldest that a newer one repeats, or else of the oldest.
// A track that sends its init segment under each upload's path thus displaces only its own.
func leastNeeded(inits []namedInit) int {
	for i, older := range slices.Backward(inits) {
		if slices.ContainsFunc(inits[:i], func(newer namedInit) bool { return bytes.Equal(newer.segment, older.segment) }) {
			return i
		}
	}
	return len(inits) - 1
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

package storenode

// This file takes uploads to a channel that is archived, and so is in no store's share. Any store looks it up, and keeps what comes
// as late copies. It has none of the channel's outcomes, so the archives drop those whose slots are no gaps.

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// maxArchivedIntakes is how many archived channels' init segments and unfinished slots a store remembers.
// An encoder whose init segment is forgotten, as after a restart, is asked for it again.
const maxArchivedIntakes = 256

// archivedIntakes has what the uploads to each archived channel share.
type archivedIntakes struct {
	mu     sync.Mutex
	byName *lru.Cache[string, *archivedIntake]
}

type archivedIntake struct {
	channel
	// These are used only under the core's lock.
	inits *lru.Cache[initOwner, []byte]
	flaws map[int]slotFlaws // by track
}

type initOwner struct {
	track int
	run   string
}

type slotFlaws struct {
	slot  timeline.Slot
	flaws outcome.Flaws
}

func (all *archivedIntakes) of(cfg *config.Channel) *archivedIntake {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName, _ = lru.New[string, *archivedIntake](maxArchivedIntakes) // fails only for a size below 1
	}
	if in, known := all.byName.Get(cfg.Name); known && in.fingerprint == cfg.Fingerprint() {
		return in
	}
	in := &archivedIntake{flaws: map[int]slotFlaws{}}
	in.channel = channel{Channel: cfg, fingerprint: cfg.Fingerprint(), progressSource: new(ingest.ProgressSource), events: new(eventIntake)}
	in.inits, _ = lru.New[initOwner, []byte](store.MaxRuns * len(cfg.Tracks))
	for range cfg.Tracks {
		in.intakes = append(in.intakes, new(intake))
	}
	all.byName.Add(cfg.Name, in)
	return in
}

// tickArchived ends the slots that their encoders have left unfinished.
func (n *node) tickArchived() {
	n.archived.mu.Lock()
	var all []*archivedIntake
	if n.archived.byName != nil {
		all = n.archived.byName.Values()
	}
	n.archived.mu.Unlock()
	for _, in := range all {
		for _, intake := range in.intakes {
			intake.track.Tick(archivedHost{ingestHost{n}, in}, in.Channel)
		}
	}
}

// archivedAddress is addressOf for a path whose channel the lineup lacks. unknown is the answer unless that is archived.
func (n *node) archivedAddress(r *http.Request, unknown error) (address, error) {
	path := r.URL.Path
	name, _, _ := strings.Cut(strings.TrimPrefix(path, ingestPrefix), "/")
	l := *n.lineup.Load()
	if n.others == nil || config.CheckName(name) != nil || !l.cluster.Gate.Writes(outcome.Recorded) {
		return address{track: -1}, unknown
	}
	cfg, err := n.others.find(r.Context(), name)
	if err != nil {
		return address{track: -1}, refuse(http.StatusServiceUnavailable, "channel %s cannot be looked up: %w", name, err)
	}
	if cfg == nil || !cfg.Archived || cfg.Deleted {
		return address{track: -1}, unknown
	}
	l.channels = map[string]channel{name: n.archived.of(cfg).channel}
	return l.addressOf(path)
}

// hostFor returns the adapter's for an upload.
func (n *node) hostFor(to address) ingest.Host {
	if to.Archived {
		return archivedHost{ingestHost{n}, n.archived.of(to.Channel)}
	}
	return ingestHost{n}
}

// archivedHost is an ingestHost that keeps everything itself: no other store has a better claim to an archived channel's slots.
type archivedHost struct {
	ingestHost
	in *archivedIntake
}

func (h archivedHost) Incarnation() ingest.Incarnation {
	return archivedIncarnation{ingestIncarnation{h.voter.current()}, h.in}
}

func (h archivedHost) Open(ref store.Ref) (ingest.Draft, error) {
	if h.config.Takedowns().Touch(ref.Channel, ref.Slot, ref.Slot+1) {
		return nil, fmt.Errorf("%w, and has been taken down", store.ErrTooLate)
	}
	return h.open(ref, h.in.intakes[ref.Track])
}

func (archivedHost) PassOn(store.Ref) ingest.Draft        { return nil }
func (archivedHost) PlannedStore(store.Ref) string        { return "" }
func (archivedHost) OtherStores(*config.Channel) []string { return nil }
func (archivedHost) StoreToAsk(*config.Channel) string    { return "" }
func (archivedHost) Kept(store.Ref, ingest.Copy)          {}

type archivedIncarnation struct {
	ingestIncarnation
	in *archivedIntake
}

func (l archivedIncarnation) Do(call func(s ingest.Store, now timeline.Instant) error) error {
	return l.change(func(core *store.Store, now timeline.Instant) error { return call(archivedCore{core, l.in}, now) })
}

// archivedCore is the core as the adapter sees it. The core itself passes over every other call, as for any channel that it lacks.
type archivedCore struct {
	*store.Store
	in *archivedIntake
}

func (c archivedCore) PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error {
	return c.PutRunInit(store.Ref{Channel: cfg, Track: track}, "", segment, now)
}

func (c archivedCore) OwnInit(cfg *config.Channel, track int) (segment []byte, sure bool) {
	segment, _ = c.RunInit(store.Ref{Channel: cfg, Track: track}, "")
	return segment, true
}

func (c archivedCore) PutRunInit(ref store.Ref, run string, segment []byte, _ timeline.Instant) error {
	c.in.inits.Add(initOwner{ref.Track, run}, segment)
	return nil
}

func (c archivedCore) RunInit(ref store.Ref, run string) (segment []byte, sure bool) {
	return c.in.inits.Get(initOwner{ref.Track, run})
}

func (c archivedCore) Begin(ref store.Ref, now timeline.Instant) (keep bool, err error) {
	return c.BeginArchived(ref, now)
}

func (archivedCore) Booking(ref store.Ref) (booked bool, endsIn time.Duration) {
	return ref.Slot < ref.Channel.End && ref.Channel.Carries(ref.Track, ref.Slot), 0
}

func (archivedCore) IsGap(store.Ref) bool { return true }

func (c archivedCore) NoteFlaws(ref store.Ref, flaws outcome.Flaws) {
	c.in.flaws[ref.Track] = slotFlaws{ref.Slot, flaws}
}

func (c archivedCore) Complete(ref store.Ref, made store.Copy, init []byte, now timeline.Instant) error {
	var flaws outcome.Flaws
	if noted := c.in.flaws[ref.Track]; noted.slot == ref.Slot {
		flaws = noted.flaws
	}
	delete(c.in.flaws, ref.Track)
	return c.CompleteArchived(ref, made, init, flaws, now)
}

package sim

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
)

// channel is the truth about one channel, which no node knows.
type channel struct {
	*config.Channel // as in the newest file

	plan

	id, fingerprint uint64
	lead            time.Duration // from the epoch to the start of the run
	added           time.Duration
	streams         []feed.Stream
	tenures         [outcome.Sites]config.Tenures

	fates        []span.Map[fate]                 // for each track
	firstInits   [config.MaxTracks]outcome.Digest // of each track's first media, once a packager has named it
	unarchivable int                              // faults that keep every region from recording it
	made         [outcome.Sites][]made
	late         lateFates
	sacred       [2]timeline.Slot   // a scene demands media from the first up to the second
	edges        []edge             // each rise of the newest slot listed anywhere
	shown        span.Map[struct{}] // by any live window
	leftOut      span.Map[struct{}] // of short ones
	ailing       timeline.Slot      // the source's slot when two sites last had not been healthy for long
	freed        timeline.Slot      // a store has let go of an archived segment just below, so its low watermark has been here
	destroyed    timeline.Slot      // every archive was lost at once, after they had come this far
	settled      timeline.Slot      // every slot below has been found decided, archived and saved
}

// fate is all that has happened to one track's slot.
type fate struct {
	copies   []*heldCopy
	loans    []*heldCopy                          // uploads that no disk took; they count as saved nowhere
	said     [outcome.Sites][outcome.Sites]saying // by one site to another
	votes    []vote
	promised [outcome.Sites]paxos.Ballot // the highest that each site has sent

	chosen, announced bool
	value             outcome.Decree
	withheld          outcome.Decree // the gap that packagers get in its place, if any
	inRow             bool           // announced in a whole row, as packagers need it
	listed            bool           // a packager has heard that row, or a store still knew the outcome at a `recover`
	gapVoted          bool
	calledAbsent      bool // a store has said so, and the lead's outcome must bear it out
}

// saying is the latest record that a site has sent, and the disk that it came from.
type saying struct {
	paxos.Record
	by  *storeNode
	era int
}

type vote struct {
	ballot paxos.Ballot
	value  outcome.Decree
	site   outcome.Site
}

type edge struct {
	slot timeline.Slot
	at   time.Duration
}

func (w *world) addChannel(cfg *config.Channel) {
	ch := &channel{
		id: cfg.ID(), fingerprint: cfg.Fingerprint(), lead: w.began.Sub(cfg.Epoch), added: w.now,
		plan: plan{soonest: config.Forever}, fates: make([]span.Map[fate], len(cfg.Tracks)), settled: cfg.First, Channel: cfg,
	}
	ch.configure(w.cluster)
	w.channels, w.byID[ch.id] = append(w.channels, ch), ch
	w.tracef("%s: %d tracks, segment %v, first slot %d, now in %d, order %v", cfg.Name, len(cfg.Tracks), cfg.Duration(), cfg.First, w.liveSlot(ch), cfg.Order)
	for i := range ch.streams {
		w.emit(ch, i)
	}
}

func (ch *channel) configure(c *config.Cluster) {
	if ch.Channel != nil && ch.soonest == config.Forever && len(ch.Changes) == 0 {
		ch.unsure, ch.stale = 0, 0 // there was no plan to be unsure of, and no site is sure while a cluster starts
	}
	next := *c.Channel(ch.Name)
	for _, lost := range ch.Tracks[min(len(next.Tracks), len(ch.Tracks)):] { // by a recovery of the log; some nodes still have it
		lost.From = config.Forever
		next.Tracks = append(slices.Clip(next.Tracks), lost)
	}
	ch.Channel = &next
	ch.streams, ch.soonest = feed.Streams(ch.Channel), min(ch.soonest, ch.End)
	ch.growTracks()
	for site := range ch.tenures {
		ch.tenures[site] = c.Tenures(outcome.Site(site), ch.Channel)
	}
}

func (w *world) channel(id uint64) *channel { return w.byID[id] }

func (w *world) liveSlot(ch *channel) timeline.Slot { return ch.Segment.Into(w.live(ch)) }

// voter returns a site's store for a slot.
func (w *world) voter(ch *channel, site outcome.Site, n timeline.Slot) *storeNode {
	return w.processes[ch.tenures[site].At(n).Store].node.(*storeNode)
}

// fate returns what has happened to a slot. A change may move it.
func (ch *channel) fate(track int, n timeline.Slot) *fate {
	if s := ch.fates[track].At(n); s != nil {
		return &s.Val
	}
	return new(fate)
}

// update calls change for each run of like slots in [from, to). Fates share their slices, so it must clip them.
func (ch *channel) update(track int, from, to timeline.Slot, change func(f *fate, from, to timeline.Slot)) {
	m := &ch.fates[track]
	for a, b := m.Hole(from, to); a < b; a, b = m.Hole(b, to) {
		m.Set(a, b, fate{})
	}
	m.Split(from)
	m.Split(to)
	within := m.Within(from, to)
	for i := range within {
		change(&within[i].Val, within[i].From, within[i].To)
	}
}

// archivedBelow returns the slot below which two archives hold everything, or the only region's does.
func (w *world) archivedBelow(ch *channel) timeline.Slot {
	var marks []timeline.Slot
	for i, r := range w.regions {
		if i > 0 && r.id == w.regions[0].id {
			marks = append(marks, ch.First) // it is the same archive again
		} else {
			marks = append(marks, r.below(ch))
		}
	}
	slices.Sort(marks)
	return marks[max(0, len(marks)-2)]
}

// fingerprint is cfg.Fingerprint, which is too slow to work out for every progress report.
func (w *world) fingerprint(cfg *config.Channel) uint64 {
	if w.prints[cfg] == 0 {
		w.prints[cfg] = cfg.Fingerprint()
	}
	return w.prints[cfg]
}

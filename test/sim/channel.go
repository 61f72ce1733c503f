package sim

import (
	"slices"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/config"
	"lockstep/internal/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/picture"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
)

// channel is the truth about one channel, which no node knows.
type channel struct {
	*config.Channel // as in the newest file

	id, fingerprint uint64
	lead            time.Duration // from the epoch to the start of the run
	added           time.Duration
	streams         []feed.Stream
	inits           [][]byte
	tenures         [outcome.Sites]config.Tenures

	fates   []span.Map[fate] // for each track
	edges   []edge           // each rise of the newest slot listed anywhere
	ailing  timeline.Slot    // the source's slot when two sites last had not been healthy for long
	freed   timeline.Slot    // a store has let go of an archived segment just below, so its floor has been here
	settled timeline.Slot    // every slot below has been found decided, archived and saved
}

// fate is all that has happened to one track's slot.
type fate struct {
	copies []*heldCopy
	said   [outcome.Sites][outcome.Sites]saying // by one site to another
	votes  []vote

	chosen, announced bool
	value             outcome.Decree
	inRow             bool // announced in a whole row, as packagers need it
	listed            bool // a packager has heard that row, or a store still knew the outcome at a `recover`
	gapVoted          bool
}

// saying is the latest record that a site has sent, and the disk that it came from.
type saying struct {
	agreement.Record
	by  *storeNode
	era int
}

type vote struct {
	ballot agreement.Ballot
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
		streams: feed.Streams(cfg), fates: make([]span.Map[fate], len(cfg.Tracks)), settled: cfg.First, Channel: cfg,
	}
	ch.configure(w.cluster)
	for track := range cfg.Tracks {
		ch.inits = append(ch.inits, picture.Init(cfg, track))
	}
	w.channels = append(w.channels, ch)
	w.tracef("%s: %d tracks, segment %v, first slot %d, now in %d, order %v", cfg.Name, len(cfg.Tracks), cfg.Duration(), cfg.First, w.liveSlot(ch), cfg.Order)
	for i := range ch.streams {
		w.emit(ch, i)
	}
}

func (ch *channel) configure(c *config.Cluster) {
	ch.Channel = c.Channel(ch.Name)
	for site := range ch.tenures {
		ch.tenures[site] = c.Tenures(outcome.Site(site), ch.Channel)
	}
}

func (w *world) channel(id uint64) *channel {
	return w.channels[slices.IndexFunc(w.channels, func(ch *channel) bool { return ch.id == id })]
}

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

// archivedBelow returns the slot below which two regions have archived, or the only one.
func (w *world) archivedBelow(ch *channel) timeline.Slot {
	var marks []timeline.Slot
	for _, r := range w.regions {
		marks = append(marks, r.below(ch))
	}
	slices.Sort(marks)
	return marks[max(0, len(marks)-2)]
}

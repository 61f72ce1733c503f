package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// listAtOnce is how many indexes are read at a time.
const listAtOnce = 64

// State is what an archive has of some slots.
type State string

// The states of a Stretch.
const (
	Whole     State = "recorded"
	Gap       State = "gap"        // on the tracks that the stretch names
	Missing   State = "missing"    // the archive lacks their index or an object, and retention is not why
	Lost      State = "lost"       // before it was archived, and given up; on the tracks that the stretch names
	Expired   State = "expired"    // by retention, or given up
	Erasing   State = "taken down" // and not yet found to be erased
	TakenDown State = "taken down and erased"
)

// Stretch is a run of slots that are alike.
type Stretch struct {
	From   time.Time `json:"from"`
	To     time.Time `json:"to"`
	State  State     `json:"state"`
	Tracks []string  `json:"tracks,omitempty"` // of a Gap, unless it is on all, or of what is Lost
}

// Catalogue is what one region has of one channel, in order.
type Catalogue struct {
	Region    string          `json:"region"`
	Channel   string          `json:"channel"`
	Retention catalog.InForce `json:"retention"`
	Stretches []Stretch       `json:"stretches"`
	Holds     []Hold          `json:"holds,omitempty"`
	Departed  []string        `json:"departed,omitempty"` // as in a Report
}

// Hold is a time that is kept whatever the retention.
type Hold struct {
	config.Hold

	Lapses time.Time `json:"lapses,omitzero"` // if it has left the plan
}

// kind is a Stretch less its times.
type kind struct {
	state  State
	tracks outcome.TrackSet
}

// List describes a region's recordings of the slots [from, to), through its packagers. It reads indexes,
// notes and listings, and only the track objects that are marked as lacking a segment.
func List(ctx context.Context, cluster *config.Cluster, region string, creds reader.Credentials, ch *config.Channel, from, to timeline.Slot) (Catalogue, error) {
	l := &lister{ch: ch, readers: reader.Others(cluster, "", "", creds).Only(func(name string) bool { return name == region })}
	notes, err := reader.First(ctx, l.readers, l.readNotes)
	if err != nil {
		return Catalogue{}, err
	}
	rules, err := readRules(ctx, cluster, creds, region, l.readers, ch)
	if err != nil {
		return Catalogue{}, err
	}

	from, to = max(from, ch.First), min(to, ch.End)
	recorded := min(to, max(notes.end, rules.from, rules.due))
	l.markedLost = notes.markedLost
	l.set(from, recorded, kind{state: Expired})
	for first, end := range rules.owed.Ranges() {
		l.set(max(from, first), min(recorded, end), kind{state: Missing})
	}
	if err := l.readEarlier(ctx, from, min(recorded, rules.from)); err != nil {
		return Catalogue{}, err
	}
	if err := l.readIndexes(ctx, max(from, rules.from), recorded); err != nil {
		return Catalogue{}, err
	}
	for _, state := range []State{TakenDown, Erasing} {
		for _, t := range notes.takedowns[state] {
			first, end := t.Slots(ch)
			l.set(max(from, first), min(to, end), kind{state: state})
		}
	}
	listed := Catalogue{Region: region, Channel: ch.Name, Stretches: l.stretches()}
	listed.Departed = rules.departed(reconcile.Grid{Channel: ch, Span: cluster.ArchiveSpan}, from, to)
	listed.describeRules(rules, ch)
	return listed, nil
}

func (c *Catalogue) describeRules(r rules, ch *config.Channel) {
	for _, planned := range ch.Holds {
		c.Holds = append(c.Holds, Hold{Hold: planned})
	}
	if !r.catalog.Known() {
		c.Retention.Keeps = r.planned
		return
	}
	c.Retention = r.catalog.InForce(c.Region, ch.Name)
	for _, h := range r.catalog.Lapsing(c.Region, ch.Name) {
		lapsing := Hold{config.Hold{From: h.From.UTC()}, h.Lapses.Due.UTC()}
		if h.Until != catalog.Never {
			lapsing.Until = h.Until.UTC()
		}
		c.Holds = append(c.Holds, lapsing)
	}
}

type lister struct {
	ch      *config.Channel
	readers reader.Set
	slots   span.Map[kind]

	markedLost map[string]bool
}

func (l *lister) set(from, to timeline.Slot, k kind) {
	if from < to {
		l.slots.Set(from, to, k)
	}
}

// notes is what an archive says of a channel, besides its indexes.
type notes struct {
	end        timeline.Slot
	takedowns  map[State][]config.Takedown
	markedLost map[string]bool
}

func (l *lister) readNotes(ctx context.Context, s *reader.Reader) (n notes, err error) {
	c, err := ownership.Read(ctx, s)
	if err != nil {
		return n, err
	}
	n.markedLost, err = ownership.MarkedLost(ctx, s, l.ch.Name)
	if err != nil {
		return n, err
	}
	marked, badMarks := ownership.Takedowns(ctx, s)
	n.takedowns = map[State][]config.Takedown{}
	newest, badNewest := s.Newest(ctx, l.ch)
	if newest != nil {
		n.end = newest.To
	}
	for _, t := range marked.Of(l.ch.Name) {
		state := Erasing
		if erased, err := c.Erased(ctx, s, t); err != nil {
			return n, err
		} else if erased {
			state = TakenDown
		}
		n.takedowns[state] = append(n.takedowns[state], t)
	}
	return n, errors.Join(badMarks, badNewest)
}

// listStep is few enough slots for their listings to have the time of one read.
const listStep = 1 << 15

// readEarlier reads what is left below the mark of expiry: what holds keep, or a backup has brought back.
func (l *lister) readEarlier(ctx context.Context, from, to timeline.Slot) error {
	for from < to {
		last := to - 1
		newest, err := reader.First(ctx, l.readers, func(ctx context.Context, s *reader.Reader) ([]timeline.Slot, error) {
			return s.Slots(ctx, object.Indexes(l.ch), last, 1)
		})
		if err != nil || len(newest) == 0 {
			return err
		}
		start := max(from, newest[0]-listStep)
		if err := l.readIndexes(ctx, start, to); err != nil {
			return err
		}
		to = start
	}
	return nil
}

func (l *lister) readIndexes(ctx context.Context, from, to timeline.Slot) error {
	for step := timeline.Slot(0); from < to; from += step {
		step = min(to-from, listStep)
		starts, err := l.readers.IndexesIn(ctx, l.ch, from, from+step)
		if err != nil {
			return err
		} else if len(starts) == 0 {
			continue
		}
		objects, err := l.objectsIn(ctx, starts[0], from+step)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(starts, listAtOnce) {
			if err := l.readBatch(ctx, batch, objects, from, from+step); err != nil {
				return err
			}
		}
	}
	return nil
}

// objectsIn returns the keys of the track objects that start in [from, to), and maybe more.
func (l *lister) objectsIn(ctx context.Context, from, to timeline.Slot) (map[string]bool, error) {
	objects := map[string]bool{}
	for track := range l.ch.Tracks {
		for after, more := object.TracksFrom(l.ch, track, from), true; more; {
			page := after // a read that has lost its race may still run
			keys, err := reader.First(ctx, l.readers, func(ctx context.Context, s *reader.Reader) ([]string, error) {
				return s.List(ctx, object.TrackDir(l.ch, track), page, blob.MaxList)
			})
			if err != nil {
				return nil, err
			}
			for _, key := range keys {
				objects[key] = true
			}
			if more = len(keys) == blob.MaxList && keys[len(keys)-1] < object.TracksFrom(l.ch, track, to); more {
				after = keys[len(keys)-1]
			}
		}
	}
	return objects, nil
}

// isBacked reports whether all the track objects of an index are there.
func (l *lister) isBacked(x *object.Index, objects map[string]bool) bool {
	for track := 0; !x.Blank() && track < x.Tracks(); track++ {
		if !objects[object.TrackKey(l.ch, track, x.From, x.To)] {
			return false
		}
	}
	return true
}

func (l *lister) readBatch(ctx context.Context, starts []timeline.Slot, objects map[string]bool, from, to timeline.Slot) error {
	found := make([]*object.Index, len(starts))
	var reads errgroup.Group
	for i, start := range starts {
		reads.Go(func() (err error) {
			found[i], err = reader.First(ctx, l.readers, func(ctx context.Context, s *reader.Reader) (*object.Index, error) { return s.IndexAt(ctx, l.ch, start) })
			if reader.Lacking(err) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for _, x := range slices.DeleteFunc(found, func(x *object.Index) bool { return x == nil || !l.isBacked(x, objects) }) {
		for _, row := range x.Rows {
			l.add(max(from, row.From), min(to, row.To), kindOf(row))
		}
		if err := l.readLost(ctx, x, from, to); err != nil {
			return err
		}
	}
	return nil
}

// readLost finds the segments of [from, to) that a span has fillers for.
func (l *lister) readLost(ctx context.Context, x *object.Index, from, to timeline.Slot) error {
	lost := map[timeline.Slot]outcome.TrackSet{}
	for track := range x.Tracks() {
		if !l.markedLost[object.TrackKey(l.ch, track, x.From, x.To)] {
			continue
		}
		for _, seg := range x.Track(track).Segments {
			_, err := l.readers.Segment(ctx, l.ch, x, track, seg)
			if errors.Is(err, object.ErrLost) {
				lost[seg.Slot] |= 1 << track
			} else if err != nil && !reader.Lacking(err) {
				return err
			}
		}
	}
	for n, tracks := range lost {
		l.set(max(from, n), min(to, n+1), kind{Lost, tracks})
	}
	return nil
}

// add is set, but joins the slots to like ones before them, so that a month of rows takes no more memory than its gaps.
func (l *lister) add(from, to timeline.Slot, k kind) {
	if before := l.slots.At(from - 1); from < to && before != nil && before.Val == k {
		from = before.From
	}
	l.set(from, to, k)
}

func kindOf(row outcome.Row) kind {
	switch {
	case object.Blank(row):
		return kind{state: Gap}
	case !row.HasGap():
		return kind{state: Whole}
	}
	k := kind{state: Gap}
	for track, choice := range row.Tracks {
		if choice.IsLost() {
			k.tracks |= 1 << track
		}
	}
	return k
}

func (l *lister) stretches() (all []Stretch) {
	for i, sp := range l.slots {
		if i > 0 && l.slots[i-1].To == sp.From && l.slots[i-1].Val == sp.Val {
			all[len(all)-1].To = l.ch.Start(sp.To).UTC()
			continue
		}
		s := Stretch{From: l.ch.Start(sp.From).UTC(), To: l.ch.Start(sp.To).UTC(), State: sp.Val.state}
		for track, t := range l.ch.Tracks {
			if sp.Val.tracks&(1<<track) != 0 {
				s.Tracks = append(s.Tracks, t.Name)
			}
		}
		all = append(all, s)
	}
	return all
}

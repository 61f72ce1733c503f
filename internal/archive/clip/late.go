package clip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

// ErrDoubted says why a gap that has a late copy was left.
var ErrDoubted = errors.New("a gap's only late copies came from an encoder whose clock seemed slow, so they may show a later time")

// Archives is where the late copies of a channel's gaps are. Viewers cannot reach them.
type Archives struct {
	Cluster *config.Cluster
	Channel *config.Channel
	Regions reader.Set
}

// lateCopies is what a clip's tracks share. They have one listing, so that a silent region is waited for once.
type lateCopies struct {
	listing sync.Once
	listed  late.Page
	silent  error // why some region gave no listing
	used    provenances

	takesDoubted bool // as in Request
}

// lateTrack is one track's late copies.
type lateTrack struct {
	Archives
	*lateCopies
	index int
}

// fillGaps turns each gap that the archives can make whole into an entry with media. It does what it can, and
// returns why some gap may have a late copy that it did not find.
func (t *track) fillGaps(ctx context.Context, open func() (Archives, error), copies *lateCopies) error {
	if open == nil || !slices.ContainsFunc(t.entries, func(e entry) bool { return e.gap }) {
		return nil
	}
	archives, err := open()
	if err != nil {
		return err
	}
	t.late = lateTrack{Archives: archives, index: archives.Channel.Track(t.name), lateCopies: copies}
	if t.late.index < 0 {
		return fmt.Errorf("the cluster file gives %s no track %s", archives.Channel.Name, t.name)
	}
	t.late.listing.Do(func() { t.late.silent = t.late.list(ctx, t.entries) })
	var gaps errgroup.Group
	gaps.SetLimit(fetchAhead)
	for i := range t.entries {
		gaps.Go(func() error { return t.fill(ctx, &t.entries[i]) })
	}
	err = cmp.Or(gaps.Wait(), t.late.silent)
	if err != nil {
		return err
	}
	return t.late.findLost(ctx, t.entries)
}

// findLost names the first late copy that was archived and that no region has, so that its loss does not pass for a plain gap.
func (l *lateTrack) findLost(ctx context.Context, entries []entry) error {
	from, to := l.extent(entries)
	for from < to {
		page, err := late.ListIndexed(ctx, l.Regions, l.Channel, from, to)
		if err != nil {
			return err
		}
		for _, name := range page.Names {
			if name.Track == l.index && len(l.listed.Of(name.Track, name.Slot)) == 0 {
				return fmt.Errorf("the late copy %s was archived, and no region lists it; see `lockstep archive verify`", name.Key(l.Channel))
			}
		}
		from = page.To
	}
	return nil
}

// slots returns an entry's: one, or on a channel with parts, one for each. One that is cut has none, since no late copy fits it.
func (l *lateTrack) slots(e entry) (from, to timeline.Slot) {
	from, named := l.Channel.Tracks[l.index].Grid.SlotNamed(e.decodeTime)
	if !named || e.cut {
		return 0, 0
	}
	return from, from + l.Channel.Slots(1)
}

// extent returns the slots from the first to the last that an entry has whole.
func (l *lateTrack) extent(entries []entry) (from, to timeline.Slot) {
	for _, e := range entries {
		if first, end := l.slots(e); from == to {
			from, to = first, end
		} else {
			to = max(to, end)
		}
	}
	return from, to
}

func (l *lateTrack) list(ctx context.Context, entries []entry) (silent error) {
	from, to := l.extent(entries)
	for from < to {
		page, err := late.ListAny(ctx, l.Regions, l.Channel, from, to)
		l.listed.Names, from, silent = append(l.listed.Names, page.Names...), page.To, cmp.Or(silent, err)
	}
	return silent
}

// fill gives a gap media if each of its slots has a late copy, or is a part that was published. Like a published segment, it
// is decoded with one init segment.
func (t *track) fill(ctx context.Context, e *entry) error {
	if e.blackedOut {
		return nil // the clip is of what viewers get, and a late copy would show what they may not see
	}
	from, to := t.late.slots(*e)
	var published, lateSlots []timeline.Slot
	for n := from; n < to && e.gap; n++ {
		if len(t.late.listed.Of(t.late.index, n)) > 0 {
			lateSlots = append(lateSlots, n)
		} else {
			published = append(published, n)
		}
	}
	if len(lateSlots) == 0 {
		return nil
	}
	for _, n := range published {
		_, err := t.getPart(ctx, n)
		if isGone(err) {
			return nil // that part is lost for good, so the segment stays a gap
		} else if err != nil {
			return err
		}
	}
	var (
		copies []late.Name
		init   outcome.Digest
	)
	for _, n := range lateSlots {
		name, value, err := t.late.choose(ctx, n, copies)
		if value.IsGap() {
			return err
		}
		copies, init = append(copies, name), cmp.Or(init, value.Init)
	}
	e.gap, e.late, e.init = false, copies, outcome.InitFile(init)
	return nil
}

// choose returns the best copy of slot n that can be read and is in step with the slot's other tracks, or else a gap.
// earlier are those of the segment's parts so far, which only the same encoder's parts are sure to follow on from.
func (l *lateTrack) choose(ctx context.Context, n timeline.Slot, earlier []late.Name) (late.Name, outcome.Value, error) {
	ranked := late.Rank(l.Cluster, l.Channel, l.listed.Of(l.index, n))
	if len(earlier) > 0 {
		isOther := func(name late.Name) bool { return name.Origin.Maker != earlier[0].Origin.Maker }
		ranked = slices.Concat(slices.DeleteFunc(slices.Clone(ranked), isOther), ranked)
	}
	var failed error
	for _, name := range ranked {
		if name.Origin.Doubted && !l.takesDoubted {
			failed = cmp.Or(failed, ErrDoubted)
			continue
		}
		value, err := reader.First(ctx, l.Regions, func(ctx context.Context, r *reader.Reader) (outcome.Value, error) {
			return late.ReadValue(ctx, r, l.Channel, name)
		})
		inStep := false
		if err == nil {
			inStep, err = l.used.admit(ctx, l.Archives, n, value.Provenance)
		}
		if inStep {
			return name, value, nil
		}
		failed = cmp.Or(failed, err)
	}
	return late.Name{}, outcome.Value{}, failed
}

func (t *track) getPart(ctx context.Context, n timeline.Slot) ([]byte, error) {
	name := t.late.Channel.Tracks[t.late.index].Grid.Name(n)
	return t.get(ctx, t.folder.JoinPath(fmt.Sprintf("%s%d.m4s", manifest.PartFolder, name)))
}

// getInit returns an entry's init segment.
func (t *track) getInit(ctx context.Context, e entry) ([]byte, error) {
	if e.late == nil {
		return t.get(ctx, t.folder.JoinPath(e.init))
	}
	c, err := late.ReadAny(ctx, t.late.Regions, t.late.Channel, e.late[0])
	return c.Init, err
}

// getSegment returns an entry's media.
func (t *track) getSegment(ctx context.Context, e entry) (segment []byte, err error) {
	if e.late == nil {
		return t.get(ctx, t.folder.JoinPath(e.file))
	}
	from, to := t.late.slots(e)
	for n := from; n < to; n++ {
		var c late.Copy
		if i := slices.IndexFunc(e.late, func(name late.Name) bool { return name.Slot == n }); i >= 0 {
			c, err = late.ReadAny(ctx, t.late.Regions, t.late.Channel, e.late[i])
		} else {
			c.Segment, err = t.getPart(ctx, n)
		}
		if err != nil {
			return nil, fmt.Errorf("the late copy of %s at %s: %w", t.name, e.start, err)
		}
		segment = append(segment, c.Segment...)
	}
	return segment, nil
}

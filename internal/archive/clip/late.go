package clip

import (
	"cmp"
	"context"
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

// Archives is where the late copies of a channel's gaps are. Viewers cannot reach them.
type Archives struct {
	Channel *config.Channel
	Regions reader.Set
}

// lateCopies is what a clip's tracks share. They have one listing, so that a silent region is waited for once.
type lateCopies struct {
	listing sync.Once
	listed  late.Page
	silent  error // why some region gave no listing
	used    provenances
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
	from, _ := l.slots(entries[0])
	_, to := l.slots(entries[len(entries)-1])
	for from < to {
		page, err := late.ListIndexed(ctx, l.Regions, l.Channel, from, to)
		if err != nil {
			return err
		}
		for _, name := range page.Names {
			if name.Track == l.index && !l.listed.Has(name) {
				return fmt.Errorf("the late copy %s was archived, and no region lists it; see `lockstep archive verify`", name.Key(l.Channel))
			}
		}
		from = page.To
	}
	return nil
}

// slots returns an entry's: one, or on a channel with parts, one for each.
func (l *lateTrack) slots(e entry) (from, to timeline.Slot) {
	from, named := l.Channel.Tracks[l.index].Grid.SlotNamed(e.decodeTime)
	if !named {
		return 0, 0
	}
	return from, from + l.Channel.Slots(1)
}

func (l *lateTrack) list(ctx context.Context, entries []entry) (silent error) {
	from, _ := l.slots(entries[0])
	_, to := l.slots(entries[len(entries)-1])
	for from < to {
		page, err := late.ListAny(ctx, l.Regions, l.Channel, from, to)
		l.listed.Names, from, silent = append(l.listed.Names, page.Names...), page.To, cmp.Or(silent, err)
	}
	return silent
}

// fill gives a gap media if each of its slots has a late copy, or is a part that was published. Like a published segment, it
// is decoded with one init segment.
func (t *track) fill(ctx context.Context, e *entry) error {
	var copies []late.Name
	var published []timeline.Slot
	from, to := t.late.slots(*e)
	for n := from; n < to && e.gap; n++ {
		name := late.Name{Track: t.late.index, Slot: n}
		if t.late.listed.Has(name) {
			copies = append(copies, name)
		} else {
			published = append(published, n)
		}
	}
	if len(copies) == 0 {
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
	var init outcome.Digest
	for _, name := range copies {
		value, err := reader.First(ctx, t.late.Regions, func(ctx context.Context, r *reader.Reader) (outcome.Value, error) {
			return late.ReadValue(ctx, r, t.late.Channel, name)
		})
		if err != nil {
			return err
		}
		inStep, err := t.late.used.admit(ctx, t.late.Archives, name.Slot, value.Provenance)
		if !inStep {
			return err
		}
		init = cmp.Or(init, value.Init)
	}
	e.gap, e.late, e.init = false, &copies[0], outcome.InitFile(init)
	return nil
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
	c, err := late.ReadAny(ctx, t.late.Regions, t.late.Channel, *e.late)
	return c.Init, err
}

// getSegment returns an entry's media.
func (t *track) getSegment(ctx context.Context, e entry) (segment []byte, err error) {
	if e.late == nil {
		return t.get(ctx, t.folder.JoinPath(e.file))
	}
	from, to := t.late.slots(e)
	for n := from; n < to; n++ {
		c := late.Copy{Name: late.Name{Track: t.late.index, Slot: n}}
		if t.late.listed.Has(c.Name) {
			c, err = late.ReadAny(ctx, t.late.Regions, t.late.Channel, c.Name)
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

package spans

import (
	"context"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/worker"
	"lockstep/internal/media/timeline"
)

// List returns what an archive has from a span on, as far as one page of each track's names goes. It reads an index
// only where the names do not show a span to be whole, as in a run of gaps.
func List(ctx context.Context, own *reader.Reader, g reconcile.Grid, from timeline.Slot) (worker.Page, error) {
	l, err := list(ctx, own, g, from)
	return l.page, err
}

func list(ctx context.Context, own *reader.Reader, g reconcile.Grid, from timeline.Slot) (listing, error) {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	l := listing{Grid: g, page: worker.Page{To: g.Channel.End}, objects: map[trackObject]bool{}, inits: map[int][]string{}}
	for track := range g.Channel.Tracks {
		if err := l.addTrack(ctx, own, track, from); err != nil {
			return listing{}, err
		}
	}
	starts, err := own.IndexesIn(ctx, g.Channel, from, l.page.To)
	for i := 0; err == nil && i < len(starts); i++ {
		err = l.addIndex(ctx, own, starts[i])
	}
	covered := reconcile.Range(from, l.page.To)
	l.page.Present, l.page.Whole = l.page.Present.Intersect(covered), l.page.Whole.Intersect(covered)
	return l, err
}

// listing is a page in the making.
type listing struct {
	reconcile.Grid
	page    worker.Page
	objects map[trackObject]bool
	inits   map[int][]string // the keys of init segments, for the tracks whose listings came so far
}

// trackObject is what a track object's name says.
type trackObject struct {
	track    int
	from, to timeline.Slot
}

func (l *listing) addTrack(ctx context.Context, own *reader.Reader, track int, from timeline.Slot) error {
	ch := l.Channel
	keys, err := own.List(ctx, object.TrackDir(ch, track), object.TracksFrom(ch, track, from), blob.MaxList)
	if err != nil {
		return err
	}
	_, listedTo := l.SpanAt(from)
	for _, key := range keys {
		if first, end, ok := object.TrackSlots(ch, track, key); ok {
			l.objects[trackObject{track, first, end}], l.page.Present = true, l.page.Present.Union(l.Over(first, end))
			listedTo = max(listedTo, object.SpanStart(ch, l.Span, first))
		}
	}
	// Init segments sort after every number, so a page that has come to them has all the objects.
	objects, _ := slices.BinarySearch(keys, object.TracksFrom(ch, track, object.MaxSlot))
	if objects == blob.MaxList {
		l.page.To = min(l.page.To, listedTo)
	}
	// A protected channel has a presentation record for each key period, so in time no page holds them all.
	if len(keys) < blob.MaxList || objects < blob.MaxList && ch.Protected() {
		l.inits[track] = slices.Clone(keys[objects:])
	}
	return nil
}

func (l *listing) addIndex(ctx context.Context, own *reader.Reader, start timeline.Slot) error {
	slots := l.Over(start, start+1)
	if len(slots) == 0 {
		return nil
	}
	whole := l.hasTracks(l.plannedTracks(slots), slots[0], slots[1])
	if !whole {
		x, err := own.IndexAt(ctx, l.Channel, start)
		if err == nil {
			slots, whole = l.Over(x.From, x.To), x.Blank() || l.hasTracks(x.Tracks(), x.From, x.To)
		} else if !reader.NeedsRewrite(err) {
			return err
		}
	}
	if whole || slots[1] < l.Channel.End { // an ended channel's last index is never deleted, so by itself it is no work
		l.page.Present = l.page.Present.Union(slots)
	}
	if whole {
		l.page.Whole = l.page.Whole.Union(slots)
	}
	return nil
}

// plannedTracks returns how many objects a span should have: one for each track up to the last that the plan gives it.
func (l *listing) plannedTracks(slots reconcile.Slots) (count int) {
	for track := range l.Channel.Tracks {
		if slots.Overlaps(l.Channel.Span(track)) {
			count = track + 1
		}
	}
	return count
}

func (l *listing) hasTracks(count int, from, to timeline.Slot) bool {
	for track := range count {
		if !l.objects[trackObject{track, from, to}] {
			return false
		}
	}
	return true
}

// following returns the first span after the one at from of which a region has anything, or the channel's end.
func following(ctx context.Context, s *reader.Reader, g reconcile.Grid, from timeline.Slot) (timeline.Slot, error) {
	media, err := s.MediaFrom(ctx, g.Channel, from+1)
	if err != nil {
		return 0, err
	}
	media = min(media, g.Channel.End)
	starts, err := s.IndexesIn(ctx, g.Channel, from, media) // with no media these are runs of gaps, and few
	later := slices.IndexFunc(starts, func(start timeline.Slot) bool { return start > from })
	if later >= 0 {
		return starts[later], err
	}
	return media, err
}

// Lacking returns those of some spans that an archive does not have whole, by its listings.
func Lacking(ctx context.Context, s *reader.Reader, g reconcile.Grid, slots reconcile.Slots) (reconcile.Slots, error) {
	for unlisted := slots; len(unlisted) > 0; {
		page, err := List(ctx, s, g, unlisted[0])
		if err != nil {
			return nil, err
		}
		slots, unlisted = slots.Minus(page.Whole), unlisted.Minus(reconcile.Range(0, page.To))
	}
	return slots, nil
}

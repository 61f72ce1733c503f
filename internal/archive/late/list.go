package late

import (
	"cmp"
	"context"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Page is all the late copies from some slot up to another, in order.
type Page struct {
	Names []Name
	To    timeline.Slot
}

func compare(a, b Name) int {
	if order := compareSlots(a, b); order != 0 {
		return order
	}
	return cmp.Compare(a.Origin.String(), b.Origin.String())
}

func compareSlots(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Track, b.Track))
}

// Of returns the page's copies of one track's slot.
func (p Page) Of(track int, slot timeline.Slot) []Name {
	first, _ := slices.BinarySearchFunc(p.Names, Name{Track: track, Slot: slot}, compareSlots)
	end, _ := slices.BinarySearchFunc(p.Names, Name{Track: track + 1, Slot: slot}, compareSlots)
	return p.Names[first:end]
}

// Has reports whether the page lists a late copy.
func (p Page) Has(name Name) bool {
	_, found := slices.BinarySearchFunc(p.Names, name, compare)
	return found
}

// before returns the part of a page that lies before a slot.
func (p Page) before(to timeline.Slot) Page {
	return Page{slices.DeleteFunc(p.Names, func(n Name) bool { return n.Slot >= to }), min(p.To, to)}
}

// List returns the first page of an archive's late copies of [from, to). Its To is above from.
func List(ctx context.Context, archive blob.Reader, ch *config.Channel, from, to timeline.Slot) (Page, error) {
	return list(ctx, archive, object.LateCopies, ch, from, to)
}

func list(ctx context.Context, archive blob.Reader, folder object.LateFolder, ch *config.Channel, from, to timeline.Slot) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
	defer cancel()
	page := Page{To: to}
	for after := folder.From(ch, min(max(from, 0), object.MaxSlot)); after != ""; {
		keys, err := archive.List(ctx, folder.Dir(ch), after, blob.MaxList)
		if err != nil {
			return Page{}, err
		}
		last := from
		for _, key := range keys {
			track, slot, origin, ok := folder.Slot(ch, key)
			if ok {
				last = slot
			}
			if ok && track >= 0 {
				page.Names = append(page.Names, Name{track, slot, origin})
			}
		}
		switch after = ""; {
		case len(keys) < blob.MaxList:
		case last > from:
			page.To = min(to, last) // the listing may have ended among that slot's tracks
		default:
			after = keys[len(keys)-1] // it held only other files
		}
	}
	slices.SortFunc(page.Names, compare)
	return page.before(page.To), nil
}

// ListAny is List for all that any region has. If some region gives no answer, it returns what the others have, and why.
func ListAny(ctx context.Context, regions reader.Set, ch *config.Channel, from, to timeline.Slot) (all Page, silent error) {
	return listAny(ctx, regions, object.LateCopies, ch, from, to)
}

func listAny(ctx context.Context, regions reader.Set, folder object.LateFolder, ch *config.Channel, from, to timeline.Slot) (all Page, silent error) {
	pages, silent := reader.Each(ctx, regions, func(ctx context.Context, r *reader.Reader) (Page, error) { return list(ctx, r, folder, ch, from, to) })
	all.To = to
	for _, page := range pages {
		all.Names, all.To = append(all.Names, page.Names...), min(all.To, page.To)
	}
	slices.SortFunc(all.Names, compare)
	all.Names = slices.Compact(all.Names)
	return all.before(all.To), silent
}

// Each visits an archive's late copies of [from, to) until visit fails.
func Each(ctx context.Context, archive blob.Reader, ch *config.Channel, from, to timeline.Slot, visit func(Name) error) error {
	for from < to {
		page, err := List(ctx, archive, ch, from, to)
		if err != nil {
			return err
		}
		for _, name := range page.Names {
			if err := visit(name); err != nil {
				return err
			}
		}
		from = page.To
	}
	return nil
}

// Entry is a late copy that some archive has or indexes, and what one archive has of it.
type Entry struct {
	Name

	Present, Indexed bool
}

// Survey visits every late copy that any region has or indexes, until visit fails. It passes over a region that gives no answer,
// and names it in silent.
func Survey(ctx context.Context, archive blob.Reader, others reader.Set, ch *config.Channel, visit func(Entry) error) (silent, err error) {
	for from := ch.First; from < ch.End; {
		// Each listing goes no further than the one before, so the last ends the page.
		present, err := List(ctx, archive, ch, from, ch.End)
		if err != nil {
			return silent, err
		}
		indexed, err := list(ctx, archive, object.LateIndex, ch, from, present.To)
		if err != nil {
			return silent, err
		}
		theirs, unlisted := ListAny(ctx, others, ch, from, indexed.To)
		all, unindexed := ListIndexed(ctx, others, ch, from, theirs.To)
		silent = cmp.Or(silent, unlisted, unindexed)
		all.Names = slices.Concat(all.Names, theirs.Names, indexed.Names, present.Names)
		slices.SortFunc(all.Names, compare)

		for _, name := range slices.Compact(all.before(all.To).Names) {
			err := visit(Entry{name, present.Has(name), indexed.Has(name)})
			if err != nil {
				return silent, err
			}
		}
		from = all.To
	}
	return silent, ctx.Err()
}

// Lacking returns the spans in which an archive lacks a late copy that any region has or indexes. silent is as in Survey.
func Lacking(ctx context.Context, archive blob.Reader, others reader.Set, g reconcile.Grid) (spans reconcile.Slots, silent, err error) {
	silent, err = Survey(ctx, archive, others, g.Channel, func(e Entry) error {
		if !e.Present {
			spans = spans.Union(g.Over(e.Slot, e.Slot+1))
		}
		return nil
	})
	return spans, silent, err
}

// AnyLacking reports whether an archive has a late copy of [from, to) that none of some regions has.
func AnyLacking(ctx context.Context, archive blob.Reader, regions reader.Set, ch *config.Channel, from, to timeline.Slot) (bool, error) {
	for from < to {
		own, err := List(ctx, archive, ch, from, to)
		if err != nil {
			return false, err
		}
		if from = own.To; len(own.Names) == 0 {
			continue
		}
		theirs, err := ListAny(ctx, regions, ch, own.Names[0].Slot, own.To)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(own.before(theirs.To).Names, func(name Name) bool { return !theirs.Has(name) }) {
			return true, nil
		}
		from = theirs.To
	}
	return false, nil
}

// Delete removes an archive's late copies of [from, to), and returns how many.
func Delete(ctx context.Context, archive blob.Store, ch *config.Channel, from, to timeline.Slot) (deleted int, err error) {
	err = Each(ctx, archive, ch, from, to, func(name Name) error {
		err := Remove(ctx, archive, ch, name)
		if err == nil {
			deleted++
		}
		return err
	})
	return deleted, err
}

// Remove deletes one late copy. It leaves the index first, so that it is never taken for lost.
func Remove(ctx context.Context, archive blob.Store, ch *config.Channel, name Name) error {
	ctx, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
	defer cancel()
	err := archive.Delete(ctx, name.indexKey(ch))
	if err != nil {
		return err
	}
	return archive.Delete(ctx, name.Key(ch))
}

// ListIndexed is ListAny for the late copies that any region has noted as archived, whether or not it still has them.
func ListIndexed(ctx context.Context, regions reader.Set, ch *config.Channel, from, to timeline.Slot) (all Page, silent error) {
	return listAny(ctx, regions, object.LateIndex, ch, from, to)
}

package late

import (
	"cmp"
	"context"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Page is all the late copies from some slot up to another, in order.
type Page struct {
	Names []Name
	To    timeline.Slot
}

func compare(a, b Name) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Track, b.Track))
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
	page := Page{To: to}
	for after := object.LateFrom(ch, min(max(from, 0), object.MaxSlot)); after != ""; {
		keys, err := archive.List(ctx, object.LateDir(ch), after, blob.MaxList)
		if err != nil {
			return Page{}, err
		}
		last := from
		for _, key := range keys {
			track, slot, ok := object.LateSlot(ch, key)
			if ok {
				last = slot
			}
			if ok && track >= 0 {
				page.Names = append(page.Names, Name{track, slot})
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
	pages, silent := reader.Each(ctx, regions, func(ctx context.Context, r *reader.Reader) (Page, error) { return List(ctx, r, ch, from, to) })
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
		page, err := listInTime(ctx, archive, ch, from, to)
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

func listInTime(ctx context.Context, archive blob.Reader, ch *config.Channel, from, to timeline.Slot) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
	defer cancel()
	return List(ctx, archive, ch, from, to)
}

// EachMissing visits the late copies that other regions have and this archive lacks, until visit fails. It passes over
// a region that gives no answer.
func EachMissing(ctx context.Context, archive blob.Reader, others reader.Set, ch *config.Channel, visit func(Name) error) error {
	for from := ch.First; from < ch.End; {
		theirs, _ := ListAny(ctx, others, ch, from, ch.End)
		if len(theirs.Names) > 0 {
			own, err := listInTime(ctx, archive, ch, theirs.Names[0].Slot, theirs.To)
			if err != nil {
				return err
			}
			theirs = theirs.before(own.To)
			theirs.Names = slices.DeleteFunc(theirs.Names, own.Has)
		}
		for _, name := range theirs.Names {
			if err := visit(name); err != nil {
				return err
			}
		}
		from = theirs.To
	}
	return ctx.Err()
}

// Delete removes an archive's late copies of [from, to), and returns how many. It asks leave before the first, and stops if that fails.
func Delete(ctx context.Context, archive blob.Store, ch *config.Channel, from, to timeline.Slot, leave func() error) (deleted int, err error) {
	err = Each(ctx, archive, ch, from, to, func(name Name) error {
		if deleted == 0 && leave != nil {
			if err := leave(); err != nil {
				return err
			}
		}
		deleting, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
		defer cancel()
		if err := archive.Delete(deleting, name.Key(ch)); err != nil {
			return err
		}
		deleted++
		return nil
	})
	return deleted, err
}

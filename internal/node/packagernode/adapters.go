package packagernode

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/playback"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// forCore is the packager.Env. Its methods run under the core's lock.
type forCore struct{ *node }

func (n forCore) Link(peers map[string]string)    { n.links.Link(peers) }
func (n forCore) Send(to string, envelope []byte) { n.links.Send(to, envelope) }

func (n forCore) Publish(view packager.View) {
	n.origin.Publish(view)
	if view.Channel.Archived && view.Arriving() {
		n.restoreSoon()
	} else if view.Channel.End != config.Forever && view.Arriving() {
		time.AfterFunc(packager.EndOverdueAfter, n.restoreSoon) // its owner may have nothing but the end
	}
	for _, row := range n.newRows(view) {
		n.metrics.published(view.Channel, row)
		if row.From == view.Edge {
			n.reader.Expect(view.Channel, row)
		}
	}
	if len(view.Rows) > 0 {
		end := view.Channel.Start(view.Edge + 1)
		n.archive.NoteDecided(end)
		if view.Rows[len(view.Rows)-1].HasMedia() {
			n.archive.NoteAired(end)
		}
	}
}

// newRows returns the rows of an owner's channel that a View lists for the first time. Its first View
// says how late this packager started, not how late the slots were, so it has none.
func (n forCore) newRows(view packager.View) []outcome.Row {
	name := view.Channel.Name
	last, seen := n.edges[name]
	if len(view.Rows) == 0 || view.Role != packager.Owner {
		delete(n.edges, name)
		return nil
	}
	if n.edges[name] = view.Edge; !seen {
		return nil
	}
	return view.Rows[max(0, len(view.Rows)-int(max(0, view.Edge-last))):]
}

// forOrigin is the origin.Core.
type forOrigin struct{ *node }

func (n forOrigin) Ask(channel string) {
	n.follower.note(channel, true)
	n.follower.hurry()
}

func (n forOrigin) Await(channel string, isStale bool) {
	n.follower.note(channel, false)
	if isStale {
		n.follower.hurry()
	}
}

func (n forOrigin) Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	rows, err := rowSources{
		recent: func() (rows []outcome.Row, lowWatermark timeline.Slot, ok bool) {
			n.follower.do(func(core *packager.Packager, now timeline.Instant) {
				core.Use(ch, now)
				if lowWatermark, ok = min(max(from, core.LowWatermark(ch)), to), true; lowWatermark < to {
					rows, ok = core.Rows(ch, lowWatermark, to)
				}
			})
			return rows, lowWatermark, ok
		},
		archived: func(ctx context.Context, below timeline.Slot) ([]outcome.Row, error) {
			// While the core catches up it has the newest rows, which no archive has yet.
			var newest []outcome.Row
			n.follower.do(func(core *packager.Packager, _ timeline.Instant) {
				if known := max(from, core.KnownFrom(ch, below)); known < below {
					newest, _ = core.Rows(ch, known, below)
					below = known
				}
			})
			older, err := n.archive.Rows(ctx, ch, from, below)
			return append(slices.Clip(older), newest...), err
		},
		awaited: func() bool {
			isPending := func(slot timeline.Slot) bool { return forReader(n).IsPending(segments.Ref{Channel: ch, Slot: slot}) }
			return to-from <= ch.Slots(1) && (isPending(from) || isPending(to-1))
		},
	}.read(ctx, to)
	return rows, forViewers(err)
}

func (forOrigin) Nearby(ctx context.Context) context.Context { return playback.Nearby(ctx) }

func (n forOrigin) LowWatermark(ch *config.Channel) timeline.Slot {
	return forArchive(n).LowWatermark(ch)
}

func (n forOrigin) Oldest(ch *config.Channel) timeline.Slot { return n.archive.KeptFrom(ch) }

func (n forOrigin) HearsStores() (hears bool) {
	n.follower.do(func(core *packager.Packager, now timeline.Instant) { hears = core.InTouch(now) })
	return hears
}

func (n forOrigin) ArchivedInit(ctx context.Context, ch *config.Channel, name outcome.InitName) ([]byte, error) {
	init, err := n.archive.Init(ctx, ch, name)
	if errors.Is(err, reader.ErrNotArchived) {
		return nil, errors.Join(origin.ErrNoInit, forViewers(err))
	}
	return init, forViewers(err)
}

func forViewers(err error) error {
	if errors.Is(err, object.ErrTakenDown) {
		return origin.ErrTakenDown
	}
	if errors.Is(err, reader.ErrExpired) {
		return origin.ErrExpired
	}
	if errors.Is(err, playback.ErrNotHere) {
		return segments.ErrNotNearby
	}
	return err
}

// forReader is the segments.Sources.
type forReader struct{ *node }

func (n forReader) Choice(ref segments.Ref) (choice outcome.Choice, ok bool) {
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		core.Use(ref.Channel, now)
		choice, ok = core.Choice(ref.Channel, ref.Track, ref.Slot)
	})
	return choice, ok
}

func (n forReader) IsPending(ref segments.Ref) (pending bool) {
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		pending = core.IsPending(ref.Channel, ref.Slot, now)
	})
	return pending
}

func (n forReader) Holders(ref segments.Ref, choice outcome.Choice) []segments.Holder {
	var (
		names, unheard []string
		behind         []time.Duration // for each of the names
		overloaded     bool
	)
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		names = core.Holders(ref.Channel, ref.Slot, choice, now)
		unheard = slices.DeleteFunc(slices.Clone(names), core.Hears)
		overloaded = core.HoldersOverloaded(names, choice)
		behind = make([]time.Duration, len(names))
		for i, name := range names {
			behind[i] = core.Behind(name)
		}
	})
	stores := n.holders.named(names)
	for i := range stores {
		stores[i].Unheard = slices.Contains(unheard, stores[i].Name)
		stores[i].Behind = behind[slices.Index(names, stores[i].Name)]
		stores[i].Overloaded = overloaded
	}
	return stores
}

func (n forReader) Owners(ref segments.Ref) []segments.Holder {
	var names []string
	n.follower.do(func(core *packager.Packager, now timeline.Instant) { names = core.Owners(ref.Channel, now) })
	return n.holders.named(names)
}

func (n forReader) Overloaded() bool { return n.follower.overloaded() }

func (n forReader) IsArchived(ref segments.Ref) (archived bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { archived = core.IsArchived(ref.Channel, ref.Slot) })
	return archived
}

func (n forReader) Archived(ctx context.Context, ref segments.Ref, nearby bool) ([]byte, error) {
	if nearby {
		ctx = playback.Nearby(ctx)
	}
	body, err := n.archive.Segment(ctx, ref.Channel, ref.Track, ref.Slot)
	if errors.Is(err, playback.ErrGap) {
		return nil, nil
	}
	return body, forViewers(err)
}

// forArchive is the archive.Live.
type forArchive struct{ *node }

func (n forArchive) Rows(ch *config.Channel, from, to timeline.Slot) (rows []outcome.Row, ok bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { rows, ok = core.Rows(ch, from, to) })
	return rows, ok
}

func (n forArchive) LowWatermark(ch *config.Channel) (lowWatermark timeline.Slot) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { lowWatermark = core.LowWatermark(ch) })
	return lowWatermark
}

func (n forArchive) End(ch *config.Channel) (end timeline.Slot) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { end = core.End(ch) })
	return end
}

func (n forArchive) LastPeriod(ch *config.Channel) (mark outcome.Bookmark, known bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { mark, known = core.LastPeriod(ch) })
	return mark, known
}

func (n forArchive) Init(ch *config.Channel, name outcome.InitName) (init []byte) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { init = core.Init(ch, name) })
	return init
}

func (n forArchive) Segments(ctx context.Context, run []segments.Decided, scratch *segments.Scratch) ([][]byte, error) {
	return n.reader.Record(ctx, run, scratch)
}

func (n forArchive) mustYield(ch *config.Channel) (yields bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { yields = core.ArchiveMustYield(ch) })
	return yields
}

func (n forArchive) holdersBehind(ch *config.Channel, slot timeline.Slot) (areBehind bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { areBehind = core.HoldersBehind(ch, slot) })
	return areBehind
}

func (n forArchive) Stored(ch *config.Channel) (slots span.Set[timeline.Slot]) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { slots = core.Stored(ch) })
	return slots
}

func (n forArchive) Unreadable(ch *config.Channel) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.Unreadable(ch) })
}

func (n forArchive) Claimed(id uint64) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.Claimed(id) })
}

func (n forArchive) Archived(ch *config.Channel, report wire.Archived) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.ArchivedIn(ch, report) })
}

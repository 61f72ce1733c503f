package packagernode

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/archive"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/timeline"
)

// forCore is the packager.Env. Its methods run under the core's lock.
type forCore struct{ *node }

func (n forCore) Send(to string, envelope []byte) { n.mesh.Send(to, envelope) }

func (n forCore) Publish(view packager.View) {
	n.origin.Publish(view)
	n.metrics.published(view)
}

// forOrigin is the origin.Core.
type forOrigin struct{ *node }

func (n forOrigin) Ask(channel string) { n.follower.ask(channel) }

func (n forOrigin) Rows(ctx context.Context, ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	rows, err := rowSources{
		recent: func() (rows []outcome.Row, floor timeline.Slot, ok bool) {
			n.follower.do(func(core *packager.Packager, _ timeline.Instant) {
				if floor, ok = min(max(from, core.Floor(ch)), to), true; floor < to {
					rows, ok = core.Rows(ch, floor, to)
				}
			})
			return rows, floor, ok
		},
		archived: func(ctx context.Context, below timeline.Slot) ([]outcome.Row, error) {
			return n.archive.Rows(ctx, ch, from, below)
		},
	}.read(ctx, to)
	return rows, forViewers(err)
}

func (n forOrigin) ArchivedInit(ctx context.Context, ch *config.Channel, track int) ([]byte, error) {
	init, err := n.archive.Init(ctx, ch, track)
	return init, forViewers(err)
}

func forViewers(err error) error {
	if errors.Is(err, archive.ErrExpired) {
		return origin.ErrExpired
	}
	return err
}

// forShelf is the segments.Sources.
type forShelf struct{ *node }

func (n forShelf) Choice(ref segments.Ref) (choice outcome.Choice, ok bool) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) {
		choice, ok = core.Choice(ref.Channel, ref.Track, ref.Slot)
	})
	return choice, ok
}

func (n forShelf) Holders(ref segments.Ref, choice outcome.Choice) []segments.Holder {
	var names []string
	n.follower.do(func(core *packager.Packager, now timeline.Instant) {
		names = core.Holders(ref.Channel, ref.Slot, choice, now)
	})
	return n.stores.named(names)
}

func (n forShelf) Archived(ctx context.Context, ref segments.Ref) ([]byte, error) {
	body, err := n.archive.Segment(ctx, ref.Channel, ref.Track, ref.Slot)
	if errors.Is(err, archive.ErrGap) {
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

func (n forArchive) Floor(ch *config.Channel) (floor timeline.Slot) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { floor = core.Floor(ch) })
	return floor
}

func (n forArchive) Inits(ch *config.Channel) (inits [][]byte) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { inits = slices.Clone(core.Inits(ch)) })
	return inits
}

func (n forArchive) Segments(ctx context.Context, run []segments.Decided) ([][]byte, error) {
	return n.shelf.Record(ctx, run)
}

func (n forArchive) Archived(ch *config.Channel, below timeline.Slot) {
	n.follower.do(func(core *packager.Packager, _ timeline.Instant) { core.Archived(ch, below) })
}

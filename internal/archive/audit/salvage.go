package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/spans"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// salvageSpans is how far past the end of the archive one Salvage looks.
const salvageSpans = 120

// SegmentID names one of a channel's segments.
type SegmentID struct {
	Track int
	Slot  timeline.Slot
}

// Salvage finds the listed segments that nobody has, which keep the stores from freeing more. If the Verifier may
// repair, it writes their track objects with fillers in their place, and packagers go on from there.
// It records in the same way what only a packager still has. Every store and region must answer, or else nothing is known to be lost.
func (v *Verifier) Salvage(ctx context.Context, ch *config.Channel) ([]SegmentID, error) {
	lowWatermark, err := v.lowWatermarks.ofTwo(ctx, ch)
	if err != nil {
		return nil, err
	}
	rules, err := v.rulesOf(ctx, ch)
	if err != nil {
		return nil, err
	}
	grid := reconcile.Grid{Channel: ch, Span: v.cluster.ArchiveSpan}
	lacking, err := spans.Lacking(ctx, v.own, grid, rules.owed.Intersect(grid.Over(lowWatermark, ch.End)).Union(v.lowWatermarks.owed(ctx, grid)))
	var losses []SegmentID
	a := &audit{Verifier: v, ch: ch, rules: rules}
	for spans := 0; err == nil && spans < salvageSpans && len(lacking) > 0; spans++ {
		var (
			from, to = grid.SpanAt(lacking[0])
			rows     []outcome.Row
			found    []SegmentID
		)
		if rows, _, err = a.askStores(ctx, from, to); rows != nil {
			found, err = a.salvage(ctx, from, to, rows, lowWatermark)
		} else if to > ch.SlotAt(time.Now()) {
			break
		}
		losses, lacking = append(losses, found...), lacking.Minus(reconcile.Range(from, to))
	}
	return losses, err
}

// checkWanted fails if the region would delete a span's fillers before another has copied them.
func (a *audit) checkWanted(x *object.Index) error {
	grid := reconcile.Grid{Channel: a.ch, Span: a.cluster.ArchiveSpan}
	var keepers []string
	for _, duty := range a.rules.catalog.Terms(a.ch.Name).Duties {
		if !duty.Left && grid.Touching(duty.Wanted).Overlaps(x.From, x.To) {
			keepers = append(keepers, duty.Region)
		}
	}
	if len(keepers) > 0 && !slices.Contains(keepers, a.own.Region) {
		return fmt.Errorf("this region no longer keeps that time, so nothing of it was given up; run this with --region %s", keepers[0])
	}
	return nil
}

// salvage sees to a span whose rows are decided.
func (a *audit) salvage(ctx context.Context, from, to timeline.Slot, rows []outcome.Row, lowWatermark timeline.Slot) (losses []SegmentID, err error) {
	// Stores answer one after another, so only a second round is sure to come after the decisions.
	_, words, err := a.askStores(ctx, from, to)
	if err != nil {
		return nil, err
	}
	rows, known := record.AsIndexed(rows, func(name outcome.InitName) (init []byte) {
		init, err = a.initFromStores(ctx, name)
		return init
	})
	if !known {
		return nil, errors.Join(fmt.Errorf("no store gives a presentation record of the span from slot %d", from), err)
	}
	x := object.NewIndex(a.ch, a.cluster.ArchiveSpan, from, to, rows)
	if recorded, err := a.own.IndexAt(ctx, a.ch, from); err == nil {
		x = recorded // recording has gone on past the span
	}
	for track := range x.Tracks() {
		var lost []SegmentID
		rescuedBefore := a.Rescued
		for _, seg := range x.Track(track).Segments {
			id := SegmentID{track, seg.Slot}
			if isLost, err := a.isLost(ctx, x, track, seg, words[id], lowWatermark); err != nil {
				return losses, fmt.Errorf("slot %d: %w", seg.Slot, err)
			} else if isLost && a.segmentFromPackagers(ctx, track, seg) != nil {
				a.Rescued++
			} else if isLost {
				lost = append(lost, id)
			}
		}
		if a.repair && (len(lost) > 0 || a.Rescued > rescuedBefore) {
			if err := a.giveUp(ctx, x, track, lost); err != nil {
				return append(losses, lost...), err
			}
		}
		losses = append(losses, lost...)
	}
	return losses, nil
}

// word is what the stores together say of a segment.
type word struct {
	held    bool
	doubter string // a store that cannot read its copy just now
}

// isLost asks every store and then every region for a segment's bytes. In that order it cannot miss one that is on its
// way from the stores to the archives.
func (a *audit) isLost(ctx context.Context, x *object.Index, track int, seg object.Segment, said word, lowWatermark timeline.Slot) (bool, error) {
	if said.held || a.takedowns.Touch(a.ch, seg.Slot, seg.Slot+1) {
		return false, nil
	}
	if _, err := a.segmentFromStores(ctx, track, seg); !errors.Is(err, errInNoStore) {
		return false, err
	}
	switch _, err := a.others.After(a.own).Segment(ctx, a.ch, x, track, seg); {
	case errors.Is(err, object.ErrTakenDown):
		return false, nil
	case !reader.Lacking(err):
		return false, err
	case said.doubter != "":
		return false, fmt.Errorf("%s has a copy that it has only lately failed to read; try again in %s", said.doubter, a.cluster.WaitForSite)
	}
	return true, a.requirePasts(ctx, lowWatermark)
}

// requirePasts fails if an archive lacks the last span that the stores have freed. It may be unmounted, and have what is missing.
func (a *audit) requirePasts(ctx context.Context, lowWatermark timeline.Slot) error {
	if lowWatermark <= a.ch.First {
		return nil
	}
	rules, err := a.rulesOf(ctx, a.ch)
	if err != nil {
		return err
	}
	grid, terms := reconcile.Grid{Channel: a.ch, Span: a.cluster.ArchiveSpan}, rules.catalog.Terms(a.ch.Name)
	from, to := grid.SpanAt(lowWatermark - 1)
	lacks, err := reader.Each(ctx, a.others.After(a.own), func(ctx context.Context, s *reader.Reader) (bool, error) {
		_, err := s.IndexFrom(ctx, a.ch, from)
		if reader.IsHarm(err) {
			return errors.Is(err, blob.ErrNotFound), nil
		}
		return false, err
	})
	for region, lacksIt := range lacks {
		duty, known := terms.Of(region)
		if lacksIt && (!known || grid.Touching(duty.Owed).Overlaps(from, to)) {
			return fmt.Errorf("the archive of %s lacks its past, so it may be unmounted and hold what is missing; see lockstep status", region)
		}
	}
	return err
}

// giveUp writes a track object with fillers. It replaces only a damaged one, since a packager may have been quicker.
func (a *audit) giveUp(ctx context.Context, x *object.Index, track int, lost []SegmentID) error {
	if err := a.checkWanted(x); err != nil {
		return err
	}
	t, key, put := x.Track(track), object.TrackKey(a.ch, track, x.From, x.To), a.store.Put
	switch _, err := a.readTrack(ctx, key, t); {
	case err == nil:
		return nil
	case errors.Is(err, object.ErrDamaged):
		put = a.store.Replace
	case !errors.Is(err, blob.ErrNotFound):
		return err
	}
	return record.WriteTrack(ctx, put, key, t, func(ctx context.Context, seg object.Segment) ([]byte, error) {
		if slices.Contains(lost, SegmentID{track, seg.Slot}) {
			return nil, object.ErrLost
		}
		return a.fromAnywhere(ctx, x, track, seg)
	})
}

// askStores returns the rows of [from, to), or none unless the stores know them all, and their word on each segment.
func (a *audit) askStores(ctx context.Context, from, to timeline.Slot) ([]outcome.Row, map[SegmentID]word, error) {
	decided, words := map[SegmentID]outcome.Choice{}, map[SegmentID]word{}
	for _, node := range storesOf(a.cluster, a.ch) {
		for page := from; page < to; page += store.MaxSlotReports {
			var reports []store.SlotReport
			if err := askStore(ctx, a.creds, node, fmt.Sprintf("/slots/%s?from=%d&to=%d", a.ch.Name, page, min(page+store.MaxSlotReports, to)), &reports); err != nil {
				return nil, nil, err
			}
			for _, report := range reports {
				for track, t := range report.Tracks {
					at := SegmentID{track, report.Slot}
					said := words[at]
					if said.held = said.held || t.Held; t.Doubted {
						said.doubter = node.Name
					}
					if words[at] = said; !t.IsGap() || t.State == "gap" {
						decided[at] = outcome.Choice{Value: t.Value, Marks: t.Marks, Cues: outcome.CuesOf(string(t.Cues)), Names: outcome.NamesOf(t.GapInit, t.Record)}
					}
				}
			}
		}
	}
	var rows []outcome.Row
	for n := from; n < to; n++ {
		row := outcome.Row{From: n, To: n + 1}
		for track := range a.ch.Tracks {
			v, ok := decided[SegmentID{track, n}]
			if !ok && a.ch.Carries(track, n) {
				return nil, words, nil
			} else if !ok {
				v.Marks = outcome.Absent
			}
			row.Tracks = append(row.Tracks, v)
		}
		rows = append(rows, row.Published(a.ch.HasParts()))
	}
	return rows, words, nil
}

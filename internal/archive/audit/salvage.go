package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/mtls"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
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
// Every store and region must answer, or else nothing is known to be lost.
func (v *Verifier) Salvage(ctx context.Context, ch *config.Channel) ([]SegmentID, error) {
	from, err := v.end(ctx, ch)
	var losses []SegmentID
	for spans := 0; err == nil && spans < salvageSpans && from < min(ch.End, ch.SlotAt(time.Now())); spans++ {
		var found []SegmentID
		to := object.SpanEnd(ch, v.cluster.ArchiveSpan, from, 1)
		found, err = (&audit{Verifier: v, ch: ch}).salvage(ctx, from, to)
		losses, from = append(losses, found...), to
	}
	return losses, err
}

// end returns the slot from which the channel's recording is not known to be whole.
func (v *Verifier) end(ctx context.Context, ch *config.Channel) (timeline.Slot, error) {
	x, err := v.own.Newest(ctx, ch)
	if x == nil {
		return ch.First, err
	}
	filled, err := v.claim.Filled(ctx, v.store, ch)
	return min(x.To, filled), err
}

func (a *audit) salvage(ctx context.Context, from, to timeline.Slot) (losses []SegmentID, err error) {
	rows, held, err := a.askStores(ctx, from, to)
	if rows == nil {
		return nil, err
	}
	x := object.NewIndex(a.ch, a.cluster.ArchiveSpan, from, to, rows)
	if recorded, err := a.own.IndexAt(ctx, a.ch, from); err == nil {
		x = recorded // recording has gone on past the span, and knows its marks
	}
	for track := range x.Tracks() {
		before := len(losses)
		for _, seg := range x.Track(track).Segments {
			if held[SegmentID{track, seg.Slot}] || a.takedowns.Touch(a.ch, seg.Slot, seg.Slot+1) {
				continue
			}
			switch _, err := a.others.After(a.own).Segment(ctx, a.ch, x, track, seg); {
			case errors.Is(err, shelf.ErrNotArchived), errors.Is(err, shelf.ErrExpired), errors.Is(err, object.ErrLost):
				losses = append(losses, SegmentID{track, seg.Slot})
			case err != nil:
				return nil, err
			}
		}
		if len(losses) == before || !a.repair {
			continue
		}
		err := record.WriteTrack(ctx, a.store.Put, object.TrackKey(a.ch, track, from, x.To), x.Track(track), func(ctx context.Context, seg object.Segment) ([]byte, error) {
			if slices.Contains(losses, SegmentID{track, seg.Slot}) {
				return nil, object.ErrLost
			}
			return a.fromAnywhere(ctx, x, track, seg)
		})
		if err != nil && !errors.Is(err, blob.ErrExists) {
			return nil, err
		}
	}
	return losses, nil
}

// askStores returns the rows of [from, to), or none unless the stores know them all, and which
// segments some store holds.
func (a *audit) askStores(ctx context.Context, from, to timeline.Slot) ([]outcome.Row, map[SegmentID]bool, error) {
	decided, held := map[SegmentID]outcome.Choice{}, map[SegmentID]bool{}
	for _, node := range a.stores() {
		reports, err := a.slots(ctx, node, from, to)
		if err != nil {
			return nil, nil, fmt.Errorf("%s may hold what is missing: %w", node.Name, err)
		}
		for _, report := range reports {
			for track, t := range report.Tracks {
				at := SegmentID{track, report.Slot}
				held[at] = held[at] || t.Held
				if !t.IsGap() || t.State == "gap" {
					decided[at] = outcome.Choice{Value: t.Value, Cues: outcome.CuesOf(string(t.Cues))}
				}
			}
		}
	}
	var rows []outcome.Row
	for n := from; n < to; n++ {
		row := outcome.Row{From: n, To: n + 1}
		for track := range a.ch.Tracks {
			v, ok := decided[SegmentID{track, n}]
			if !ok {
				return nil, nil, nil
			}
			row.Tracks = append(row.Tracks, v)
		}
		rows = append(rows, row)
	}
	return rows, held, nil
}

func (a *audit) slots(ctx context.Context, node config.Store, from, to timeline.Slot) (reports []store.SlotReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, shelf.ReadTimeout)
	defer cancel()
	url := fmt.Sprintf("https://%s/slots/%s?from=%d&to=%d", node.Address, a.ch.Name, from, to)
	err = mtls.Call(ctx, a.creds.Client(node.Name), http.MethodGet, url, nil, &reports)
	return reports, err
}

package spans

import (
	"context"
	"math/bits"
	"path"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// A channel that rotates its keys leaves a presentation record for each period. Any span may name one, since the last keys go on
// while a key server is down. So a sweep first reads every index, and then deletes a record only if all of these hold:
//
//   - No index names it.
//   - Its key period has expired, so a span that has yet to be copied here should not name it.
//   - The newest index has only later keys, so a span that has yet to be recorded will not.

const (
	// A step of a sweep reads so many indexes, or goes through so many records.
	sweepIndexes, sweepRecords = 8, 256
	// It takes steps for so long after each span that is deleted, so that few restarts find one under way.
	sweepFor = 2 * time.Second
)

// sweep is one that is under way. A restart forgets it, and the next does its work.
type sweep struct {
	named    map[outcome.Digest]bool
	keysFrom timeline.Slot // the oldest key period of the newest index
	unread   timeline.Slot // indexes at or before this slot have yet to be read; negative once none has
	after    string        // the last key that has been dealt with
}

// keep notes the records that an index names.
func (s *sweep) keep(x *object.Index) {
	for _, row := range x.Rows {
		s.named[row.Record()] = true
	}
}

// sweepIsDue reports whether one starts as the span [from, to) is deleted. That is so once in every one or two retentions, at other
// times for each channel, so that an index is read about once. It is also so at an ended channel's last span.
func sweepIsDue(ch *config.Channel, from, to, newest timeline.Slot) bool {
	scale := bits.Len64(uint64(max(newest-to, 0)))
	return ch.Protect.Rotate > 0 && (ch.ID()+uint64(from))>>scale != (ch.ID()+uint64(to))>>scale
}

// stepSweep follows the deletion of the span [from, to). An index that cannot be read holds the sweep up, since it might name anything.
func (a *Archive) stepSweep(ctx context.Context, ch *config.Channel, from, to, newest timeline.Slot, unwanted reconcile.Slots) error {
	if a.sweep == nil && sweepIsDue(ch, from, to, newest) {
		a.sweep = &sweep{named: map[outcome.Digest]bool{}, unread: object.MaxSlot, after: object.TracksFrom(ch, ch.Lead(), object.MaxSlot)}
	}
	var err error
	for began := timeline.Mono(); a.sweep != nil && err == nil && timeline.Mono()-began < sweepFor; {
		if a.sweep.unread >= 0 {
			err = a.readNames(ctx, ch)
		} else {
			err = a.deleteRecords(ctx, ch, unwanted)
		}
	}
	return err
}

// readNames reads the next indexes, newest first.
func (a *Archive) readNames(ctx context.Context, ch *config.Channel) error {
	s := a.sweep
	starts, err := a.Own.Slots(ctx, object.Indexes(ch), s.unread, sweepIndexes)
	if err != nil {
		return err
	}
	for _, start := range starts {
		x, err := a.Own.IndexAt(ctx, ch, start)
		if err != nil {
			return err
		}
		s.keep(x)
		if s.unread == object.MaxSlot {
			s.keysFrom, err = a.oldestKeys(ctx, ch, s.named)
		}
		if err != nil {
			return err
		}
		s.unread = start - 1
	}
	if len(starts) < sweepIndexes {
		s.unread = -1
	}
	return nil
}

// oldestKeys returns the first slot of the oldest key period that some records have, or 0 if one has no keys.
func (a *Archive) oldestKeys(ctx context.Context, ch *config.Channel, records map[outcome.Digest]bool) (timeline.Slot, error) {
	oldest := config.Forever
	for digest := range records {
		keys, err := a.keysIn(ctx, ch, digest)
		if keys == nil {
			return 0, err
		}
		oldest = min(oldest, keys.From)
	}
	return oldest, nil
}

// keysIn returns nil for anything among the lead track's init segments that is not a whole record with keys.
func (a *Archive) keysIn(ctx context.Context, ch *config.Channel, digest outcome.Digest) (*presentation.KeySet, error) {
	coded, err := a.Own.Init(ctx, ch, ch.Lead(), digest)
	if err != nil && !reader.NeedsRewrite(err) {
		return nil, err
	}
	var keys *presentation.KeySet
	record, err := presentation.Decode(coded)
	if err == nil {
		keys = record.Keys
	}
	return keys, nil
}

// deleteRecords goes through the next of the lead track's init segments.
func (a *Archive) deleteRecords(ctx context.Context, ch *config.Channel, unwanted reconcile.Slots) error {
	s := a.sweep
	listed, err := a.Own.List(ctx, object.TrackDir(ch, ch.Lead()), s.after, sweepRecords)
	if err != nil {
		return err
	}
	for _, key := range listed {
		err = a.deleteIfExpired(ctx, ch, key, unwanted)
		if err != nil {
			return err
		}
		s.after = key
	}
	if len(listed) < sweepRecords {
		a.sweep = nil
	}
	return nil
}

func (a *Archive) deleteIfExpired(ctx context.Context, ch *config.Channel, key string, unwanted reconcile.Slots) error {
	digest, isInit := outcome.ParseInitFile(path.Base(key))
	if !isInit || a.sweep.named[digest] {
		return nil
	}
	keys, err := a.keysIn(ctx, ch, digest)
	if keys == nil || keys.From >= a.sweep.keysFrom || !reconcile.Range(ch.KeyPeriod(keys.From)).Within(unwanted) {
		return err
	}
	return a.Store.Delete(ctx, key)
}

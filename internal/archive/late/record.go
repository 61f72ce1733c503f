package late

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// Recorder puts one channel's late copies into an archive. Two that write the same one at once do no harm.
type Recorder struct {
	Archive blob.Store
	Others  reader.Set
	Channel *config.Channel
	// Wants reports whether the region keeps a slot's time, and IsTakenDown whether none may.
	Wants, IsTakenDown func(timeline.Slot) bool
	// Vouch fails unless the archive is still the one that reports name. It is asked after the writes, and before their report.
	Vouch func(context.Context) error
}

// Collect archives all the late copies that a store has for the archive with that id, and answers for each. One that fails does not stop the others.
func (r Recorder) Collect(ctx context.Context, store Store, archive uint64) (failed error) {
	blank := wire.LateReport{Archive: archive, Fingerprint: r.Channel.Fingerprint()}
	for report := blank; ; {
		due, err := store.Report(ctx, r.Channel.Name, report)
		if err != nil || len(due) == 0 {
			return cmp.Or(err, failed)
		}
		report = blank
		report.After = &due[len(due)-1]
		for _, c := range due {
			err := r.answer(ctx, store, c, &report)
			if errors.Is(err, context.DeadlineExceeded) {
				return err // the rest would each take as long
			}
			failed = cmp.Or(failed, err)
		}
		if err := r.Vouch(ctx); err != nil {
			return err
		}
	}
}

// answer adds a late copy to a report, unless it fails.
func (r Recorder) answer(ctx context.Context, store Store, c wire.LateCopy, report *wire.LateReport) error {
	ctx, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
	defer cancel()
	switch {
	case int(c.Track) >= len(r.Channel.Tracks) || c.Slot < 0 || c.Slot > object.MaxSlot:
		return fmt.Errorf("a store names slot %d of track %d, which the channel lacks", c.Slot, c.Track)
	case r.IsTakenDown(c.Slot), c.Unsure && r.wasPublished(ctx, c):
		report.Needless = append(report.Needless, c)
	case !r.Wants(c.Slot):
		report.Unwanted = append(report.Unwanted, c)
	default:
		if err := r.settle(ctx, store, c); err != nil {
			return err
		}
		report.Has = append(report.Has, c)
	}
	return nil
}

// wasPublished reports whether the archive's index shows a slot to be no gap. If it cannot tell, the copy is worth keeping.
func (r Recorder) wasPublished(ctx context.Context, c wire.LateCopy) bool {
	x, err := (&reader.Reader{Reader: r.Archive}).IndexOver(ctx, r.Channel, c.Slot, c.Slot)
	return err == nil && slices.ContainsFunc(x.Rows, func(row outcome.Row) bool {
		return row.From <= c.Slot && c.Slot < row.To && int(c.Track) < len(row.Tracks) && !row.Tracks[c.Track].IsGap()
	})
}

// settle makes sure that a late copy is whole and durable in the archive.
func (r Recorder) settle(ctx context.Context, store Store, c wire.LateCopy) error {
	name, put := NameOf(c), r.Archive.Replace
	switch _, err := Read(ctx, r.Archive, r.Channel, name); {
	case err == nil:
		return errors.Join(r.Archive.Settle(ctx, name.Key(r.Channel)), r.Index(ctx, name))
	case errors.Is(err, blob.ErrNotFound):
		put = r.Archive.Put
	case !reader.NeedsRewrite(err):
		return err
	}
	got, err := r.fetch(ctx, store, name, c.Value)
	if err != nil {
		return fmt.Errorf("%s: %w", name.Key(r.Channel), err)
	}
	err = r.write(ctx, put, got)
	if errors.Is(err, blob.ErrExists) {
		return r.settle(ctx, store, c) // the other owner, or a copy from another region, was quicker
	}
	return err
}

// fetch asks the store, and then the other regions: once two of them have a copy, the store frees it.
func (r Recorder) fetch(ctx context.Context, store Store, name Name, v outcome.Value) (Copy, error) {
	got, fromStore := store.Fetch(ctx, r.Channel, name, v)
	if fromStore = cmp.Or(fromStore, got.check()); fromStore == nil {
		return got, nil
	}
	got, err := ReadAny(ctx, r.Others, r.Channel, name)
	if err != nil {
		return Copy{}, errors.Join(fromStore, err)
	}
	return got, nil
}

// write looks for a takedown last, and gives the write no more than blob.WriteTimeout. So the second pass of an erasure finds whatever it lets in.
func (r Recorder) write(ctx context.Context, put blob.PutFunc, c Copy) error {
	if r.IsTakenDown(c.Slot) || !r.Wants(c.Slot) {
		return nil
	}
	err := blob.Write(ctx, put, c.Key(r.Channel), c.Encode(r.Channel))
	if err != nil {
		return err
	}
	return r.Index(ctx, c.Name)
}

// Index notes that the archive has had a late copy.
func (r Recorder) Index(ctx context.Context, name Name) error {
	return blob.Write(ctx, r.Archive.Replace, name.indexKey(r.Channel), nil)
}

// Copy gets a late copy from another region. Its error is reader.Lacking if none has it.
func (r Recorder) Copy(ctx context.Context, name Name) error {
	c, err := ReadAny(ctx, r.Others.After(&reader.Reader{Reader: r.Archive}), r.Channel, name) // it may have come since the listing
	if err == nil {
		err = r.write(ctx, r.Archive.Put, c)
	}
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return fmt.Errorf("%s: %w", name.Key(r.Channel), err)
	}
	return nil
}

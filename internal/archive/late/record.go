package late

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// ErrOtherCopy says that the stores no longer give a late copy, and another region has a different one.
var ErrOtherCopy = errors.New("two late copies of one slot differ")

// Recorder puts one channel's late copies into an archive. Two that write the same one at once do no harm.
type Recorder struct {
	Archive blob.Store
	Others  reader.Set
	Channel *config.Channel
	// Wants reports whether a slot is to be kept: it is neither taken down nor past the retention.
	Wants func(timeline.Slot) bool
	// Vouch fails unless the archive is still the one that reports name. It is asked after the writes, and before their report.
	Vouch func(context.Context) error
}

// Collect archives all the late copies that some stores have for it, and reports them. A copy or a store that fails does not stop the others.
func (r Recorder) Collect(ctx context.Context, stores []Store, blank wire.LateReport) (failed error) {
	settled := map[wire.LateCopy]bool{} // so that each is read once, and not once for each store
	for _, store := range stores {
		failed = cmp.Or(failed, r.collectFrom(ctx, store, blank, settled))
	}
	return failed
}

func (r Recorder) collectFrom(ctx context.Context, store Store, report wire.LateReport, settled map[wire.LateCopy]bool) (failed error) {
	for {
		due, err := store.Report(ctx, r.Channel, report)
		if err != nil || len(due) == 0 {
			return cmp.Or(err, failed)
		}
		report.Has, report.After = nil, &due[len(due)-1]
		for _, c := range due {
			if !settled[c] {
				err = r.settle(ctx, store, c)
				settled[c], failed = err == nil, cmp.Or(failed, err)
			}
			if errors.Is(err, context.DeadlineExceeded) {
				return err // the rest would each take as long, and another store may have them
			}
			if settled[c] {
				report.Has = append(report.Has, c)
			}
		}
		if err := r.Vouch(ctx); err != nil {
			return err
		}
	}
}

// settle makes sure that a late copy is whole and durable in the archive, unless it is not wanted there.
func (r Recorder) settle(ctx context.Context, store Store, c wire.LateCopy) error {
	name := Name{int(c.Track), c.Slot}
	if name.Track >= len(r.Channel.Tracks) || name.Slot < 0 || name.Slot > object.MaxSlot {
		return fmt.Errorf("a store names slot %d of track %d, which the channel lacks", name.Slot, name.Track)
	}
	if !r.Wants(name.Slot) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, blob.WriteTimeout)
	defer cancel()
	had, err := Read(ctx, r.Archive, r.Channel, name)
	switch {
	case err == nil && had.Value != c.Value && !c.Unvoted:
		// One store chose the archive's alone. The voters' takes its place, as it does in every region.
	case err == nil:
		return errors.Join(r.Archive.Settle(ctx, name.Key(r.Channel)), r.Index(ctx, name))
	case !reader.NeedsRewrite(err):
		return err
	}
	put := r.Archive.Replace
	if errors.Is(err, blob.ErrNotFound) {
		put = r.Archive.Put
	}
	got, err := r.fetch(ctx, store, name, c)
	if err != nil {
		return fmt.Errorf("%s: %w", name.Key(r.Channel), err)
	}
	err = r.write(ctx, put, got)
	if errors.Is(err, blob.ErrExists) {
		return r.settle(ctx, store, c) // the other owner, or a copy from another region, was quicker
	}
	return err
}

// fetch asks the store, and then the other regions: once two of them have a copy, the stores free it.
func (r Recorder) fetch(ctx context.Context, store Store, name Name, c wire.LateCopy) (Copy, error) {
	if c.Unvoted { // so that all regions come to have the same one
		earlier, err := ReadAny(ctx, r.Others, r.Channel, name)
		if err == nil {
			return earlier, nil
		}
	}
	got, fromStore := store.Fetch(ctx, r.Channel, name, c.Value)
	if fromStore = cmp.Or(fromStore, got.check()); fromStore == nil {
		return got, nil
	}
	got, err := ReadAny(ctx, r.Others, r.Channel, name)
	if err == nil && got.Value != c.Value {
		err = ErrOtherCopy
	}
	if err != nil {
		return Copy{}, errors.Join(fromStore, err)
	}
	return got, nil
}

// write looks for a takedown last, and gives the write no more than blob.WriteTimeout. So the second pass of an erasure finds whatever it lets in.
func (r Recorder) write(ctx context.Context, put blob.PutFunc, c Copy) error {
	if !r.Wants(c.Slot) {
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
	return blob.Write(ctx, r.Archive.Replace, object.LateIndex.Key(r.Channel, name.Track, name.Slot), nil)
}

// Align makes the archive's late copy the one that most regions have, or of equals the one with the lowest digest. They can differ
// if two stores have each chosen alone. It reports whether two or more have one, and all those already agreed.
func (r Recorder) Align(ctx context.Context, name Name) (agreed bool, err error) {
	own := &reader.Reader{Reader: r.Archive}
	values, silent := reader.Each(ctx, r.Others.After(own), func(ctx context.Context, s *reader.Reader) (outcome.Value, error) {
		v, err := ReadValue(ctx, s, r.Channel, name)
		if reader.NeedsRewrite(err) {
			return outcome.Value{}, nil
		}
		return v, err
	})
	ours, counts := values[own.Region], map[outcome.Value]int{}
	if silent != nil || ours.IsGap() {
		return false, nil //nolint:nilerr // regions that went by different answers would choose differently
	}
	for _, v := range values {
		if !v.IsGap() {
			counts[v]++
		}
	}
	best := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b outcome.Value) int {
		return cmp.Or(cmp.Compare(counts[a], counts[b]), bytes.Compare(b.Digest[:], a.Digest[:]), bytes.Compare(b.Init[:], a.Init[:]))
	})
	if best == ours {
		return len(counts) == 1 && counts[best] > 1, nil
	}
	c, err := ReadAny(ctx, r.Others.Only(func(region string) bool { return values[region] == best }), r.Channel, name)
	if err != nil {
		return false, nil //nolint:nilerr // this archive's copy is whole, so it stays until the next comparison
	}
	return false, r.write(ctx, r.Archive.Replace, c)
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

package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// verifyLate reads every late copy, and compares them with the other regions'. One is missing if any region or former place has or indexes it.
func (a *audit) verifyLate(ctx context.Context) error {
	err := late.Each(ctx, a.store, a.ch, 0, config.Forever, func(name late.Name) error { return a.lateCopy(ctx, name) })
	if err != nil {
		return err
	}
	if err := a.verifyMoved(ctx); err != nil {
		return err
	}
	_, err = late.Survey(ctx, a.store, a.peers, a.ch, func(e late.Entry) error { return a.lackedLate(ctx, e, a.others) })
	return err
}

// lackedLate judges a late copy that the archive should have and has not listed, unless that has been done.
func (a *audit) lackedLate(ctx context.Context, e late.Entry, sources reader.Set) error {
	name := e.Name
	if e.Present || a.lacked[name] || !a.owesLate(ctx, name) {
		return nil
	}
	if len(a.lacked) == 0 { // it may be on its way
		select {
		case <-time.After(2 * late.AskEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	a.lacked[name] = true
	_, problem := late.Read(ctx, a.store, a.ch, name)
	if !a.owesLate(ctx, name) {
		return nil
	}
	return a.judge(name.Key(a.ch), problem, func() error { return a.repairLate(ctx, name, sources) })
}

func (a *audit) owesLate(ctx context.Context, name late.Name) bool {
	return !a.takedowns.Touch(a.ch, name.Slot, name.Slot+1) && a.stillOwes(ctx, name.Slot)
}

func (a *audit) lateCopy(ctx context.Context, name late.Name) error {
	key := name.Key(a.ch)
	c, problem := late.Read(ctx, a.store, a.ch, name)
	switch {
	case errors.Is(problem, blob.ErrNotFound):
		return nil // it has been deleted since the listing
	case a.takedowns.Touch(a.ch, name.Slot, name.Slot+1):
		problem = fmt.Errorf("%w: slot %d is taken down, and not yet erased", object.ErrDamaged, name.Slot)
		return a.judge(key, problem, func() error { return a.store.Delete(ctx, key) })
	case problem == nil:
		a.compareLate(ctx, c)
	}
	a.Late, a.Bytes = a.Late+1, a.Bytes+int64(len(c.Init)+len(c.Segment))
	return a.judge(key, problem, func() error { return a.repairLate(ctx, name, a.others) })
}

func (a *audit) compareLate(ctx context.Context, c late.Copy) {
	theirs, _ := reader.Each(ctx, a.peers, func(ctx context.Context, r *reader.Reader) (outcome.Value, error) {
		return late.ReadValue(ctx, r, a.ch, c.Name)
	})
	for _, region := range slices.Sorted(maps.Keys(theirs)) {
		if theirs[region] != c.Value {
			a.Findings = append(a.Findings, Finding{
				Key: c.Key(a.ch), Problem: "region " + region + " has another late copy of the slot",
				Obstacle: "delete the wrong one, and it is copied again",
			})
		}
	}
}

func (a *audit) repairLate(ctx context.Context, name late.Name, sources reader.Set) error {
	c, err := late.ReadAny(ctx, sources, a.ch, name)
	if err != nil {
		return err
	}
	return blob.Write(ctx, a.store.Replace, name.Key(a.ch), c.Encode(a.ch))
}

package mend

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// account is one region's word on a slot for which no index could be found.
type account struct {
	next    timeline.Slot // the first slot from there on that it has; config.Forever if none
	expired bool          // it has deleted the slot
	earlier bool          // it has, or has had, something from before the slot
	settled bool          // it is not itself still filling there
}

// void passes over slots for which nobody gave an index. They may be gone for good, or every archive
// that had them may be unmounted. So they are final only on the word of an archive with a past:
// another that is past filling them, or this one once all the others have answered.
func (m Mender) void(ctx context.Context, ch *config.Channel, slot timeline.Slot, cause error) (passage, error) {
	accounts, silent := shelf.Each(ctx, m.Others().After(m.Own), func(ctx context.Context, s *shelf.Shelf) (account, error) {
		return accountOf(ctx, s, ch, slot)
	})
	own, ok := accounts[m.Own.Region]
	if !ok {
		return passage{}, silent
	}
	p, deleted := passage{next: config.Forever, final: own.earlier && silent == nil}, false
	for region, a := range accounts {
		p.next, deleted = min(p.next, a.next), deleted || a.expired
		p.final = p.final || region != m.Own.Region && a.settled && a.next != config.Forever
	}
	floor := m.Live.Floor(ch)
	if p.next == slot { // somebody has it after all
		p.next, p.final = object.SpanEnd(ch, m.Span, slot, 1), false
	} else if slot < floor {
		p.next = min(p.next, floor)
	}
	if p.final = p.final && slot < floor; p.final && deleted && !own.earlier && silent == nil {
		// A new archive simply starts where the others' history does.
		return passage{next: p.next, expired: true}, expire.Mark(ctx, m.Store, ch, p.next)
	}
	if p.hole = slotsError(slot, min(p.next, ch.End), cause); !p.final && slot < floor {
		p.hole = fmt.Errorf("%w; if an archive is unmounted, mount it, and if they are lost, run lockstep archive confirm --history", p.hole)
	}
	return p, nil
}

func accountOf(ctx context.Context, s *shelf.Shelf, ch *config.Channel, slot timeline.Slot) (a account, err error) {
	oldest, err := s.Oldest(ctx, ch)
	if err != nil || slot < oldest {
		return account{next: oldest, expired: true, settled: true}, err
	}
	if _, err := s.IndexFrom(ctx, ch, slot); err == nil {
		return account{next: slot}, nil
	} else if !shelf.IsHarm(err) {
		return a, err
	}
	_, earlier, listErr := s.Last(ctx, object.Indexes(ch), slot)
	newest, found, err := s.Last(ctx, object.Indexes(ch), object.MaxSlot)
	if err = errors.Join(err, listErr); err != nil {
		return a, err
	}
	a = account{next: config.Forever, earlier: earlier || oldest > ch.First}
	if found && newest > slot {
		if a.next, err = s.Following(ctx, ch, slot, newest); err != nil {
			return a, err
		}
	}
	theirs, err := claim.Read(ctx, s)
	if shelf.IsHarm(err) {
		return a, nil
	} else if err != nil {
		return a, err
	}
	filled, err := theirs.Filled(ctx, s, ch)
	a.settled = filled > slot
	return a, err
}

package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/expire"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

var errFormerArchive = errors.New("only an earlier archive of this region kept them; mount or restore it, or run lockstep archive abandon")

// account is one region's word on a slot for which no index could be found.
type account struct {
	next    timeline.Slot // the first slot from there on that it has; config.Forever if none
	resumes timeline.Slot // the same, but for what lies below its mark of expiry
	expired bool          // it has deleted the slot
	earlier bool          // it has, or has had, something from before the slot
	settled bool          // it is not itself still filling there
}

// void passes over slots for which nobody gave an index. They may be gone for good, or every archive
// that had them may be unmounted. So they are final only on the word of an archive with a past:
// another that is past filling them, or this one once all the others have answered.
func (m Repairer) void(ctx context.Context, ch *config.Channel, slot timeline.Slot, cause error) (passage, error) {
	accounts, silent := reader.Each(ctx, m.Others().After(m.Own), func(ctx context.Context, s *reader.Reader) (account, error) {
		return accountOf(ctx, s, ch, slot)
	})
	own, ok := accounts[m.Own.Region]
	if !ok {
		return passage{}, silent
	}
	p, deleted := passage{next: config.Forever, final: own.earlier && silent == nil}, false
	resumes := config.Forever
	for region, a := range accounts {
		p.next, resumes, deleted = min(p.next, a.next), min(resumes, a.resumes), deleted || a.expired
		p.final = p.final || region != m.Own.Region && a.settled && a.next != config.Forever
	}
	lowWatermark := m.Live.LowWatermark(ch)
	if p.next == slot { // somebody has it after all
		p.next, p.final = object.SpanEnd(ch, m.Span, slot, 1), false
	} else if slot < lowWatermark {
		p.next = min(p.next, lowWatermark)
	}
	if p.final = p.final && slot < lowWatermark; p.final && deleted && !own.earlier && silent == nil {
		// A new archive simply starts where the others' history does. A Gleaner gets what they have before that.
		if start, err := m.startAt(ctx, ch, slot, min(resumes, lowWatermark)); err != nil || start > slot {
			return passage{next: start, expired: true}, err
		}
		cause = fmt.Errorf("%w: %w", errFormerArchive, cause)
	}
	if p.hole = slotsError(slot, min(p.next, ch.End), cause); !p.final && slot < lowWatermark {
		p.hole = fmt.Errorf("%w; if an archive is unmounted, mount it, and if they are lost, run lockstep archive confirm --history", p.hole)
	}
	return p, nil
}

// formerly is one region's word on the archives that this one has had.
type formerly struct {
	known  ownership.Known
	lapsed ownership.Lapsed
}

// lapsedBelow returns the lowest note on an archive, or 0. A higher one may date from before it got recordings back.
func lapsedBelow(words map[string]formerly, id ownership.ID) (lowest timeline.Slot) {
	noted := false
	for _, word := range words {
		if below, ok := word.lapsed[id]; ok && (!noted || below < lowest) {
			lowest, noted = below, true
		}
	}
	return lowest
}

// startAt marks [from, to) as expired, and returns how far it came. It stops at what an earlier archive of this region
// would still keep: that is missing, however new this one is.
func (m Repairer) startAt(ctx context.Context, ch *config.Channel, from, to timeline.Slot) (timeline.Slot, error) {
	words, err := reader.Each(ctx, m.Others(), func(ctx context.Context, s *reader.Reader) (formerly, error) {
		known, badKnown := ownership.ReadKnown(ctx, s, m.Claim.Region)
		lapsed, badLapsed := ownership.ReadLapsed(ctx, s, m.Claim.Region, ch)
		return formerly{known, lapsed}, errors.Join(badKnown, badLapsed)
	})
	for _, word := range words {
		for id, retention := range word.known {
			if id == m.Claim.ID {
				continue
			}
			keeps := ch.RetentionIn(config.Region{Archive: config.Archive{Retention: retention}})
			to = min(to, max(expire.Reach(ch, m.Span, keeps, time.Now()), lapsedBelow(words, id)))
		}
	}
	if err != nil || to <= from {
		return from, err
	}
	return to, expire.Mark(ctx, m.Store, ch, to)
}

func accountOf(ctx context.Context, s *reader.Reader, ch *config.Channel, slot timeline.Slot) (a account, err error) {
	if _, err := s.IndexFrom(ctx, ch, slot); err == nil {
		return account{next: slot, resumes: slot}, nil
	} else if !reader.NeedsRewrite(err) && !errors.Is(err, reader.ErrExpired) {
		return a, err
	}
	oldest, badOldest := s.Oldest(ctx, ch)
	_, earlier, badEarlier := s.Last(ctx, object.Indexes(ch), slot)
	next, err := s.Following(ctx, ch, slot)
	if err = errors.Join(badOldest, badEarlier, err); err != nil {
		return a, err
	}
	if slot < oldest {
		return account{next: min(next, oldest), resumes: oldest, expired: true, settled: true}, nil
	}
	a = account{next: next, resumes: next, earlier: earlier || oldest > ch.First}
	theirs, err := ownership.Read(ctx, s)
	if reader.IsHarm(err) {
		return a, nil
	} else if err != nil {
		return a, err
	}
	filled, err := theirs.Filled(ctx, s, ch)
	a.settled = filled > slot
	return a, err
}

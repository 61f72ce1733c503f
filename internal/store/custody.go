package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/late"
	"lockstep/internal/store/slots"
)

// An upload is answered once it is on this store's disk, since a wait for the second site would make an encoder send every
// later one late. It is saved only when its slot has media at two sites. This file tells encoders which of the two is so.

// custodyEffort is how many of a track's old slots one reply may judge.
const custodyEffort = 64

func (t *track) custody(n timeline.Slot) wire.Custody {
	ch, e, asLate := t.ch, t.Decided(n), t.ch.s.lateCustody(t.LateKey(n))
	isBooked := ch.Cfg.First <= n && n < ch.Cfg.End && ch.Cfg.Carries(int(t.Index), n)
	switch {
	case !isBooked, ch.TakenDown.Has(n), e != nil && e.Val.IsAbsent():
		return wire.Unneeded
	case e != nil && !e.Val.IsGap():
		return wire.Saved
	case !ch.Cfg.Trusts(ch.Site, n):
		return wire.Unneeded
	case asLate != wire.Lacked:
		return asLate
	case t.lateCopies.MayBeGap(n):
		return wire.Lacked
	case n < ch.LowWatermark.Below:
		return wire.Saved
	}
	r := t.Peek(n)
	if r != nil && (r.Val.HasCopy() || r.Val.Own() == slots.OwnShort && !t.MayRecover(n)) { // the same upload would be short again
		return wire.Received
	}
	return wire.Lacked
}

func (s *Store) lateCustody(key late.Key) wire.Custody {
	switch book := &s.book.LateCopies; {
	case book.IsDone(key):
		return wire.Unneeded
	case book.IsAtTwoSites(key):
		return wire.Saved
	case book.Awaits(key):
		return wire.Lacked
	}
	return wire.Received
}

// CustodyOf returns that of a track's slots [first.Slot, to).
func (s *Store) CustodyOf(first Ref, to timeline.Slot) wire.Custody {
	t, err := s.trackOf(first.Channel, first.Track)
	if to-first.Slot > custodyEffort {
		return wire.Received
	}
	least := wire.Unneeded
	for n := first.Slot; n < to; n++ {
		if err == nil {
			least = min(least, t.custody(n))
		} else { // as of a channel that is archived
			least = min(least, max(wire.Received, s.lateCustody(late.Key{Channel: first.Channel.ID(), Track: uint8(first.Track), Slot: n})))
		}
	}
	return least
}

// AnswerKept adds to a reply which of the segments that an encoder keeps it may drop, and which it should send again.
func (s *Store) AnswerKept(cfg *config.Channel, kept [][]wire.Pending, reply *wire.Reply) {
	if len(kept) == 0 {
		return
	}
	ch, err := s.channelOf(cfg)
	if err != nil {
		return
	}
	count := min(len(kept), len(ch.tracks))
	lists := make([][]wire.Pending, 2*count)
	reply.Safe, reply.Lacked = lists[:count], lists[count:]
	for i := range count {
		reply.Safe[i], reply.Lacked[i] = ch.tracks[i].sortKept(kept[i])
	}
}

// sortKept looks at the oldest slots of which there may be news, and at the live ones.
func (t *track) sortKept(kept []wire.Pending) (safe, lacked []wire.Pending) {
	left, live, latest := custodyEffort, t.ch.LiveFrom(), t.ch.latestUpload()
	for _, run := range kept {
		end := min(run.To, latest+1)
		for n := t.HeldUntil(run.From, end); n < end; n = t.HeldUntil(n+1, end) {
			if left--; left < 0 && n < live {
				n = live - 1
				continue
			}
			switch t.custody(n) {
			case wire.Saved, wire.Unneeded:
				safe = catchup.AppendSlot(safe, n)
			case wire.Lacked:
				lacked = catchup.AppendSlot(lacked, n)
			case wire.Received:
			}
		}
	}
	return safe, lacked
}

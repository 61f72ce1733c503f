package store

import (
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// fetches is the fetches under way, and the slots whose bytes are still to be fetched.
type fetches struct {
	flows   [lanes][outcome.Sites]flow
	waiting [lanes][outcome.Sites]turns
	called  *turns // a run from this queue is having its turn

	// Decided slots, each in one list. The first two are taken from the end.
	repairs   []repair
	spares    []repair // safe without this store, so they wait until no other repair does
	asked     []repair // waiting for peers to say whether they hold them
	retries   []repair
	retriedAt time.Duration
	rounds    int // of retries
}

// Fetched says that a fetch has succeeded, and where its bytes are durable.
func (s *Store) Fetched(f Fetch, at Location, now timeline.Instant) {
	if t := s.endFetch(f, false, now); t != nil {
		t.keep(f.Slot, Copy{f.Value, at}, false)
	}
	s.callTurns()
	s.startRepairs()
}

// FetchFailed ends a fetch. Only failures that are the peer's fault count towards doing without it.
func (s *Store) FetchFailed(f Fetch, peersFault bool, now timeline.Instant) {
	s.counters.FailedFetches++
	if t := s.endFetch(f, peersFault, now); t != nil && f.lane == repairLane {
		t.ch.unrepaired++
		s.fetches.retries = append(s.fetches.retries, repair{t, f.Slot, f.began})
	}
}

// fetch gets bytes for an open slot. If the live lane is full, a later step asks again.
func (t *track) fetch(r *span.Span[run], wanted agreement.Fetch, backlog bool) {
	ch, s := t.ch, t.ch.s
	from, lane := ch.seatAt(r.From).peers[wanted.From], liveLane
	// A slot is fetched at once if it is on time, and began after the two stores were well in touch.
	if late := ch.late(r.From); backlog {
		lane = backlogLane
	} else if late > ch.deadline() || late+2*ch.segment > s.since(max(from.liveSince, s.resumedAt)) {
		lane = catchUpLane
	}
	if lane == liveLane && s.fetches.hasRoom(lane, from) || lane != liveLane && t.takeTurn(r, lane, from) {
		r.Val.FetchBegan(wanted.From, s.now.Mono)
		t.startFetch(r.From, wanted.Value, from, lane)
	}
}

// fetchAhead makes use of the wait after a start.
func (t *track) fetchAhead(r *span.Span[run]) {
	if ch := t.ch; ch.s.vouched && ch.grants.At(r.From) != nil && r.From != wire.InitSlot {
		scene := t.scene(r)
		if wanted, ok := r.Val.FetchAhead(&scene); ok {
			t.fetch(r, wanted, scene.Backlog)
		}
	}
}

func (t *track) startFetch(n timeline.Slot, v outcome.Value, from *peer, lane lane) {
	s := t.ch.s
	s.fetches.flows[lane][from.site].begin(int64(v.Size))
	s.counters.Fetches++
	s.env.Fetch(Fetch{
		Ref: Ref{t.ch.cfg, int(t.index), n}, Value: v, From: from.name, Background: lane > catchUpLane,
		Bulk: lane > catchUpLane || lane == catchUpLane && (v.Size < SmallSegment || len(s.fetches.waiting[lane][from.site]) > 0),
		site: from.site, lane: lane, began: s.now.Mono,
	})
}

// endFetch returns the fetch's track, unless it is halted or gone.
func (s *Store) endFetch(f Fetch, peersFault bool, now timeline.Instant) *track {
	s.advance(now)
	s.fetches.flows[f.lane][f.site].end(int64(f.Value.Size), s.since(f.began))
	ch := s.channels[f.Channel.ID()]
	if f.Track >= len(ch.tracks) {
		return nil
	}
	t := ch.tracks[f.Track]
	if f.lane == repairLane {
		ch.unrepaired--
	}
	if r := t.open.At(f.Slot); r != nil {
		var wasted time.Duration
		if peersFault {
			wasted = s.since(max(f.began, s.resumedAt))
		}
		r.Val.FetchEnded(f.site, wasted, s.now.Mono)
	}
	if !ch.active() {
		return nil
	}
	return t
}

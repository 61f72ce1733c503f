package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// fetches is the fetches under way, and the slots whose bytes are still to be fetched.
type fetches struct {
	flows   [fetchClasses][outcome.Sites]flow
	waiting [fetchClasses][outcome.Sites]turns
	called  *turns // a range from this queue is having its turn
	// pace is how many fetches a background class may have under way; 0 for any number. It falls to a trickle
	// when the store is overworked, and doubles with each round. So they get only the time that is left over.
	pace int

	pending     [outcome.Sites]int64 // bytes that the live window may fetch before the next background fetch
	hushedUntil time.Duration
	liveRate    int64         // in bytes a second
	rateDueAt   time.Duration // when to work that out again, which walks every track

	// Decided slots, each in one list. The first two are taken from the end.
	repairs   []repair
	spares    []repair                       // safe without this store, so they wait until no other repair does
	asked     []repair                       // waiting for peers to say whether they hold them
	aside     [outcome.Sites][]stalledRepair // waiting for room to fetch from that site
	retries   []repair
	retriedAt time.Duration
}

// Fetched says that a fetch has succeeded, and where its bytes are durable.
func (s *Store) Fetched(f Fetch, at Location, now timeline.Instant) {
	if s.lacksInit(f) {
		s.FetchFailed(f, true, now)
		return
	}
	if t := s.endFetch(f, false, now); t != nil {
		t.keep(f.Slot, Copy{f.Value, at}, false)
	}
	s.callTurns()
	s.startRepairs()
}

// lacksInit reports whether the bytes for an undecided slot have come without their init segment.
func (s *Store) lacksInit(f Fetch) bool {
	t, _ := s.trackOf(f.Channel, f.Track)
	return t != nil && !f.late && t.ledger.At(f.Slot) == nil && t.inits.find(f.Value.Init) == nil
}

// FetchFailed ends a fetch. Only failures that are the peer's fault count towards doing without it.
func (s *Store) FetchFailed(f Fetch, peersFault bool, now timeline.Instant) {
	s.counters.FailedFetches++
	t := s.endFetch(f, peersFault, now)
	if t != nil && !peersFault && f.class == liveFetch {
		t.ch.progressSource.refusedAt = s.now.Mono
	}
	if t != nil && f.class == repairFetch && !f.late {
		t.ch.unrepaired++
		s.fetches.retries = append(s.fetches.retries, repair{t: t, slot: f.Slot, askedAt: s.now.Mono, failures: f.failures + 1})
	}
}

// fetch gets bytes for an open slot. If the live class is full, a later step asks again.
func (t *track) fetch(r *openSpan, wanted policy.Fetch, scene *policy.Scene) {
	ch, s := t.ch, t.ch.s
	from, class := ch.membershipAt(r.From).peers[wanted.From], liveFetch
	scene.Due = min(scene.Due, scene.Now+2*scene.RepairAfter) // to judge the attempt
	if t.mayBeLeftOut(r.From) {
		return
	}
	if lender := r.Val.lenders[wanted.From]; s.live(lender) && r.Val.Lent[wanted.From] == wanted.Value {
		from = lender
	}
	// A slot is fetched at once if it is on time, and began after the two stores were well in touch.
	if scene.Old || scene.Aged && t != ch.lead() { // a peer that met this store earlier awaits more of the lead
		class = backlogFetch
	} else if scene.Overdue || ch.beganApart(from, scene.Late) {
		class = catchUpFetch
	}
	if class == liveFetch && s.hasRoom(class, from) || class != liveFetch && t.takeTurn(r, class, from) {
		r.Val.FetchBegan(wanted.From, s.running())
		t.startFetch(r.From, wanted.Value, from, class, 0)
	}
}

func (t *track) startFetch(n timeline.Slot, v outcome.Value, from *peer, class fetchClass, failures int) {
	s := t.ch.s
	s.fetches.flows[class][from.site].begin(int64(v.Size))
	s.fetches.share(class, from.site, int64(v.Size))
	s.counters.Fetches++
	t.wantInit(n, v)
	if lender := from != t.ch.membershipAt(n).peers[from.site]; lender && t.inits.find(v.Init) == nil {
		t.ch.tell(from, &wire.WantInit{Track: t.index, Digest: v.Init}) // no voter may ever have seen it
	}
	ref := Ref{t.ch.cfg, int(t.index), n}
	s.env.Fetch(Fetch{
		Ref: ref, Value: v, From: from.name, Background: class > catchUpFetch,
		Bulk:  class > catchUpFetch || class == catchUpFetch && (v.Size < SmallSegment || len(s.fetches.waiting[class][from.site]) > 0),
		Spare: class == repairFetch && t.spare(n), Closes: s.disk.room.Urgent && class != repairFetch && s.Closes(ref),
		site: from.site, class: class, began: s.running(), failures: failures,
	})
}

// endFetch returns the fetch's track, unless it is halted or gone.
func (s *Store) endFetch(f Fetch, peersFault bool, now timeline.Instant) *track {
	s.advance(now)
	flow := &s.fetches.flows[f.class][f.site]
	if from := s.peers[f.From]; f.Background && from != nil {
		full := flow.onLink >= s.ceiling(f.class, from) && !s.hushed()
		flow.headroom.judge(onLink(int64(f.Value.Size)), full, from.inbound.queue, s.running())
	} else if from != nil {
		from.yield.note(peersFault, f.began, s.running())
	}
	flow.end(int64(f.Value.Size), s.ranSince(f.began))
	if s.overworked() {
		s.fetches.pace = policy.Trickle
	} else if f.Background && s.fetches.pace > 0 {
		s.fetches.pace++
	}
	ch := s.channels[f.Channel.ID()]
	if f.Track >= len(ch.tracks) {
		return nil
	}
	t := ch.tracks[f.Track]
	if f.late {
		s.late.FetchEnded(place{t, f.Slot}.lateKey(), s.running())
	} else if f.class == repairFetch {
		ch.unrepaired--
	}
	if r := t.open.At(f.Slot); r != nil {
		var wasted time.Duration
		if peersFault {
			wasted = s.ranSince(f.began)
		}
		r.Val.FetchEnded(f.site, wasted, s.running())
		r.Val.dueAt = s.running()
		ch.wake(liveSlots, r.Val.dueAt)
	}
	if !ch.active() {
		return nil
	}
	return t
}

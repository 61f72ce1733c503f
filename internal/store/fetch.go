package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// fetches is the fetches under way, and the slots whose bytes are still to be fetched.
type fetches struct {
	flows   [policy.FetchClasses][outcome.Sites]flow
	waiting [policy.FetchClasses][outcome.Sites]turns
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
		t.keep(f.Slot, Copy{Value: f.Value, At: at}, false)
	}
	s.callTurns()
	s.startRepairs()
}

// lacksInit reports whether the bytes for an undecided slot have come without their init segment.
func (s *Store) lacksInit(f Fetch) bool {
	t, _ := s.trackOf(f.Channel, f.Track)
	return t != nil && !f.late && t.Ledger().At(f.Slot) == nil && t.Init(f.Value.Init) == nil
}

// FetchFailed ends a fetch. Only failures that are the peer's fault count towards doing without it.
func (s *Store) FetchFailed(f Fetch, peersFault bool, now timeline.Instant) {
	s.counters.FailedFetches++
	t := s.endFetch(f, peersFault, now)
	if t != nil && !peersFault && f.class == policy.LiveFetch {
		t.ch.supply.NoteRefused()
	}
	if t != nil && f.class == policy.RepairFetch && !f.late {
		t.ch.unrepaired++
		s.fetches.retries = append(s.fetches.retries, repair{t: t, slot: f.Slot, askedAt: s.clock.Now.Mono, failures: f.failures + 1})
	}
}

// fetch gets bytes for an open slot. If the live class is full, a later step asks again.
func (t *track) fetch(r *slots.Span, wanted policy.Fetch, scene *policy.Scene) {
	ch, s := t.ch, t.ch.s
	from, class := ch.MembershipAt(r.From).Peers[wanted.From], policy.LiveFetch
	scene.Due = min(scene.Due, scene.Now+2*scene.RepairAfter) // to judge the attempt
	if t.ch.catchup.MayBeLeftOut(t.Track, r.From) {
		return
	}
	if lender := r.Val.Lenders[wanted.From]; lender.Live() && r.Val.Lent[wanted.From] == wanted.Value {
		from = lender
	}
	// A slot is fetched at once if it is on time, and began after the two stores were well in touch.
	if scene.Old || scene.Aged && !t.IsLead() { // a peer that met this store earlier awaits more of the lead
		class = policy.BacklogFetch
	} else if scene.Overdue || ch.BeganApart(from, scene.Late) {
		class = policy.CatchUpFetch
	}
	if class == policy.LiveFetch && s.hasRoom(class, from) || class != policy.LiveFetch && t.takeTurn(r, class, from) {
		r.Val.FetchBegan(wanted.From, s.clock.Running())
		t.startFetch(r.From, wanted.Value, from, class, 0)
	}
}

func (t *track) startFetch(n timeline.Slot, v outcome.Value, from *health.Peer, class policy.FetchClass, failures int) {
	s := t.ch.s
	s.fetches.flows[class][from.Site].begin(int64(v.Size))
	s.fetches.share(class, from.Site, int64(v.Size))
	s.counters.Fetches++
	t.formats.WantInit(n, v)
	if lender := from != t.ch.MembershipAt(n).Peers[from.Site]; lender && t.Init(v.Init) == nil {
		t.ch.Tell(from, &wire.WantInit{Track: t.Index, Digest: v.Init}) // no voter may ever have seen it
	}
	ref := t.Ref(n)
	s.env.Fetch(Fetch{
		Ref: ref, Value: v, From: from.Name, Background: class > policy.CatchUpFetch,
		Bulk:  class > policy.CatchUpFetch || class == policy.CatchUpFetch && (v.Size < SmallSegment || len(s.fetches.waiting[class][from.Site]) > 0),
		Spare: class == policy.RepairFetch && t.spare(n), Closes: s.book.Room.Urgent && class != policy.RepairFetch && s.Closes(ref),
		site: from.Site, class: class, began: s.clock.Running(), failures: failures,
	})
}

// endFetch returns the fetch's track, unless it is halted or gone.
func (s *Store) endFetch(f Fetch, peersFault bool, now timeline.Instant) *track {
	s.clock.Advance(now)
	flow := &s.fetches.flows[f.class][f.site]
	if from := s.peers.Named(f.From); f.Background && from != nil {
		full := flow.onLink >= s.ceiling(f.class, from) && !s.hushed()
		flow.headroom.judge(onLink(int64(f.Value.Size)), full, from.InboundQueue(), s.clock.Running())
	} else if from != nil {
		from.NoteFetch(peersFault, f.began)
	}
	flow.end(int64(f.Value.Size), s.clock.RanSince(f.began))
	if s.clock.Overworked() {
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
		s.book.LateCopies.FetchEnded(t.LateKey(f.Slot), s.clock.Running())
	} else if f.class == policy.RepairFetch {
		ch.unrepaired--
	}
	if r := t.Open().At(f.Slot); r != nil {
		var wasted time.Duration
		if peersFault {
			wasted = s.clock.RanSince(f.began)
		}
		r.Val.FetchEnded(f.site, wasted, s.clock.Running())
		r.Val.DueAt = s.clock.Running()
		ch.Due.Wake(agenda.Live, r.Val.DueAt)
	}
	if !ch.Active() {
		return nil
	}
	return t
}

// Arrived says that so many more bytes of media have come from a store, whether or not they end a fetch.
func (s *Store) Arrived(from string, bytes int64, now timeline.Instant) {
	s.clock.Advance(now)
	p := s.peers.Named(from)
	if p != nil {
		p.NoteBytes(bytes)
	}
}

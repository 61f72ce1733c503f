package transfer

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Fetch gets bytes for an open slot. If its class is full, the slot is stepped again as soon as there is room.
func (t *Track) Fetch(r *slots.Span, wanted policy.Fetch, scene *policy.Scene) {
	ch, s := t.ch, t.ch.scheduler
	from, class := ch.MembershipAt(r.From).Peers[wanted.From], policy.LiveFetch
	if lender := r.Val.Lenders[wanted.From]; lender.Live() && r.Val.Lent[wanted.From] == wanted.Value {
		from = lender
	}
	// A slot is fetched at once if it is on time, and began after the two stores were well in touch.
	if scene.Old || scene.Aged && !t.IsLead() { // a peer that met this store earlier awaits more of the lead
		class = policy.BacklogFetch
	} else if scene.Overdue || ch.BeganApart(from, scene.Late) {
		class = policy.CatchUpFetch
	}
	if class == policy.LiveFetch && s.HasRoom(class, from) || t.takeTurn(r, class, from) {
		r.Val.FetchBegan(wanted.From, ch.Clock.Running())
		t.startFetch(r.From, wanted.Value, from, class, 0)
	}
}

func (t *Track) startFetch(n timeline.Slot, v outcome.Value, from *health.Peer, class policy.FetchClass, failures int) {
	s := t.ch.scheduler
	t.formats.WantInit(n, v)
	if lender := from != t.ch.MembershipAt(n).Peers[from.Site]; lender && t.Init(v.Init) == nil {
		t.ch.Tell(from, &wire.WantInit{Track: t.Index, Digest: v.Init}) // no voter may ever have seen it
	}
	s.begin(class, from, Fetch{
		Ref: t.Ref(n), Value: v, failures: failures, Slack: min(t.ch.Slack(n), policy.BackgroundSilence-policy.LiveSilence),
		Optional: class == policy.RepairFetch && t.isOptional(n),
		Closes:   t.ch.Room.Urgent && class != policy.RepairFetch && t.ch.retention.Closes(n),
		Lent:     t.IsLent(n, v),
		Blocked:  t.ch.Room.Spare < 0 && t.ch.retention.IsBlocked(n),
	})
}

// begin starts every fetch, whether it is for a vote, a repair or a late copy, and charges it to its class's share of the link.
func (s *Scheduler) begin(class policy.FetchClass, from *health.Peer, f Fetch) {
	isInCrowd := class == policy.CatchUpFetch && (f.Value.Size < SmallSegment || len(s.waiting[class][from.Site]) > 0)
	f.From, f.site, f.class, f.began = from.Name, from.Site, class, s.book.Clock.Running()
	f.Background = class > policy.CatchUpFetch
	f.Bulk = f.Background || isInCrowd
	s.flows[class][from.Site].begin(int64(f.Value.Size))
	s.share(class, from.Site, int64(f.Value.Size))
	s.begun++
	s.host.Fetch(f)
}

// Purpose returns how much of the disk's last room the fetch may use.
func (f *Fetch) Purpose() medialog.Purpose {
	switch {
	case f.Blocked:
		return medialog.Blocked
	case f.Closes && f.Lent:
		return medialog.Lent
	case f.Closes:
		return medialog.Deciding
	}
	return medialog.Repair
}

// IsLive reports whether the fetch is for a slot that is on time.
func (f *Fetch) IsLive() bool { return f.class == policy.LiveFetch }

// LacksInit reports whether the bytes for an undecided slot have come without their init segment.
func (t *Track) LacksInit(f *Fetch) bool {
	return t.Decided(f.Slot) == nil && t.Init(f.Value.Init) == nil
}

// End frees the share of a link that a fetch had, and judges the link and the peer by it.
func (s *Scheduler) End(f *Fetch, peersFault bool) {
	flow := &s.flows[f.class][f.site]
	if from := s.book.Peers.Named(f.From); f.Background && from != nil {
		full := flow.onLink >= s.ceiling(f.class, from) && !s.hushed()
		flow.headroom.judge(onLink(int64(f.Value.Size)), full, from.InboundQueue(), s.book.Clock.Running())
	} else if from != nil {
		from.NoteFetch(peersFault, f.began)
	}
	flow.end(int64(f.Value.Size), s.book.Clock.RanSince(f.began))
	if s.book.Clock.Overworked() {
		s.pace = policy.Trickle
	} else if f.Background && s.pace > 0 {
		s.pace++
	}
}

// End tells the slot that its fetch is over, for better or worse.
func (t *Track) End(f *Fetch, peersFault bool) {
	ch := t.ch
	if f.class == policy.RepairFetch {
		ch.unrepaired--
	}
	if r := t.Open().At(f.Slot); r != nil {
		var wasted time.Duration
		if peersFault {
			wasted = ch.Clock.RanSince(f.began)
		}
		r.Val.FetchEnded(f.site, wasted, ch.Clock.Running())
		r.Val.DueAt = ch.Clock.Running()
		ch.WakeFor(f.Slot, 0)
	}
}

// Retry follows the End of a fetch that failed. It queues a repair again; an open slot asks again by itself.
func (t *Track) Retry(f *Fetch) {
	if f.class == policy.RepairFetch {
		s := t.ch.scheduler
		t.ch.unrepaired++
		s.retries = append(s.retries, repair{t: t, slot: f.Slot, askedAt: t.ch.Clock.Now.Mono, failures: f.failures + 1})
	}
}

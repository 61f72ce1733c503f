package storenode

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/trunk"
)

// Fetch implements store.Env. It joins the slot's stream from that peer, if there is one.
func (l *incarnation) Fetch(f store.Fetch) {
	joined := l.claimStream(f.Ref, f.From)
	if joined.hasBrought(f.Value) {
		l.arrivals.waiting = append(l.arrivals.waiting, arrival{f, joined})
	} else {
		l.fetchAside(f, joined)
	}
}

func (l *incarnation) fetchAside(f store.Fetch, joined *download) {
	l.node.fetches.Go(func() { l.fetch(f, joined) })
}

// fetch makes a peer's copy durable here, and tells the core how it went.
func (l *incarnation) fetch(f store.Fetch, d *download) {
	class, p, silence := rank(f)
	ctx, cancel := context.WithTimeout(l.ctx, policy.FetchSpan*silence)
	defer cancel()

	var at store.Location
	var err error
	if d != nil {
		d.transfer.Insist(f.Value.Digest)
		at, err = d.await(ctx, f.Value, silence)
	}
	if mayHelp := err != nil && !errors.Is(err, trunk.ErrStalled); d == nil || mayHelp {
		d.close()
		if d, err = l.node.order(f.From, f.Ref, f.Purpose(), class, trunk.Order{Digest: f.Value.Digest, Priority: p}, int64(f.Value.Size)); err == nil {
			at, err = d.await(ctx, f.Value, silence)
		}
	}
	if err != nil && l.ctx.Err() == nil && !errors.Is(err, trunk.ErrNotHeld) {
		l.node.complaints.Add("a fetch failed", "from", f.From, "channel", f.Channel.Name, "slot", f.Slot, "error", err)
	}
	_, isOwn := errors.AsType[ownFault](err)
	l.post(news{done: d.close, tell: func(core *store.Store, now timeline.Instant) (more bool) {
		if err != nil {
			core.FetchFailed(f, !isOwn, now)
		} else {
			core.Fetched(f, at, now)
		}
		return false
	}})
}

// rank returns a fetch's place on the link and at the peer's disk, and how long the peer may be silent.
func rank(f store.Fetch) (trunk.Class, priority, time.Duration) {
	switch {
	case f.Optional:
		return trunk.Background, wire.Refill, policy.BackgroundSilence
	case f.Background:
		return trunk.Background, wire.Single, policy.BackgroundSilence
	case f.Bulk:
		return trunk.CatchUp, wire.Live, policy.LiveSilence + f.Slack
	}
	return trunk.Live, wire.Live, policy.LiveSilence + f.Slack
}

// keepTrunks keeps the live trunks warm, from each peer that is in reach and shares a channel.
func (n *node) keepTrunks(ctx context.Context) {
	timeline.Every(ctx, policy.WarmEvery, func() {
		peers := n.lineup.Load().peers
		for _, name := range n.mesh.Stats().Connected {
			if peer := peers[name]; peer.Rate > 0 {
				n.trunks.Warm(peer)
			}
		}
	})
}

// tellArrivals tells the core what the trunks have brought since the last tick, and from which stores no message can come.
func (n *node) tellArrivals(core *store.Store, now timeline.Instant) {
	n.tellUnlinked(core)
	for name, count := range n.arrived.Range {
		bytes := count.(*atomic.Int64).Swap(0)
		if bytes > 0 {
			core.Arrived(name.(string), bytes, now)
		}
	}
}

func (n *node) tellUnlinked(core *store.Store) {
	for name := range n.lineup.Load().peers {
		if !n.mesh.IsUp(name) {
			core.Unlinked(name)
		}
	}
}

package storenode

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/trunk"
)

// stream is a download of a peer's draft, which is durable here before the core asks for it. The core
// takes it only through a Fetch of that very digest, so a wrong one costs bytes and no more.
type stream struct {
	*download
	expiry *time.Timer // closes it, unless it is claimed first
}

type streamKey struct {
	channel uint64
	track   int
	slot    timeline.Slot
	from    string
}

func keyOf(ref store.Ref, from string) streamKey {
	return streamKey{ref.Channel.ID(), ref.Track, ref.Slot, from}
}

// Stream implements store.Env.
func (l *incarnation) Stream(wanted store.Stream) {
	key := keyOf(wanted.Ref, wanted.From)
	if old := l.streams[key]; old != nil || wanted.Cancel {
		if old != nil && wanted.Cancel {
			l.node.fetches.Go(l.claimStream(wanted.Ref, wanted.From).close)
		}
		return
	}
	d, err := l.node.order(wanted.From, wanted.Ref, medialog.Repair, trunk.Live, trunk.Order{Standby: wanted.Standby}, segmentSize(wanted.Channel, wanted.Track))
	if err != nil {
		return // the fetch will find the same, and report it
	}
	s := &stream{download: d}
	l.streams[key], s.expiry = s, time.AfterFunc(policy.StreamTime(wanted.Channel.Duration()), func() {
		l.mu.Lock()
		unclaimed := l.streams[key] == s
		if unclaimed {
			delete(l.streams, key)
		}
		l.mu.Unlock()
		if unclaimed {
			d.close()
		}
	})
}

// claimStream returns a slot's stream from a peer, once, or nil. The caller holds the voter's lock.
func (l *incarnation) claimStream(ref store.Ref, from string) *download {
	key := keyOf(ref, from)
	s := l.streams[key]
	if s == nil {
		return nil
	}
	delete(l.streams, key)
	s.expiry.Stop()
	return s.download
}

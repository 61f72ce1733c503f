package storenode

import (
	"context"
	"errors"

	"github.com/panjf2000/gnet/v2/pkg/pool/byteslice"

	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

// keepScrubbing reads back the copies that the core names, one at a time, until ctx ends. It rests
// while the disk is behind with ingest.
func (v *voter) keepScrubbing(ctx context.Context) {
	timeline.Every(ctx, store.ScrubEvery, func() {
		if v.node.media.Behind() {
			return
		}
		var batch []store.Held
		l := v.current()
		_ = l.do(func(core *store.Store, now timeline.Instant) error { batch = core.ToScrub(now); return nil })
		for _, held := range batch {
			if ctx.Err() == nil {
				l.scrub(held)
			}
		}
	})
}

// scrub goes to the disk even for a recent copy, which a read would be served from memory.
func (l *life) scrub(held store.Held) {
	n, segment := l.node, byteslice.Get(int(held.Size))
	defer byteslice.Put(segment)
	err := n.media.Check(segment, held.At, held.Value)
	n.metrics.scrubbed.Add(float64(held.Size))
	if errors.Is(err, medialog.ErrCorrupt) {
		n.complaints.Add("the scrub found a damaged copy; fetching it again", "channel", held.Channel.Name, "slot", held.Slot, "error", err)
		l.tell(func(core *store.Store, now timeline.Instant) { core.Corrupt(held.Ref, held.Copy, now) })
	}
}

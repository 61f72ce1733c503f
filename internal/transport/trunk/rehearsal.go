package trunk

import (
	"context"
	"sync/atomic"
	"time"
)

// A link that the routes go round carries no media, so nothing shows what it could. A rehearsal fills it with padding, over
// as many connections as live bytes would have. Whatever else comes from the peer meanwhile counts, and takes the padding's place.
const (
	// A rehearsal brings so much of the media. The first part only opens the connections' windows, and is not timed.
	rehearsalWarmsFor, rehearsalIsTimedFor = time.Second, 2 * time.Second
	// RehearsalLimit is the longest that one takes.
	RehearsalLimit = 5 * time.Second
	// It asks for the bytes half as fast again as they are needed, and no more, so that it builds no long queue beside live ones.
	rehearsalPace, leastRehearsalPace = 1.5, 512 << 10
	rehearsalStep                     = 20 * time.Millisecond
)

// rehearsal is the padding that one has ordered. It is the Sink of all of it.
type rehearsal struct {
	discard
	orders  []*Transfer
	awaited atomic.Int64 // bytes
}

func (r *rehearsal) Write(p []byte) (int, error) {
	r.awaited.Add(-int64(len(p)))
	return len(p), nil
}

// order asks for padding on the trunks for catching up, which are as many as the live ones and hold no live bytes up.
func (r *rehearsal) order(p *Pool, from Peer, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for piece := min(1+bytes/int64(from.trunks(CatchUp)), MaxPadding); bytes > 0; bytes -= piece {
		r.awaited.Add(piece)
		r.orders = append(r.orders, p.leastLoaded(from, CatchUp).pad(piece, r))
	}
}

func (r *rehearsal) cancel() {
	for _, x := range r.orders {
		x.Cancel()
	}
}

// Rehearse returns how many bytes a second came from a peer, when it was asked for somewhat more than those that are needed.
func (p *Pool) Rehearse(ctx context.Context, from Peer, needed int64) (carried int64) {
	ctx, cancel := context.WithTimeout(ctx, RehearsalLimit)
	defer cancel()
	var r rehearsal
	defer r.cancel()
	p.mu.Lock()
	counter := &p.bundle(from).brought
	p.mu.Unlock()

	before, began, pace := counter.Load(), time.Now(), max(rehearsalPace*float64(needed), leastRehearsalPace)
	warm := int64(float64(needed) * rehearsalWarmsFor.Seconds())
	all := warm + int64(float64(needed)*rehearsalIsTimedFor.Seconds())
	var brought, untimed int64
	timedFrom := began
	for brought < all && ctx.Err() == nil {
		if untimed == 0 && brought >= warm {
			untimed, timedFrom = brought, time.Now()
		}
		due := min(int64(pace*(time.Since(began)+rehearsalStep).Seconds()), all)
		r.order(p, from, due-brought-r.awaited.Load())
		time.Sleep(rehearsalStep)
		brought = counter.Load() - before
	}
	return int64(float64(brought-untimed) / time.Since(timedFrom).Seconds())
}

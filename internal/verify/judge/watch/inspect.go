package watch

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/parse"
)

// inspect reads a segment that has just been listed from every site's disk and every region.
func (w *Watcher) inspect(ctx context.Context, ch *channel, l *log, e judge.Entry) {
	answered := make(chan struct{}, len(ch.origins))
	listed := sync.OnceValue(func() uint64 {
		for range ch.origins {
			if <-answered; l.content(e.Slot) != 0 {
				break
			}
		}
		return l.content(e.Slot)
	})
	w.tasks.Go(func() {
		if reads := w.readCopies(ctx, ch, l, e, judge.AtListing, listed); ctx.Err() == nil {
			l.copies(reads)
		}
	})
	for _, origin := range ch.origins {
		w.tasks.Go(func() {
			w.readBody(ctx, l, e, origin, judge.AtListing)
			answered <- struct{}{}
		})
	}
	if ch.parts != nil {
		w.tasks.Go(func() { w.readJoined(ctx, ch, l, e, ch.origins[int(e.Slot)%len(ch.origins)]) })
	}
}

func (w *Watcher) readBody(ctx context.Context, l *log, e judge.Entry, origin int, purpose judge.Purpose) {
	if w.needInit(ctx, l, e, origin, purpose) {
		w.pools[origin].get(ctx, l.segmentPath(e), func(r reply) { l.body(e, readOf(r, e.Slot, origin, purpose), r.body) })
	}
}

// needInit reads an entry's init segment if this origin has not served it yet, and reports whether
// the entry's body can be parsed. A gap has none.
func (w *Watcher) needInit(ctx context.Context, l *log, e judge.Entry, origin int, purpose judge.Purpose) bool {
	if !w.needKey(ctx, l, e, origin, purpose) {
		return false
	}
	if e.Gap || l.hasInit(e.Init, origin) {
		return true
	}
	w.pools[origin].get(ctx, l.path+e.Init, func(r reply) { l.init(e.Init, r, origin, purpose) })
	return l.hasInit(e.Init, origin)
}

// hop is the worst viewer for promise 3: the moment one region lists a slot, it asks another.
func (w *Watcher) hop(ctx context.Context, ch *channel, l *log, from int) {
	to := w.otherOrigin(from)
	w.tasks.Go(func() {
		w.pools[to].get(ctx, l.playlistPath(0), func(r reply) { w.heard(ctx, ch, l, r, to, false) })
	})
	w.tasks.Go(func() {
		for _, origin := range []int{from, to} {
			w.pools[origin].get(ctx, ch.mpdPath(), func(r reply) { ch.heardMPD(r, origin) })
		}
	})
}

func (w *Watcher) otherOrigin(than int) int {
	return (than + 1 + rand.N(max(1, len(w.pools)-1))) % len(w.pools)
}

// track returns the position of the track with that name, or -1.
func (ch *channel) track(name string) int {
	return slices.IndexFunc(ch.Tracks, func(t judge.Track) bool { return t.Name == name })
}

func (ch *channel) mpdPath() string {
	if ch.Cut {
		return "/live/" + ch.Name + "/low-latency.mpd"
	}
	return "/live/" + ch.Name + "/manifest.mpd"
}

func (ch *channel) heardMPD(r reply, origin int) {
	a := answerOf(r, origin)
	if a.Status != http.StatusOK {
		if !r.abandoned {
			ch.dash[0].dash(a, nil)
		}
		return
	}
	first := ch.dash[0]
	first.mu.Lock()
	if ch.mpd.hash != a.Hash {
		ch.mpd = ch.parseMPD(a.Hash, r.body)
	}
	mpd := ch.mpd
	if ended := errors.Is(mpd.err, parse.ErrEnded) && ch.End <= first.grid.SlotAt(a.Got); mpd.err != nil && !ended {
		first.flaw(mpd.err)
	}
	first.mu.Unlock()
	if a.Edition = mpd.published; mpd.err == nil {
		for i, l := range ch.dash {
			l.dash(a, mpd.tracks[ch.Tracks[i].Name])
		}
	}
}

// parsedMPD is never changed once made.
type parsedMPD struct {
	hash      uint64
	published judge.Time
	tracks    map[string][]judge.Entry
	err       error
}

func (ch *channel) parseMPD(hash uint64, text []byte) parsedMPD {
	mpd := parsedMPD{hash: hash}
	mpd.published, mpd.tracks, mpd.err = parse.DASHIn(ch.dash[0].folder, time.Duration(ch.Delay)*ch.segment, text, func(name string, tick int64) (int64, bool) {
		track := ch.track(name)
		if track < 0 {
			return 0, false
		}
		return ch.dash[track].grid.SlotAtTick(tick), true
	})
	return mpd
}

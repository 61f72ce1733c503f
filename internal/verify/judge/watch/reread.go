package watch

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/judge"
)

const (
	rereaders = 32
	// expiryMargin keeps readers clear of slots that an archive is about to delete.
	expiryMargin = 20 * time.Second
)

// Reread asks every region for the recording of each followed playlist, and reads the sampled
// segments once more from a region and from the sites' disks. Whatever is wrong is tried again until
// the patience has run out, since repairs take time; only the last try is recorded.
func (w *Watcher) Reread(ctx context.Context) {
	if w.options.Sampling.Reread == 0 {
		return
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	r := rereader{w, time.Now().Add(w.options.Patience)}
	var group errgroup.Group
	group.SetLimit(rereaders)
	for _, ch := range w.own {
		group.Go(func() error {
			for _, form := range ch.forms() {
				for _, l := range form.hls {
					if len(l.followed) > 0 && l.edge().Status != 0 {
						r.playlist(ctx, form, l)
					}
				}
			}
			w.writeOut(ch)
			return nil
		})
	}
	_ = group.Wait()
	for _, i := range w.lasting { // a store that is still dead cannot show its copies
		w.record.Faults.Outages[i].To = time.Unix(0, Now())
	}
}

type rereader struct {
	*Watcher
	deadline time.Time
}

// again waits for the next try, if there is to be one.
func (r rereader) again(ctx context.Context) bool {
	return time.Now().Before(r.deadline) && timeline.Sleep(ctx, retryAfter)
}

// living returns the packagers to ask at the end. One that is dead already has its outage in the record, so its
// share of the reading goes to another of its region, or else to the other regions. If all are dead, all are asked.
func (w *Watcher) living(ch *channel) []int {
	var origins []int
	for i, region := range w.target.regions() {
		up := slices.DeleteFunc(region, func(origin int) bool { return w.dead[origin] })
		switch {
		case !w.dead[ch.origins[i]]:
			origins = append(origins, ch.origins[i])
		case len(up) > 0:
			origins = append(origins, up[ch.position%len(up)])
		}
	}
	if len(origins) == 0 {
		return ch.origins
	}
	return origins
}

func (r rereader) playlist(ctx context.Context, ch *channel, l *log) {
	from, to := l.first, l.edge().Last
	origins := r.living(ch)
	for _, origin := range origins {
		if from = max(from, r.oldest(ch, l)); from > to {
			return
		} else if ch.Cut {
			break // a recording lists segments
		}
		end := l.grid.Middle(to) + judge.Time(time.Millisecond) // after the start, even if that is in the same slot
		r.get(ctx, origin, l.path+"media.m3u8?start="+date(l.grid.Middle(from))+"&end="+date(end), func(got reply) {
			l.rewind(got, origin, from, to, true)
		})
		for _, name := range l.initNames() {
			r.get(ctx, origin, l.path+name, func(got reply) { l.init(name, got, origin, judge.AtEnd) })
		}
	}
	for slot := from; slot <= to && ctx.Err() == nil; slot++ {
		e, ok := l.entry(slot)
		if !ok || e.Gap || slot < r.oldest(ch, l) || !r.sampled(l.path, slot, r.options.Sampling.Reread) {
			continue
		}
		origin := origins[int(slot)%len(origins)]
		if !l.hasInit(e.Init, origin) {
			r.get(ctx, origin, l.path+e.Init, func(got reply) { l.init(e.Init, got, origin, judge.AtEnd) })
		}
		if !l.hasKey(e) {
			r.get(ctx, origin, l.keyPath(e), func(got reply) { l.key(e, got, origin, judge.AtEnd) })
		}
		var hash uint64
		r.get(ctx, origin, l.segmentPath(e), func(got reply) {
			read := readOf(got, slot, origin, judge.AtEnd)
			l.mu.Lock()
			read.Essence = l.essence(e, l.decrypted(e, got.body))
			l.mu.Unlock()
			hash = read.Content()
			l.body(e, read, got.body)
		})
		if !ch.Joined() && !e.IsCut() && Now()-l.grid.Middle(slot) < judge.Time(r.target.Cluster.Keeps) {
			r.copies(ctx, ch, l, e, hash)
		}
	}
}

func (r rereader) get(ctx context.Context, origin int, path string, use func(reply)) {
	for done := false; !done && ctx.Err() == nil; {
		r.pools[origin].get(ctx, path, func(got reply) {
			// A denial is final: it is not something that a repair should have to repair.
			busy := got.status == 0 || got.status >= http.StatusInternalServerError || got.status == http.StatusTooManyRequests
			if done = !busy || !r.again(ctx); done {
				use(got)
			}
		})
	}
}

func (r rereader) copies(ctx context.Context, ch *channel, l *log, e judge.Entry, hash uint64) {
	for {
		reads := r.readCopies(ctx, ch, l, e, judge.AtEnd, func() uint64 { return hash })
		if holders(reads, hash) < 2 {
			r.markFull(ctx, ch.Name, reads)
			r.markLost(ch.Name, l.grid.Middle(e.Slot), reads)
			reads = append(reads, r.readArchived(ctx, ch, l, e)...)
		}
		isSaved := holders(reads, hash)+r.target.Cluster.StandIns(reads, hash) >= 2
		if isSaved || Now()-l.grid.Middle(e.Slot) > judge.Time(r.target.Cluster.Keeps) || !r.again(ctx) {
			l.copies(reads)
			return
		}
	}
}

func holders(reads []judge.Read, hash uint64) (count int) {
	for _, read := range reads {
		if read.Archive == 0 && read.Status == http.StatusOK && read.Content() == hash {
			count++
		}
	}
	return count
}

// oldest returns the first slot that every region must still serve.
func (w *Watcher) oldest(ch *channel, l *log) int64 {
	first := ch.Carrying(l.track).First
	if w.target.History == 0 {
		return first
	}
	return max(first, l.grid.SlotAt(Now()-judge.Time(w.target.History-expiryMargin)))
}

func date(t judge.Time) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }

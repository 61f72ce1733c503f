package watch

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
)

const askFullnessEvery = 100 * time.Millisecond

// archiveOf returns a reader of the archive that one packager finds. Unlike its viewers' address, that never answers from a store or a cache.
func archiveOf(p config.Packager, creds *pki.Credentials) *reader.Reader {
	return &reader.Reader{Reader: blob.Remote{Client: creds.Client(p.Name), URL: "https://" + p.Address}}
}

// readArchived returns a read for each archive that gives a segment. A site that is short of room, or has lost a store, may leave a copy to those.
func (w *Watcher) readArchived(ctx context.Context, ch *channel, l *log, e judge.Entry) (reads []judge.Read) {
	w.target.mu.RLock()
	planned := w.target.planned[ch.Name]
	w.target.mu.RUnlock()
	if planned == nil {
		return nil
	}
	for _, origin := range w.living(ch) {
		sent := Now()
		body, err := w.target.archivedSegment(ctx, origin, planned, planned.Track(ch.Tracks[l.track].Name), e.Slot)
		var claim ownership.Claim
		if err == nil {
			claim, err = w.target.claimOf(ctx, origin)
		}
		if err == nil && !slices.ContainsFunc(reads, func(r judge.Read) bool { return r.Archive == uint64(claim.ID) }) {
			read := readOf(reply{sent: sent, got: Now(), status: http.StatusOK, body: body}, e.Slot, origin, judge.AtEnd)
			read.Copy, read.Archive, read.Essence = true, uint64(claim.ID), l.essence(e, body)
			reads = append(reads, read)
		}
	}
	return reads
}

func (t *Target) claimOf(ctx context.Context, origin int) (ownership.Claim, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	return ownership.Read(ctx, t.archives[t.Cluster.Origins[origin].Name])
}

// markFull sets Full in the sites' reads.
func (w *Watcher) markFull(ctx context.Context, channel string, reads []judge.Read) {
	for i, s := range w.sites {
		hasBeenFull := func(store *Store) bool { return w.target.votesOn(store.Name, channel) && w.hasBeenFull(ctx, store) }
		reads[i].Full = reads[i].Status == http.StatusNotFound && slices.ContainsFunc(s.stores(), hasBeenFull)
	}
}

// markLost sets Lost in the sites' reads of the slot that has this middle. A store that was lost before then never had the segment.
func (w *Watcher) markLost(channel string, middle judge.Time, reads []judge.Read) {
	for i, s := range w.sites {
		reads[i].Lost = slices.ContainsFunc(s.stores(), func(store *Store) bool {
			at, isLost := w.options.Lost[store.Name]
			return isLost && middle < at.UnixNano() && w.target.votesOn(store.Name, channel)
		})
	}
}

// noteLeftBefore asks each store what it has left to archives already, which excuses nothing in this watch.
// One that is down is asked until it answers.
func (w *Watcher) noteLeftBefore(ctx context.Context) {
	for _, s := range w.sites {
		for _, store := range s.stores() {
			w.leftBefore.Store(store.Name, nil)
			w.tasks.Go(func() {
				for wait := time.Duration(0); timeline.Sleep(ctx, wait); wait = askFullnessEvery {
					if _, left, err := store.fullness(ctx); err == nil {
						w.leftBefore.Store(store.Name, left)
						return
					}
				}
			})
		}
	}
}

// hasBeenFull reports whether a store is making room, or has left a copy to an archive for that since the watch began.
func (w *Watcher) hasBeenFull(ctx context.Context, s *Store) bool {
	isFilling, left, _ := s.fullness(ctx) // silence excuses nothing
	before, wasListed := w.leftBefore.Load(s.Name)
	neverAnswered := wasListed && before == nil
	return isFilling || left > 0 && left != before && !neverAnswered // a new disk counts from 0
}

// fullness returns whether a store is making room, and how many copies it has left to archives.
func (s *Store) fullness(ctx context.Context) (isFilling bool, left int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	var status struct {
		Disk struct {
			Filling bool             `json:"filling"`
			GivenUp map[string]int64 `json:"given_up"`
		} `json:"disk"`
	}
	err = mtls.Call(ctx, s.Client, http.MethodGet, s.URL+"/status", nil, &status)
	return status.Disk.Filling, status.Disk.GivenUp["two_archives"] + status.Disk.GivenUp["archive_and_store"], err
}

func (t *Target) archivedSegment(ctx context.Context, origin int, ch *config.Channel, track int, slot int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	archive := t.archives[t.Cluster.Origins[origin].Name]
	if archive == nil || track < 0 {
		return nil, blob.ErrNotFound
	}
	x, err := archive.IndexFrom(ctx, ch, object.SpanStart(ch, t.span, slot))
	if err != nil || track >= x.Tracks() {
		return nil, cmp.Or(err, blob.ErrNotFound)
	}
	segment, found := x.Track(track).Find(slot)
	if !found {
		return nil, blob.ErrNotFound
	}
	return archive.Segment(ctx, ch, x, track, segment)
}

package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
	"lockstep/internal/media/timeline"
)

// recoverIndex finds a lost index in another region, or else rebuilds it from the track objects.
func (a *audit) recoverIndex(ctx context.Context, from timeline.Slot) (*object.Index, error) {
	x, elsewhere := shelf.First(ctx, a.others, func(ctx context.Context, s *shelf.Shelf) (*object.Index, error) {
		return s.IndexFrom(ctx, a.ch, from)
	})
	if elsewhere == nil {
		return x, nil
	}
	x, err := a.own.Rebuild(ctx, a.ch, a.cluster.ArchiveSpan, from)
	if err != nil {
		return nil, fmt.Errorf("from other regions: %w; from the track objects: %w", elsewhere, err)
	}
	return x, nil
}

// repairTrack rewrites a track object, taking each segment from wherever it is whole: the damaged
// object itself, another region or a store. If one is whole nowhere, the object stays as it was.
func (a *audit) repairTrack(ctx context.Context, x *object.Index, track int) error {
	key := object.TrackKey(a.ch, track, x.From, x.To)
	return record.WriteTrack(ctx, a.store.Replace, key, x.Track(track), func(ctx context.Context, seg object.Segment) ([]byte, error) {
		return a.fromAnywhere(ctx, x, track, seg)
	})
}

func (a *audit) fromAnywhere(ctx context.Context, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	if a.takedowns.Touch(a.ch, seg.Slot, seg.Slot+1) {
		return nil, object.ErrTakenDown
	}
	b, err := a.others.After(a.own).Segment(ctx, a.ch, x, track, seg)
	if err == nil || errors.Is(err, object.ErrTakenDown) {
		return b, err
	}
	name := fmt.Sprintf("%d.m4s", a.ch.Tracks[track].Grid.Name(seg.Slot))
	b, storeErr := a.fromStores(ctx, track, name+"?digest="+seg.Digest.String(), int64(seg.Size), seg.Matches)
	if storeErr != nil {
		return nil, fmt.Errorf("%w; %w", err, storeErr)
	}
	return b, nil
}

// repairInit rewrites an init segment from another region, or else from a store.
func (a *audit) repairInit(ctx context.Context, name outcome.InitName) error {
	init, err := a.others.Init(ctx, a.ch, name.Track, name.Digest)
	if err != nil {
		var storeErr error
		if init, storeErr = a.initFromStores(ctx, name); storeErr != nil {
			return fmt.Errorf("%w; %w", err, storeErr)
		}
	}
	return record.WriteInit(ctx, a.store, a.ch, name.Track, name.Digest, init)
}

// initFromStores fetches an init segment. A track's first has no digest in its name, so a store's
// bytes must match whichever of the archive's copy and its checksum is still whole.
func (a *audit) initFromStores(ctx context.Context, name outcome.InitName) ([]byte, error) {
	matches := func(b []byte) bool { return outcome.DigestOf(b) == name.Digest }
	files := []string{outcome.InitFile(name.Digest)}
	if name.Digest.IsZero() {
		checksum, _ := a.own.InitChecksum(ctx, a.ch, name.Track) // what cannot be read matches nothing
		kept, _ := blob.Read(ctx, a.store, object.InitKey(a.ch, name.Track, name.Digest), 0, shelf.MaxInitBytes)
		matches = func(b []byte) bool { return outcome.ChecksumOf(b) == checksum || len(b) > 0 && bytes.Equal(b, kept) }
		files = append(files, outcome.InitFile(a.oldestInit[name.Track]))
	}
	var err error
	for _, file := range files {
		var init []byte
		if init, err = a.fromStores(ctx, name.Track, file, shelf.MaxInitBytes, matches); err == nil {
			return init, nil
		}
	}
	return nil, err
}

// stores returns those that may hold the channel. The stores of other groups know nothing of it.
func (a *audit) stores() (stores []config.Store) {
	for _, name := range a.ch.Groups() {
		stores = append(stores, a.cluster.Group(name).AllStores()...)
	}
	return stores
}

func (a *audit) fromStores(ctx context.Context, track int, name string, limit int64, matches func([]byte) bool) ([]byte, error) {
	for _, store := range a.stores() {
		url := fmt.Sprintf("https://%s/copies/%s/%s/%s", store.Address, a.ch.Name, a.ch.Tracks[track].Name, name)
		if b, err := download(ctx, a.creds.Client(store.Name), url, limit); err == nil && matches(b) {
			return b, nil
		}
	}
	return nil, errors.New("no store that answers has it")
}

func download(ctx context.Context, client *http.Client, url string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, shelf.ReadTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	return io.ReadAll(io.LimitReader(resp.Body, limit)) // an error page fails the caller's digest
}

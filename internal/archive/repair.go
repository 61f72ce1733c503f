package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// recoverIndex finds a lost index in another region, or else rebuilds it from the track objects.
func (a *audit) recoverIndex(ctx context.Context, from timeline.Slot) (*object.Index, error) {
	x, elsewhere := first(ctx, a.others, func(ctx context.Context, s *shelf) (*object.Index, error) {
		return s.indexFrom(ctx, a.ch, from)
	})
	if elsewhere == nil {
		return x, nil
	}
	parts := make([]*object.Index, len(a.ch.Tracks))
	for track := range parts {
		key := object.TrackKey(a.ch, track, from, object.SpanEnd(a.ch, a.cluster.ArchiveSpan, from, 1))
		b, err := blob.Read(ctx, a.store, key, 0, object.MaxHeaderBytes(a.cluster.ArchiveSpan))
		if err == nil {
			parts[track], _, err = object.Decode(b)
		}
		if err == nil && (parts[track].From != from || parts[track].Fingerprint != a.ch.Fingerprint()) {
			err = fmt.Errorf("%s is not the object that its name says", key)
		}
		if err != nil {
			return nil, fmt.Errorf("from other regions: %w; from the track objects: %w", elsewhere, err)
		}
	}
	return object.Join(parts)
}

// repairTrack rewrites a track object, taking each segment from wherever it is whole: the damaged
// object itself, another region or a store. If one is whole nowhere, the object stays as it was.
func (a *audit) repairTrack(ctx context.Context, x *object.Index, track int) error {
	key := object.TrackKey(a.ch, track, x.From, x.To)
	return writeTrack(ctx, a.store.Replace, key, x.Track(track), func(ctx context.Context, seg object.Segment) ([]byte, error) {
		return a.fromAnywhere(ctx, x, track, seg)
	})
}

func (a *audit) fromArchives(ctx context.Context, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	return first(ctx, append(shelves{a.own}, a.others...), func(ctx context.Context, s *shelf) ([]byte, error) {
		return s.segment(ctx, a.ch, x, track, seg)
	})
}

func (a *audit) fromAnywhere(ctx context.Context, x *object.Index, track int, seg object.Segment) ([]byte, error) {
	b, err := a.fromArchives(ctx, x, track, seg)
	if err == nil {
		return b, nil
	}
	name := fmt.Sprintf("%d.m4s", a.ch.Tracks[track].Grid.Name(seg.Slot))
	b, storeErr := a.fromStores(ctx, track, name, seg.Digest, int64(seg.Size))
	if storeErr != nil {
		return nil, fmt.Errorf("%w; %w", err, storeErr)
	}
	return b, nil
}

// repairInit rewrites an init segment and its digest from another region, or else from a store.
func (a *audit) repairInit(ctx context.Context, track int) error {
	init, err := first(ctx, a.others, func(ctx context.Context, s *shelf) ([]byte, error) { return s.init(ctx, a.ch, track) })
	if err != nil {
		var storeErr error
		if init, storeErr = a.initFromStores(ctx, track); storeErr != nil {
			return fmt.Errorf("%w; %w", err, storeErr)
		}
	}
	if err := writeSmall(ctx, a.store.Replace, object.InitDigestKey(a.ch, track), initDigest(init)); err != nil {
		return err
	}
	return writeSmall(ctx, a.store.Replace, object.InitKey(a.ch, track), init)
}

// initFromStores asks for the init segment by its digest. Whichever of the two objects is still
// whole gives that, and a store that has such bytes confirms it.
func (a *audit) initFromStores(ctx context.Context, track int) ([]byte, error) {
	digest, err := a.own.initDigest(ctx, a.ch, track)
	if err == nil {
		var init []byte
		if init, err = a.fromStores(ctx, track, "init.mp4", digest, maxInitBytes); err == nil {
			return init, nil
		}
	}
	init, readErr := blob.Read(ctx, a.store, object.InitKey(a.ch, track), 0, maxInitBytes)
	if readErr != nil {
		return nil, err
	}
	return a.fromStores(ctx, track, "init.mp4", outcome.Of(init).Digest, maxInitBytes)
}

func (a *audit) fromStores(ctx context.Context, track int, name string, digest outcome.Digest, limit int64) ([]byte, error) {
	for _, store := range a.cluster.Stores() {
		url := fmt.Sprintf("https://%s/copies/%s/%s/%s?digest=%s", store.Address, a.ch.Name, a.ch.Tracks[track].Name, name, digest)
		if b, err := download(ctx, a.creds.Client(store.Name), url, limit); err == nil && outcome.Of(b).Digest == digest {
			return b, nil
		}
	}
	return nil, errors.New("no store that answers has it")
}

func download(ctx context.Context, client *http.Client, url string, limit int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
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

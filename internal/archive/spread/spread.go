// Package spread makes one archive of several folders or buckets, so that no one of them takes every write.
//
// All of a channel lies in one place, which its name chooses, so a listing asks only that. The archive's notes lie in the first.
// But any one place may be wiped, unmounted or rolled back alone, so the two notes that show this are kept in all:
// the ownership record (see claim.go) and the canaries.
package spread

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/plan/config"
)

// maxNoteBytes bounds a note that is kept in every place.
const maxNoteBytes = 64 << 10

// Open returns a region's archive, spread or not. It does no I/O.
func Open(archive config.Archive) (blob.Store, error) { return OpenWith(blob.Open, archive) }

// OpenWith is Open with another way to open each place.
func OpenWith(open func(config.Archive) (blob.Store, error), archive config.Archive) (blob.Store, error) {
	var s store
	for _, place := range archive.Places() {
		opened, err := open(place)
		if err != nil {
			return nil, err
		}
		s = append(s, opened)
	}
	if len(s) == 1 {
		return s[0], nil
	}
	return s, nil
}

// PlaceOf returns which of so many places has a channel, from 0. It is a released format.
func PlaceOf(channel string, places int) int { return int(config.NameID(channel) % uint64(places)) }

// store is a blob.Store over its places.
type store []blob.Store

func (s store) placeFor(key string) blob.Store {
	first, _, _ := strings.Cut(key, "/")
	if first == ownership.Dir {
		return s[0]
	}
	return s[PlaceOf(first, len(s))]
}

func isCanary(key string) bool { return strings.HasPrefix(key, ownership.CanaryDir+"/") }

// inEach calls do for every place at once.
func (s store) inEach(do func(i int, place blob.Store) error) error {
	var calls sync.WaitGroup
	errs := make([]error, len(s))
	for i, place := range s {
		calls.Go(func() {
			if err := do(i, place); err != nil {
				errs[i] = fmt.Errorf("place %d of %d: %w", i+1, len(s), err)
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// readEach returns each place's copy of a note, or nil where it has none.
func (s store) readEach(ctx context.Context, key string) ([][]byte, error) {
	copies := make([][]byte, len(s))
	err := s.inEach(func(i int, place blob.Store) error {
		b, err := blob.Read(ctx, place, key, 0, maxNoteBytes)
		if err == nil {
			copies[i] = append([]byte{}, b...)
		} else if errors.Is(err, blob.ErrNotFound) {
			return nil
		}
		return err
	})
	return copies, err
}

// readCanary finds a word only if every place has it.
func (s store) readCanary(ctx context.Context, key string) ([]byte, error) {
	words, err := s.readEach(ctx, key)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(words, func(word []byte) bool { return word == nil || !bytes.Equal(word, words[0]) }) {
		return nil, fmt.Errorf("%s: %w in every place", key, blob.ErrNotFound)
	}
	return words[0], nil
}

func (s store) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var (
		note []byte
		err  error
	)
	switch {
	case key == ownership.ClaimKey:
		note, err = s.readClaim(ctx)
	case isCanary(key):
		note, err = s.readCanary(ctx, key)
	default:
		return s.placeFor(key).Get(ctx, key, offset, length)
	}
	if err != nil {
		return nil, err
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(note), offset, length)), nil
}

func (s store) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	return s.placeFor(dir).List(ctx, dir, after, limit)
}

func (s store) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	if key == ownership.ClaimKey {
		return s.stake(ctx, body)
	}
	return s.placeFor(key).Put(ctx, key, size, body)
}

func (s store) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	switch {
	case key == ownership.ClaimKey:
		return s.impose(ctx, body)
	case !isCanary(key):
		return s.placeFor(key).Replace(ctx, key, size, body)
	}
	word, err := io.ReadAll(io.LimitReader(body, maxNoteBytes))
	if err != nil {
		return err
	}
	return s.inEach(func(_ int, place blob.Store) error { return blob.Write(ctx, place.Replace, key, word) })
}

func (s store) Settle(ctx context.Context, key string) error { return s.placeFor(key).Settle(ctx, key) }
func (s store) Delete(ctx context.Context, key string) error { return s.placeFor(key).Delete(ctx, key) }

func (s store) Sweep(ctx context.Context) error {
	return s.inEach(func(_ int, place blob.Store) error { return place.Sweep(ctx) })
}

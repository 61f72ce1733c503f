package reader

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// MaxInitBytes is more than any store accepts.
const MaxInitBytes = 4 << 20

// Init reads an init segment. The zero digest stands for the track's first.
func (s *Reader) Init(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) ([]byte, error) {
	key := object.InitKey(ch, track, digest)
	b, err := blob.Read(ctx, s, key, 0, MaxInitBytes)
	if err != nil {
		return nil, err
	}
	whole := outcome.DigestOf(b) == digest
	if digest.IsZero() {
		checksum, err := s.InitChecksum(ctx, ch, track)
		if err != nil {
			return nil, err
		}
		whole = outcome.ChecksumOf(b) == checksum
	}
	if !whole {
		return nil, fmt.Errorf("%s: %w: it does not match its digest", key, object.ErrDamaged)
	}
	return b, nil
}

// FitsFirstInit returns a test of whether bytes are a track's first init segment, which has no digest in its name.
// They must match whichever of the reader's copy and its checksum is still whole. known is false if it has neither.
func (s *Reader) FitsFirstInit(ctx context.Context, ch *config.Channel, track int) (fits func([]byte) bool, known bool) {
	checksum, noChecksum := s.InitChecksum(ctx, ch, track) // what cannot be read matches nothing
	kept, noCopy := blob.Read(ctx, s, object.InitKey(ch, track, outcome.Digest{}), 0, MaxInitBytes)
	return func(b []byte) bool {
		return noChecksum == nil && outcome.ChecksumOf(b) == checksum || len(b) > 0 && bytes.Equal(b, kept)
	}, !IsHarm(noChecksum) || !errors.Is(noCopy, blob.ErrNotFound)
}

// InitChecksum reads the checksum of a track's first init segment.
func (s *Reader) InitChecksum(ctx context.Context, ch *config.Channel, track int) (checksum outcome.Checksum, err error) {
	key := object.InitChecksumKey(ch, track)
	text, err := blob.Read(ctx, s, key, 0, 64)
	if err != nil {
		return checksum, err
	}
	if err := checksum.UnmarshalText(bytes.TrimSpace(text)); err != nil {
		return checksum, fmt.Errorf("%s: %w: %w", key, object.ErrDamaged, err)
	}
	return checksum, nil
}

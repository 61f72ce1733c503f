package shelf

import (
	"bytes"
	"context"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/outcome"
)

// MaxInitBytes is more than any store accepts.
const MaxInitBytes = 4 << 20

// Init reads an init segment. The zero digest stands for the track's first.
func (s *Shelf) Init(ctx context.Context, ch *config.Channel, track int, digest outcome.Digest) ([]byte, error) {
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

// InitChecksum reads the checksum of a track's first init segment.
func (s *Shelf) InitChecksum(ctx context.Context, ch *config.Channel, track int) (checksum outcome.Checksum, err error) {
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

// Package ownership is what an archive says about itself: whose it is, whether it has been rolled back, and which takedowns
// it has erased. These few notes are all that differs between regions. What it should have is in package catalog.
//
// Every note on itself but the ownership record names the archive's id. One that was on its way while the place was wiped
// or unmounted so says nothing about what is there now.
package ownership

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/plan/config"
)

const (
	// Dir holds the notes. No channel's name starts with an underscore.
	Dir = "_archive"
	// ClusterFileKey is the plan as `lockstep export` prints it, from which hosts can be set up again.
	ClusterFileKey = Dir + "/cluster.yaml"

	// ClaimKey is the ownership record.
	ClaimKey = Dir + "/claim.json"
	// CanaryDir holds each packager's Canary.
	CanaryDir = Dir + "/canaries"

	maxNoteBytes = 4 * config.MaxFileBytes // one of 01d3ce3 may list every hold of the cluster file
)

// ErrRefused marks an archive that is not this region's to use.
var ErrRefused = errors.New("the archive is refused")

// ID tells one archive from every other, by whatever name it is reached. It is never 0.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText is String.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of String.
func (id *ID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*id = ID(n)
	return err
}

// Owner is a region of a cluster.
type Owner struct {
	Cluster string `json:"cluster"`
	Region  string `json:"region"`
}

// Claim says whose an archive is.
type Claim struct {
	ID ID `json:"id"`
	Owner
	// FirstRetention is the region's when an empty place was claimed. It counts only while there is no catalog.
	FirstRetention time.Duration `json:"first_retention_ns,omitzero"`
	// Staked is when the ownership record was made, in POSIX seconds, or 0 if it does not say. The region's
	// earlier archives hold nothing newer.
	Staked int64 `json:"staked,omitzero"`
	// Used says that the place had recordings older than the retention when it was claimed. Its key is the one with which 01d3ce3 marked an unknown past.
	Used bool `json:"blind,omitzero"`
}

// New returns an ownership record with a fresh id.
func New(owner Owner) Claim {
	var random [8]byte
	_, _ = rand.Read(random[:]) // it never fails
	return Claim{ID: ID(binary.BigEndian.Uint64(random[:]) | 1), Owner: owner, Staked: time.Now().Unix()}
}

// Read returns an archive's ownership record, or blob.ErrNotFound if nobody has claimed it.
func Read(ctx context.Context, r blob.Reader) (c Claim, err error) {
	if err = ReadNote(ctx, r, ClaimKey, &c); err == nil && c.ID == 0 {
		err = fmt.Errorf("%s: %w: it has no id", ClaimKey, object.ErrDamaged)
	}
	if errors.Is(err, object.ErrDamaged) {
		err = fmt.Errorf("%w: %w; if the archive is this region's, run lockstep archive confirm --owner", ErrRefused, err)
	}
	return c, err
}

// Stake claims an archive unless another has been quicker. Read tells who won.
func (c Claim) Stake(ctx context.Context, store blob.Store) error {
	if err := writeNote(ctx, store.Put, ClaimKey, c); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

// Impose replaces whatever claim the archive has.
func (c Claim) Impose(ctx context.Context, store blob.Store) error {
	return writeNote(ctx, store.Replace, ClaimKey, c)
}

// Check returns why the archive is not the owner's. An ownership record by a region that has left the cluster
// file is taken for the owner's earlier name.
func (c Claim) Check(owner Owner, cluster *config.Cluster) error {
	switch {
	case c.Cluster != owner.Cluster:
		return fmt.Errorf("%w: it belongs to region %s of cluster %s, and this is cluster %s; give %s a folder or prefix of its own",
			ErrRefused, c.Region, c.Cluster, owner.Cluster, owner.Region)
	case c.Region != owner.Region && slices.ContainsFunc(cluster.Regions, func(r config.Region) bool { return r.Name == c.Region }):
		return fmt.Errorf("%w: it is region %s's archive, reached by another name; give %s a folder or prefix of its own",
			ErrRefused, c.Region, owner.Region)
	}
	return nil
}

// ReadNote decodes one of the notes in Dir.
func ReadNote(ctx context.Context, r blob.Reader, key string, note any) error {
	b, err := blob.Read(ctx, r, key, 0, maxNoteBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(b, note); err != nil {
		return fmt.Errorf("%s: %w: %w", key, object.ErrDamaged, err)
	}
	return nil
}

func writeNote(ctx context.Context, put blob.PutFunc, key string, note any) error {
	b, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return blob.Write(ctx, put, key, append(b, '\n'))
}

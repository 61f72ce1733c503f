package main

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const slotLength = 2 * time.Second

// Round trips of the reference load, in milliseconds: between sites, and from each region to the sites.
var (
	siteTrips   = [outcome.Sites][outcome.Sites]time.Duration{{0, 20, 60}, {20, 0, 50}, {60, 50, 0}}
	regionTrips = [][outcome.Sites]time.Duration{{10, 45, 80}, {45, 10, 80}, {80, 45, 10}, {10, 80, 45}}
)

// input is what reaches the sites' encoders: a pure function of the seed, which the judge knows too.
type input struct {
	seed  uint64
	sites [outcome.Sites]config.Input
}

func newInput(seed uint64, dropouts bool) input { return input{seed, local.ReferenceInputs(dropouts)} }

// Slots are counted from the channel's first, so that every contender meets the same input.
func (in input) key(ch *config.Channel, n timeline.Slot, more int) []byte {
	b := binary.LittleEndian.AppendUint64([]byte(ch.Name), in.seed)
	return append(binary.LittleEndian.AppendUint64(b, uint64(n-ch.First)), byte(more))
}

// segment returns the digest and size of a complete copy. The bytes themselves are never made.
func (in input) segment(ch *config.Channel, track int, n timeline.Slot) outcome.Value {
	return outcome.Value{Digest: outcome.DigestOf(in.key(ch, n, track)), Size: uint32(ch.Tracks[track].Bitrate / 4)}
}

// arrival returns how long after a slot's end a site has its last frame, and whether any is missing.
func (in input) arrival(site outcome.Site, ch *config.Channel, n timeline.Slot) (late time.Duration, short bool) {
	path, random := in.sites[site], rand.New(rand.NewPCG(xxh3.Hash(in.key(ch, n, -1)), uint64(site)))
	late = path.Delay + time.Duration(random.Int64N(int64(path.Jitter)))
	return late, path.Dropout > 0 && time.Duration(random.Int64N(int64(path.DropoutEvery))) < slotLength+path.Dropout
}

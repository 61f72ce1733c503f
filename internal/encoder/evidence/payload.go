// Package evidence measures what a feed brought for each slot, so that stores can tell whose copy is the best.
//
// A Payload fingerprints the feed's own bytes, which are the same at every site that has them whole. A Meter finds
// black, frozen and silent stretches in what ffmpeg has decoded. Neither depends on when the site began to listen.
package evidence

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// mostUnits bounds the memory of a stream whose timestamps stand still.
const mostUnits = 1 << 14

// Payload is one elementary stream's recent pictures or frames of sound, in the order that they are decoded.
type Payload struct {
	total  total
	units  []mark // each with the total up to its end
	starts []mark // the units at which decoding can start, each with the total before it
}

// total sums up units, so that any run of them is the difference of two. Both sums wrap.
type total struct {
	hash uint64
	size uint32
}

type mark struct {
	shown time.Duration
	own   uint32 // a hash of the unit's first piece alone
	total
}

// Add takes the next unit. Decoding can start at a keyframe, and at any frame of sound.
func (p *Payload) Add(shown time.Duration, starts bool, data []byte) {
	if starts {
		p.starts = append(p.starts[max(0, len(p.starts)-mostUnits):], mark{shown: shown, total: p.total})
	}
	p.units = append(p.units[max(0, len(p.units)-mostUnits):], mark{shown: shown})
	before := p.total.hash
	p.Continue(data)
	p.units[len(p.units)-1].own = uint32(p.total.hash - before)
}

// Continue takes more bytes of the newest unit.
func (p *Payload) Continue(data []byte) {
	p.total = total{p.total.hash + xxh3.Hash(data), p.total.size + uint32(len(data))}
	if len(p.units) > 0 {
		p.units[len(p.units)-1].total = p.total
	}
}

// Of sums up all that must be decoded to show the times from first to last, or returns zeros if that has not come.
func (p *Payload) Of(first, last time.Duration) (fingerprint uint64, size uint32) {
	from, to := lastShownBy(p.starts, first), lastShownBy(p.units, last)
	if from == nil || to == nil {
		return 0, 0
	}
	return to.hash - from.hash, to.size - from.size
}

// Samples returns a hash of the unit that is on show at each of two times.
func (p *Payload) Samples(times [2]time.Duration) (hashes [8]byte) {
	for i, at := range times {
		onShow := mark{shown: math.MinInt64}
		for _, u := range p.units {
			if onShow.shown <= u.shown && u.shown <= at {
				onShow = u
			}
		}
		binary.BigEndian.PutUint32(hashes[4*i:], onShow.own)
	}
	return hashes
}

// Count returns how many units are shown after one time, and by another.
func (p *Payload) Count(after, by time.Duration) (count uint32) {
	for _, u := range p.units {
		if after < u.shown && u.shown <= by {
			count++
		}
	}
	return count
}

func lastShownBy(marks []mark, at time.Duration) *mark {
	for i := range slices.Backward(marks) {
		if marks[i].shown <= at {
			return &marks[i]
		}
	}
	return nil
}

// Forget drops what only earlier times need.
func (p *Payload) Forget(before time.Duration) {
	for _, marks := range [...]*[]mark{&p.units, &p.starts} {
		for len(*marks) > 1 && (*marks)[1].shown < before {
			*marks = (*marks)[1:]
		}
	}
}

package transcoder

import (
	"errors"
	"slices"
	"sync/atomic"

	"lockstep/internal/media/hevc"
	"lockstep/internal/media/mpegts"
)

const (
	// A group of pictures that reads whole earns 1 credit, and one that does not costs failureCost.
	failureCost, mostCredit = 8, 120
	// mostVetted bounds the memory of a stream that has stopped giving timestamps.
	mostVetted = 16 << 20
)

var errDamaged = errors.New("a piece of an HEVC picture is missing or damaged")

// credit is how far a feed has shown that its HEVC reads as the standard has it. One that never does, as from an encoder
// that pads its slices, would be a gap at every site. So a failure counts only while this is above 0. Runs share it without the lock.
type credit struct{ atomic.Int32 }

// add returns what it was before.
func (c *credit) add(amount int32) int32 {
	for {
		if before := c.Load(); c.CompareAndSwap(before, min(max(before+amount, -mostCredit), mostCredit)) {
			return before
		}
	}
}

// vetter finds the damage in a run's HEVC that ffmpeg would show. Its decoders of the other codecs nearly always stop at it.
type vetter struct {
	credit  *credit
	pending []byte // the newest picture, which later units may continue

	// Only checks use these.
	checker hevc.Checker
	group   hevc.Verdict // the first since the keyframe that was not Whole
}

// vet has each picture checked before ffmpeg gets the start of the next, without which it does not decode it.
func (r *Run) vet(u mpegts.Unit) {
	if !u.Stream.IsHEVC() {
		return
	}
	if r.vetter == nil {
		r.vetter = &vetter{credit: &r.feed.credit}
	}
	v := r.vetter
	if !u.Timed {
		v.pending = append(v.pending, u.Data[:max(min(len(u.Data), mostVetted-len(v.pending)), 0)]...)
		return
	}
	if picture := v.pending; picture != nil {
		r.process.Vet(func() error { return v.check(picture, u.Key) })
	}
	if v.pending = slices.Clip(u.Data); v.credit.Load() < -failureCost {
		r.feed.say("the feed's HEVC keeps failing its check, so a burst of loss inside a picture may pass")
	}
}

func (v *vetter) check(picture []byte, endsGroup bool) error {
	if verdict := v.checker.Check(picture); v.group == hevc.Whole {
		if v.group = verdict; verdict == hevc.Damaged && v.credit.add(-failureCost) > 0 {
			return errDamaged
		}
	}
	if endsGroup {
		if v.group == hevc.Whole {
			v.credit.add(1)
		}
		v.group = hevc.Whole
	}
	return nil
}

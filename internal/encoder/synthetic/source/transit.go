package source

import (
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
)

const (
	grain = time.Millisecond
	// maxInTransit is about three seconds of 10,000 channels. Further frames are withheld.
	maxInTransit = 8 << 20
	maxSpare     = 256
)

// packet is a frame on its way to one site.
type packet struct {
	frame  feed.Frame
	outlet *outlet
	due    time.Duration
	odd    *oddFrame // nil for most
}

// oddFrame is one that no Holdup could describe, since it is late on purpose or its channel's clock is not the host's.
type oddFrame struct {
	stream *stream
	k      int64
	extra  time.Duration // on top of the site's delay and jitter
}

// transit holds packets until their time, in a bucket for each grain.
type transit struct {
	buckets map[time.Duration]*[]packet
	times   []time.Duration // of the buckets, in order
	spare   []*[]packet
	count   int
	// recent has most buckets at their time modulo its length, which is quicker than the map.
	recent [256]struct {
		at     time.Duration
		bucket *[]packet
	}
}

func (t *transit) full() bool { return t.count >= maxInTransit }

func (t *transit) add(at time.Duration, p packet) {
	at = (at + grain - 1).Truncate(grain)
	recent := &t.recent[uint8(at/grain)]
	if recent.at != at || recent.bucket == nil {
		recent.at, recent.bucket = at, t.bucketAt(at)
	}
	*recent.bucket = append(*recent.bucket, p)
	t.count++
}

func (t *transit) bucketAt(at time.Duration) *[]packet {
	bucket := t.buckets[at]
	if bucket == nil {
		if last := len(t.spare) - 1; last >= 0 {
			bucket, t.spare = t.spare[last], t.spare[:last]
		} else {
			bucket = new([]packet)
		}
		i, _ := slices.BinarySearch(t.times, at)
		t.buckets[at], t.times = bucket, slices.Insert(t.times, i, at)
	}
	return bucket
}

// release hands over the packets whose time has come, in order.
func (t *transit) release(now time.Duration, deliver func(p *packet, late time.Duration)) {
	done := 0
	for ; done < len(t.times) && t.times[done] <= now; done++ {
		at := t.times[done]
		bucket := t.buckets[at]
		for i := range *bucket {
			deliver(&(*bucket)[i], now-at)
		}
		t.count -= len(*bucket)
		delete(t.buckets, at)
		t.recent[uint8(at/grain)].bucket = nil
		if *bucket = (*bucket)[:0]; len(t.spare) < maxSpare {
			t.spare = append(t.spare, bucket)
		}
	}
	t.times = slices.Delete(t.times, 0, done)
}

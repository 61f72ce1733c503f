package verdict

import (
	"fmt"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// inFlight is how long before its connection ended a picture may have been taken, and not have reached the gateway: SRT's
// latency, and a second in the sender.
const inFlight = 1800

// pushedTo reports whether a site's encoders were given every picture that the venue took in [from, to]: one connection
// carried them all, to a gateway that had not restarted, and that ran and was in reach.
func (j *judge) pushedTo(site int, from, to record.Millis) bool {
	encoders := j.cluster.At(j.cluster.Sites[site], layout.Encoder)
	return slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		if f.Kind != record.Push || j.At(f.From) > from || j.At(f.To) < to+inFlight {
			return false
		}
		gateway := j.cluster.Named(f.Nodes[0])
		return encoders != nil && !touchAny(j.dead, gateway, j.At(f.From), to+inFlight) && j.linked(gateway, encoders, from, to+inFlight)
	})
}

// pictureOwed reports whether a picture reached a site that could have it published on time.
func (j *judge) pictureOwed(channel int32, taken time.Time) bool {
	at := j.At(taken)
	for site, stores := range j.stores[channel] {
		paired := j.linked(stores, j.stores[channel][(site+1)%3], at, at+delivery) || j.linked(stores, j.stores[channel][(site+2)%3], at, at+delivery)
		if paired && j.pushedTo(site, at, at) {
			return true
		}
	}
	return false
}

// pushedPictures checks a segment of a push, given the last picture of the one before if that was seen. Where a connection begins
// or ends, pictures may be repeated or left out. Those that are owed air once, in order, and near the time when they came.
func (j *judge) pushedPictures(k key, numbers, before []int32) {
	start, end := j.span(k)
	slotStart := j.Time(start)
	var last time.Time
	if len(before) > 0 {
		last, _ = record.TakenAt(before[len(before)-1], slotStart)
	}
	var lost, repeated, mistimed int
	for i, number := range numbers {
		taken, _ := record.TakenAt(number, slotStart)
		for t := last.Add(record.FrameTime); !last.IsZero() && t.Before(taken); t = t.Add(record.FrameTime) {
			if j.pictureOwed(k.channel, t) {
				lost++
			}
		}
		if !last.IsZero() && !taken.After(last) && j.pictureOwed(k.channel, last.Add(-record.FrameTime)) && j.pictureOwed(k.channel, last.Add(record.FrameTime)) {
			repeated++
		}
		aired := slotStart.Add(time.Duration(i) * record.FrameTime)
		if !taken.Equal(last) && aired.Sub(taken).Abs() > 2*j.cluster.Channels[k.channel].Segment() && j.pictureOwed(k.channel, taken) {
			mistimed++
		}
		last = taken
	}
	describe := func(count int) func() string {
		return func() string {
			return fmt.Sprintf("%d pictures; it has %x after %x, and the camera took %x", count, numbers, before[max(0, len(before)-1):], record.PictureAt(slotStart))
		}
	}
	j.require(lost == 0, PushLost, k, end, describe(lost))
	j.require(repeated == 0, PushRepeated, k, end, describe(repeated))
	j.require(mistimed == 0, PushMistimed, k, end, describe(mistimed))
}

// guardsBlackout reports whether a gap may be there to keep a blackout's pictures off air: it is within two segments of
// one that does not cover it, and the push has reconnected in the last minute.
func (j *judge) guardsBlackout(k key) bool {
	ch := j.cluster.Channels[k.channel]
	start, end := j.span(k)
	slot := ch.SlotAt(j.Time((start + end) / 2))
	beside := slices.ContainsFunc(j.Blackouts, func(b record.Blackout) bool {
		return b.Channel == k.channel && (b.First-2 <= slot && slot < b.First || b.Last < slot && slot <= b.Last+2)
	})
	return ch.Pushed && beside && slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return f.Kind == record.Push && start-60_000 <= j.At(f.From) && j.At(f.From) <= end
	})
}

package config

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestWorkIsPutOffUntilBetweenTwoSegmentsEnds(t *testing.T) {
	const ms = time.Millisecond
	epoch := time.Unix(1_700_000_000, 0)
	for _, c := range []struct {
		seconds, parts int64
		into, wait     time.Duration
	}{
		{2, 1, 0, 800 * ms}, {2, 1, 500 * ms, 300 * ms}, {2, 1, 800 * ms, 0}, {2, 1, 1400 * ms, 0}, {2, 1, 1500 * ms, 1300 * ms},
		{2, 4, 1000 * ms, 0}, {2, 4, 1500 * ms, 1300 * ms},
		{1, 1, 100 * ms, 300 * ms}, {6, 1, 5000 * ms, 0}, {6, 1, 5500 * ms, 1300 * ms},
	} {
		var ch Channel
		ch.Epoch, ch.Segment, ch.Parts = epoch, timeline.NewRatio(c.seconds, c.parts), c.parts
		wait := ch.UntilLull(epoch.Add(time.Hour + c.into))
		if wait != c.wait {
			t.Errorf("%v into a segment of %d s in %d parts, work waits %v, not %v", c.into, c.seconds, c.parts, wait, c.wait)
		}
	}
}

func TestANodeHasABurstOnlyIfManyOfItsChannelsAreInStep(t *testing.T) {
	var channels []*Channel
	add := func(seconds int64, epoch int) {
		ch := &Channel{Segment: timeline.NewRatio(seconds, 1)}
		ch.Epoch, channels = ch.NthEpoch(epoch), append(channels, ch)
	}
	for n := range 2 * Epochs {
		add(2, (n+1)%Epochs)
	}
	if ch := InBurst(channels); ch != nil {
		t.Errorf("spread channels have a burst at %s", ch.Epoch)
	}
	for n := range int64(Epochs) {
		add(1+n%3, 0)
	}
	if ch := InBurst(channels); ch == nil || !ch.Epoch.Equal(defaultEpoch) {
		t.Errorf("beside as many outside encoders, the burst is that of %v", ch)
	}
}

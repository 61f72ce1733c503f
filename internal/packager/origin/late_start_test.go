package origin_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
)

func (r *rig) IsPending(segments.Ref) bool { return false }

func TestARangeIsToldThatItsChannelStartsLate(t *testing.T) {
	for startsIn, want := range map[time.Duration]bool{-40 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			ch := newChannel()
			ch.First, ch.Ahead = ch.SlotAt(time.Now().Add(startsIn)), -50*time.Second
			r := newRig(t, ch)
			r.origin.Publish(packager.View{Channel: ch, Edge: ch.First - 1, FreshUntil: 1 << 62})
			got := r.get(playlist + "?start=" + r.timeOf(ch.First) + "&end=" + r.timeOf(ch.First+2)).is(404)
			equal(t, string(got.Body), origin.IsLateStart(got.Status, strings.TrimSpace(string(got.Body))), want)
		})
	}
}

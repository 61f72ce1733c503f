package mend

import (
	"testing"
	"time"
)

func TestAMatchIsMendedUntilItsEndByItsOwnTime(t *testing.T) {
	for _, ahead := range []time.Duration{0, -40 * time.Second, 40 * time.Second} {
		for left, want := range map[time.Duration]string{time.Hour: "a1:1 a1-enc:1", 30 * time.Second: "a1:1 a1-enc:1", 4 * time.Second: ""} {
			t.Run(ahead.String()+" "+left.String(), func(t *testing.T) {
				r := newRig(t, 2, 1)
				ch := r.plan.Channels[0]
				ch.Ahead, ch.End = ahead, ch.SlotFrom(r.now.Add(ahead+left))
				r.down["a0"], r.down["a0-enc"] = true, true
				r.book()
				r.run(2 * FailedAfter)
				r.expect(want)
			})
		}
	}
}

package anchorsim

import (
	"testing"
	"time"
)

// After each step, expectWell demands that every store's status gives its own clock's error, and so names no other site.
func TestAClockThatIsAMinuteOffIsNamedAndLosesNoSlot(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.expectAfter("every clock is right", 0, func() {
			for _, s := range w.sites {
				s.clock = 0
			}
		})
		for _, s := range w.sites {
			for _, off := range []time.Duration{time.Minute, -time.Minute} {
				w.expectAfter("a clock steps", 0, func() { s.clock = off })
				w.expectAfter("its store restarts", 0, func() {
					s.voter().stop()
					w.run(second)
					s.voter().start()
				})
				said := s.voter().status().ClockOff
				w.expect(said.Round(second) == off, "site %d's clock is %v off, and status says %v", s.index, off, said)
				w.expectAfter("the clock is put right", 0, func() { s.clock = 0 })
			}
		}
	})
}

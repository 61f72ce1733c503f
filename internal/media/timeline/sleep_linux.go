package timeline

import (
	"time"

	"golang.org/x/sys/unix"
)

var _, sleptBefore = sleptSinceBoot()

func hostSlept() time.Duration {
	least, _ := sleptSinceBoot()
	return least - sleptBefore
}

// sleptSinceBoot bounds the difference of two clocks that cannot be read at once.
func sleptSinceBoot() (least, most time.Duration) {
	read := func(clock int32) time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(clock, &t) // every kernel that runs Go has both
		return time.Duration(t.Nano())
	}
	for {
		before, boot, after := read(unix.CLOCK_MONOTONIC), read(unix.CLOCK_BOOTTIME), read(unix.CLOCK_MONOTONIC)
		if after-before < stepNoticed {
			return boot - after, boot - before
		}
	}
}

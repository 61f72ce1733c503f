package timeline

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Boot names the host's present boot, and returns how long ago that was. No setting of the time moves that.
// The name is empty if the system does not say.
func Boot() (id string, uptime time.Duration) {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // every kernel that runs Go has it
	return strings.TrimSpace(string(text)), time.Duration(t.Nano())
}

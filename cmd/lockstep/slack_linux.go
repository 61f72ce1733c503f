package main

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// relaxTimers lets the kernel end the process's sleeps a little late, so that they share wake-ups. The
// Go runtime's monitor thread otherwise wakes every 70 µs, for a tenth of a store's processor time.
// Go refuses the call in a build with cgo, which then pays that tenth.
func relaxTimers() {
	const slack = 500 * time.Microsecond
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

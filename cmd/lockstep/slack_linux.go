package main

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Only the first thread has what the parent set for the process, such as the signal for its own death.
func init() { runtime.LockOSThread() }

// relaxTimers, if wanted, lets the kernel end the process's sleeps a little late, so that they share wake-ups. The
// Go runtime's monitor thread otherwise wakes every 70 µs, for a tenth of a node's processor time.
// main calls it once, before it has done anything, since the program may start again.
func relaxTimers(wanted bool) {
	const slack = 500 * time.Microsecond
	defer runtime.UnlockOSThread()
	if !wanted || timerSlack() >= slack {
		return
	}
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	if errno != syscall.ENOTSUP {
		return
	}
	// A build with cgo cannot reach its other threads. But new ones inherit the setting, and it outlasts an exec.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	program, err := os.Executable()
	if err == nil && timerSlack() >= slack {
		_ = syscall.Exec(program, os.Args, os.Environ()) // if that fails, the node only costs more
	}
}

func timerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(slack)
}

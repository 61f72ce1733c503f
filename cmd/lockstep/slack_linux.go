package main

import (
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Only the first thread has what the parent set for the process, such as the signal for its own death.
func init() { runtime.LockOSThread() }

// The Go runtime's monitor thread sleeps for 20 µs at a time while anything runs, and each sleep ends with a wake-up from idle.
// Timer slack lets the kernel end sleeps late, and is the only way to make those fewer. See journal/wake-ups-of-a-store.md.
const (
	// workerSlack is for the threads that run Go code, whose timers a live slot may wait for.
	workerSlack = 500 * time.Microsecond
	// monitorSlack delays only the freeing of a processor from a call that waits for the disk. So it
	// is for a store with spareCores, which has others meanwhile. A packager often runs on just one.
	monitorSlack, spareCores = 2 * time.Millisecond, 4
	// restoreEvery is how often one more worker gets its own slack back.
	restoreEvery = 100 * time.Millisecond
)

// slackOf returns what a command's monitor thread should have, or 0 for the host's own.
func slackOf(command string, cores int) time.Duration {
	switch {
	case command == "store" && cores >= spareCores:
		return monitorSlack
	case slices.Contains([]string{"store", "packager", "encoder", "source"}, command):
		return workerSlack
	}
	return 0
}

// relaxTimers is called once, before main has done anything, since the program may start again.
func relaxTimers(command string) {
	defer runtime.UnlockOSThread()
	slack := slackOf(command, runtime.GOMAXPROCS(0))
	if timerSlack() < slack {
		relaxAllThreads(slack)
	}
	if slack > workerSlack {
		go keepRestoringSlack()
	}
}

// keepRestoringSlack takes the longer slack away from the workers, since a thread may set only its own, and inherits its creator's.
// A timer's goroutine runs on the thread that has slept for it, so those that matter most are reached first, and the monitor never.
func keepRestoringSlack() {
	for range time.Tick(restoreEvery) {
		unix.RawSyscallNoError(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(workerSlack), 0) // any other kind of call wakes the monitor
	}
}

func relaxAllThreads(slack time.Duration) {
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

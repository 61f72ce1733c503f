// Package usage measures the processor time that this process may use, and does.
package usage

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Cores is how many the process may use, by its affinity, its container's limit and GOMAXPROCS. It is read before a node lowers that.
var Cores = runtime.GOMAXPROCS(0)

// Own returns the processor time of the process, and of its children that have ended.
func Own() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var u syscall.Rusage
		_ = syscall.Getrusage(who, &u) // it fails only for a wrong argument
		total += time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	return total
}

// Children returns the processor time of the children that are running. It is 0 on a system with no /proc.
func Children() (total time.Duration) {
	lists, _ := filepath.Glob("/proc/self/task/*/children") // the pattern is well formed
	for _, list := range lists {
		text, _ := os.ReadFile(list) // a thread that has ended has no children
		for field := range strings.FieldsSeq(string(text)) {
			pid, _ := strconv.Atoi(field) // the kernel wrote it
			total += timeOf(pid)
		}
	}
	return total
}

// timeOf returns 0 for a process that has just ended.
func timeOf(pid int) time.Duration {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, err := process.Stat()
	if err != nil {
		return 0
	}
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

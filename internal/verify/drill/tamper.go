package drill

import (
	"bytes"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// The system calls with which a store waits for its disk. Sockets use others.
const (
	diskSyncs = "fsync,fdatasync"
	diskReads = "pread64,preadv"
)

func slowSyncs(by time.Duration) string {
	return fmt.Sprintf("%s:delay_exit=%d", diskSyncs, by.Microseconds())
}

// stalledLinks holds up the call with which an archive in a folder gives each new object its name.
func stalledLinks(by time.Duration) string {
	return fmt.Sprintf("linkat:delay_enter=%d", by.Microseconds())
}

const failingReads = diskReads + ":error=EIO"

// tamper has strace alter some of a running node's system calls. So any build can be given a sick disk,
// and none has a switch for it. It ends early if the node does.
func (a *actor) tamper(injection string) (undo func()) {
	var complaint bytes.Buffer
	pid := a.Pid()
	calls, _, _ := strings.Cut(injection, ":")
	strace := exec.Command("strace", "--follow-forks", "--quiet=all", "--output=/dev/null", "--trace="+calls,
		"--inject="+injection, "--attach="+strconv.Itoa(pid))
	strace.Stderr, strace.SysProcAttr = &complaint, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := strace.Start(); err != nil {
		a.stage.fail(fmt.Errorf("a sick disk needs strace: %w", err))
		return func() {}
	}
	return func() {
		_ = strace.Process.Signal(syscall.SIGINT) // it may have ended with the node
		if _ = strace.Wait(); strace.ProcessState.ExitCode() > 0 {
			a.stage.fail(fmt.Errorf("strace could not give %s a sick disk: %s", a.Name, bytes.TrimSpace(complaint.Bytes())))
		}
	}
}

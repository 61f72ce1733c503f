// Package ffmpeg runs ffmpeg as a child that does not outlive its parent.
package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
)

// Command returns the ffmpeg that the variable FFMPEG names, or else the one on PATH.
func Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, cmp.Or(os.Getenv("FFMPEG"), "ffmpeg"), args...)
	cmd.SysProcAttr = childAttributes()
	return cmd
}

// Run runs a command to its end. An error has the last that ffmpeg said.
func Run(cmd *exec.Cmd) error {
	runtime.LockOSThread() // Linux ends the child when the thread that forked it ends
	defer runtime.UnlockOSThread()
	var said tail
	cmd.Stderr = io.MultiWriter(&said, cmp.Or(cmd.Stderr, io.Discard))
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, strings.TrimSpace(string(said)))
	}
	return nil
}

type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const most = 600
	*t = append(*t, p...)
	*t = (*t)[max(len(*t)-most, 0):]
	return len(p), nil
}

//go:build !linux

package ffmpeg

import "syscall"

// childAttributes has nothing to ask for: ffmpeg ends when its pipes close.
func childAttributes() *syscall.SysProcAttr { return nil }

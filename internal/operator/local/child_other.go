//go:build !linux

package local

import "syscall"

// childAttributes leave a child in its parent's process group, so that it ends with their terminal.
func childAttributes() *syscall.SysProcAttr { return nil }

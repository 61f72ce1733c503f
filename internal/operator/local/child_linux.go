package local

import "syscall"

// childAttributes keep a terminal's Ctrl-C from a child, which its parent stops in good order, and
// end the child if the parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

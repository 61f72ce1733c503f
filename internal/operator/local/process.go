package local

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"lockstep/internal/plan/config"
)

// stopGrace is how long a node has between SIGTERM and SIGKILL.
const stopGrace = 5 * time.Second

const sourceNiceness = -10

// Process is one node, run as a child. It may be started again once it has ended, and on Linux
// it never outlives its parent. Its methods are safe for concurrent use.
type Process struct {
	config.Node
	Argv []string
	Log  string // file that its output is appended to
	URL  string // a packager's viewer paths, or else the node's own address

	mu   sync.Mutex
	life *life // the newest; nil before the first Start
}

// life is one run of a Process.
type life struct {
	cmd   *exec.Cmd
	ended chan struct{} // closed once cmd.ProcessState is set
}

func (l *life) running() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.ended:
		return false
	default:
		return true
	}
}

func (p *Process) newest() *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life
}

// Start runs the node, unless it is running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.running() {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(p.Log), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	l := &life{exec.Command(p.Argv[0], p.Argv[1:]...), make(chan struct{})}
	l.cmd.Stdout, l.cmd.Stderr = log, log
	l.cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Linux sends Pdeathsig when the thread that forked ends
		err := l.cmd.Start()
		if started <- err; err == nil {
			_ = l.cmd.Wait() // State tells how it ended
			close(l.ended)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	if p.life = l; p.Role == "source" {
		// It stands for the world outside, which no load on the nodes slows down. Only root is granted this.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, l.cmd.Process.Pid, sourceNiceness)
	}
	return nil
}

// Running reports whether the node has started and not ended. A paused node is running.
func (p *Process) Running() bool { return p.newest().running() }

// Pid returns the process id of the newest run, or 0 before the first.
func (p *Process) Pid() int {
	if l := p.newest(); l != nil {
		return l.cmd.Process.Pid
	}
	return 0
}

// State returns how the newest run ended and what it used, or nil if it has not ended.
func (p *Process) State() *os.ProcessState {
	if l := p.newest(); l != nil && !l.running() {
		return l.cmd.ProcessState
	}
	return nil
}

// Wait returns when the newest run has ended.
func (p *Process) Wait() {
	if l := p.newest(); l != nil {
		<-l.ended
	}
}

// Signal sends a signal to the node, if it is running.
func (p *Process) Signal(signal os.Signal) { p.newest().signal(signal) }

func (l *life) signal(signal os.Signal) {
	if l != nil {
		_ = l.cmd.Process.Signal(signal) // fails only for a child that has ended
	}
}

// Kill ends the node as a crash would, and waits until it has ended.
func (p *Process) Kill() {
	if l := p.newest(); l != nil {
		l.signal(syscall.SIGKILL)
		<-l.ended
	}
}

// Stop asks the node to end, kills it if it does not, and waits until it has ended.
func (p *Process) Stop() {
	if l := p.newest(); l != nil {
		l.signal(syscall.SIGTERM)
		l.signal(syscall.SIGCONT)
		defer time.AfterFunc(stopGrace, func() { l.signal(syscall.SIGKILL) }).Stop()
		<-l.ended
	}
}

// Failure describes a node that has ended, with the end of its log. It is nil for any other.
func (p *Process) Failure() error {
	state := p.State()
	if state == nil {
		return nil
	}
	tail, err := p.LogTail()
	return errors.Join(fmt.Errorf("%s ended (%s); %s ends with:\n%s", p.Name, state, p.Log, tail), err)
}

// LogTail returns the last few lines of the node's log.
func (p *Process) LogTail() (string, error) {
	const most = 1500
	file, err := os.Open(p.Log)
	if err != nil {
		return "", err
	}
	defer file.Close()
	_, seekErr := file.Seek(-most, io.SeekEnd) // fails on a shorter file, which is then read whole
	tail, err := io.ReadAll(file)
	text := strings.TrimSpace(string(tail))
	if _, whole, cut := strings.Cut(text, "\n"); seekErr == nil && cut {
		text = whole
	}
	return text, err
}

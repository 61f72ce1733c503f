package havoc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Plan describes a cluster on this machine.
type Plan struct {
	Binary, Dir    string
	Next           string // the binary that the episode "upgrade" installs
	Part           string // the length of a low-latency part, if any
	MaxDisk        string // of each store, if it is limited
	Port, Channels int
	Large          int // how many of the channels
	Scale          float64
	Retention      time.Duration
	Differ         bool
	Cues           bool // the source signals ad breaks
	Stores         int  // of a group, at each site
	Groups         int  // each has stores at every site, and two packagers in every region
	Direct         bool // no relays, so that all nodes share one file and no link can be cut
	Seed           uint64
	Features
}

// process is a node, as cluster.json gives it. A fault holds its lock.
type process struct {
	sync.Mutex
	Name, Role, Place, Data, Log string
	PID                          int
	Argv                         []string
	lost                         atomic.Bool // for good
}

// Cluster is a running `lockstep up`.
type Cluster struct {
	Plan
	Config    string
	up        *exec.Cmd
	relays    network
	disks     map[string][]disk // by node
	feed      *feed
	venue     *venue
	Processes []*process
}

// Up starts a cluster in a new folder, and waits until it publishes.
func Up(ctx context.Context, p Plan) (*Cluster, error) {
	if err := os.Mkdir(p.Dir, 0o750); err != nil {
		return nil, err
	}
	c := &Cluster{Plan: p, Config: filepath.Join(p.Dir, "plan.yaml"), disks: map[string][]disk{}}
	err := p.write(ctx, c.Config)
	if err != nil {
		return nil, err
	}
	if err := c.addFeatures(); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	c.up, err = start(filepath.Join(p.Dir, "up.log"), p.Binary, "up", "--config", c.Config, "--dir", p.Dir, "--port", strconv.Itoa(p.Port))
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for running(c.up.Process.Pid) && wait(starting, 100*time.Millisecond) {
		if text, err := os.ReadFile(filepath.Join(p.Dir, "cluster.json")); err == nil {
			var described struct{ Processes []*process }
			if err := json.Unmarshal(text, &described); err != nil {
				return nil, errors.Join(err, c.Stop())
			}
			c.Processes = described.Processes
			if err := c.rewire(); err != nil {
				return nil, errors.Join(err, c.Stop())
			}
			wait(ctx, calm/2)
			return c, nil
		}
	}
	output, _ := os.ReadFile(filepath.Join(p.Dir, "up.log"))
	return nil, errors.Join(fmt.Errorf("lockstep up wrote no cluster.json: %s", output), c.Stop())
}

// Stop ends every node. It reports those that had ended by themselves.
func (c *Cluster) Stop() (err error) {
	for _, p := range c.Processes {
		if p.lost.Load() {
			continue // its id may be another process's by now
		}
		if !running(p.PID) {
			err = errors.Join(err, fmt.Errorf("%s ended unasked; see %s", p.Name, p.Log))
		}
		p.kill()
	}
	if c.up != nil && c.up.Process != nil {
		_ = c.up.Process.Signal(syscall.SIGTERM) // it may have ended with its last node
		_ = c.up.Wait()
	}
	if c.feed != nil {
		c.feed.close()
	}
	for _, disks := range c.disks {
		for _, d := range disks {
			err = errors.Join(err, d.remove())
		}
	}
	return errors.Join(err, c.relays.close())
}

func start(log string, argv ...string) (*exec.Cmd, error) {
	output, err := os.OpenFile(log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o640)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = output, output
	return command, command.Start()
}

// run waits for a command, and puts its output in any error.
func run(argv ...string) error {
	output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%v: %w: %s", argv, err, output)
	}
	return nil
}

// running reports whether a process has a thread left, and so may still hold its files and ports.
func running(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	ended := bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
	return err == nil && !ended
}

func (p *process) signal(s syscall.Signal) {
	if running(p.PID) {
		_ = syscall.Kill(p.PID, s) // Stop reports a node that has gone
	}
}

func (p *process) kill() {
	p.signal(syscall.SIGKILL)
	for running(p.PID) {
		time.Sleep(5 * time.Millisecond)
	}
}

func (p *process) restart() error {
	command, err := start(p.Log, p.Argv...)
	if err != nil {
		return err
	}
	p.PID = command.Process.Pid
	go command.Wait() //nolint:errcheck // Stop reports a node that has gone.
	return nil
}

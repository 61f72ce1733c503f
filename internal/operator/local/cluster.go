package local

import (
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/plan/config"
)

// Cluster is the child processes of one cluster file.
type Cluster struct {
	Config    *config.Cluster
	Processes Processes
	Waiting   io.Writer // if set, a long AwaitLive says here what it waits for

	told atomic.Pointer[time.Time] // when it last did
}

// Processes is some of a cluster's nodes.
type Processes []*Process

// Options say how to run nodes. Every path is absolute.
type Options struct {
	Binary string                   // the lockstep program
	Logs   string                   // folder for <node>.log
	File   func(config.Node) string // the cluster file that a node reads
}

// OneFile is the Options.File of nodes that all read the same file.
func OneFile(path string) func(config.Node) string {
	return func(config.Node) string { return path }
}

// New returns a Process for each node, none of them started.
func New(c *config.Cluster, options Options) *Cluster {
	viewers := map[string]string{}
	for _, p := range c.Packagers() {
		viewers[p.Name] = p.ViewerURL()
	}
	cluster := &Cluster{Config: c}
	for _, node := range c.Nodes() {
		p := &Process{
			Node: node, Log: filepath.Join(options.Logs, node.Name+".log"), URL: "https://" + node.Address,
			Argv: []string{options.Binary, node.Role, "--config", options.File(node), "--name", node.Name},
		}
		switch node.Role {
		case "packager":
			p.URL = viewers[node.Name]
		case "encoder":
			p.URL = "udp://" + node.Address
		}
		cluster.Processes = append(cluster.Processes, p)
	}
	return cluster
}

// Where returns the processes whose node passes keep.
func (ps Processes) Where(keep func(config.Node) bool) Processes {
	var kept Processes
	for _, p := range ps {
		if keep(p.Node) {
			kept = append(kept, p)
		}
	}
	return kept
}

// At returns the processes of one site or region.
func (ps Processes) At(place string) Processes {
	return ps.Where(func(n config.Node) bool { return n.Place == place })
}

// Of returns the processes with one role.
func (ps Processes) Of(role string) Processes {
	return ps.Where(func(n config.Node) bool { return n.Role == role })
}

// Named returns the process with that name, or nil.
func (ps Processes) Named(name string) *Process {
	for _, p := range ps {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Start starts each process that is not running.
func (ps Processes) Start() error {
	for _, p := range ps {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

// Kill kills all the processes at once, and waits for them.
func (ps Processes) Kill() { ps.together((*Process).Kill) }

// Stop stops all the processes at once, and waits for them.
func (ps Processes) Stop() { ps.together((*Process).Stop) }

func (ps Processes) together(do func(*Process)) {
	var all sync.WaitGroup
	for _, p := range ps {
		all.Go(func() { do(p) })
	}
	all.Wait()
}

// Failure describes the first process that has ended, and is nil if none has.
func (ps Processes) Failure() error {
	for _, p := range ps {
		if err := p.Failure(); err != nil {
			return err
		}
	}
	return nil
}

package local

import (
	"errors"
	"slices"
	"time"
)

// failsWithin is how long Start watches a node. One whose port or folder is taken ends well within it.
const failsWithin = time.Second

// Places kills and starts nodes, as the console's buttons do.
type Places struct{ Processes Processes }

func (p Places) named(nodes ...string) Processes {
	return slices.DeleteFunc(slices.Clone(p.Processes), func(p *Process) bool { return !slices.Contains(nodes, p.Name) })
}

// Stopped names the nodes of a place that are not running as children of this program. Something else may have started them.
func (p Places) Stopped(place string) (nodes []string) {
	for _, process := range p.Processes.At(place) {
		if !process.Running() {
			nodes = append(nodes, process.Name)
		}
	}
	return nodes
}

// Kill ends every process of the place as a crash would.
func (p Places) Kill(place string) { p.Processes.At(place).Kill() }

// Start starts those of some nodes that are not running, and fails if one of them ends at once.
func (p Places) Start(nodes []string) error {
	processes := p.named(nodes...)
	failures := []error{processes.Start()}
	time.Sleep(failsWithin)
	for _, process := range processes {
		failures = append(failures, process.Failure())
	}
	return errors.Join(failures...)
}

package local

import "slices"

// Places kills and starts whole sites or regions, as the console's buttons do.
type Places struct{ Processes Processes }

// Running reports whether every process of the place is running.
func (p Places) Running(place string) bool {
	return !slices.ContainsFunc(p.Processes.At(place), func(p *Process) bool { return !p.Running() })
}

// Kill ends every process of the place as a crash would.
func (p Places) Kill(place string) error {
	p.Processes.At(place).Kill()
	return nil
}

// Start starts those of the place's processes that are not running.
func (p Places) Start(place string) error { return p.Processes.At(place).Start() }

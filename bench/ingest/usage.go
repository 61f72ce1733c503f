package main

import (
	"errors"

	"github.com/prometheus/procfs"
)

// usage is the kernel's account of a process.
type usage struct {
	cpu                 float64 // seconds, user and system
	written, peakMemory uint64
}

func usageOf(receivers []receiver) ([]usage, error) {
	var all []usage
	for _, r := range receivers {
		process, err := procfs.NewProc(r.pid)
		if err != nil {
			return nil, err
		}
		stat, statErr := process.Stat()
		io, ioErr := process.IO()
		status, statusErr := process.NewStatus()
		if err := errors.Join(statErr, ioErr, statusErr); err != nil {
			return nil, err
		}
		all = append(all, usage{stat.CPUTime(), io.WriteBytes, status.VmHWM})
	}
	return all, nil
}

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/operator/local"
)

// cpuSeconds returns the user and system time of some processes and their children, such as nginx's workers.
func cpuSeconds(processes ...*local.Process) (seconds float64) {
	all, _ := procfs.AllProcs()
	for _, proc := range all {
		stat, err := proc.Stat()
		for _, p := range processes {
			if err == nil && (stat.PID == p.Pid() || stat.PPID == p.Pid()) {
				seconds += stat.CPUTime()
			}
		}
	}
	return seconds
}

// residentBytes returns the process's memory now, and the most that it has had.
func residentBytes(p *local.Process) (now, peak float64, err error) {
	proc, err := procfs.NewProc(p.Pid())
	if err != nil {
		return 0, 0, err
	}
	status, err := proc.NewStatus()
	return float64(status.VmRSS), float64(status.VmHWM), err
}

// spent runs work and returns the processor time that a server spent meanwhile. If the server is the
// packager and profiles are wanted, it saves one under the given name.
func (s *stage) spent(ctx context.Context, server *local.Process, name string, work func() error) (float64, error) {
	var profiling errgroup.Group
	if server == s.packager && s.profiles != "" {
		profiling.Go(func() error {
			profile, err := download(ctx, http.DefaultClient, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", s.address(0), s.length.Seconds()))
			return errors.Join(err, os.WriteFile(filepath.Join(s.profiles, url.PathEscape(name)+".pprof"), profile, 0o600))
		})
	}
	before := cpuSeconds(server)
	err := work()
	seconds := cpuSeconds(server) - before
	return seconds, errors.Join(err, profiling.Wait())
}

// metric returns the sum of the packager's samples whose name and labels start with prefix.
func (s *stage) metric(ctx context.Context, prefix string) (sum float64, err error) {
	page, err := download(ctx, s.operator, "https://"+s.self.Address+"/metrics")
	for line := range bytes.Lines(page) {
		if bytes.HasPrefix(line, []byte("lockstep_packager_"+prefix)) {
			value, bad := strconv.ParseFloat(string(bytes.TrimSpace(line[bytes.LastIndexByte(line, ' '):])), 64)
			sum, err = sum+value, errors.Join(err, bad)
		}
	}
	return sum, err
}

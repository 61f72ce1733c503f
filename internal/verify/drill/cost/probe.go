package cost

import (
	"context"
	"io/fs"
	"net/http"
	"path/filepath"
	"syscall"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"lockstep/internal/base/usage"
)

// Probe is how to measure one node. What the kernel says of a child replaces the node's own word.
type Probe struct {
	Name, Role string
	Machine    string // its name; empty if another probe stands for it
	Metrics    string // URL; empty if it has none
	Client     *http.Client
	Pid        func() int // nil if it runs on another machine
	Data       string     // folder on this machine; may be empty
}

// reading is one look at one life of a node. A total of 0 is unknown.
type reading struct {
	Levels
	Totals
	machine usage.Machine
	born    float64 // tells lives apart
}

func (p *Probe) read(ctx context.Context) (r reading, ok bool) {
	ok = p.Metrics != "" && p.scrape(ctx, &r)
	if p.Pid != nil {
		ok = inspect(p.Pid(), &r)
		if p.Machine != "" {
			r.machine = usage.ReadMachine()
		}
	}
	if p.Data != "" {
		r.Disk = FolderSize(p.Data)
	}
	return r, ok
}

func (p *Probe) scrape(ctx context.Context, r *reading) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.Metrics, nil)
	if err != nil {
		return false
	}
	response, err := p.Client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return false
	}
	sum := func(name string) (total float64) {
		for _, m := range families[name].GetMetric() {
			total += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
		return total
	}
	whole := func(name string) int64 { return int64(sum(name)) }
	*r = reading{
		Levels{whole("process_resident_memory_bytes"), whole("go_goroutines"), whole("process_open_fds"), whole("lockstep_store_disk_used_bytes")},
		Totals{
			CPUSeconds: sum("process_cpu_seconds_total"), Written: whole("lockstep_store_written_bytes_total"),
			Ingested: whole("lockstep_store_ingested_bytes_total"), Fetched: whole("lockstep_store_fetched_bytes_total"),
		},
		usage.Machine{}, sum("process_start_time_seconds"),
	}
	for name, value := range r.machine.Counters() {
		*value = sum(name)
	}
	return true
}

func inspect(pid int, r *reading) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	if err != nil {
		return false
	}
	r.CPUSeconds, r.Memory, r.born = stat.CPUTime(), int64(stat.ResidentMemory()), float64(pid)
	if files, err := process.FileDescriptorsLen(); err == nil {
		r.Files = int64(files)
	}
	if io, err := process.IO(); err == nil {
		r.DeviceWritten = int64(io.WriteBytes)
	}
	return true
}

// FolderSize counts blocks, so that room that is reserved counts and holes do not.
func FolderSize(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // deleted meanwhile
		}
		if info, err := entry.Info(); err == nil {
			size += 512 * info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return size
}

package encodernode

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/tape"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// spoolStopsWithin bounds the last writes of an encoder that is told to stop, since a disk may hang.
	spoolStopsWithin = 3 * time.Second

	onlyInMemory      = "segments that no store takes cannot be saved, and so last only for keep, and not through a restart"
	inputOnlyInMemory = "input that is not on air cannot be saved, and is lost once it fills its share of memory"
)

// dataFolder returns an encoder's. Unless its file gives one, it is in the folder that systemd has made
// for the service, or else next to where the site's first store has its own.
func dataFolder(site config.Site, self config.Encoder) string {
	parent := stateDirectory(self.Name)
	for _, s := range site.Stores {
		if s.Data != "" {
			parent = cmp.Or(parent, filepath.Dir(s.Data))
		}
	}
	return cmp.Or(self.Data, filepath.Join(parent, self.Name))
}

// stateDirectory returns the folder that systemd has made, or "". Of several, it is the one that has the encoder's data, or else the first.
func stateDirectory(encoder string) (first string) {
	for _, dir := range filepath.SplitList(os.Getenv("STATE_DIRECTORY")) {
		if _, err := os.Stat(filepath.Join(dir, encoder)); err == nil {
			return dir
		}
		first = cmp.Or(first, dir)
	}
	return first
}

// startSpool opens the spool in a data folder, and does its work until stop is called. It is nil if the folder
// cannot be used: an encoder with no disk is better than none.
func startSpool(ctx context.Context, data string, live *config.Live, log *slog.Logger) (s *spool.Spool, stop func()) {
	path := filepath.Join(data, "spool")
	err := disk.MakeDir(path)
	if err == nil {
		s, err = spool.Open(disk.Dir(path), freeIn(path))
	}
	if err != nil {
		log.Error(onlyInMemory, "cause", err, "remedy", "give the encoder a folder with `data`")
		return nil, func() {}
	}
	complaints := monitor.NewComplaints(log)
	work := func() {
		for more := true; more; {
			now := timeline.Now().Proven()
			s.Assumed = max(now.Sub(timeline.Certain()), 0)
			if more, err = s.Work(now, live.Takedowns()); err != nil {
				complaints.Add(onlyInMemory, "folder", path, "cause", err)
				return
			}
		}
	}
	return s, keepWorking(ctx, work)
}

// startTape does the same for the input that is not on air. If the folder cannot be used, the tape raises an alarm once it has any.
func startTape(ctx context.Context, data string, live *config.Live, log *slog.Logger) (t *tape.Tape, path string, stop func()) {
	path, err := filepath.Abs(filepath.Join(data, "input"))
	if err = errors.Join(err, disk.MakeDir(path)); err == nil {
		t, err = tape.Open(disk.Dir(path), freeInRemade(path))
	}
	if err != nil {
		log.Error(inputOnlyInMemory, "cause", err, "remedy", "give the encoder a folder with `data`")
		t, _ = tape.Open(nil, nil) // with no folder it cannot fail
	}
	complaints := monitor.NewComplaints(log)
	return t, path, keepWorking(ctx, func() {
		if err := t.Work(time.Now(), live.Takedowns()); err != nil {
			complaints.Add(inputOnlyInMemory, "folder", path, "cause", err)
		}
	})
}

func freeIn(path string) func() (int64, error) {
	return func() (int64, error) {
		_, free, err := disk.Space(path)
		return free, err
	}
}

// freeInRemade is asked before each write, and makes the folder again if an operator has removed it with its files.
func freeInRemade(path string) func() (int64, error) {
	return func() (int64, error) {
		if err := disk.MakeDir(path); err != nil {
			return 0, err
		}
		return freeIn(path)()
	}
}

// keepWorking calls work at each tick, and once more when stop is called.
func keepWorking(ctx context.Context, work func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		timeline.Every(ctx, synthetic.TickEvery, work)
		work()
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(spoolStopsWithin):
		}
	}
}

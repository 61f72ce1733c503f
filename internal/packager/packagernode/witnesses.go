package packagernode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
)

const saveEvery = time.Second

// witnessFile holds the stamps last heard from the stores, which is all that a packager keeps on its
// own disk. Without them it serves as before, but cannot tell a store that its disk is old.
type witnessFile struct {
	path  string
	saved []byte
	log   *slog.Logger
}

func openWitnessFile(dir string, log *slog.Logger) (*witnessFile, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("making the data folder: %w", err)
	}
	path := filepath.Join(dir, "witnesses")
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("starting without the stores' stamps", "error", err)
	}
	return &witnessFile{path, saved, log}, nil
}

// keep saves the stamps until ctx ends, and once more then. A failing disk stops nothing else.
func (w *witnessFile) keep(ctx context.Context, stamps func() []byte) {
	complaints := monitor.NewComplaints(w.log)
	save := func() {
		latest := stamps()
		if bytes.Equal(latest, w.saved) {
			return
		}
		if err := disk.WriteFile(w.path, latest, 0o640); err != nil {
			complaints.Add("cannot save the stores' stamps", "error", err)
			return
		}
		w.saved = latest
	}
	timeline.Every(ctx, saveEvery, save)
	save()
}

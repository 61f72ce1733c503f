package packagernode

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/monitor"
	"lockstep/internal/media/timeline"
)

const saveEvery = time.Second

// witnessFile holds the stamps last heard from the stores. Without them a packager serves as before, but
// cannot tell a store that its disk is old.
//
// A store disowns its votes on one false stamp. So the file ends with a checksum of the stamps and the
// cluster's id, and one that is damaged or another cluster's counts as none.
type witnessFile struct {
	path, cluster string
	saved         []byte
	log           *slog.Logger
}

func openWitnessFile(dir, cluster string, log *slog.Logger) (*witnessFile, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("making the data folder: %w", err)
	}
	w := &witnessFile{path: filepath.Join(dir, "witnesses"), cluster: cluster, log: log}
	var err error
	if w.saved, err = w.read(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("starting without the stores' stamps", "path", w.path, "cause", err)
	}
	return w, nil
}

func (w *witnessFile) read() ([]byte, error) {
	content, err := os.ReadFile(w.path)
	if err != nil {
		return nil, err
	}
	stamps := content[:max(0, len(content)-sha256.Size)]
	if !bytes.Equal(content, w.sealed(stamps)) {
		return nil, errors.New("the file is damaged, another cluster's, or from a release that gave it no checksum")
	}
	return stamps, nil
}

func (w *witnessFile) sealed(stamps []byte) []byte {
	sum := sha256.Sum256(append([]byte(w.cluster), stamps...))
	return slices.Concat(stamps, sum[:])
}

// keep saves the stamps until ctx ends, and once more then. A failing disk stops nothing else.
func (w *witnessFile) keep(ctx context.Context, stamps func() []byte) {
	complaints := monitor.NewComplaints(w.log)
	save := func() {
		latest := stamps()
		if bytes.Equal(latest, w.saved) {
			return
		}
		if err := disk.WriteFile(w.path, w.sealed(latest), 0o640); err != nil {
			complaints.Add("cannot save the stores' stamps", "error", err)
			return
		}
		w.saved = latest
	}
	timeline.Every(ctx, saveEvery, save)
	save()
}

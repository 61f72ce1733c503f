package packagernode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lockstep/internal/base/disk"
	"lockstep/internal/media/timeline"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

// haltFile has a line for each channel that this packager has halted. After a restart it might hear only
// one of a slot's two outcomes, and serve other bytes than before under the same name.
type haltFile struct {
	path, cluster string
	lines         []string
}

func openHaltFile(dir, cluster string, log *slog.Logger) *haltFile {
	f := &haltFile{path: filepath.Join(dir, "halted"), cluster: cluster}
	text, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("starting without knowing which channels were halted", "path", f.path, "cause", err)
	}
	f.lines = slices.Collect(strings.Lines(string(text)))
	return f
}

// lineOf names the cluster and the timeline too, so that a folder left over from another halts nothing.
func (f *haltFile) lineOf(ch *config.Channel) string {
	return fmt.Sprintf("%s %016x %x\n", ch.Name, ch.Fingerprint(), f.cluster)
}

// atStart returns a test of whether a channel was halted in an earlier run.
func (f *haltFile) atStart() func(*config.Channel) bool {
	lines := f.lines
	return func(ch *config.Channel) bool { return len(lines) > 0 && slices.Contains(lines, f.lineOf(ch)) }
}

// save adds any of the channels that the file lacks.
func (f *haltFile) save(halted []*config.Channel) error {
	lines := slices.Clip(f.lines)
	for _, ch := range halted {
		if line := f.lineOf(ch); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if len(lines) == len(f.lines) {
		return nil
	}
	err := disk.WriteFile(f.path, []byte(strings.Join(lines, "")), 0o640)
	if err == nil {
		f.lines = lines
	}
	return err
}

// keepHalts saves the core's halts until ctx ends, and once more then.
func (n *node) keepHalts(ctx context.Context) {
	save := func() {
		var halted []*config.Channel
		n.follower.do(func(core *packager.Packager, _ timeline.Instant) { halted = core.Halted() })
		if err := n.halts.save(halted); err != nil {
			n.follower.complaints.Add("cannot save which channels are halted", "error", err)
		}
	}
	timeline.Every(ctx, saveEvery, save)
	save()
}

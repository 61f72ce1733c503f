package config

import (
	"context"
	"log/slog"
	"os"
	"time"
)

// watchEvery is how often a node looks at its file. A change must hold still from one look to the
// next, because the first half of a list of channels is a valid file too.
const watchEvery = 250 * time.Millisecond

// Watch loads a cluster file and follows it until ctx ends. It reads the file again when it changes,
// and whenever reload yields. A file that is wrong, or that CheckChange refuses, changes nothing.
func Watch(ctx context.Context, path string, reload <-chan os.Signal, log *slog.Logger) (*Live, error) {
	w := &watcher{path: path, log: log, unchangedAt: time.Now()}
	w.read = w.look()
	w.seen = w.read
	c, err := Load(path)
	if err != nil {
		return nil, err
	}
	w.live = Fixed(c)
	go func() {
		ticker := time.NewTicker(watchEvery)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-reload:
				w.apply(w.look())
			case <-ticker.C:
				w.poll()
			}
		}
	}()
	return w.live, nil
}

type watcher struct {
	path string
	log  *slog.Logger
	live *Live

	read, seen os.FileInfo // the file as last loaded and as last looked at; nil if it was missing
	// unchangedAt is the last time that the file was known not to have changed. Notice is counted
	// from it, so that a node that was paused gives the same verdict as those that were not.
	unchangedAt time.Time
}

func (w *watcher) look() os.FileInfo {
	info, _ := os.Stat(w.path) // Load reports why
	return info
}

func sameFile(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func (w *watcher) poll() {
	now := time.Now()
	info := w.look()
	switch {
	case sameFile(info, w.read):
		w.unchangedAt = now
	case sameFile(info, w.seen):
		w.apply(info)
	}
	w.seen = info
}

func (w *watcher) apply(info os.FileInfo) {
	w.read = info
	next, err := Load(w.path)
	if err == nil {
		err = CheckChange(w.live.Current(), next, w.unchangedAt)
	}
	w.live.refusal.Store(&err)
	if err != nil {
		w.log.Error("cluster file refused; the previous one stays in use", "cause", err)
		return
	}
	w.live.Set(next)
	w.log.Info("cluster file reloaded", "channels", len(next.Channels))
}

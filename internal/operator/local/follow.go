package local

import (
	"context"
	"log/slog"
	"time"
)

// Follow logs each process that ends and restarts none. It calls restarted when something in this
// program has started one again. It returns when ctx ends.
func (ps Processes) Follow(ctx context.Context, log *slog.Logger, restarted func() error) error {
	seen, reported := map[*Process]*life{}, map[*life]bool{}
	for _, p := range ps {
		seen[p] = p.newest()
	}
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		for _, p := range ps {
			l := p.newest()
			if l != seen[p] {
				delete(reported, seen[p])
				seen[p] = l
				if err := restarted(); err != nil {
					return err
				}
			}
			if l != nil && !l.running() && !reported[l] {
				reported[l] = true
				log.Warn("a node has ended", "node", p.Name, "how", l.cmd.ProcessState.String(), "log", p.Log)
			}
		}
	}
}

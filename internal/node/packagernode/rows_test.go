package packagernode

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/origin"
)

func TestRowsComeFromWhicheverHasThemFirst(t *testing.T) {
	const lowWatermark, to, never = 5, 10, time.Hour
	lacking := reader.ErrNotArchived
	for name, c := range map[string]struct {
		core, archives   time.Duration // until the core has caught up, and until the archives answer for all
		archived, asking bool
		rows             int
		took             time.Duration
	}{
		"the core has caught up":          {core: 0, archives: never, rows: 2},
		"it does while an archive hangs":  {core: time.Second - 1, archives: never, rows: 2, took: time.Second},
		"it does just before they answer": {core: time.Millisecond, archives: 2 * time.Millisecond, rows: 2, took: 2 * time.Millisecond},
		"the archives have all":           {core: never, archives: time.Second, archived: true, rows: 1, took: time.Second},
		"it is still asking for them":     {core: time.Second - 1, asking: true, rows: 2, took: time.Second},
		"it asks in vain":                 {core: never, asking: true, took: awaitRowsFor},
		"neither has":                     {core: never, archives: time.Second, took: time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			rows, err := rowSources{
				recent: func() ([]outcome.Row, timeline.Slot, bool) {
					return []outcome.Row{{From: lowWatermark, To: to}}, lowWatermark, time.Since(began) >= c.core
				},
				archived: func(ctx context.Context, below timeline.Slot) ([]outcome.Row, error) {
					if below > lowWatermark {
						select {
						case <-ctx.Done():
							return nil, ctx.Err()
						case <-time.After(c.archives):
						}
					}
					if below > lowWatermark && !c.archived {
						return nil, lacking
					}
					return []outcome.Row{{To: below}}, nil
				},
				awaited: func() bool { return c.asking && time.Since(began) < c.core },
			}.read(t.Context(), to)
			if errors.Is(err, origin.ErrPending) != (c.rows == 0) {
				t.Errorf("%s: viewers are told of %v", name, err)
			}
			if len(rows) != c.rows || errors.Is(err, lacking) != (c.rows == 0) || c.rows > 0 && rows[c.rows-1].To != to || time.Since(began) != c.took {
				t.Errorf("%s: %v, %v after %v", name, rows, err, time.Since(began))
			}
		})
	}
}

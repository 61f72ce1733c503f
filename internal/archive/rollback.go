package archive

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lockstep/internal/archive/record"
	"lockstep/internal/plan/config"
)

const (
	// spansPerCanary is how many spans a packager records for each renewal of its canary, at most.
	spansPerCanary = 4 * spansPerCheck
	// canariesPerRetention is how many it makes, at least, in the time for which the stores keep a slot.
	canariesPerRetention = 10
)

var errRolledBack = errors.New("it has been rolled back, or a backup has been copied over it")

// checkCanary follows a check of the ownership record that began at now. It returns lost if the archive has gone back since the
// session began, so that nothing known of it still holds, and err if that is not known.
func (t *session) checkCanary(ctx context.Context, cluster *config.Cluster, channels int, now time.Duration) (lost, err error) {
	every := min(spansPerCanary*t.shortestSpan(cluster)/time.Duration(max(channels, 1)), cmp.Or(cluster.Retention, config.DefaultRetention)/canariesPerRetention)
	if t.canaryAt != 0 && now-t.canaryAt < every {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	gone, err := t.canary.Renew(ctx, t.writer.Store)
	if gone {
		t.rolledBack.Store(true)
		return errRolledBack, nil
	}
	if err == nil {
		t.canaryAt = now
	}
	return nil, err
}

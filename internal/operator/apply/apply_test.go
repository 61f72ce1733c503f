package apply

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/edition"
	"lockstep/internal/plan/config"
)

// scripted is a store that uses the next file from one time on, and is silent for a while from another.
type scripted struct {
	*Change
	began                        time.Time
	usesFrom, silentFrom, silent time.Duration
}

func (s scripted) Report(ctx context.Context) (edition.Report, error) {
	since := time.Since(s.began)
	if ctx.Err() != nil || s.silentFrom <= since && since < s.silentFrom+s.silent {
		return edition.Report{}, errors.New("no answer")
	} else if since >= s.usesFrom {
		return edition.State{InUse: s.Next}.Report(), nil
	}
	return edition.State{InUse: s.Running}.Report(), nil
}

func (s scripted) Offer(ctx context.Context, f *edition.File) error {
	r, err := s.Report(ctx)
	if r.InUse.Text == s.Next.Text && f == s.Running {
		return errors.New("another change has come first")
	}
	return err
}

// The packager is down, so each run lasts until its deadline, unless it is interrupted.
func TestApplySaysTakenBackOnlyOfAFileThatWas(t *testing.T) {
	const s, never = time.Second, time.Hour
	for name, c := range map[string]struct {
		stores      scripted
		interrupted time.Duration
		want        error
	}{
		"the stores fall silent after taking it": {scripted{usesFrom: s, silentFrom: 2 * s, silent: never}, never, nil},
		"interrupted after they took it":         {scripted{usesFrom: s}, 2 * s, nil},
		"interrupted as they take it":            {scripted{usesFrom: 2 * s}, 2*s - time.Millisecond, nil},
		"they never take it":                     {scripted{usesFrom: never}, never, ErrTakenBack},
		"they fall silent before they say":       {scripted{usesFrom: 2 * s, silentFrom: s, silent: never}, never, ErrUnknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			change := &Change{Running: read(t, "24h", ""), Next: read(t, "24h", ", end: 2039-01-01T00:00:00Z")}
			c.stores.Change, c.stores.began = change, time.Now()
			change.reach = func(n config.Node) client {
				if n.Role != "store" {
					return scripted{Change: change, began: c.stores.began, silent: never}
				}
				return c.stores
			}
			ctx, cancel := context.WithTimeout(t.Context(), c.interrupted)
			defer cancel()
			if _, err := change.Make(ctx); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

// settled is a node that follows one file, whatever it is offered.
type settled struct{ on *edition.File }

func (s settled) Report(context.Context) (edition.Report, error) {
	return edition.State{InUse: s.on}.Report(), nil
}

func (s settled) Offer(_ context.Context, f *edition.File) error {
	if f != s.on {
		return errors.New("it comes too late")
	}
	return nil
}

func TestApplyFailsWhileTwoSitesFollowAFileOfTheirOwn(t *testing.T) {
	for astray, want := range map[string]error{"a1": nil, "a1 c1": ErrSplit} {
		synctest.Test(t, func(t *testing.T) {
			newest, first := read(t, "24h", ", end: 2039-01-01T00:00:00Z"), read(t, "24h", "")
			change := &Change{Running: newest, Next: newest, reach: func(n config.Node) client {
				if strings.Contains(astray, n.Name) {
					return settled{first}
				}
				return settled{newest}
			}}
			if _, err := change.Make(t.Context()); !errors.Is(err, want) {
				t.Errorf("with %s astray: %v", astray, err)
			}
		})
	}
}

package ownership

import (
	"context"
	"io"
	"testing"

	"lockstep/internal/archive/blob"
)

// slowStore gives up on a write when told to, and keeps it to land later.
type slowStore struct {
	blob.Store
	slow bool
	land func() error
}

func (s *slowStore) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	if !s.slow {
		return s.Store.Replace(ctx, key, size, body)
	}
	b, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	s.slow, s.land = false, func() error { return blob.Write(context.WithoutCancel(ctx), s.Store.Replace, key, b) }
	return context.DeadlineExceeded
}

// In a history, r is a renewal, s is one whose write is given up, and l is that write landing.
// A second l stands for a backup that brings its word back.
func TestALateWriteIsNoRollbackButItsReturnIs(t *testing.T) {
	for history, rolledBack := range map[string]bool{
		"srlrrr": false, "rslrrr": false, "rsrlrrr": false, "rsrrlrrr": false, "rsrrrlrrr": false, "rsrlsrlrr": false,
		"rslrlr": true, "rsrlrrlr": true, "rsrrlrlr": true,
	} {
		t.Run(history, func(t *testing.T) {
			store, canary := &slowStore{Store: blob.NewFolder(t.TempDir())}, Canary{Packager: "a1"}
			for i, step := range history {
				var lost bool
				var err error
				if store.slow = step == 's'; step == 'l' {
					err = store.land()
				} else {
					lost, err = canary.Renew(t.Context(), store)
				}
				if err != nil || lost != (rolledBack && i == len(history)-1) {
					t.Fatalf("after %s, lost is %v: %v", history[:i+1], lost, err)
				}
			}
		})
	}
}

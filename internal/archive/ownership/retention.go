package ownership

import (
	"context"
	"errors"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
)

const (
	retentionKey = Dir + "/retention.json"

	// Notice is how long a shorter retention waits, so that a mistyped one is noticed first.
	Notice = 24 * time.Hour
)

// Retention is how long an archive keeps recordings. Zero, in either field, is for ever.
type Retention struct {
	InForce time.Duration `json:"in_force_ns"`
	Pending time.Duration `json:"pending_ns,omitzero"` // a shorter one that the cluster file asks for
	Due     time.Time     `json:"due,omitzero"`        // when that takes effect
}

// Longer returns the retention that keeps more.
func Longer(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// Outlook is all that a packager knows, besides its archive's Retention, when it comes to delete.
type Outlook struct {
	Wanted    time.Duration // by its cluster file
	Confirmed bool          // two sites follow that file
	Host      time.Time     // its clock
	Newest    time.Time     // the end of the newest slot that it has seen decided, on any channel
}

// Present is the time that retention counts by. It is the earlier of the two, so that neither a clock nor
// a source that jumps ahead deletes anything early.
func (o Outlook) Present() time.Time {
	return slices.MinFunc([]time.Time{o.Host, o.Newest}, time.Time.Compare)
}

// due is when a shorter retention that is asked for now takes effect. It counts from the later of the two,
// so that a clock that is behind, and is then put right, does not cut the notice short.
func (o Outlook) due() time.Time {
	return slices.MaxFunc([]time.Time{o.Host, o.Newest}, time.Time.Compare).Add(Notice).UTC()
}

// Next returns what the archive should record in place of r.
func (r Retention) Next(o Outlook) Retention {
	switch {
	case !o.Confirmed:
		return r
	case Longer(r.InForce, o.Wanted) == o.Wanted:
		return Retention{InForce: o.Wanted}
	case r.Pending != o.Wanted:
		return Retention{InForce: r.InForce, Pending: o.Wanted, Due: o.due()}
	case o.Present().Before(r.Due):
		return r
	}
	return Retention{InForce: r.Pending}
}

// Keeps returns the age beyond which recordings may be deleted now, or zero if none may.
func (r Retention) Keeps(o Outlook) time.Duration {
	if !o.Confirmed {
		return 0
	}
	return Longer(r.InForce, o.Wanted)
}

type retentionNote struct {
	ID ID `json:"id"`
	Retention
	Revision Revision `json:"revision,omitzero"`
}

// Retention returns what the archive has recorded. If that is damaged, it keeps everything.
func (c Claim) Retention(ctx context.Context, r blob.Reader) (Retention, error) {
	note, err := c.readRetention(ctx, r)
	return note.Retention, err
}

func (c Claim) readRetention(ctx context.Context, r blob.Reader) (note retentionNote, err error) {
	switch err = readNote(ctx, r, retentionKey, &note); {
	case errors.Is(err, object.ErrDamaged):
		return retentionNote{}, nil
	case errors.Is(err, blob.ErrNotFound), err == nil && note.ID != c.ID:
		return retentionNote{Retention: Retention{InForce: c.FirstRetention}}, nil
	}
	return note, err
}

// SetRetention changes what Retention returns.
func (c Claim) SetRetention(ctx context.Context, store blob.Store, r Retention, revision Revision) error {
	return writeNote(ctx, store.Replace, retentionKey, retentionNote{c.ID, r, revision})
}

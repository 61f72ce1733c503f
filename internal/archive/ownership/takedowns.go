package ownership

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

// TakedownsDir holds the marks of takedowns.
const TakedownsDir = Dir + "/takedowns"

func takedownKey(dir string, t config.Takedown) string {
	return fmt.Sprintf("%s/%s/%014d_%014d", dir, t.Channel, t.From, t.To)
}

// MarkTakedown records a takedown in an archive, for ever. The name says it all, so a full disk can still take it.
func MarkTakedown(ctx context.Context, store blob.Store, t config.Takedown) error {
	err := blob.Write(ctx, store.Put, takedownKey(TakedownsDir, t), nil)
	if errors.Is(err, blob.ErrExists) {
		return store.Settle(ctx, takedownKey(TakedownsDir, t))
	}
	return err
}

// Takedowns returns those that are marked in an archive.
func Takedowns(ctx context.Context, r blob.Reader) (config.Takedowns, error) {
	var marked []config.Takedown
	for after := ""; ; {
		keys, err := r.List(ctx, TakedownsDir, after, blob.MaxList)
		if err != nil {
			return nil, err
		}
		for _, after = range keys {
			channel, segments, _ := strings.Cut(strings.TrimPrefix(after, TakedownsDir+"/"), "/")
			t := config.Takedown{Channel: channel}
			if _, err := fmt.Sscanf(strings.Replace(segments, "_", " ", 1), "%d %d", &t.From, &t.To); err == nil && takedownKey(TakedownsDir, t) == after {
				marked = append(marked, t)
			}
		}
		if len(keys) < blob.MaxList {
			return config.Takedowns(nil).With(marked...), nil
		}
	}
}

type erasedNote struct {
	ID ID `json:"id"`
}

func erasedKey(t config.Takedown) string { return takedownKey(Dir+"/erased", t) + ".json" }

// Erased reports whether this archive has been found to hold none of a takedown's bytes.
func (c Claim) Erased(ctx context.Context, r blob.Reader, t config.Takedown) (bool, error) {
	var note erasedNote
	if err := ReadNote(ctx, r, erasedKey(t), &note); err != nil && !reader.IsHarm(err) {
		return false, err
	}
	return note.ID == c.ID, nil
}

// SetErased changes what Erased returns.
func (c Claim) SetErased(ctx context.Context, store blob.Store, t config.Takedown) error {
	return writeNote(ctx, store.Replace, erasedKey(t), erasedNote{c.ID})
}

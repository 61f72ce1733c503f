package claim

import (
	"context"
	"crypto/rand"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/shelf"
)

// Canary tells a packager that its archive has been rolled back, or has had a backup's notes copied over it. The claim
// does not show that, since the backup has the same. It is a random word that the packager keeps changing.
//
// Two notes take turns, and the next is written before the last is read. So no write covers up a rollback.
type Canary struct {
	Packager string

	turn int    // which note has the word
	word string // empty until one has been written
}

type canaryNote struct {
	Word string `json:"word"`
}

func (c *Canary) key(turn int) string {
	return fmt.Sprintf("%s/canaries/%s.%d.json", Dir, c.Packager, turn)
}

// Renew reports whether the archive has lost the last word. If it takes no new one, as when it is full, that word stands.
func (c *Canary) Renew(ctx context.Context, store blob.Store) (lost bool, err error) {
	writing, cancel := context.WithTimeout(ctx, shelf.ReadTimeout)
	defer cancel()
	next := canaryNote{rand.Text()}
	written := writeNote(writing, store.Replace, c.key(1-c.turn), next) == nil
	if c.word != "" {
		var last canaryNote
		if err := readNote(ctx, store, c.key(c.turn), &last); err != nil && !shelf.NeedsRewrite(err) {
			return false, err
		}
		if last.Word != c.word {
			return true, nil
		}
	}
	if written {
		c.turn, c.word = 1-c.turn, next.Word
	}
	return false, nil
}

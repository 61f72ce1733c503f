package ownership

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reader"
)

// maxStrays bounds the failed writes that are remembered for each note.
const maxStrays = 256

// Canary tells a packager that its archive has been rolled back, or has had a backup's notes copied over it. The ownership record
// does not show that, since the backup has the same. It is a random word that the packager keeps changing.
//
// Two notes take turns, and the next is written before the last is read. So no write covers up a rollback.
type Canary struct {
	Packager string

	turn int    // which note has the word
	word string // empty until one has been written

	// strays has, for each note, the words of failed writes, which may yet land over a later one. A write lands once,
	// so a word is struck off when it is seen: if it comes again, a backup has brought it.
	strays [2][]string
}

type canaryNote struct {
	Word string `json:"word"`
}

func (c *Canary) key(turn int) string {
	return fmt.Sprintf("%s/%s.%d.json", CanaryDir, c.Packager, turn)
}

// Restart forgets the last word. Writes that were given up may still land, so their words stay known.
func (c *Canary) Restart() { c.word = "" }

// Renew reports whether the archive has lost the last word. If it takes no new one, as when it is full, that word stands.
func (c *Canary) Renew(ctx context.Context, store blob.Store) (lost bool, err error) {
	other := 1 - c.turn
	if len(c.strays[other]) > 0 { // one that has landed must be seen before it is overwritten
		if _, _, err := c.read(ctx, store, other); err != nil {
			return false, err
		}
	}
	writing, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	next := canaryNote{rand.Text()}
	written := writeNote(writing, store.Replace, c.key(other), next) == nil
	if !written {
		oldest := max(0, len(c.strays[other])+1-maxStrays)
		c.strays[other] = append(c.strays[other][oldest:], next.Word)
	}
	if c.word != "" {
		word, stray, err := c.read(ctx, store, c.turn)
		if err != nil {
			return false, err
		}
		if word != c.word && !stray {
			return true, nil
		}
		c.word = word
	}
	if written {
		c.turn, c.word = other, next.Word
	}
	return false, nil
}

// read returns a note's word, which is empty if it is missing or damaged, and whether that was a stray until now.
func (c *Canary) read(ctx context.Context, store blob.Store, turn int) (word string, stray bool, err error) {
	var note canaryNote
	if err := ReadNote(ctx, store, c.key(turn), &note); err != nil && !reader.NeedsRewrite(err) {
		return "", false, err
	}
	i := slices.Index(c.strays[turn], note.Word)
	if i >= 0 {
		c.strays[turn] = slices.Delete(c.strays[turn], i, i+1)
	}
	return note.Word, i >= 0, nil
}

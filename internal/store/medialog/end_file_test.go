package medialog

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/store/policy"
)

func TestAnEndedFileCanBeReleasedThoughNothingMoreArrives(t *testing.T) {
	l := open(t, Options{})
	at := mustSave(t, l, noise(1, 5000))
	l.EndFile()
	eventually(t, "the file is deleted", func() bool {
		l.Release(nil)
		return !exists(l.path(at.File))
	})
}

func TestEndingFilesHarmsNoCopyThatIsArriving(t *testing.T) {
	l := open(t, Options{MaxDisk: 512 * mib})
	segment := noise(1, 8000)
	c, err := l.Begin(Ingest)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for piece := range slices.Chunk(segment, 1000) {
		err = errors.Join(err, c.Append(piece))
		l.EndFile()
		err = errors.Join(err, read(l, mustSave(t, l, piece), piece))
	}
	at, commitErr := c.Commit()
	err = errors.Join(err, commitErr, read(l, at, segment))
	if err != nil {
		t.Error(err)
	}
}

func TestAnIdleLogKeepsItsLastFileOnlyWhileThatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := open(t, Options{})
		at := mustSave(t, l, noise(1, 5000))
		for _, inUse := range []bool{true, false} {
			for range 4 {
				l.Release(map[uint32]bool{at.File: inUse})
				time.Sleep(policy.MaxFileIdle)
			}
			if exists(l.path(at.File)) != inUse {
				t.Errorf("the file should be there: %t", inUse)
			}
		}
		mustSave(t, l, noise(2, 5000))
	})
}

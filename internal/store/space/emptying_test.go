package space_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/store/medialog"
	"lockstep/internal/store/space"
)

const copySize = 64 << 10

// fullDisk is a real media log that every purpose up to loans has filled.
type fullDisk struct {
	*medialog.Log
	files space.Files[medialog.Location]
	held  map[medialog.Location]bool
}

func (d *fullDisk) save(purpose medialog.Purpose) (medialog.Location, error) {
	synctest.Wait()
	c, err := d.Begin(purpose)
	if err != nil {
		return medialog.Location{}, err
	}
	defer c.Close()
	err = c.Append(make([]byte, copySize))
	if err != nil {
		return medialog.Location{}, err
	}
	at, err := c.Commit()
	if err == nil {
		d.files.Retain(at, at, copySize, 0)
		d.held[at] = true
	}
	return at, err
}

func (d *fullDisk) free(at medialog.Location) {
	d.files.Free(at, copySize)
	d.files.Freed(at)
	delete(d.held, at)
}

// tend releases and empties files as a store does.
func (d *fullDisk) tend() {
	room := space.RoomOf(d.Space())
	number, found := d.files.ToEmpty(room, 0)
	for _, at := range d.files.Slots(number) {
		if !found || !d.held[at] {
			continue
		}
		to, err := d.save(medialog.Move)
		if err == nil {
			d.files.Pack(to, copySize)
			d.free(at)
		}
	}
	inUse, _ := d.files.InUse(room)
	d.Release(inUse)
	time.Sleep(time.Second)
}

func TestADiskEmptiesAfterLoansHaveTakenTheirShare(t *testing.T) {
	for name, isArchived := range map[string]func(i, of int) bool{
		"the oldest third":          func(i, of int) bool { return i < of/3 },
		"two in three of each file": func(i, _ int) bool { return i%3 != 0 },
		"one in three of each file": func(i, _ int) bool { return i%3 == 0 },
	} {
		synctest.Test(t, func(t *testing.T) {
			log, err := medialog.Open(medialog.Options{Data: t.TempDir(), MaxDisk: 32 << 20, Log: slog.New(slog.DiscardHandler)})
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = log.Close() }()
			d := &fullDisk{Log: log, held: map[medialog.Location]bool{}}
			var all []medialog.Location
			for at, err := d.save(medialog.Lent); err == nil; at, err = d.save(medialog.Lent) {
				all = append(all, at)
			}
			for i, at := range all {
				if isArchived(i, len(all)) {
					d.free(at)
				}
			}
			for range 100 {
				d.tend()
			}
			if err := d.Refusal(medialog.Ingest); err != nil {
				t.Errorf("with %s archived: %v", name, err)
			}
		})
	}
}

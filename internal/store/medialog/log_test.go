package medialog

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/outcome"
)

// smallDisk gives files of 1 MiB, and roomyDisk of 4.
const smallDisk, roomyDisk = 32 * mib, 128 * mib

func open(t *testing.T, o Options) *Log {
	t.Helper()
	if o.Data == "" {
		o.Data = t.TempDir()
	}
	o.Log = slog.New(slog.DiscardHandler)
	l, err := Open(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !l.closed {
			_ = l.Close()
		}
	})
	return l
}

func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func save(l *Log, purpose Purpose, segment []byte, piece int) (Location, error) {
	c, err := l.Begin(purpose)
	if err != nil {
		return Location{}, err
	}
	defer c.Close()
	for ; len(segment) > 0; segment = segment[min(piece, len(segment)):] {
		if err := c.Append(segment[:min(piece, len(segment))]); err != nil {
			return Location{}, err
		}
	}
	return c.Commit()
}

func mustSave(t *testing.T, l *Log, segment []byte) Location {
	t.Helper()
	at, err := save(l, Ingest, segment, len(segment))
	if err != nil {
		t.Fatal(err)
	}
	return at
}

func read(l *Log, at Location, segment []byte) error {
	got := make([]byte, len(segment))
	err := l.Read(got, at, outcome.Of(segment))
	if err == nil && !bytes.Equal(got, segment) {
		return errors.New("wrong bytes")
	}
	return err
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatal("never happened: " + what)
		}
	}
}

func exists(path string) bool { _, err := os.Stat(path); return err == nil }

// withFaults returns options for a new log whose folder has those hooks.
func withFaults(t *testing.T, faults disktest.Faulty) Options {
	data := t.TempDir()
	faults.Folder = Folder(data)
	return Options{Data: data, Folder: faults}
}

func withSyncHook(t *testing.T, hook func() error) Options {
	return withFaults(t, disktest.Faulty{BeforeSync: hook})
}

func (l *Log) path(number uint32) string { return filepath.Join(l.dir, fileName(number)) }

func TestInterleavedCopiesSurviveARestart(t *testing.T) {
	o := Options{Data: t.TempDir(), MaxDisk: roomyDisk}
	l := open(t, o)
	var segments [100][]byte // 50 MB: the ring wraps, and copies straddle files
	var places [len(segments)]Location
	var uploads sync.WaitGroup
	for i := range segments {
		segments[i] = noise(byte(i), 1+i*i*150)
		uploads.Go(func() {
			var err error
			if places[i], err = save(l, Ingest, segments[i], 1000+i*311); err != nil {
				t.Error(err)
			}
		})
	}
	uploads.Wait()
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	l = open(t, o)
	straddled := false
	for i, at := range places {
		straddled = straddled || at.First < at.File
		if err := read(l, at, segments[i]); err != nil || at.First < 1 || at.File >= l.firstFile {
			t.Fatalf("copy %d at %v: %v", i, at, err)
		}
	}
	if !straddled {
		t.Fatal("no copy straddled two files")
	}
}

func TestRecentCopiesComeFromMemoryUntilOverwritten(t *testing.T) {
	l := open(t, Options{})
	first := noise(0, 3*mib)
	at := mustSave(t, l, first)
	got := make([]byte, len(first))
	for i := range 12 {
		segment := noise(byte(i+1), 3*mib)
		if !l.ReadRecent(got, mustSave(t, l, segment), outcome.Of(segment)) || !bytes.Equal(got, segment) {
			t.Fatalf("copy %d is not in the ring", i)
		}
	}
	if l.ReadRecent(got, at, outcome.Of(first)) {
		t.Fatal("an overwritten copy came from the ring")
	}
	if err := read(l, at, first); err != nil {
		t.Fatal(err)
	}
}

func TestDamageIsNeverServed(t *testing.T) {
	segment := noise(1, 10_000)
	overwrite := func(at int64) func(string) error {
		return func(path string) error {
			f, _ := os.OpenFile(path, os.O_WRONLY, 0)
			_, err := f.WriteAt([]byte{0xff, 0xff}, at)
			return errors.Join(err, f.Close())
		}
	}
	for name, harm := range map[string]func(string) error{
		"data": overwrite(5000), "magic": overwrite(10_000), "count": overwrite(10_005),
		"file": overwrite(10_008), "offset": overwrite(10_014), "length": overwrite(10_016),
		"truncated": func(path string) error { return os.Truncate(path, 4096) }, "deleted": os.Remove,
	} {
		l := open(t, Options{MaxDisk: smallDisk})
		at := mustSave(t, l, segment)
		if err := harm(l.path(at.File)); err != nil {
			t.Fatal(err)
		}
		if err := read(l, at, segment); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestFileNumbersAreNeverReused(t *testing.T) {
	o := Options{Data: t.TempDir(), MaxDisk: smallDisk}
	var last uint32
	for range 3 {
		l := open(t, o)
		at := mustSave(t, l, noise(1, 2*mib))
		if at.First <= last {
			t.Fatalf("file %d came after %d", at.First, last)
		}
		last = at.File
		if err := errors.Join(l.Close(), os.RemoveAll(l.dir)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestFailedSyncAcknowledgesNothingAndHeals(t *testing.T) {
	var failing atomic.Bool
	l := open(t, withSyncHook(t, func() error {
		if failing.Load() {
			return syscall.EIO
		}
		return nil
	}))
	segment := noise(1, 9000)
	before := mustSave(t, l, segment)
	halfway, _ := l.Begin(Ingest)
	defer halfway.Close()
	if err := halfway.Append(segment); err != nil {
		t.Fatal(err)
	}

	failing.Store(true)
	if _, err := save(l, Ingest, segment, 9000); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	failing.Store(false)
	eventually(t, "copies are taken again", func() bool { return l.Refusal(Ingest) == nil })
	if _, err := halfway.Commit(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("a copy with a piece in the failed sync got %v", err)
	}
	later := mustSave(t, l, segment)
	if err := errors.Join(read(l, before, segment), read(l, later, segment)); err != nil || later.File == before.File {
		t.Fatalf("copies at %v and %v: %v", before, later, err)
	}
}

func TestCommitWaitsForItsSyncAndSharesIt(t *testing.T) {
	entered, proceed := make(chan struct{}, 100), make(chan struct{})
	l := open(t, withSyncHook(t, func() error { entered <- struct{}{}; <-proceed; return nil }))
	var acknowledged atomic.Int32
	var uploads sync.WaitGroup
	upload := func() {
		if _, err := save(l, Ingest, noise(1, 100), 100); err == nil {
			acknowledged.Add(1)
		}
	}
	uploads.Go(upload)
	<-entered
	for range 50 {
		uploads.Go(upload)
	}
	eventually(t, "all trailers are in the ring", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.head-l.written >= 50*(100+trailerHeader+extentSize)
	})
	early := acknowledged.Load()
	close(proceed)
	uploads.Wait()
	if syncs := l.Stats().Syncs; early != 0 || acknowledged.Load() != 51 || syncs > 3 {
		t.Fatalf("%d acknowledged before the sync, %d after, in %d syncs", early, acknowledged.Load(), syncs)
	}
}

func TestCopiesDoNotWaitForTheNextFileToBeMade(t *testing.T) {
	begun, proceed := make(chan string, 10), make(chan struct{})
	var failed atomic.Bool
	o := withFaults(t, disktest.Faulty{BeforeCreate: func(name string) error {
		if begun <- name; name == fileName(2) && !failed.Swap(true) {
			<-proceed
			return syscall.EIO
		}
		return nil
	}})
	o.MaxDisk = smallDisk
	l := open(t, o)
	mustSave(t, l, noise(1, mib/4))
	eventually(t, "the second file is begun", func() bool { return len(begun) == 2 })
	if first, second := <-begun, <-begun; first != fileName(1) || second != fileName(2) {
		t.Fatalf("began files %s and %s", first, second)
	}
	mustSave(t, l, noise(2, mib/4))
	close(proceed)

	segment := noise(3, mib) // reaches the file that could not be made ahead
	if at := mustSave(t, l, segment); at.File != 2 || read(l, at, segment) != nil {
		t.Fatalf("the copy at %v cannot be read", at)
	}
}

func TestReleaseSparesWhatIsNeededAndRetriesDeletes(t *testing.T) {
	l := open(t, Options{MaxDisk: smallDisk})
	mustSave(t, l, noise(1, 3*mib)) // files 1 to 4
	pending, _ := l.Begin(Ingest)
	mustSave(t, l, noise(1, 2*mib)) // files 4 to 6

	// A folder with something in it cannot be removed, even by root.
	obstacle := filepath.Join(l.path(1), "obstacle")
	if err := errors.Join(os.Remove(l.path(1)), os.MkdirAll(obstacle, 0o700)); err != nil {
		t.Fatal(err)
	}
	l.Release(map[uint32]bool{2: true})
	eventually(t, "file 3 goes", func() bool { return !exists(l.path(3)) && l.Stats().FailedDeletes > 0 })
	_ = os.Remove(obstacle)
	eventually(t, "file 1 goes", func() bool { return !exists(l.path(1)) })
	if !exists(l.path(2)) || !exists(l.path(4)) || !exists(l.path(5)) {
		t.Fatal("a needed file was deleted")
	}
	pending.Close()
	l.Release(nil)
	eventually(t, "file 5 goes", func() bool { return !exists(l.path(5)) })
	if !exists(l.path(6)) {
		t.Fatal("the file being written was deleted")
	}
}

func TestFullDiskRefusesInOrderAndRecovers(t *testing.T) {
	l := open(t, Options{MaxDisk: smallDisk})
	segment := noise(1, mib/4)
	fill := func(purpose Purpose) (saved int, warned bool) {
		for ; ; saved++ {
			filling := l.Space().Filling()
			if _, err := save(l, purpose, segment, mib); err != nil {
				if !errors.Is(err, ErrNoRoom) || !strings.Contains(err.Error(), "max_disk of 32 MiB") {
					t.Fatal(err)
				}
				return saved, warned
			}
			warned = warned || filling
		}
	}
	first := mustSave(t, l, segment)
	if copies, warned := fill(Ingest); copies < 80 || !warned {
		t.Fatalf("%d copies fitted; warned before the first refusal: %v", copies, warned)
	}
	if repairs, _ := fill(Repair); repairs == 0 || l.Space().Free < smallDisk/16 {
		t.Fatalf("%d repairs fitted, and left %d bytes for votes", repairs, l.Space().Free)
	}
	if err := read(l, first, segment); err != nil {
		t.Fatal(err)
	}
	l.Release(nil)
	eventually(t, "room comes back", func() bool { return !l.Space().Filling() && l.Refusal(Ingest) == nil })
	mustSave(t, l, segment)
}

func FuzzTrailer(f *testing.F) {
	f.Add(appendTrailer(nil, []extent{{1, 0, 4}, {1, 8, 6}}), uint16(10))
	f.Fuzz(func(t *testing.T, file []byte, size uint16) {
		filled := 0
		err := gather(make([]byte, size), 1, 0, func(p []byte, _, offset uint32) error {
			if int(offset)+len(p) > len(file) {
				return ErrCorrupt
			}
			filled += copy(p, file[offset:])
			return nil
		})
		if err == nil && filled < int(size) || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("%d of %d bytes: %v", filled, size, err)
		}
	})
}

func TestACopyOfALongSlotIsStillInMemoryWhenItEnds(t *testing.T) {
	const rate, seconds = 8 * mib, 6
	l := open(t, Options{Rate: rate, Slot: seconds * time.Second, MaxDisk: roomyDisk})
	long, err := l.Begin(Ingest)
	if err != nil {
		t.Fatal(err)
	}
	defer long.Close()
	segment, others := noise(1, seconds*1000), noise(2, rate)
	for piece := range slices.Chunk(segment, 1000) {
		if err := long.Append(piece); err != nil {
			t.Fatal(err)
		}
		mustSave(t, l, others)
	}
	at, err := long.Commit()
	if err != nil || !l.ReadRecent(make([]byte, len(segment)), at, outcome.Of(segment)) {
		t.Fatalf("the copy must be read from the disk (%v)", err)
	}
}

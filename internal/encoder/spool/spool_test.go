package spool

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

var key = Key{Channel: "match-1", Track: "360p", Fingerprint: 7, PerSegment: 2}

type rig struct {
	*Spool
	t         *testing.T
	path      string
	faults    disktest.Faulty
	files     int64 // that fit
	now       time.Time
	takedowns config.Takedowns
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, path: t.TempDir(), files: 1000, now: time.UnixMilli(1e12)}
	r.faults.Folder = disk.Dir(r.path)
	r.restart()
	return r
}

func (r *rig) restart() {
	var err error
	if r.Spool, err = Open(&r.faults, func() (int64, error) { return reserve + share*r.files*leastRoom - r.used, nil }); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) work() error {
	r.now = r.now.Add(time.Second)
	_, err := r.Work(r.now, r.takedowns)
	return err
}

func (r *rig) save(from, to timeline.Slot) (err error) {
	for n := from; n < to; n++ {
		r.Save(key, n, func() Segment { return Segment{[]byte{'i', byte(n)}, []byte{'m', byte(n)}} })
		err = r.work()
	}
	return err
}

// expect checks which slots are saved, their bytes, and that there is no other file.
func (r *rig) expect(want ...timeline.Slot) {
	r.t.Helper()
	if err := r.work(); err != nil {
		r.t.Fatal(err)
	}
	if saved, _ := r.Saved(key); !slices.Equal(saved, want) {
		r.t.Fatalf("it has %v, want %v", saved, want)
	}
	names, _ := r.faults.List()
	extra := len(names)
	for from, to := range Slots(want).Ranges() {
		for n := from; n < to; n, extra = n+1, extra-1 {
			if s := r.Read(key, n); !bytes.Equal(append(s.Init, s.Media...), []byte{'i', byte(n), 'm', byte(n)}) {
				r.t.Errorf("slot %d reads as %q", n, s)
			}
		}
	}
	if extra != 0 {
		r.t.Errorf("the files are %v", names)
	}
}

func TestARestartKeepsWhatWasNotDropped(t *testing.T) {
	r := newRig(t)
	_ = r.save(10, 16)
	r.Save(key, 16, func() Segment { r.Drop(key, Slots{16, 17}); return Segment{} }) // a store takes it as it is written
	r.Drop(key, Slots{12, 14})
	_ = r.work()
	r.expect(10, 12, 14, 16)
	r.restart()
	r.expect(10, 12, 14, 16)
}

func TestATornFileIsDroppedAndAnUnreadableOneIsNot(t *testing.T) {
	r := newRig(t)
	_ = r.save(10, 13)
	if err := os.Truncate(filepath.Join(r.path, r.find(key, 12).name()), sumSize+5); err != nil {
		t.Fatal(err)
	}
	if r.restart(); !bytes.Equal(r.Newest(key).Init, []byte{'i', 11}) {
		t.Errorf("the newest is %q", r.Newest(key))
	}
	r.faults.BeforeRead = func(string, int64, int) error { return syscall.EIO }
	if s := r.Read(key, 10); s.Media != nil {
		t.Errorf("a failed read gives %q", s)
	}
	r.faults.BeforeRead = nil
	r.expect(10, 12)
}

func TestAFailedWriteIsTriedAgain(t *testing.T) {
	r := newRig(t)
	r.faults.BeforeSync = func() error { return syscall.EIO }
	err := r.save(10, 12)
	if saved, _ := r.Saved(key); err == nil || saved != nil {
		t.Errorf("with no sync, %v count as saved, and the error is %v", saved, err)
	}
	r.faults.BeforeSync = nil
	r.expect(10, 12)
}

func TestAFileStaysUntilTheOneThatReplacesItIsDurable(t *testing.T) {
	replace := func(r *rig) { r.Save(key, 10, func() Segment { return Segment{Media: []byte("new")} }) }
	r := newRig(t)
	_ = r.save(10, 11)
	replace(r)
	replace(r)
	r.faults.BeforeSync = func() error { return syscall.EIO }
	_ = r.work()
	r.faults.BeforeSync = nil
	r.restart()
	r.expect(10, 11)

	// A crash tears the new file.
	replace(r)
	_ = r.work()
	if err := os.Truncate(filepath.Join(r.path, r.find(key, 10).name()), sumSize+1); err != nil {
		t.Fatal(err)
	}
	r.restart()
	r.expect(10, 11)

	replace(r)
	r.now = r.now.Add(-time.Hour)
	_, _ = r.work(), r.work()
	if names, _ := r.faults.List(); len(names) != 1 || string(r.Read(key, 10).Media) != "new" {
		t.Errorf("the files are %v, and the slot reads as %q", names, r.Read(key, 10))
	}
}

func TestItIsBoundedByRoomAndByAge(t *testing.T) {
	r := newRig(t)
	r.files = 4
	_ = r.save(10, 20)
	r.expect(16, 20)
	r.now = r.now.Add(MaxAge - 3*time.Second)
	r.expect(18, 20)
	if r.files = 0; !errors.Is(r.save(20, 21), ErrNoRoom) {
		t.Error("it wrote to a disk that is almost full")
	}
}

func TestATakedownErasesItsFiles(t *testing.T) {
	r := newRig(t)
	_ = r.save(10, 20)
	r.restart()
	r.takedowns = config.Takedowns{{Channel: "match-1", From: 6, To: 8}, {Channel: "match-2", From: 0, To: 100}}
	r.expect(10, 12, 16, 20)
}

func TestTheFormatIsStable(t *testing.T) {
	const name = "v1,match-1,360p,7,2,10,1000000000000"
	if e, ok := parseName(name); !ok || e.Key != key || e.slot != 10 || e.savedAt.UnixMilli() != 1e12 {
		t.Errorf("the name reads as %+v", e)
	}
	if content := fileOf(name, Segment{[]byte("i"), []byte("m")}); string(content) != "\xb1\xdd\xc0Ko\xcc\xfb\xb3\x01i\x01m" {
		t.Errorf("the content is %+q", content)
	}
}

func FuzzFile(f *testing.F) {
	const name = "v1,a,b,7,1,10,5"
	f.Add(name, fileOf(name, Segment{[]byte("i"), []byte("m")}))
	f.Fuzz(func(t *testing.T, name string, content []byte) {
		if e, ok := parseName(name); ok && (e.name() != name || e.slot+1 <= 0) {
			t.Errorf("%q reads as %+v", name, e)
		}
		if s, whole := parseFile(name, content); !whole && s.Media != nil {
			t.Errorf("a damaged file gives %q", s)
		}
		if s, _ := parseFile(name, fileOf(name, Segment{Media: content})); !bytes.Equal(s.Media, content) {
			t.Errorf("%q reads back as %q", content, s)
		}
	})
}

func TestSparesMakeRoomFirstAndNothingElseMakesRoomForThem(t *testing.T) {
	r := newRig(t)
	r.files = 3
	saveSpare := func(n timeline.Slot) {
		r.SaveSpare(key, n, func() Segment { return Segment{[]byte{'i', byte(n)}, []byte{'m', byte(n)}} })
		if err := r.work(); err != nil {
			t.Fatal(err)
		}
	}
	_ = r.save(0, 2) // expect shows a failure
	saveSpare(2)
	saveSpare(3)
	r.expect(0, 2, 3, 4)
	_ = r.save(4, 5)
	saveSpare(5)
	r.expect(0, 2, 4, 5)
	r.SetSpare(key, 1, true)
	_ = r.save(6, 7)
	r.expect(0, 1, 4, 5, 6, 7)
}

func TestSparesAreLimitedInNumber(t *testing.T) {
	s, err := Open(disktest.Memory{}, func() (int64, error) { return 1 << 50, nil })
	for n := timeline.Slot(0); err == nil && n < maxSpares+10; n++ {
		s.SaveSpare(key, n, func() Segment { return Segment{Media: []byte{1}} })
		_, err = s.Work(time.UnixMilli(0), nil)
	}
	if saved, _ := s.Saved(key); err != nil || !slices.Equal(saved, Slots{10, maxSpares + 10}) {
		t.Errorf("it has %v, %v", saved, err)
	}
}

package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
)

// Appends are padded to whole blocks, and bypass the cache. No other write may lose a byte to that.
func TestAFileHoldsJustWhatWasWrittenWhicheverWayThatWent(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, dice := Dir(t.TempDir()), rand.New(rand.NewPCG(1, 2))
	f, err := dir.Create("log")
	check(err)
	defer f.Close()
	want, end := make([]byte, 8<<20), int64(0)
	for step := range 300 {
		offset, p := RoundUp(end), bytes.Repeat([]byte{byte(step) | 1}, 1+dice.IntN(3*Block))
		switch dice.IntN(6) {
		case 0:
			check(f.Allocate(end + dice.Int64N(16*Block)))
		case 1:
			offset = end
		case 2:
			offset = dice.Int64N(end+1) &^ (Block - 1)
		}
		n, err := f.WriteAt(p, offset)
		if check(err); n != len(p) {
			t.Fatalf("wrote %d of %d bytes", n, len(p))
		}
		end = max(end, offset+int64(copy(want[offset:], p)))
	}
	got, err := ReadAll(dir, "log")
	if check(err); int64(len(got)) < end || !bytes.Equal(got, want[:len(got)]) {
		t.Fatalf("its %d bytes are not the %d that were written", len(got), end)
	}

	r, err := dir.Open("log")
	check(err)
	for range 10 {
		offset := dice.Int64N(end)
		got = make([]byte, 1+dice.Int64N(end-offset))
		_, err := r.ReadDeviceAt(got, offset)
		if check(err); !bytes.Equal(got, want[offset:][:len(got)]) {
			t.Fatalf("the device has other bytes from %d on", offset)
		}
	}
	check(r.Close())
	if _, err := r.ReadDeviceAt(got, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a read after Close ended with %v", err)
	}
}

func BenchmarkSyncedAppend(b *testing.B) {
	f, err := Dir(b.TempDir()).Create("log")
	if err != nil {
		b.Fatal(err)
	}
	defer f.Close()
	const growth, size = 256 << 10, 2 * Block
	frame, end := make([]byte, size-100), int64(0)
	for ; b.Loop(); end += size {
		if end%growth == 0 {
			err = f.Allocate(end + growth)
		}
		_, failed := f.WriteAt(frame, end)
		if err := errors.Join(err, failed, f.Sync()); err != nil {
			b.Fatal(err)
		}
	}
}

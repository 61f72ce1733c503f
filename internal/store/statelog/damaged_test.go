package statelog

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
)

func TestUnreadableFilesOutliveCheckpointsUntilDiscarded(t *testing.T) {
	for _, name := range []string{"votes-0000000003", "ledger-0000000002"} {
		fs, failing := newMemFS(), true
		write(t, fs, history...)
		_, before := open(t, fs)
		flaky := disktest.Faulty{Folder: fs, BeforeRead: func(file string, _ int64, _ int) error {
			if failing && (file == name || file == damagedPrefix+name) {
				return syscall.EIO
			}
			return nil
		}}
		l, saved := open(t, flaky)
		if !saved.Damaged || !l.Unread() {
			t.Fatalf("%s: damaged %v, unread %v", name, saved.Damaged, l.Unread())
		}
		for _, w := range history { // some of which take the unreadable ledger's number
			if err := l.Write(w); err != nil {
				t.Fatal(err)
			}
		}
		if batches, final := Salvage(flaky); len(batches) > 0 || final {
			t.Fatalf("%s: %d batches from an unreadable file; final %v", name, len(batches), final)
		}

		failing = false
		want := before.Batches
		if name[0] == 'l' {
			want = [][]byte{before.Ledgers[0].Records}
			if before.Ledgers[0].Number != 2 {
				want[0] = before.Ledgers[1].Records
			}
		}
		if batches, final := Salvage(flaky); !slices.EqualFunc(batches, want, bytes.Equal) || !final {
			t.Fatalf("%s: salvaged %d batches of %d; final %v", name, len(batches), len(want), final)
		}
		if err := Discard(flaky); err != nil || fs.names[damagedPrefix+name] != nil {
			t.Fatalf("%s is still there: %v", name, err)
		}
		if _, saved := open(t, fs); saved.Damaged {
			t.Fatalf("%s: the new log is damaged", name)
		}
	}
}

func TestOneBadBlockCostsOnlyItsFrame(t *testing.T) {
	const bad = 4 * disk.Block
	fs := copyOf(t, version1) // which has no echoes
	_, before := open(t, fs)
	flaky := disktest.Faulty{Folder: fs, BeforeRead: func(name string, offset int64, length int) error {
		if offset <= bad && bad < offset+int64(length) && bytes.Contains([]byte(name), []byte(votesKind)) {
			return syscall.EIO
		}
		return nil
	}}
	l, saved := open(t, flaky)
	if !saved.Damaged || len(saved.Batches) != 2 {
		t.Fatalf("damaged %v, with %d batches", saved.Damaged, len(saved.Batches))
	}
	if err := l.Write(history[0]); err != nil {
		t.Fatal(err)
	}
	if batches, _ := Salvage(flaky); !slices.EqualFunc(batches, slices.Delete(before.Batches, 2, 3), bytes.Equal) {
		t.Fatalf("salvaged %d batches", len(batches))
	}
}

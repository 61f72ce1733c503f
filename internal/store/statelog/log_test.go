package statelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/base/disk"
)

func batch(text string, size int) []byte { return bytes.Repeat([]byte(text), size) }

// history has two checkpoints after the first; the last of them drops ledger 1.
var history = []Write{
	{Records: batch("a", 10), Checkpoint: &Checkpoint{Number: 1, Ledger: batch("L", 5000), Keep: []uint32{1}}},
	{Records: batch("b", 9000)},
	{Records: batch("c", 700), Checkpoint: &Checkpoint{Number: 2, Ledger: batch("M", 10), Keep: []uint32{1, 2}}},
	{Records: batch("d", 1)},
	{Records: batch("e", 5000), Checkpoint: &Checkpoint{Number: 3, Ledger: batch("N", 900), Keep: []uint32{2, 3}}},
	{Records: batch("f", 4072)},
	{Records: batch("g", 6000)},
	{Records: batch("h", 20)},
}

// after is the obvious model of what a list of writes leaves.
func after(writes []Write) (s Saved) {
	for _, w := range writes {
		if c := w.Checkpoint; c != nil {
			s.Ledgers = slices.DeleteFunc(s.Ledgers, func(l Ledger) bool { return !slices.Contains(c.Keep, l.Number) })
			s.Ledgers, s.Batches = append(s.Ledgers, Ledger{Number: c.Number, Records: c.Ledger}), nil
		}
		s.Batches = append(s.Batches, w.Records)
	}
	return s
}

func same(a, b Saved) bool {
	return a.Damaged == b.Damaged && slices.EqualFunc(a.Batches, b.Batches, bytes.Equal) &&
		slices.EqualFunc(a.Ledgers, b.Ledgers, func(a, b Ledger) bool { return a.Number == b.Number && bytes.Equal(a.Records, b.Records) })
}

func open(t testing.TB, fs disk.Folder) (*Log, Saved) {
	t.Helper()
	l, saved, err := Open(fs)
	if err != nil {
		t.Fatal(err)
	}
	return l, saved
}

func write(t testing.TB, fs disk.Folder, writes ...Write) {
	t.Helper()
	l, _ := open(t, fs)
	for _, w := range writes {
		if err := l.Write(w); err != nil {
			t.Fatal(err)
		}
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestRealFolder(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	if _, saved := open(t, dir); !same(saved, Saved{}) {
		t.Fatal("an empty folder holds something")
	}
	write(t, dir, history...)
	if _, saved := open(t, dir); !same(saved, after(history)) {
		t.Fatal("what was written did not come back")
	}
	if names, _ := dir.List(); fmt.Sprint(names) != "[ledger-0000000002 ledger-0000000003 votes-0000000003]" {
		t.Fatalf("files left: %v", names)
	}
}

func TestPowerCutAtEveryStepKeepsWhatWasAcknowledged(t *testing.T) {
	for calls, finished := 0, false; !finished; calls++ {
		for seed := range uint64(40) {
			fs := newMemFS()
			write(t, fs, history[0])
			l, _ := open(t, fs)
			fs.callsLeft = calls
			// A restart begins with a checkpoint, so history[1] is left out.
			writes := slices.Delete(slices.Clone(history), 1, 2)
			done := 1
			for done < len(writes) && l.Write(writes[done]) == nil {
				done++
			}
			finished = done == len(writes)

			fs = fs.crash(rand.New(rand.NewPCG(seed, uint64(calls))))
			_, saved := open(t, fs)
			if !same(saved, after(writes[:done])) && !same(saved, after(writes[:min(done+1, len(writes))])) {
				t.Fatalf("cut after %d calls and %d writes, seed %d: damaged %v, %d ledgers, %d batches",
					calls, done, seed, saved.Damaged, len(saved.Ledgers), len(saved.Batches))
			}
			next := Write{Records: batch("z", 3), Checkpoint: &Checkpoint{Number: 3, Ledger: batch("Z", 3), Keep: []uint32{3}}}
			write(t, fs, next)
			if _, saved := open(t, fs); !same(saved, after([]Write{next})) {
				t.Fatalf("cut after %d calls, seed %d: the next life's checkpoint did not come back", calls, seed)
			}
		}
	}
}

func TestDamageIsToldFromATornTailInVersion1(t *testing.T) {
	const votes, ledger = "votes-0000000003", "ledger-0000000002"
	flip := func(name string, at int) func(*memFS) { return func(fs *memFS) { fs.names[name].bytes[at] ^= 1 } }
	for name, c := range map[string]struct {
		harm             func(*memFS)
		damaged          bool
		ledgers, batches int
	}{
		"last batch":        {flip(votes, 6*disk.Block+30), false, 2, 3},
		"middle batch":      {flip(votes, 4*disk.Block+30), true, 2, 2},
		"length of a batch": {flip(votes, 3*disk.Block+22), true, 2, 1},
		"version":           {flip(votes, 3*disk.Block+12), true, 2, 1},
		"zeroed block":      {func(fs *memFS) { clear(fs.names[votes].bytes[3*disk.Block : 4*disk.Block]) }, true, 2, 1},
		"misplaced block":   {func(fs *memFS) { b := fs.names[votes].bytes; copy(b[3*disk.Block:], b[6*disk.Block:]) }, true, 2, 1},
		"list of ledgers":   {flip(votes, 25), true, 2, 0},
		"cut in checkpoint": {func(fs *memFS) { f := fs.names[votes]; f.bytes = f.bytes[:2*disk.Block] }, true, 2, 0},
		"votes deleted":     {func(fs *memFS) { delete(fs.names, votes) }, true, 2, 0},
		"votes unreadable":  {func(fs *memFS) { fs.names[votes].unreadable = true }, true, 2, 0},
		"ledger":            {flip(ledger, 30), true, 1, 4},
		"ledger deleted":    {func(fs *memFS) { delete(fs.names, ledger) }, true, 1, 4},
	} {
		fs := copyOf(t, version1)
		c.harm(fs)
		l, saved := open(t, fs)
		if saved.Damaged != c.damaged || len(saved.Ledgers) != c.ledgers || len(saved.Batches) != c.batches || (len(l.Damage()) > 0) != c.damaged {
			t.Errorf("%s: damaged %v %v, %d ledgers, %d batches", name, saved.Damaged, l.Damage(), len(saved.Ledgers), len(saved.Batches))
		}
	}
}

func TestNoBadBlockSilentlyLosesAWrite(t *testing.T) {
	const votes = "votes-0000000003"
	for writes := 5; writes <= len(history); writes++ {
		for block := 0; ; block++ {
			fs := newMemFS()
			write(t, fs, history[:writes]...)
			file := fs.names[votes].bytes
			if block*disk.Block >= len(file) {
				break
			}
			for i := block * disk.Block; i < min(len(file), (block+1)*disk.Block); i++ {
				file[i] ^= 0xaa
			}
			const checkpointBlocks = 3
			if _, saved := open(t, fs); block < checkpointBlocks && !saved.Damaged || block >= checkpointBlocks && !same(saved, after(history[:writes])) {
				t.Fatalf("%d writes, block %d: damaged %v, %d batches", writes, block, saved.Damaged, len(saved.Batches))
			}
		}
	}
}

func TestAWriteThatIsLostWithItsEchoIsDamage(t *testing.T) {
	fs := newMemFS()
	write(t, fs, history...)
	clear(fs.names["votes-0000000003"].bytes[3*disk.Block : 5*disk.Block])
	if _, saved := open(t, fs); !saved.Damaged || len(saved.Batches) != 1 {
		t.Fatalf("damaged %v, %d batches", saved.Damaged, len(saved.Batches))
	}
}

func TestLaterVersionIsRefusedNotOverwritten(t *testing.T) {
	fs := newMemFS()
	write(t, fs, history[0])
	const name = "ledger-0000000001"
	file := fs.names[name].bytes
	file[12] = echoed + 1
	binary.LittleEndian.PutUint64(file, checksum(name, 0, file[8:]))
	if _, _, err := Open(fs); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Fatalf("got %v", err)
	}
}

func TestFailedWriteIsFinal(t *testing.T) {
	fs := newMemFS()
	l, _ := open(t, fs)
	if l.Write(history[1]) == nil {
		t.Fatal("appended before a checkpoint")
	}
	l, _ = open(t, fs)
	fs.callsLeft = 2
	first := l.Write(history[0])
	fs.callsLeft = -1
	if first == nil || l.Write(history[0]) == nil {
		t.Fatal("a write succeeded after a failure")
	}
}

func TestFailedDeletesAreRetried(t *testing.T) {
	fs := newMemFS()
	fs.failRemove = true
	write(t, fs, history...)
	if _, saved := open(t, fs); !same(saved, after(history)) || len(fs.names) != 6 {
		t.Fatalf("leftovers changed what is read; %d files", len(fs.names))
	}
	fs.failRemove = false
	write(t, fs, Write{Checkpoint: &Checkpoint{Number: 4}})
	if len(fs.names) != 2 {
		t.Fatalf("%d files are left", len(fs.names))
	}
}

func FuzzOpen(f *testing.F) {
	const name = "votes-0000000001"
	fs := newMemFS()
	write(f, fs, history[:2]...)
	f.Add(fs.names[name].bytes)
	f.Fuzz(func(t *testing.T, file []byte) {
		fs.names[name].bytes = file
		_, saved, err := Open(fs)
		if err != nil {
			return
		}
		if !saved.Damaged && len(saved.Batches) == 0 {
			t.Fatal("a votes file with no checkpoint is not damaged")
		}
		for i, b := range saved.Batches {
			if !bytes.Equal(b, history[i].Records) {
				t.Fatalf("batch %d was never written", i)
			}
		}
	})
}

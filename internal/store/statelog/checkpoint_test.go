package statelog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/base/disk"
)

func draftOf(number uint32, keep ...uint32) *Draft {
	text := fmt.Sprint(number)
	return &Draft{Number: number, Keep: keep, Ledger: [][]byte{batch("L", 700), batch(text, 4000)}, Snapshot: [][]byte{batch(text, 9), nil, batch("S", 5000)}}
}

// drafts has one that a switch ends, one that is ended at once, and one that a checkpoint overtakes.
var drafts = []Write{
	history[0],
	{Records: batch("b", 10), Draft: draftOf(2, 1, 2)},
	{Records: batch("c", 5000)},
	{Records: batch("d", 10)},
	{Switch: true},
	{Records: batch("e", 10)},
	{Records: batch("f", 10), Draft: draftOf(3, 2, 3)},
	{Records: batch("g", 10), Switch: true},
	{Records: batch("h", 10), Draft: draftOf(4, 3, 4)},
	{Records: batch("i", 10)},
	{Records: batch("j", 10), Checkpoint: &Checkpoint{Number: 5, Ledger: batch("M", 10), Keep: []uint32{4, 5}}},
	{Records: batch("k", 10)},
}

// switched returns the writes with each draft as a checkpoint, if it has been switched to.
func switched(writes []Write) []Write {
	writes = slices.Clone(writes)
	for i, w := range writes {
		if w.Draft != nil && slices.ContainsFunc(writes[i+1:], func(w Write) bool { return w.Switch || w.Checkpoint != nil }) {
			writes[i] = w.Draft.AtOnce()
		}
	}
	return writes
}

func TestPowerCutAtEveryStepOfADraftKeepsWhatWasAcknowledged(t *testing.T) {
	for calls, finished := 0, false; !finished; calls++ {
		for seed := range uint64(40) {
			luck, fs := rand.New(rand.NewPCG(seed, uint64(calls))), newMemFS()
			l, _ := open(t, fs)
			if err := l.Write(drafts[0]); err != nil {
				t.Fatal(err)
			}
			fs.callsLeft = calls
			done := 1
			for ; done < len(drafts) && l.Write(drafts[done]) == nil; done++ {
				if luck.IntN(2) == 0 {
					l.Aside()()
				}
			}
			finished = done == len(drafts)

			allowed := [][]Write{switched(drafts[:done]), switched(drafts[:min(done+1, len(drafts))])}
			if !finished && drafts[done].Checkpoint != nil { // it switches first
				allowed = append(allowed, allowed[1][:done])
			}
			_, saved := open(t, fs.crash(luck))
			if !slices.ContainsFunc(allowed, func(writes []Write) bool { return same(saved, after(writes)) }) {
				t.Fatalf("cut after %d calls and %d writes, seed %d: damaged %v, %d ledgers, %d batches",
					calls, done, seed, saved.Damaged, len(saved.Ledgers), len(saved.Batches))
			}
		}
	}
}

func TestDraftsAreWrittenBesideTheLog(t *testing.T) {
	dir := disk.Dir(t.TempDir())
	l, _ := open(t, dir)
	for _, w := range drafts {
		if err := l.Write(w); err != nil {
			t.Fatal(err)
		}
		if names, _ := dir.List(); w.Draft != nil && slices.Contains(names, fileName(ledgerKind, w.Draft.Number)) {
			t.Fatalf("the write of draft %d has waited for it", w.Draft.Number)
		}
		go l.Aside()()
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	if _, saved := open(t, dir); !same(saved, after(switched(drafts))) {
		t.Fatal("what was written did not come back")
	}
	if names, _ := dir.List(); fmt.Sprint(names) != "[ledger-0000000004 ledger-0000000005 votes-0000000005]" {
		t.Fatalf("files left: %v", names)
	}
}

package medialog

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/usage"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// advised is a folder whose files tell of each Prefetch, and pass none on.
type advised struct {
	disk.Folder
	told func(offset, length int64)
}

type advisedFile struct {
	disk.Reader
	told func(offset, length int64)
}

func (a advised) Open(name string) (disk.Reader, error) {
	f, err := a.Folder.Open(name)
	return advisedFile{f, a.told}, err
}

func (f advisedFile) Prefetch(offset, length int64) { f.told(offset, length) }

func TestAStretchIsPrefetchedOnceAndOnlyWhileItIsFinalAndRecent(t *testing.T) {
	var ranges []int64
	o := Options{Data: t.TempDir(), MaxDisk: roomyDisk}
	o.Folder = advised{Folder(o.Data), func(offset, length int64) { ranges = append(ranges, offset/mib, (offset+length)/mib) }}
	l := open(t, o)
	expect := func(when string, at Location, segment []byte, want ...int64) {
		t.Helper()
		ranges = nil
		if err := read(l, at, segment); err != nil || !slices.Equal(ranges, want) {
			t.Errorf("%s it prefetched %v MiB, not %v: %v", when, ranges, want, err)
		}
	}
	small, large := noise(1, 5000), noise(2, 2*mib)
	first := mustSave(t, l, small)
	expect("with the rest unwritten", first, small)
	second := mustSave(t, l, large)
	if err := l.Check(make([]byte, len(small)), first, outcome.Of(small)); err != nil || ranges != nil {
		t.Errorf("a check prefetched %v MiB: %v", ranges, err)
	}
	expect("with the rest written", first, small, 0, 1)
	expect("a second time", first, small)
	expect("for a copy in three stretches", second, large, 1, 2)

	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	l = open(t, o)
	expect("after a restart", first, small)

	long := &Log{written: (recentStretches + 1) * stretchBytes}
	if long.claimStretch(0) || !long.claimStretch(stretchBytes) || !long.claimStretch(recentStretches*stretchBytes) {
		t.Error("not just the recent stretches of a long log are prefetched")
	}
}

// BenchmarkArchiveReads reads a span of 250 channels as two regions do, and reports the processor time. One channel in 25 is of
// real size. TMPDIR must be on a disk.
func BenchmarkArchiveReads(b *testing.B) {
	for _, name := range []string{"without", "prefetching"} {
		b.Run(name, func(b *testing.B) {
			var took, bytes float64
			for range b.N {
				o := Options{Data: b.TempDir(), Rate: 30 * mib, Log: slog.New(slog.DiscardHandler)}
				if name == "without" {
					o.Folder = advised{Folder(o.Data), func(int64, int64) {}}
				}
				l, err := Open(o)
				if err != nil {
					b.Fatal(err)
				}
				runs := writeSpan(b, l)
				runs = append(runs, runs...)
				rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
				before, room := usage.Own(), make([]byte, 4*mib)
				for _, run := range runs {
					bytes += float64(readRun(b, l, slices.Clone(run), room))
				}
				took += float64((usage.Own() - before).Microseconds())
				_ = l.Close()
			}
			b.ReportMetric(took/(bytes/1e6), "cpu-µs/MB")
		})
	}
}

// writeSpan returns the runs in which an archive would ask for it.
func writeSpan(b *testing.B, l *Log) (runs [][]Wanted) {
	const channels, slots = 250, 30
	kbits, media := []int{7500, 4500, 2400, 1100, 400, 128}, noise(0, 2*mib)
	saved := make([][]Wanted, channels)
	for slot := range slots {
		var copies []*Copy
		for i := range channels * len(kbits) {
			channel, track := i/len(kbits), i%len(kbits)
			size := kbits[track] * 250
			if channel%25 != 0 {
				size /= 50
			}
			c, err := l.Begin(Ingest)
			for piece := range slices.Chunk(media[:size], 256<<10) {
				err = cmp.Or(err, c.Append(piece))
			}
			if err = cmp.Or(err, c.Seal()); err != nil {
				b.Fatal(err)
			}
			if copies = append(copies, c); slot == 0 && track == 0 {
				saved[channel] = make([]Wanted, slots*len(kbits))
			}
			saved[channel][track*slots+slot].Value = outcome.Of(media[:size])
		}
		for i, c := range copies {
			at, err := c.Commit()
			if c.Close(); err != nil {
				b.Fatal(err)
			}
			saved[i/len(kbits)][i%len(kbits)*slots+slot].At = at
		}
	}
	for _, rest := range saved {
		for len(rest) > 0 {
			length := wire.RunLength(rest, func(w Wanted) uint32 { return w.Value.Size })
			runs, rest = append(runs, rest[:length]), rest[length:]
		}
	}
	return runs
}

func readRun(b *testing.B, l *Log, run []Wanted, room []byte) (bytes int) {
	for i := range run {
		run[i].Into = room[bytes:][:run[i].Value.Size]
		bytes += len(run[i].Into)
	}
	l.ReadTogether(run)
	for _, w := range run {
		if w.Filled {
			continue
		}
		if err := l.Read(w.Into, w.At, w.Value); err != nil {
			b.Fatal(err)
		}
	}
	return bytes
}

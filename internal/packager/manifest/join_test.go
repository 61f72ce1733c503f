package manifest_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/parse"
)

// Whatever happens in mid-segment, and wherever the window is, each part and each segment is listed in one way.
func TestNothingListedChangesAsPartsJoin(t *testing.T) {
	const window, length = 6, 200
	whole := local.ReferenceChannel(1, 0.01, time.Unix(1e9, 0))
	whole.Tracks = whole.Tracks[4:5]
	ch, err := whole.InParts(timeline.NewRatio(1, 2))
	if err != nil {
		t.Fatal(err)
	}
	var inits outcome.Inits
	var digests []outcome.Digest
	for tuning := range uint8(2) {
		init := picture.NewCoder(ch, 0, 0).With(picture.Setup{Tuning: tuning}).Init()
		digests = append(digests, outcome.DigestOf(init))
		inits = inits.With(outcome.InitName{Digest: digests[tuning]}, init)
	}
	for seed := range uint64(20) {
		random, tuning := rand.New(rand.NewPCG(seed, 0)), 0
		var rows []outcome.Row
		var starts []timeline.Slot // of each part's Period, as the packager works it out
		seen := map[[2]int64]judge.Entry{}
		for i := range length {
			n, start := ch.First+int64(i), ch.First
			if random.IntN(12) == 0 {
				tuning = 1 - tuning
			}
			choice := outcome.Choice{Value: outcome.Value{Size: 1000, Init: digests[tuning]}, Marks: outcome.Paused.If(random.IntN(25) == 0)}
			if random.IntN(25) == 0 {
				choice = outcome.Choice{}
			}
			row := outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{choice}}
			if i > 0 {
				if start = starts[i-1]; row.Paused() || row.Setup() != rows[i-1].Setup() {
					start = n
				}
			}
			if rows, starts = append(rows, row), append(starts, start); i < 3 {
				continue
			}
			from := max(0, (i+1)/4*4-4*window)
			l := manifest.Listing{
				Channel: whole, Inits: inits, Rows: manifest.Join(ch, rows[from:]), PeriodStart: ch.SegmentFrom(starts[from]),
				Parts: &manifest.Parts{Channel: ch, Rows: rows[from:]},
			}
			playlist := manifest.Media(l, 0, false)
			segments, err := parse.HLS(playlist)
			parts, partsErr := parse.Parts(playlist, 4)
			_, dash, dashErr := parse.DASH(manifest.MPD(l), func(_ string, tick int64) (int64, bool) {
				frame, _ := whole.Tracks[0].Grid.FrameAt(tick)
				return whole.Tracks[0].Grid.SlotOf(frame), true
			})
			if err != nil || partsErr != nil || dashErr != nil || parts[len(parts)-1].Slot != n {
				t.Fatalf("seed %d: %v, %v, %v in\n%s", seed, err, partsErr, dashErr, playlist)
			}
			for kind, entries := range [][]judge.Entry{segments, parts, dash[whole.Tracks[0].Name]} {
				for _, e := range entries {
					key := [2]int64{int64(kind), e.Slot}
					if old, ok := seen[key]; ok && old != e {
						t.Fatalf("seed %d: %+v became %+v in\n%s", seed, old, e, playlist)
					}
					seen[key] = e
				}
			}
		}
	}
}

func TestRunsOfGapsJoinAsSingleGapsDo(t *testing.T) {
	ch, _ := local.ReferenceChannel(1, 0.01, time.Unix(0, 0)).InParts(timeline.NewRatio(1, 2))
	media, gap := []outcome.Choice{{Value: outcome.Value{Size: 1}}}, []outcome.Choice{{}}
	for from := range timeline.Slot(9) {
		for to := from + 1; to <= 22; to++ {
			var merged, single []outcome.Row
			for n := range timeline.Slot(22) {
				row := outcome.Row{From: n, To: n + 1, Tracks: media}
				if from <= n && n < to {
					row.Tracks = gap
				}
				if single = append(single, row); from < n && n < to {
					merged[len(merged)-1].To++
				} else {
					merged = append(merged, row)
				}
			}
			got, want := manifest.AppendFolded(nil, manifest.Join(ch, merged)...), manifest.AppendFolded(nil, manifest.Join(ch, single)...)
			same := func(a, b outcome.Row) bool { return a.From == b.From && a.To == b.To && a.Tracks[0] == b.Tracks[0] }
			if !slices.EqualFunc(got, want, same) || got[len(got)-1].To != 5 {
				t.Fatalf("with a gap from %d to %d: got %v, want %v", from, to, got, want)
			}
		}
	}
}

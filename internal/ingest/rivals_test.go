package ingest

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"lockstep/internal/media/cmaf"
)

// Each case is a slot's requests, from an encoder and from its restart, whose bytes differ.
func TestARestartedEncoderNeverCarriesOnTheCopyOfTheOneBefore(t *testing.T) {
	type request struct {
		restarted bool
		from, to  int
	}
	old := func(from, to int) request { return request{false, from, to} }
	next := func(from, to int) request { return request{true, from, to} }
	for name, c := range map[string]struct {
		requests  []request
		completes bool
	}{
		"it overlaps":                    {requests: []request{old(0, 20), old(20, 30), next(20, 30), next(30, 40), next(40, 59)}},
		"its later frames come first":    {requests: []request{old(0, 30), next(40, 59), next(20, 30), next(30, 40)}},
		"the overlap is parked":          {requests: []request{old(0, 10), old(20, 30), next(20, 30), next(30, 59), old(10, 20)}},
		"the first proves itself":        {requests: []request{old(0, 30), next(20, 30), next(30, 40), old(20, 59)}, completes: true},
		"it starts the slot again":       {requests: []request{old(0, 30), next(0, 10), next(10, 30), next(30, 59)}, completes: true},
		"the first has left parked runs": {requests: []request{old(0, 10), old(30, 59), next(0, 10), next(10, 30), next(30, 59)}, completes: true},
		"it starts again, out of order":  {requests: []request{old(0, 20), next(0, 10), next(20, 30), next(10, 20), next(30, 59)}, completes: true},
		"the first parks a run late":     {requests: []request{old(0, 20), next(0, 10), old(20, 30), next(10, 20), next(20, 59)}, completes: true},
		"it passes a parked run":         {requests: []request{old(0, 10), old(30, 40), next(0, 10), next(10, 30), next(30, 40), next(40, 59)}, completes: true},
		"the first is still heard":       {requests: []request{old(0, 30), next(0, 30), old(30, 59), next(30, 59)}, completes: true},
	} {
		for mark, mangle := range map[string]func([]byte) []byte{
			"of the same size": func(b []byte) []byte { return append([]byte("F"), b[1:]...) },
			"of another size":  func(b []byte) []byte { return append([]byte("F"), b...) },
		} {
			ours := pictures(960, 1019)
			theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = mangle(s.Data) })
			for restartAt := range len(c.requests) {
				r := newRig(t, true)
				for i, q := range c.requests {
					if i == restartAt {
						r.restart()
					}
					if r.from.Connection = "old"; q.restarted {
						r.from.Connection = "new"
						r.put(video, goodInit, fragments(theirs[q.from:q.to], 10))
					} else {
						r.put(video, fragments(ours[q.from:q.to], 10))
					}
				}
				mixed := slices.ContainsFunc(r.saved, func(s saved) bool {
					samples, _ := cmaf.Samples(s.segment, r.tracks[video].unnamed.encoding.Init)
					return slices.ContainsFunc(samples, func(f cmaf.Sample) bool { return !bytes.HasPrefix(f.Data, samples[0].Data[:1]) })
				})
				if mixed || (len(r.saved) == 1) != c.completes {
					t.Errorf("%s, with frames %s and the store started before request %d: %d copies, mixed: %v", name, mark, restartAt, len(r.saved), mixed)
				}
			}
		}
	}
}

func TestAnEncoderThatReconnectsAndRepeatsItselfCompletesItsSlot(t *testing.T) {
	for _, again := range []int64{960, 970, 980, 990} {
		r := newRig(t, true)
		r.put(video, frames(960, 970), frames(970, 980), frames(980, 990), frames(1000, 1019))
		r.from.Connection = "new"
		r.put(video, goodInit)
		for ; again < 1000; again += 10 {
			r.put(video, frames(again, again+10))
		}
		r.expectShown(video, 960, 1019, 0)
	}
}

// Behind a proxy both encoders are one sender, and only the order of the requests tells their runs apart.
func TestARunThatWasParkedBeforeASlotStartedAgainIsNotTrusted(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data...) })
	r := newRig(t, true)
	r.put(video, fragment(theirs[:10]), fragment(theirs[50:]))
	r.put(video, fragment(ours[:10]), fragment(ours[20:50]), fragment(ours[10:20]), fragment(ours[50:]))
	r.expectShown(video, 960, 1019, 0)
}

// Each request has a connection of its own, and the store restarts before any one of them, or none.
func TestADeadEncodersLastChunkDoesNotEndItsReplacementsCopy(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data...) })
	for name, c := range map[string]struct {
		runs          [][]cmaf.Sample
		chunk, copies int
	}{
		"it comes early":             {[][]cmaf.Sample{theirs[:50], ours[:10], theirs[50:], ours[10:50], ours[50:]}, 50, 0},
		"it comes in its turn":       {[][]cmaf.Sample{theirs[:50], ours[:10], ours[10:50], theirs[50:], ours[50:]}, 50, 0},
		"it is in two fragments":     {[][]cmaf.Sample{theirs[:50], ours[:10], ours[10:50], theirs[50:], ours[50:]}, 5, 0},
		"it comes last":              {[][]cmaf.Sample{theirs[:50], ours[:10], ours[10:50], ours[50:], theirs[50:]}, 50, 0},
		"it died before others":      {[][]cmaf.Sample{theirs[:20], ours[:10], ours[10:20], ours[20:50], ours[50:]}, 50, 0},
		"each request proves itself": {[][]cmaf.Sample{theirs[:20], ours[:10], ours[5:25], ours[22:50], ours[45:]}, 50, 1},
	} {
		for restartAt := range c.runs {
			r := newRig(t, true)
			for i, run := range c.runs {
				if i == restartAt {
					r.restart()
				}
				r.from.Connection = strconv.Itoa(i)
				r.put(video, fragments(run, c.chunk))
			}
			mixed := slices.ContainsFunc(r.saved, func(s saved) bool { return bytes.Contains(s.segment, []byte("Fframe")) })
			if mixed || len(r.saved) != c.copies {
				t.Errorf("%s, with the store started before request %d: %d copies, mixed: %v", name, restartAt, len(r.saved), mixed)
			}
		}
	}
}

// No late chunk comes, and the replacement goes on to its next slot.
func TestAReplacementWithAConnectionForEachRequestCompletesItsSlot(t *testing.T) {
	ours := pictures(960, 1019)
	theirs := changed(ours, func(_ int, s *cmaf.Sample) { s.Data = append([]byte("F"), s.Data...) })
	r := newRig(t, true)
	for i, run := range [][]cmaf.Sample{theirs[:50], ours[:50], ours[50:], pictures(1019, 1029)} {
		r.from.Connection = strconv.Itoa(i)
		r.as([]string{"dead", "replacement"}[min(i, 1)], video).put(video, fragments(run, 50))
	}
	r.expectShown(video, 960, 1019, 0)
}

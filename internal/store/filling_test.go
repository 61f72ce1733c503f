package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// sendFrom uploads a copy that was made from an input, and returns its digest.
func (h *host) sendFrom(input anchor.Input, ref Ref) outcome.Digest {
	return h.sendWith(outcome.Evidence{Measured: true, Input: uint8(input), Fingerprint: 1 + uint64(input), Size: 1000}, ref)
}

func (h *host) sendWith(e outcome.Evidence, ref Ref) outcome.Digest {
	v := outcome.Of(append([]byte(h.name), e.Input, byte(ref.Track)))
	_, err := h.Begin(ref, h.now)
	h.check(err)
	v.Provenance = e.Provenance()
	h.NoteEvidence(ref, e, h.now)
	h.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 3, Offset: uint32(ref.Track)}}, initSegment, h.now))
	return v.Digest
}

// withTwoTracks returns a trio at the end of slot n, of which no site has a copy yet.
func withTwoTracks(t *testing.T, n int64) *trio {
	r := afterOneSlot(t)
	r.addTrack(103, r.hosts...)
	for before := int64(101); before < n; before++ {
		r.feed(r.ch.Start(before + 1).Sub(r.now.Wall))
		r.send(before, r.hosts, 0)
		if before >= 103 {
			r.send(before, r.hosts, 1)
		}
	}
	r.feed(r.ch.Start(n + 1).Sub(r.now.Wall))
	return r
}

// publishedInputs has the first site make some of a slot's two tracks from the primary, while the others fill both from the backup.
func publishedInputs(t *testing.T, ofPrimary ...int) (inputs [2]string) {
	const n = 105
	r := withTwoTracks(t, n)
	madeFrom := map[outcome.Digest]string{}
	for track := range inputs {
		ref := Ref{Channel: r.ch, Track: track, Slot: n}
		if slices.Contains(ofPrimary, track) {
			madeFrom[r.hosts[0].sendFrom(anchor.Primary, ref)] = "primary"
		} else {
			r.hosts[0].Short(ref, r.now)
		}
	}
	for _, h := range r.hosts[1:] {
		for track := range inputs {
			madeFrom[h.sendFrom(anchor.Backup, Ref{Channel: r.ch, Track: track, Slot: n})] = "backup"
		}
	}
	r.feed(6 * time.Second)
	for track, report := range r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks {
		if report.State == "open" {
			t.Fatalf("track %d is still open", track)
		}
		inputs[track] = madeFrom[report.Digest] // empty for a gap
	}
	return inputs
}

func TestTheInactiveInputFillsOnlyASlotThatTheActiveOneLacks(t *testing.T) {
	whole, lost := publishedInputs(t, 0, 1), publishedInputs(t)
	if whole != [2]string{"primary", "primary"} || lost != [2]string{"backup", "backup"} {
		t.Errorf("with the primary the tracks are from %q, and without it from %q", whole, lost)
	}
}

func TestASlotsTracksAreFromOneInput(t *testing.T) {
	for track := range 2 {
		got := publishedInputs(t, track)
		if got != [2]string{"backup", "backup"} {
			t.Errorf("with only track %d of the primary, and all of the backup, the tracks are from %q", track, got)
		}
	}
}

func TestOnceOneTrackIsFilledTheOthersAreToo(t *testing.T) {
	const n = 105
	r := withTwoTracks(t, n)
	first, second := Ref{Channel: r.ch, Track: 0, Slot: n}, Ref{Channel: r.ch, Track: 1, Slot: n}
	r.hosts[0].Short(second, r.now)
	for _, h := range r.hosts[1:] {
		h.sendFrom(anchor.Backup, second)
	}
	r.feed(time.Second)
	r.hosts[0].sendFrom(anchor.Primary, first)
	for _, h := range r.hosts[1:] {
		h.sendFrom(anchor.Backup, first)
	}
	r.feed(time.Second)
	for track, report := range r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks {
		if report.State != "media" || report.Chosen {
			t.Errorf("track %d is %s; it is the primary's: %v", track, report.State, report.Chosen)
		}
	}
}

// fillAtTheOthers has the last two sites make slot n from the backup, and demands that it is published whole.
func (r *trio) fillAtTheOthers(tb testing.TB, n int64) {
	tb.Helper()
	for _, h := range r.hosts[1:] {
		for track := range 2 {
			h.sendFrom(anchor.Backup, Ref{Channel: r.ch, Track: track, Slot: n})
		}
	}
	r.feed(r.ch.Start(n + 4).Sub(r.now.Wall))
	for track, report := range r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks {
		if report.State != "media" {
			tb.Errorf("track %d of slot %d is %s, though two sites had every track", track, n, report.State)
		}
	}
}

// withBackup is withTwoTracks for stores that have seen a second input.
func withBackup(t *testing.T, n int64) *trio {
	r := withTwoTracks(t, n-1)
	for _, h := range r.hosts {
		for track := range 2 {
			h.sendFrom(anchor.Backup, Ref{Channel: r.ch, Track: track, Slot: n - 1})
		}
	}
	r.feed(r.ch.Start(n + 1).Sub(r.now.Wall))
	return r
}

func TestOneTrackOfThePrimaryWaitsForAWholeSlotThatComesInTime(t *testing.T) {
	const n = 106
	r := withBackup(t, n)
	r.hosts[0].sendFrom(anchor.Primary, Ref{Channel: r.ch, Slot: n})
	r.feed(r.ch.Duration())
	r.fillAtTheOthers(t, n)
}

func TestASiteThatIsCutOffBetweenTwoTracksCostsNeither(t *testing.T) {
	const n = 106
	r := withBackup(t, n)
	a, b, c := r.hosts[0], r.hosts[1].name, r.hosts[2].name
	for _, h := range r.hosts[1:] {
		h.Short(Ref{Channel: r.ch, Slot: n}, r.now)
	}
	a.NoteEvidence(Ref{Channel: r.ch, Track: 1, Slot: n}, outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000}, r.now)
	a.sendFrom(anchor.Primary, Ref{Channel: r.ch, Slot: n})
	r.feed(r.ch.Duration() * 3 / 4)
	r.cutLinks([2]string{a.name, b}, [2]string{a.name, c})
	r.fillAtTheOthers(t, n)
}

// The first site has stated both tracks of the primary, and its disk never takes the second.
func TestATrackThatIsStatedAndNeverSavedDoesNotCount(t *testing.T) {
	const n = 106
	r := withBackup(t, n)
	r.hosts[0].NoteEvidence(Ref{Channel: r.ch, Track: 1, Slot: n}, outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000}, r.now)
	r.hosts[0].sendFrom(anchor.Primary, Ref{Channel: r.ch, Slot: n})
	r.fillAtTheOthers(t, n)
}

// The first site's encoder restarts between two tracks, and makes the second from the other input.
func TestOneSitesTracksOfTwoInputsDoNotSplitASlot(t *testing.T) {
	const n = 106
	r := withBackup(t, n)
	r.hosts[0].sendFrom(anchor.Backup, Ref{Channel: r.ch, Slot: n})
	r.hosts[0].sendFrom(anchor.Primary, Ref{Channel: r.ch, Track: 1, Slot: n})
	r.fillAtTheOthers(t, n)
}

package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// The first site has missed a correction of drift, and has only the track that the others lack.
// Its copy is out of step, and so is no copy: the slot is decided on time, with one track.
func TestATrackThatOneSiteHasUnderAnOlderAnchorIsNeverPublishedOutOfStep(t *testing.T) {
	const n = 105
	for _, correction := range []int64{0, 45000} {
		r := withTwoTracks(t, n)
		for site, h := range r.hosts {
			track := min(site, 1)
			e := outcome.Evidence{Measured: true, Anchor: outcome.AnchorID{Offset: correction * int64(track)}, Fingerprint: 1, Size: 1000}
			h.sendWith(e, Ref{Channel: r.ch, Track: track, Slot: n})
			h.Short(Ref{Channel: r.ch, Track: 1 - track, Slot: n}, r.now)
		}
		r.feed(6 * time.Second)
		states := map[string]int{}
		for _, report := range r.hosts[1].Slots(r.ch, n, n+1)[0].Tracks {
			states[report.State]++
		}
		switch {
		case correction == 0 && states["media"] == 2:
		case correction != 0 && states["media"] == 1 && states["open"] == 0:
		default:
			t.Errorf("with anchors %d ticks apart, the tracks are %v", correction, states)
		}
	}
}

func TestASlotKeepsItsEvidenceForAsLongAsItIsUndecided(t *testing.T) {
	const n = 105
	r := withTwoTracks(t, n)
	r.hosts = r.hosts[:1]
	h := r.hosts[0]
	for track := range 2 {
		h.NoteEvidence(Ref{Channel: r.ch, Track: track, Slot: n}, outcome.Evidence{Measured: true, Size: 1000}, r.now)
	}
	r.feed(h.news().Cluster.Retention + 10*time.Second)
	if got := h.news().comparison.Accounts(n); len(got) != 2 {
		t.Errorf("its evidence is %+v", got)
	}
}

// A store may have the copies of a feed and none of their evidence, as after it has fetched them and restarted.
func TestWithNoEvidenceAFeedsOtherTracksStillWaitForTheLead(t *testing.T) {
	const n = 105
	r := withTwoTracks(t, n)
	ref := Ref{Channel: r.ch, Track: 1 - int(r.hosts[0].news().Lead().Index), Slot: n}
	v := outcome.Of([]byte("sound"))
	v.Provenance = outcome.Evidence{Measured: true, Input: uint8(anchor.Backup)}.Provenance()
	for _, h := range r.hosts[:2] {
		_, err := h.Begin(ref, h.now)
		h.check(err)
		h.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 3}}, initSegment, h.now))
	}
	r.feed(time.Second)
	if got := r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[ref.Track].State; got != "open" {
		t.Errorf("the track is %s before the lead", got)
	}
}

// The site with the worse copy may not be waiting for the third, and gives the winner only a segment.
func TestTheBetterOfTwoCopiesIsOfferedWhileTheThirdSiteIsAwaited(t *testing.T) {
	const n = 105
	r := withTwoTracks(t, n)
	for track := range 2 {
		ref := Ref{Channel: r.ch, Track: track, Slot: n}
		r.hosts[1].sendWith(outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000, Black: 2000}, ref)
		r.hosts[2].sendFrom(anchor.Backup, ref)
	}
	r.feed(time.Second / 2)
	if sp := r.hosts[1].news().Lead().Open().At(n); sp == nil || !sp.Val.Comparing() || !sp.Val.Mine().Offered() {
		t.Errorf("the slot is %s", r.stateOf(n))
	}
}

// The first site has had no input, and its status does not say yet that this is back. It has the whole copy.
func TestASiteThatHasStatedOneTrackIsAwaitedForTheOthers(t *testing.T) {
	const n = 105
	r := withTwoTracks(t, n)
	for before := int64(n); before < n+6; before++ {
		for track := range 2 {
			for _, h := range r.hosts[1:] {
				h.sendFrom(anchor.Primary, Ref{Channel: r.ch, Track: track, Slot: before})
			}
		}
		r.feed(2 * time.Second)
	}
	ref := Ref{Channel: r.ch, Slot: n + 6}
	whole := outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000}
	r.hosts[0].NoteEvidence(Ref{Channel: r.ch, Track: 1, Slot: ref.Slot}, whole, r.now)
	r.run(TickEvery)
	for track := range 2 {
		r.hosts[1].sendWith(outcome.Evidence{Measured: true, Fingerprint: 2, Size: 997}, Ref{Channel: r.ch, Track: track, Slot: ref.Slot})
		r.hosts[2].sendFrom(anchor.Backup, Ref{Channel: r.ch, Track: track, Slot: ref.Slot})
	}
	r.feed(time.Second / 2)
	if sp := r.hosts[2].news().tracks[0].Open().At(ref.Slot); sp == nil || sp.Val.Mine().Offered() || !sp.Val.Comparing() {
		t.Errorf("the slot is %s", r.stateOf(ref.Slot))
	}
}

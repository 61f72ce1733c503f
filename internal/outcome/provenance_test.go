package outcome

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func provenanceOf(input uint8, anchor AnchorID) Provenance {
	return Evidence{Measured: true, Input: input, Anchor: anchor}.Provenance()
}

func TestProvenanceIsTheInputAndTheOffset(t *testing.T) {
	first := provenanceOf(0, AnchorID{Series: 1})
	if first.IsZero() || first != provenanceOf(0, AnchorID{Series: 2, From: 9}) {
		t.Error("two anchors with one offset differ")
	}
	for _, other := range []Provenance{provenanceOf(1, AnchorID{}), provenanceOf(0, AnchorID{Offset: 1}), provenanceOf(0, AnchorID{Offset: 1 << 32})} {
		if first.GoesWith(other) {
			t.Errorf("%x goes with %x", first, other)
		}
	}
	if !(Evidence{Scored: true}).Provenance().IsZero() {
		t.Error("an outside encoder's copy has a provenance")
	}
}

func TestEveryStorePublishesTheSameTracksOfOneProvenance(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	all := []Provenance{{}, provenanceOf(0, AnchorID{}), provenanceOf(0, AnchorID{Offset: 7}), provenanceOf(1, AnchorID{})}
	for range 2000 {
		decided := Row{To: 1, Tracks: make([]Choice, 1+dice.IntN(5))}
		for i := range decided.Tracks {
			if dice.IntN(5) > 0 {
				decided.Tracks[i] = Choice{Value: Value{Size: 1, Init: Digest{2, byte(i)}, Provenance: all[dice.IntN(len(all))]}, Marks: Paused}
			}
		}
		recovered := Row{To: 1, Tracks: slices.Clone(decided.Tracks)}
		published := decided.Published(false)
		kept := published.Provenance()
		for i, c := range published.Tracks {
			was := decided.Tracks[i]
			isRight := c == was
			if !was.Provenance.GoesWith(kept) {
				isRight = c.IsLost() && c.SameOutcome(was.Value) && c.Marks == 0 && c.Names.GapInit() == was.Init
				isRight = isRight && decided.countMedia(was.Provenance) <= decided.countMedia(kept)
			}
			if !isRight || was != recovered.Tracks[i] {
				t.Fatalf("%+v is published as %+v", decided, published)
			}
			if dice.IntN(2) == 0 {
				recovered.Tracks[i] = c
			}
		}
		again := recovered.Published(false)
		if !slices.Equal(again.Tracks, published.Tracks) {
			t.Fatalf("%+v is published as %+v after a recovery", published, again)
		}
	}
}

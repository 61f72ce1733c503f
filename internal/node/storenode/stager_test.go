package storenode

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/store/medialog"
)

func TestAStagerDigestsEachByteOnceWheneverItLeavesMemory(t *testing.T) {
	log := must(medialog.Open(medialog.Options{Data: t.TempDir(), Log: slog.New(slog.DiscardHandler)}))
	defer log.Close()
	for seed := range byte(50) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		segment := make([]byte, 1+random.IntN(10*minPiece))
		must(source.Read(segment))
		s := stager{Copy: must(log.Begin(medialog.Ingest)), pieceSize: minPiece, digester: new(outcome.Digester)}
		for part := range slices.Chunk(segment, 1+random.IntN(2*minPiece)) {
			s.inMemory = random.IntN(2) == 0
			must(s.Write(part))
			must(0, s.pause())
			if random.IntN(4) == 0 {
				s.feedDigester() // as before an append that fails
			}
		}
		s.feedDigester()
		if s.digester.End() != outcome.DigestOf(segment) {
			t.Errorf("seed %d gives another digest", seed)
		}
		s.close()
	}
}

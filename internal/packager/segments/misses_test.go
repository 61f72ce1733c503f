package segments_test

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
)

// sitedSources puts each of a rig's stores at a site of its own, the nearest first.
type sitedSources struct {
	*rig
	silent outcome.SiteSet
}

func (s *sitedSources) Holders(ref segments.Ref, chosen outcome.Choice) []segments.Holder {
	holders := s.rig.Holders(ref, chosen)
	for i := range holders {
		holders[i].Site, holders[i].Unheard = outcome.Site(i), s.silent.Has(outcome.Site(i))
	}
	return holders
}

func TestAStoreThatLacksWhatItDidNotVoteForIsAskedAfterTheVoters(t *testing.T) {
	near, far := &store{status: http.StatusNotFound}, good(5*ms)
	simulate(t, []*store{near, far}, func(r *rig) {
		sources := &sitedSources{rig: r}
		cache, next := segments.NewCache(r.Context(), sources, r, cacheBytes), timeline.Slot(0)
		record := func(when string, voters outcome.SiteSet, wantNear int64) {
			next++
			run := []segments.Decided{{Ref: r.ref(next), Choice: outcome.Choice{Value: choice.Value, Holders: voters}}}
			_, err := cache.Record(r.Context(), run, nil)
			asked := near.reads.Swap(0)
			if err != nil || asked != wantNear {
				r.Errorf("%s, the nearest was asked %d times, not %d: %v", when, asked, wantNear, err)
			}
		}
		record("at first", 0b110, 1)
		record("after its 404", 0b110, 0)
		record("for what it voted for", 0b011, 1)
		sources.silent = 0b110
		record("with the voters out of reach", 0b110, 1)
		sources.silent = 0
		time.Sleep(time.Hour)
		record("when the encoders may have changed", 0b110, 1)
	})
}

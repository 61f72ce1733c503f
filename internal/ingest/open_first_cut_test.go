package ingest

import (
	"slices"
	"testing"

	"lockstep/test/openbug"
)

func TestACutAtTheFirstBoundaryCostsNoMoreIfItEndsItsRequest(t *testing.T) {
	marked := openbug.Expect(t, "first-scene-cut-ends-a-request", "are lost")
	withinARequest := lostAtAFirstCut(t, 60)
	if lost := lostAtAFirstCut(t, 58); !slices.Equal(lost, withinARequest) {
		marked.Errorf("%d frames are lost, and %d if the cut is within a request", len(lost), len(withinARequest))
	}
}

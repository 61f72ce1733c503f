package segments_test

import (
	"testing"

	"lockstep/internal/packager/segments"
	"lockstep/test/openbug"
)

// When a backlog has crossed, every start= playlist lists all of it at once, and viewers who waited ask for it.
func TestABurstOfRewindsAfterAPauseIsServed(t *testing.T) {
	simulate(t, []*store{good(100 * ms)}, func(r *rig) {
		ends := make(chan error, 400)
		for n := range int64(cap(ends)) {
			r.Rewind(r.ref(n), func(_ *segments.Segment, err error) { ends <- err })
		}
		var failures []error
		for range cap(ends) {
			if err := <-ends; err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			openbug.Expect(r.T, "rewinds-refused-after-a-pause", "too many requests are waiting").Errorf("%d listed segments were refused: %v", len(failures), failures[0])
		}
	})
}

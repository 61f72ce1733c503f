//go:build system

package inputs

import (
	"slices"
	"testing"
)

func TestTheBestCopyGoesOnAir(t *testing.T) {
	t.Parallel()
	Tell(t, slices.Concat(EvidenceStories, []Story{BlackProgramme})...)
}

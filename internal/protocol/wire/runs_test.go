package wire

import (
	"slices"
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

func FuzzParseRun(f *testing.F) {
	digest := outcome.Of([]byte("media")).Digest.String()
	f.Add("news/0.5." + digest + ",sport/1.6." + digest)
	f.Add("2.5." + digest)
	f.Add("news/0.-5." + digest + ",")
	f.Fuzz(func(t *testing.T, text string) {
		run, err := ParseRun(text)
		if err != nil {
			return
		}
		if len(run) != strings.Count(text, ",")+1 || len(run) > MaxRun || slices.ContainsFunc(run, func(c RunCopy) bool { return c.Track < 0 || c.Slot < 0 }) {
			t.Fatalf("it names %v", run)
		}
		if again, err := ParseRun(strings.TrimPrefix(RunPath(run), "/runs?copies=")); err != nil || !slices.Equal(again, run) {
			t.Fatalf("%v came back as %v, %v", run, again, err)
		}
	})
}

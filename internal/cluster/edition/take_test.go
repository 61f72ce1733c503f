package edition

import (
	"fmt"
	"testing"
)

// A store that was away is given an undo, and first hears a peer that still follows the file before the change.
// That has the undo's plan, but is an earlier word. Several texts are tried, since their digests break ties.
func TestAnUndoOutlastsAnEarlierFileWithItsPlan(t *testing.T) {
	for missed, plan := range map[string]string{"a change of plan": text(80), "an edit": text(60)} {
		for i := range 8 {
			t.Run(fmt.Sprint(missed, " ", i), func(t *testing.T) {
				n := start(t)
				earlier, undo := fmt.Sprintf("# earlier %d\n%s", i, plan), fmt.Sprintf("# undone %d\n%s", i, plan)
				n.give("# first\n"+plan, "b1", "c1")
				n.settle("b1", "c1", "p")
				n.give(earlier, "b1", "c1")
				n.settle("b1", "c1", "p")
				n.give(text(90), "b1", "c1")
				n.of["c1"].Hear(n.reports(names))
				n.give("# edited\n"+text(90), "b1", "c1")
				n.give(undo, "a1", "c1")
				n.settle("a1", "b1")
				n.settle(names...)
				n.expect(undo, names...)
			})
		}
	}
}

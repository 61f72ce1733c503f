package edition

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/test/openbug"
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

func TestAFileThatWasCutShortCanBePutRight(t *testing.T) {
	const ended = "- {name: %s, ladder: l, external: true, start: 2029-01-01T00:00:00Z, end: 2029-01-02T00:00:00Z}\n"
	half, more := text(60), text(60)+fmt.Sprintf(ended, "first")
	whole := more + fmt.Sprintf(ended, "second")
	n := startOn(t, whole)
	for _, file := range []string{half, "# an edit\n" + half, more} {
		n.give(file, "a1", "b1")
		n.settle(names...)
	}
	n.give(whole, "b1", "c1") // c1 has only fetched the others
	n.settle(names...)
	n.expect(whole, names...)
}

// The stores start again with no history, and the packager has its own.
func TestFilesReachEveryNodeAfterTheStoresAreRebuilt(t *testing.T) {
	for name, c := range map[string]struct{ rebuiltOn, next string }{
		"the next change":         {text(93), text(120)},
		"an edit":                 {text(93), "# edited\n" + text(93)},
		"an edit of another file": {text(70), "# edited\n" + text(70)},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			for minutes := range 4 {
				n.give(text(90+minutes), names...)
				n.settle(names...)
			}
			for _, store := range names[:3] {
				n.of[store] = &State{InUse: n.read(c.rebuiltOn, 0), IsStore: true, Seen: n.of["p"].agreed()}
			}
			n.settle(names...)
			n.give(c.next, "a1", "b1")
			n.settle(names...)
			n.expect(c.next, names...)
		})
	}
}

// c1 has a higher number for an edit than a1 and b1, which are given a change before they hear of that.
func TestAPendingFileComesIntoForceThoughTheOneInUseIsRenumbered(t *testing.T) {
	n, edit := start(t), "# edited\n"+text(60)
	for _, earlier := range []string{"# one\n", "# two\n", "# three\n"} {
		n.give(earlier+text(60), "c1")
	}
	n.give(edit, "a1", "b1", "c1")
	n.give(text(90), "a1", "b1")
	n.settle("a1", "c1")
	n.settle("b1", "c1")
	n.settle(names...)
	n.expect(text(90), names...)
}

func TestAHostKeepsItsVersionOfAFileThatReachesTheThirdStoreLate(t *testing.T) {
	n := start(t)
	own := strings.Replace(text(90), "data: b}", "data: disk}", 1)
	n.give(own, "b1")
	n.give(text(90), "a1")
	n.settle(names...)
	n.expect(own, "b1")
	n.of["c1"].Seen = n.of["a1"].InUse.Number
	n.give(text(90), "c1")
	if n.settle(names...); textOf(n.of["b1"].InUse) != own {
		openbug.Expect(t, "late-copy-drops-hosts-own-file", "the other hosts' file").Errorf("b1 takes the other hosts' file")
	}
}

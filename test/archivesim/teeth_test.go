package archivesim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

var teeth = flag.Bool("teeth", false, "build the product with each bug in turn, and demand that the judge finds it")

// bugs are mistakes that a maintainer might make: each is a file of internal/ with one passage replaced.
var bugs = []struct{ name, file, right, wrong string }{
	{"a notice is half a day", "control/catalog/rules.go", "now.Add(Notice)", "now.Add(Notice / 2)"},
	{"a dropped hold gets no notice", "control/catalog/terms.go", "h.Lapses == Wait{} || p.runs(h.Lapses)", "h.Lapses == Wait{}"},
	{"a channel's first retention gets no notice", "control/catalog/terms.go", " || own.EarlierInherited && p.runs(own.Wait)", ""},
	{"a second change ends the first's notice", "control/catalog/rules.go", "max(was.keeps(), atLeast)", "max(r.Retention.Planned, atLeast)"},
	{"confirming one channel confirms all", "control/catalog/rules.go", "	if channel == \"\" {\n		r :=", "	if true {\n		r :="},
	{"a hold keeps only its first slot", "control/catalog/plan.go", "Range(StartOf(ch, first-first%span), until)", "Range(At(h.From), min(until, StartOf(ch, first+1)))"},
	{"the mark follows the leader's clock", "control/catalog/tally.go", "Mark: min(At(at.Add(-t.Assumed)), newest)", "Mark: At(at)"},
	{"notices count from the leader's clock", "control/catalog/command.go", "max(At(at), s.Latest, s.Mark)", "At(at)"},
	{"a longer retention owes what had expired", "control/catalog/rules.go", "	after.Excused = is.excusing(was.excused()).Excused\n", ""},
	{"a late hold owes what had expired", "control/catalog/rules.go", "		after = after.with(region, is.excusing(was.excused()))\n", ""},
	{"an added region owes the whole past", "control/catalog/rules.go", "r.Start, r.Widened, r.Behind = now,", "r.Start, r.Widened, r.Behind = 0,"},
	{"a region that has caught up owes no more", "control/catalog/progress.go", "	s.takeOn(c.Region, sources, c.Serial)\n", ""},
	{"a region that has left owes nothing at once", "control/catalog/terms.go", "		if s.isGone(r) {", "		if r.hasLeft() {"},
	{"a rename forgets the retention", "control/catalog/progress.go", "s.keepAtLeast(c.Region, old.ordinary(s.Mark).keeps(), wait)", "s.keepAtLeast(c.Region, 0, wait)"},
	{"one packager's word catches a region up", "control/catalog/tally.go", "min(all.CaughtUp, word.CaughtUp)", "max(all.CaughtUp, word.CaughtUp)"},
	{"a span expires when one region lets it go", "control/catalog/terms.go", "return d.Owed.Overlaps(from, until) }", "return t.Duties[0].Owed.Overlaps(from, until) }"},
	{"suspension stops no deleting", "control/catalog/terms.go", "!s.Suspended && ", ""},
	{"an unclaimed archive is expired", "archive/reconcile/compare.go", "if claimed && duty.MayDelete", "if claimed || duty.MayDelete"},
	{"whatever is not owed is deleted", "archive/reconcile/compare.go", "s.Present.Minus(wanted)", "s.Present.Minus(owed)"},
	{"half-deleted spans are left", "archive/reconcile/compare.go", "s.Present.Minus(wanted)", "s.Whole.Minus(wanted)"},
	{"a report passes over holes", "archive/reconcile/compare.go", "s.Checked.Intersect(stored)", "due.Intersect(stored)"},
	{"whatever is wanted and nowhere is lost", "archive/reconcile/compare.go", "s.Nowhere.Intersect(owed)", "s.Nowhere.Intersect(wanted)"},
	{"a region has caught up before it has copied", "archive/reconcile/compare.go", "plan.CaughtUp = due", "plan.CaughtUp = true || due"},
	{"one archive is enough", "protocol/holdings/freeable.go", ".Union(asked.twice.Minus(held.twice))", ""},
	{"a short retention counts as a long one", "protocol/holdings/freeable.go", " || duties[i+1].Keeps < duty.Keeps", ""},
	{"a shared archive counts twice", "protocol/holdings/freeable.go", "r.Region < region }", "false }"},
	{"a report outlasts a longer retention", "protocol/holdings/freeable.go", "then.Widened != duty.Widened", "false"},
	{"a store goes by the oldest terms", "protocol/holdings/freeable.go", "newest.Serial)) >= 0", "newest.Serial)) < 0 || newest.Duties == nil"},
	{"a worker deletes by an old copy of the catalog", "archive/worker/worker.go", "	if t.syncErr != nil {\n		return nil", "	if false {\n		return nil"},
	{"a worker trusts what it saw before a longer retention", "archive/worker/worker.go", "duty.Widened != t.widened", "false"},
	{"a backup's bytes are not erased again", "archive/worker/worker.go", "l.Erased = l.Erased.Minus(covered)", ""},
	{"a loss is reported by an old copy of the catalog", "archive/worker/worker.go", "		t.sync(ctx)\n		mayHaveExpired = t.syncErr != nil", "		mayHaveExpired = false"},
	{"what is regained is not owed", "control/catalog/tally.go", "word.Regained != nil &&", "false &&"},
	{"a region regains while it may be deleting", "control/catalog/progress.go", "c.CaughtUp >= before.region.Behind", "true"},
	{"a regained span is called lost by an old search", "archive/worker/worker.go", "owed.Minus(t.owed)", "owed.Minus(owed)"},
	{"a hole is never tried again", "archive/worker/worker.go", "t.tried.Minus(covered), true", "t.tried, true"},
}

// TestEveryBugIsFound always checks that each bug still fits the code. With -teeth it builds each in.
func TestEveryBugIsFound(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			path, _ := filepath.Abs(filepath.Join("..", "..", "internal", b.file)) // the read fails if this does
			code, err := os.ReadFile(path)
			if n := strings.Count(string(code), b.right); err != nil || n != 1 {
				t.Fatalf("%s has %q %d times (%v); bring this bug up to date with the code", b.file, b.right, n, err)
			}
			if !*teeth {
				return
			}
			dir := t.TempDir()
			buggy, overlay := filepath.Join(dir, "buggy.go"), filepath.Join(dir, "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: buggy}}) // strings always marshal
			for name, content := range map[string]string{buggy: strings.Replace(string(code), b.right, b.wrong, 1), overlay: string(replace)} {
				if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			run := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "Seeds|Scenes", "-seeds", strconv.FormatUint(*seeds, 10))
			out, _ := run.CombinedOutput() // it is meant to fail
			found := regexp.MustCompile(`seed \d+: in span.*`).Find(out)
			if found == nil {
				t.Fatalf("no promise was seen to break:\n%.2000s", out)
			}
			t.Logf("%.160s", found)
		})
	}
}

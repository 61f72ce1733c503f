package sim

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

var teeth = flag.Bool("teeth", false, "build the product with each bug in turn, and demand that a seed finds it")

// bug is a mistake that a maintainer might make: one file of internal/ with one passage replaced.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	// The three shortcuts that the design warns of.
	{"an offer counts as a vote", "agreement/slot.go",
		"	return outcome.Choice{}, false\n",
		"	v, ok := s.matchingOffers()\n	return outcome.Choice{Value: v.Value, Paused: v.Paused, Holders: s.holders(v.Value)}, ok\n"},
	{"a wiped site votes on old slots", "store/claims.go",
		"ch.grant(seat.from, end, min(seat.clear, end))", "ch.grant(seat.from, end, seat.from)"},
	{"a gap is proposed without a prepare", "agreement/contest.go",
		"	if v, ok := c.plan(sc, true); ok {",
		"	if c.Leading() && c.gapAgreed(sc) && !c.Mine().Voted {\n		c.voteIfAble(sc, c.Mine().Promised, outcome.Decree{})\n	} else if v, ok := c.plan(sc, true); ok {"},

	{"a leader ignores its peer's earlier vote", "agreement/slot.go",
		"latest := s.Mine().Merge(s.Records[peer])", "latest := s.Mine()"},
	{"a promise does not close lower ballots", "agreement/slot.go",
		"b >= mine.Promised && (!mine.Voted", "(!mine.Voted"},
	{"a site votes without the bytes", "agreement/contest.go",
		"!sc.Leased && (v.IsGap() || sc.holds(v.Value))", "!sc.Leased"},
	{"two short copies make a gap", "agreement/gap.go",
		"c.PeersEmpty() || mine.Stage", "c.empty(a) || c.empty(b) || mine.Stage"},
	{"a site that cannot deliver is waited for", "agreement/fetch.go",
		"return d.wasted >= sc.patience() &&", "return d.wasted >= time.Hour &&"},
	{"a lease does not hold back a vote", "store/vote.go",
		"scene.Leased = ch.leased(last)", "scene.Leased = false"},
	{"messages leave before the sync", "store/commit.go",
		"	s.env.Write(w)\n", "	s.env.Write(w)\n	s.finish(&batch{})\n"},
	{"promises and votes are not logged", "store/vote.go",
		"if changed && mine.Binding() {", "if changed && mine.Offer != before.Offer {"},
	{"the votes log is not synced", "store/statelog/log.go",
		"	return l.votes.Sync()\n", "	return nil\n"},
	{"a restarted store does not wait out its leases", "store/store.go",
		"s.vouched && s.since(s.startedAt) >= startDelay", "s.vouched"},
	{"witnesses are not heard", "store/peers.go",
		"if !s.history.Contains(h.Yours) {", "if h.Yours.Incarnation > s.history.Now.Incarnation {"},
	{"an answer leaves out undecided votes", "store/vote.go",
		"	if mine.Voted {\n		t.clear", "	if mine.Voted && false {\n		t.clear"},
	{"a request waits for votes beyond an undecided slot", "store/freshness.go",
		"a.Holes |= 1 << i", "a.Holes = 0"},
	{"one site's answer makes a view fresh", "packager/freshness.go",
		"times[outcome.Sites-2]", "times[outcome.Sites-1]"},
	{"a window may have holes", "packager/edge.go",
		"ch.rows.Hole(from, to); start < end {", "ch.rows.Hole(to-1, to); start < end {"},
	{"no slot is marked as paused", "agreement/pause.go",
		"Value: v, Paused: paused}", "Value: v}"},
	{"a site that is cut off makes the others mark their slots", "agreement/pause.go",
		"late && sc.Peers[peer].Live && c.Records", "(late || true) && c.Records"},
	{"a Period's start is found across a hole", "packager/channel.go",
		"case sp.To < known:", "case false:"},
	{"one archive is enough to free a segment", "store/floor.go",
		"const archivesNeeded = 2", "const archivesNeeded = 1"},
	{"a store votes below its floor", "store/vote.go",
		"from, to := max(m.From, ch.floor.Below), min", "from, to := m.From, min"},
	{"a restart forgets which files hold undecided copies", "store/load.go",
		"				files.countMedia(c.At, 1)\n", "				_ = c\n"},
	{"a lost copy is not fetched again", "store/repair.go",
		"t.ch.missed.With(t.ch.s.site) != 0", "t.ch.missed != 0"},
	{"a copy is listed under another init segment", "store/copies.go",
		"case !bytes.Equal(init, t.inits.decided):", "case bytes.Equal(init, nil):"},
	{"deadlines follow the host's clock", "store/deadline.go",
		"{ return ch.clock.Now(ch.s.now) }", "{ return ch.s.now.Wall.Sub(ch.cfg.Epoch) }"},
	{"boundaries leave out the track's phase", "timeline/grid.go",
		"phase:     unit / phase.Den * phase.Num,", "phase:     0,"},
	{"timestamps are unwrapped without crossing the wrap", "timeline/pts.go",
		"(p-PTS(base)+PTSWrap/2)&(PTSWrap-1) - PTSWrap/2", "p - PTS(base)&(PTSWrap-1)"},
}

// TestEveryBugIsFound always checks that each bug still fits the code. With -teeth it builds each in.
func TestEveryBugIsFound(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			path := must(filepath.Abs(filepath.Join("..", "..", "internal", b.file)))
			code := string(must(os.ReadFile(path)))
			if n := strings.Count(code, b.right); n != 1 {
				t.Fatalf("%s has %q %d times; bring this bug up to date with the code", b.file, b.right, n)
			}
			if !*teeth {
				return
			}
			dir := t.TempDir()
			write := func(name string, content []byte) string {
				if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
					t.Fatal(err)
				}
				return filepath.Join(dir, name)
			}
			buggy := write("buggy.go", []byte(strings.Replace(code, b.right, b.wrong, 1)))
			overlay := write("overlay.json", must(json.Marshal(map[string]any{"Replace": map[string]string{path: buggy}})))
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "TestSeeds", "-seeds", "50000", "-most", "1").CombinedOutput()
			found := regexp.MustCompile(`seed (\d+): .*`).FindStringSubmatch(string(out))
			if found == nil || strings.Contains(found[0], ": panic at") {
				t.Fatalf("no promise was seen to break:\n%.2000s", out)
			}
			if v := Run(must(strconv.ParseUint(found[1], 10, 64)), nil).Violation; v != nil {
				t.Fatalf("seed %s fails without the bug too: %v", found[1], v)
			}
			t.Logf("%.160s", found[0])
		})
	}
}

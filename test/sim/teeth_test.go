package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var teeth = flag.Bool("teeth", false, "build the product with each bug in turn, and demand that a seed finds it")

// bug is a mistake that a maintainer might make: one file of internal/ with one passage replaced.
type bug struct{ name, file, right, wrong string }

var bugs = []bug{
	// The three shortcuts that the design warns of.
	{"an offer counts as a vote", "protocol/paxos/slot.go",
		"	return outcome.Choice{}, false\n",
		"	v, ok := s.matchingOffers()\n	return outcome.Choice{Value: v.Value, Marks: v.Marks, Holders: s.holders(v.Value)}, ok\n"},
	{"a wiped site votes on old slots", "store/membership/memberships.go",
		"	case membership.Member:\n", "	case membership.Named:\n"},
	{"a gap is proposed without a prepare", "store/policy/contest.go",
		"	if v, ok := c.plan(sc, true); ok {",
		"	if c.Leading() && c.gapAgreed(sc) && !c.Mine().Voted {\n		c.voteIfAble(sc, c.Mine().Promised, outcome.Decree{})\n	} else if v, ok := c.plan(sc, true); ok {"},

	{"a store with no key proposes all the same", "store/vote.go",
		"if r.KeptBack() || lacksKeys {", "if r.KeptBack() {"},
	{"an offer's record prevails over a newer blackout", "store/policy/pause.go",
		" && !sc.Outdated.Has(outcome.Site(i))", ""},
	{"a store goes only by its own plan's blackouts", "store/blackouts/blackouts.go",
		"own.Edition >= ch.Blackouts.Edition && isNews {\n", "isNews {\n\t\town.Edition = max(own.Edition, ch.Blackouts.Edition)\n"},
	{"a run of gaps is not cut where a blackout starts", "store/track.go",
		"limit = min(limit, ch.blackouts.NextChange(n))", "_ = limit"},
	{"one voter's word begins a blackout", "protocol/presentation/blackout_tally.go",
		"range heard[of] {", "range append(heard[of], report) {"},

	{"a leader ignores its peer's earlier vote", "protocol/paxos/slot.go",
		"latest := s.Mine().Merge(s.Records[peer])", "latest := s.Mine()"},
	{"a promise does not close lower ballots", "protocol/paxos/slot.go",
		"b >= mine.Promised && (!mine.Voted", "(!mine.Voted"},
	{"tracks of different inputs are published together", "outcome/provenance.go",
		"kept := r.Provenance()", "kept := Provenance{}"},
	{"a site votes without the bytes", "store/policy/contest.go",
		"!sc.Leased && (v.IsGap() || sc.holds(v.Value) && c.keepsSlotWhole(sc, v.Value))", "!sc.Leased"},
	{"two short copies make a gap", "store/gaprule/rule.go",
		"case a == HasNoCopy && b == HasNoCopy:", "case a == HasNoCopy || b == HasNoCopy:"},
	{"a site that cannot deliver is waited for", "store/policy/fetch.go",
		"return usedUp &&", "return usedUp && false &&"},
	{"a lease does not hold back a vote", "store/scene.go",
		"t.Usable(sp), leasedFor > 0", "t.Usable(sp), false"},
	{"messages leave before the sync", "store/commit.go",
		"	s.env.Write(w)\n", "	s.env.Write(w)\n	s.finish(commit.Batch{})\n"},
	{"promises and votes are not logged", "store/vote.go",
		"if mine != *before && mine.Binding() ||", "if mine.Offer != before.Offer ||"},
	{"the votes log is not synced", "store/statelog/log.go",
		"	return l.votes.Sync()\n", "	return nil\n"},
	{"a restarted store does not wait out its leases", "store/lease/lease.go",
		"until := ch.Clock.StartedAt + ch.longestLease()", "until := ch.Clock.StartedAt"},
	{"witnesses are not heard", "store/peers.go",
		"if !s.history.Contains(h.Yours) &&", "if h.Yours.Incarnation > s.history.Now.Incarnation &&"},
	{"an answer leaves out undecided votes", "store/vote.go",
		"	if mine.Voted {\n		t.NoteVoted", "	if mine.Voted && false {\n		t.NoteVoted"},
	{"a request waits for votes beyond an undecided slot", "store/lease/answer.go",
		"a.Holes |= 1 << i", "a.Holes = 0"},
	{"one site's answer makes a view fresh", "packager/freshness.go",
		"pair := min(shown(a.testimony), shown(b.testimony))", "pair := max(shown(a.testimony), shown(b.testimony))"},
	{"a guest relies on a home's word before it has the home's edge", "packager/proxy.go",
		"if m.Edge > ch.view.Edge {", "if m.Edge > ch.view.Edge+1 {"},
	{"a home vouches for a view that is older than the question", "packager/host.go",
		"(g *proxy) {\n	v := &ch.view\n", "(g *proxy) {\n	v := new(ch.view)\n	v.FreshUntil = max(v.FreshUntil, ch.p.now.Mono)\n"},
	{"a guest never follows the stores", "packager/proxy.go",
		"p.since(v.lateAt) < bypassFor", "false"},
	{"a window may have holes", "packager/edge.go",
		"ch.rows.Hole(leadIn, to); start < end {", "ch.rows.Hole(to-1, to); start < end {"},
	{"no slot is marked as paused", "store/policy/pause.go",
		"Value: v, Marks: sc.mediaMarks() | outcome.Paused.If(paused)}", "Value: v, Marks: sc.mediaMarks()}"},
	{"a site that is cut off makes the others mark their slots", "store/policy/pause.go",
		"late && sc.Peers[peer].Live && theirs", "(late || true) && theirs"},
	{"a Period's start is found across a hole", "packager/period.go",
		"case sp.To < known,", "case false,"},
	{"one archive is enough to free a segment", "protocol/holdings/freeable.go",
		".Union(asked.twice.Minus(held.twice))", ""},
	{"a store votes below its floor", "store/parts.go",
		"from, to := max(m.From, ch.LowWatermark.Below), min", "from, to := m.From, min"},
	{"a restart forgets which files hold undecided copies", "store/slots/copies.go",
		"visit(Place{t, r.From}, c)", "_ = c"},
	{"a lost copy is not fetched again", "store/slots/ledger.go",
		"ch.missed(n).With(ch.Site) != 0", "ch.missed(n) != 0"},
	{"a copy is listed under another init segment", "store/uploads.go",
		"c.Init = t.formats.KeepInit(init)", "c.Init = t.formats.KeepInit(append([]byte{0}, init...))"},
	{"a copy is taken without its init segment", "store/fetch.go",
		"t != nil && t.transfer.LacksInit(&f) {", "t != nil && false {"},
	{"an old disk's init segment is trusted", "store/slots/inits.go",
		"	if !t.inits.fresh {\n", "	if false {\n"},
	{"what an encoder owes is not waited for", "store/supply/supply.go",
		"pending := !gone && ch.progressSource.owes(", "pending := false && ch.progressSource.owes("},
	{"an old slot does not wait for the third site", "store/gaprule/rule.go",
		"j.over(j.waited(peer), j.WaitForSite)", "j.over(j.waited(peer), j.PresumedDown)"},
	{"time wins over media that had left the window", "store/slots/time.go",
		"WindowFrom() timeline.Slot {\n", "WindowFrom() timeline.Slot {\n	if ch.Active() {\n		return ch.LiveFrom()\n	}\n"},
	{"a store that has heard every witness still waits for more", "store/health/self.go",
		"(s.HeardAll || s.clock", "(s.clock"},
	{"a lease has no margin for clocks that slew", "packager/freshness.go",
		"lease - lease/5 - 5*time.Millisecond", "lease - 5*time.Millisecond"},
	{"a store never tells its encoder that it is overworked", "store/store.go",
		"	return s.clock.Overworked()\n", "	return false\n"},
	{"a skipped slot is an edge", "packager/edge.go",
		"skipped || tried {", "skipped && false || tried {"},
	{"a window starts short past an unskipped slot", "store/catchup/window.go",
		"If(!t.LacksOutcome(from, sp.From) && !slices.ContainsFunc(t.Ledger().Within(from, sp.From), mayBeEdge))", "If(!t.LacksOutcome(from, sp.From))"},
	{"fetches have no limits", "store/transfer/flow.go",
		"	case l == policy.LiveFetch:\n		return flow", "	case from != nil:\n		return true\n	case l == policy.LiveFetch:\n		return flow"},
	{"two regions that share an archive count twice", "protocol/holdings/freeable.go",
		"r.Region < region }", "false }"},
	{"a wiped archive's reports stand", "store/retention/reports.go",
		"voided = ch.all.meet(from.Region, m.Archive)", "if id := ch.all.ids[from.Region]; id != 0 && id != m.Archive {\nreturn 0\n}\nvoided = ch.all.meet(from.Region, m.Archive)"},
	{"a store that is giving a copy up says that it keeps it", "store/retention/departure.go",
		"if i := sh.departureOf(place{ch, t, m.Slot}); i >= 0 {", "if i := sh.departureOf(place{ch, t, m.Slot}); i >= 0 && false {"},
	{"a stand-in gives up the slots that are kept for a late store", "store/supply/outgoing.go",
		"	return !fedHere &&", "	return false && !fedHere &&"},
	{"a store that lost its disk keeps its seat", "protocol/voterset/first.go",
		"return Memory(edition) >= m", "return true"},
	{"a store that once lost its disk is never a first voter", "store/membership/channel.go",
		"s.Memory = voterset.After(current)", "s.Memory = voterset.Lost - 1"},
	{"one store's file ends a channel", "store/membership/end.go",
		"	if !due || ch.Clock.Now.Mono < e.voteFrom {", "	if due {\n		ch.learnEnd(ch.Cfg.End)\n	}\n	if !due || ch.Clock.Now.Mono < e.voteFrom {"},
	{"a distrusted site's own copy is fetched", "store/slots/distrust.go",
		"if t.Channel.Cfg.Trusts(from, part.From) {", "if true {"},
	{"a distrusted site is not told", "store/slots/distrust.go",
		"part.Distrusts = !t.Channel.Cfg.Trusts(to, part.From)", "part.Distrusts = false"},
	{"a store proposes the slate of its own file", "store/slots/plans.go",
		"if b.Edition > a.Edition {", "if false {"},
	{"a slot has the tracks of the file at the store that counts its votes", "store/membership/ladder.go",
		"{ return ch.MembershipAt(n).Turned }", "{ return ladderAt(ch.Cfg, n).Marks() }"},
	{"a store votes beyond a change of tracks that is still to be decided", "store/membership/memberships.go",
		"closed := ch.turnFrom()", "closed := config.Forever"},
	{"deadlines follow the host's clock", "store/slots/time.go",
		"{ return ch.Source.Proven(&ch.Clock.Now) }", "{ return ch.HostNow() }"},
	{"a copy is seconded before the third site's evidence has come", "store/policy/evidence.go",
		"(harmless || !c.comparing)", "(harmless || true)"},
	{"two black sites outvote the one with pictures", "store/evidence/rank.go",
		"byProgramme, byBlank,", "byProgramme, byMajority, byBlank,"},
	{"boundaries leave out the track's phase", "media/timeline/grid.go",
		"phase:     unit / phase.Den * phase.Num,", "phase:     0,"},
	{"timestamps are unwrapped without crossing the wrap", "media/timeline/pts.go",
		"(p-PTS(base)+PTSWrap/2)&(PTSWrap-1) - PTSWrap/2", "p - PTS(base)&(PTSWrap-1)"},
}

// lairs names, for a bug that few seeds would reach, the scene or fault for every seed to play.
var lairs = map[string]string{
	"a store with no key proposes all the same":        protected,
	"an offer's record prevails over a newer blackout": protected,
	"a store goes only by its own plan's blackouts":    protected,
	"a run of gaps is not cut where a blackout starts": protected,
	"one voter's word begins a blackout":               protected,

	"a store that once lost its disk is never a first voter":               "a channel is created after a lost disk, while another site is down",
	"a copy is seconded before the third site's evidence has come":         badInputs,
	"two black sites outvote the one with pictures":                        badInputs,
	"a store that lost its disk keeps its seat":                            "a disk is lost at the only site that both others hear",
	"a stand-in gives up the slots that are kept for a late store":         "a new store has the only copies, and their init segment",
	"time wins over media that had left the window":                        "the only holder is away as the others return",
	"a store that has heard every witness still waits for more":            "stores restart in quick turns",
	"two short copies make a gap":                                          "the live window is media, and older slots wait for the third site",
	"a wiped site votes on old slots":                                      "a disk is lost at the only site that both others hear",
	"a restarted store does not wait out its leases":                       "stores restart inside their leases",
	"a request waits for votes beyond an undecided slot":                   "viewers do not wait for a gap that waits for a site",
	"no slot is marked as paused":                                          "the live window is media, and older slots wait for the third site",
	"a site that is cut off makes the others mark their slots":             "a site that was cut off is the first to offer",
	"a restart forgets which files hold undecided copies":                  "a store restarts with the only copies of undecided slots",
	"an old disk's init segment is trusted":                                "an old disk remembers an earlier init segment",
	"a store never tells its encoder that it is overworked":                "stores come back with little to spare",
	"a window starts short past an unskipped slot":                         "stores lose power again and again as a channel is created",
	"fetches have no limits":                                               "a site returns empty-handed, and only links are short",
	"a store that is giving a copy up says that it keeps it":               "every disk fills at once, and no region archives",
	"a guest never follows the stores":                                     "both homes are down",
	"a home vouches for a view that is older than the question":            "a guest's region is cut off",
	"one store's file ends a channel":                                      "one site misses the file that gives extra time",
	"timestamps are unwrapped without crossing the wrap":                   "encoders start with their clocks beyond a wrap",
	"a site that cannot deliver is waited for":                             "sick site",
	"a lost copy is not fetched again":                                     "a disk is lost while no region archives",
	"two regions that share an archive count twice":                        "two regions reach one archive",
	"a distrusted site's own copy is fetched":                              "a site misses the file that distrusts it",
	"a distrusted site is not told":                                        "a site misses the file that distrusts it",
	"a slot has the tracks of the file at the store that counts its votes": "two sites get the file late that starts or ends a track",
	"a store votes beyond a change of tracks that is still to be decided":  "a site misses the files that start and end tracks",
	"a store proposes the slate of its own file":                           "a site misses the files that start and end tracks",
	"a wiped archive's reports stand":                                      "an archive is wiped",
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
			var out []byte
			var found []string
			// A panic is no broken promise. If one comes first, the search goes on for a few more violations.
			for _, most := range []string{"1", "8"} {
				out, _ = exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "^TestSeeds$", "-seeds", strconv.FormatUint(*seeds, 10), "-most", most, "-focus", lairs[b.name]).CombinedOutput()
				// A seed that shows an open bug is logged with that bug's name in front.
				all := regexp.MustCompile(`\.go:\d+: seed (\d+): .*`).FindAllStringSubmatch(string(out), -1)
				if i := slices.IndexFunc(all, func(m []string) bool { return !strings.Contains(m[0], ": panic at") }); i >= 0 {
					found = all[i]
				}
				if found != nil || all == nil {
					break
				}
			}
			if found == nil {
				t.Fatalf("no promise was seen to break:\n%.2000s", out)
			}
			focus = lairs[b.name]
			defer func() { focus = "" }()
			if v := Run(must(strconv.ParseUint(found[1], 10, 64)), nil).Violation; v != nil {
				t.Fatalf("seed %s fails without the bug too: %v", found[1], v)
			}
			t.Logf("%.160s", found[0])
		})
	}
}

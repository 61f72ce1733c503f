package mend

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/plan/config"
)

const tick = 250 * time.Millisecond

// rig is a leader, and nodes that report to it. Group N has the stores aN, bN and cN, and an encoder such as aN-enc beside each.
type rig struct {
	testing.TB
	Mender
	plan    *config.Cluster
	survey  load.Survey
	now     time.Time
	reports map[string]*load.Report
	down    map[string]bool
	unheard map[string]bool // by the leader alone
	unfed   [3]bool         // by site

	made  []draft.Reassignment
	short []Shortage
}

// newRig puts so many channels into each of the first groups, and runs for a minute.
func newRig(t testing.TB, groups int, channels ...int) *rig {
	r := &rig{TB: t, now: time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC), reports: map[string]*load.Report{}, down: map[string]bool{}, unheard: map[string]bool{}}
	each := func(format string) string {
		var items []string
		for g := range groups {
			items = append(items, strings.ReplaceAll(format, "#", fmt.Sprint(g)))
		}
		return "[" + strings.Join(items, ", ") + "]"
	}
	var text strings.Builder
	text.WriteString("source: {name: source, address: 'source:1'}\nsites:\n")
	for _, site := range []string{"a", "b", "c"} {
		line := "  - {name: @, stores: " + each("{name: @#, group: g#, address: '@#:1', data: d}") + ", encoders: " + each("{name: @#-enc, group: g#, address: '@#:2'}") + "}\n"
		text.WriteString(strings.ReplaceAll(line, "@", site))
	}
	text.WriteString("regions: [{name: r, archive: {dir: x}, packagers: " + each("{name: p#, group: g#, address: 'p#:1', viewers: ':80', data: d}") + "}]\n")
	text.WriteString("ladders: {hd: [{name: v, kind: video, rate: 25, bitrate: 3M, width: 1280, height: 720}]}\nchannels:\n")
	for g, count := range channels {
		for i := range count {
			fmt.Fprintf(&text, "  - {name: ch%d-%d, group: g%[1]d, ladder: hd, start: 2030-01-01T00:00:00Z}\n", g, i)
		}
	}
	plan, err := config.Parse([]byte(text.String()), "/")
	if err != nil {
		t.Fatal(err)
	}
	r.plan = plan
	for _, node := range plan.Nodes() {
		r.reports[node.Name] = &load.Report{Cores: 64}
	}
	r.survey.SetPlan(plan)
	r.book()
	r.run(time.Minute)
	return r
}

func (r *rig) book() {
	r.plan.Place()
	for _, ch := range r.plan.Channels {
		r.survey.Put(ch, r.now)
	}
}

func (r *rig) run(d time.Duration) {
	for range d / tick {
		r.now = r.now.Add(tick)
		r.survey.Tick(r.now)
		if r.now.Nanosecond() == 0 {
			r.report()
		}
		room := r.survey.Room(r.now)
		r.Observe(room)
		var due []draft.Reassignment
		due, r.short = r.Decide(room)
		if r.now.Nanosecond() == 0 {
			due = slices.Concat(due, r.DecideLate(room), r.vet(r.DecideSlow(room)))
		}
		for _, move := range due {
			switch ch := r.plan.Channel(move.Channel); {
			case move.Store == "":
				ch.Assigned = r.plan.WithEncoder(ch, move.Site, move.Encoder)
			case move.From.IsZero():
				ch.Assigned = r.plan.WithStore(ch, config.Assignment{Site: move.Site, From: r.plan.ReplacesFrom(move.Site, ch, r.now), Store: move.Store, AtOnce: true})
			default:
				ch.Assigned = r.plan.WithStore(ch, config.Assignment{Site: move.Site, From: move.From, Store: move.Store})
			}
		}
		if len(due) > 0 {
			r.made = append(r.made, due...)
			r.book()
		}
	}
}

// report has each store hear the running nodes of its group.
func (r *rig) report() {
	for name, report := range r.reports {
		said := *report
		if r.plan.Store(name) != nil {
			neighbours := []string{"a" + name[1:], "b" + name[1:], "c" + name[1:], name + "-enc"}
			said.Hears = slices.DeleteFunc(neighbours, func(other string) bool { return other == name || r.down[other] })
		}
		if !r.down[name] && !r.unheard[name] {
			r.survey.Hear(name, said)
		}
	}
}

func (r *rig) restart(node string, after time.Duration) {
	r.down[node] = true
	r.run(after)
	r.down[node] = false
	r.reports[node].Boot++
}

// expect checks how many channels each node has been given since the last call, as in "a1:2".
func (r *rig) expect(want string) {
	r.Helper()
	given := map[string]int{}
	for _, move := range r.made {
		given[move.Store+move.Encoder]++
	}
	r.made = nil
	if fmt.Sprint(given) != "map["+want+"]" {
		r.Errorf("got %v, want %s", given, want)
	}
}

func TestADeadHostsChannelsAreSpreadOverTheLeastBusyAfterTenSeconds(t *testing.T) {
	r := newRig(t, 7, 8, 20)
	r.down["a0"], r.down["a0-enc"] = true, true
	r.run(FailedAfter - tick)
	r.expect("")
	r.run(tick)
	if len(r.made) == 0 || r.made[0].Reason != "a0 has been silent for 10s" {
		t.Errorf("got %v", r.made)
	}
	r.expect("a2:2 a2-enc:2 a3:2 a3-enc:2 a4:2 a4-enc:2 a5:2 a5-enc:2")
	clear(r.down)
	r.run(time.Minute)
	r.expect("")
}

func TestWhatCountsAsAFailure(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*rig)
		want  string
	}{
		"an encoder dies": {func(r *rig) { r.down["a0-enc"] = true }, "a1-enc:2"},
		"a disk fails":    {func(r *rig) { r.reports["a0"].Trouble = "EIO" }, "a1:2"},
		"a disk crawls":   {func(r *rig) { r.reports["a0"].WriteTime = time.Second }, "a1:2"},
		"a disk fails two seconds in three": {func(r *rig) {
			for i := range 30 {
				r.reports["a0"].Trouble = []string{"EIO", "EIO", ""}[i%3]
				r.run(time.Second)
			}
		}, "a1:2"},
		"a store keeps restarting": {func(r *rig) {
			for range 5 {
				r.restart("a0", time.Second)
				r.run(2 * time.Second)
			}
		}, "a1:2"},
		"a store restarts":               {func(r *rig) { r.restart("a0", 8*time.Second) }, ""},
		"only the leader misses a host":  {func(r *rig) { r.unheard["a0"], r.unheard["a0-enc"] = true, true }, ""},
		"only it misses an encoder":      {func(r *rig) { r.unheard["a0-enc"] = true }, ""},
		"a site goes":                    {func(r *rig) { r.down["a0"], r.down["a1"] = true, true }, ""},
		"an encoder dies as a site goes": {func(r *rig) { r.down["a0-enc"], r.down["b0"], r.down["b1"] = true, true, true }, "a1-enc:2"},
		"a store dies as a site goes":    {func(r *rig) { r.down["a0"], r.down["b0"], r.down["b1"] = true, true, true }, ""},
		"a disk crawls as a site goes":   {func(r *rig) { r.reports["a0"].WriteTime, r.down["b0"], r.down["b1"] = time.Second, true, true }, "a1:2"},
		"the leader is cut off": {func(r *rig) {
			r.unheard = map[string]bool{"a0-enc": true, "b0": true, "b1": true, "c0": true, "c1": true}
		}, ""},
		"two of a channel's stores die":    {func(r *rig) { r.down["a0"], r.down["b0"] = true, true }, ""},
		"disks fill at two sites":          {func(r *rig) { r.reports["a0"].Trouble, r.reports["b0"].Trouble = "full", "full" }, ""},
		"a store dies in a manual cluster": {func(r *rig) { r.down["a0"], r.plan.ManualPlacement = true, true }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2, 2)
			c.fault(r)
			r.run(2 * FailedAfter)
			r.expect(c.want)
			if r.short != nil {
				t.Errorf("it lacks room: %v", r.short)
			}
		})
	}
}

func TestChannelsWaitForRoomAndSaySo(t *testing.T) {
	for why, report := range map[string]load.Report{"cores": {Cores: 0.008}, "free disk": {Cores: 4, Disk: 1e12, Used: 0.95e12}, "well": {Cores: 4, WriteTime: time.Second}} {
		r := newRig(t, 2, 10)
		*r.reports["a1"], r.down["a0"] = report, true
		r.run(time.Minute)
		if len(r.short) != 1 || r.short[0].Channels != 10-len(r.made) || !strings.Contains(r.short[0].Why, why) || len(r.made) > 3 {
			t.Errorf("short of %s, it has moved %d and says %v", why, len(r.made), r.short)
		}
		*r.reports["a1"] = load.Report{Cores: 4}
		r.run(2 * FailedAfter)
		r.expect("a1:10")
		if r.short != nil {
			t.Errorf("it still says %v", r.short)
		}
	}
}

func TestAReassignmentThatThePlanRefusesCountsAsAShortageUntilItIsTriedAgain(t *testing.T) {
	r := newRig(t, 2, 2)
	r.down["a0"] = true
	r.NoteRefusal(draft.Reassignment{Channel: "ch0-0", Store: "a1"}, errors.New("it has moved too often"))
	r.run(2 * FailedAfter)
	r.expect("a1:1")
	if !slices.Equal(r.short, []Shortage{{"a0", 1, "it has moved too often"}}) {
		t.Errorf("it says %v", r.short)
	}
	r.run(refusalLasts)
	r.expect("a1:1")
}

func TestARackIsMendedAtTheSitesPace(t *testing.T) {
	r := newRig(t, 5, 500, 500, 500)
	r.down["a0"], r.down["a1"], r.down["a2"] = true, true, true
	r.run(FailedAfter)
	for seconds := range 6 {
		if want := siteBurst + sitePace*seconds; len(r.made) != want {
			t.Errorf("after %d s it has moved %d, want %d", seconds, len(r.made), want)
		}
		r.run(time.Second)
	}
}

func TestTwoStoresThatFailInTurnSoonStopTradingAChannel(t *testing.T) {
	r := newRig(t, 2, 1)
	for i := range 60 {
		r.restart(fmt.Sprint("a", i%2), 20*time.Second)
		r.run(40 * time.Second)
	}
	if len(r.made) < 2 || len(r.made) > 8 {
		t.Errorf("it has moved %d times in an hour", len(r.made))
	}
}

func TestABookedMatchGetsAnotherStoreAtOnceAndAnotherEncoderAsItsStartNears(t *testing.T) {
	r := newRig(t, 2, 1)
	ch := r.plan.Channels[0]
	ch.First, r.down["a0"], r.down["a0-enc"] = ch.SlotFrom(r.now.Add(2*lookAhead)), true, true
	r.book()
	r.run(FailedAfter)
	r.expect("a1:1")
	r.down["b0"] = true
	r.run(lookAhead - FailedAfter - time.Second)
	r.expect("b1:1")
	r.run(5 * time.Second)
	r.expect("a1-enc:1")
}

func TestChannelsOnAirAreMendedBeforeBookings(t *testing.T) {
	r := newRig(t, 2, siteBurst+1)
	for _, ch := range r.plan.Channels {
		if ch.Name != "ch0-999" {
			ch.First = ch.SlotFrom(r.now.Add(time.Hour))
		}
	}
	r.book()
	r.down["a0"] = true
	if r.run(FailedAfter); len(r.made) != siteBurst || r.made[0].Channel != "ch0-999" {
		t.Errorf("it has moved %d, beginning with %v", len(r.made), r.made[:1])
	}
}

func TestAMemberThatStartsWaitsOnlyForHostsThatMayBeStartingToo(t *testing.T) {
	for name, c := range map[string]struct {
		says load.Report
		want string
	}{
		"it has restarted":       {load.Report{Cores: 64, Known: true, WellFor: 20 * time.Second}, "a1:2"},
		"it is a new member":     {load.Report{Cores: 64, WellFor: time.Hour}, "a1:2"},
		"the power has returned": {load.Report{Cores: 64, WellFor: 20 * time.Second}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2, 2)
			r.down["a0"], r.Mender, r.survey = true, Mender{}, load.Survey{}
			r.survey.SetPlan(r.plan)
			r.book()
			for _, report := range r.reports {
				*report = c.says
			}
			r.run(FailedAfter + time.Second)
			r.expect(c.want)
		})
	}
}

func TestAFeedKeepsItsEncoderUnlessAnotherWouldGetIt(t *testing.T) {
	for input, want := range map[string]string{"udp://:5000": "", "srt://:5000?mode=listener": "", "udp://239.1.1.1:5000": "a1-enc:1", "srt://sender:5000": "a1-enc:1"} {
		r := newRig(t, 2, 1)
		r.plan.Channels[0].Feed, r.down["a0-enc"] = &config.Feed{Inputs: [3]string{input, input, input}}, true
		r.run(2 * FailedAfter)
		r.expect(want)
	}
}

func TestAControlMemberIsReplacedAMinuteAfterItsChannels(t *testing.T) {
	r := newRig(t, 3, 1)
	r.down["b0"], r.reports["b1"].Trouble = true, "EIO"
	for _, want := range []string{"", "b2"} {
		r.run(replaceMemberAfter)
		if store, _ := r.NextMember(r.plan); store != want {
			t.Errorf("got %q, want %q", store, want)
		}
	}
}

// An overloaded site's stores drop out now and then, and each is left with a long probation.
func TestProbationKeepsNoChannelOnADeadStore(t *testing.T) {
	r := newRig(t, 2, 2)
	for range maxLapses {
		r.restart("a1", 4*time.Second)
		r.run(5 * time.Second)
	}
	r.down["a0"] = true
	r.run(settleTime + FailedAfter)
	r.expect("a1:2")
}

func TestAControlMembersStoreTakesFewerChannelsInALargeCluster(t *testing.T) {
	r := newRig(t, 4, 0, 0, 100, 900)
	r.down["a2"] = true
	r.run(FailedAfter)
	r.expect("a0:30 a1:70")
}

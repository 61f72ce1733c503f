package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const day = 24 * time.Hour

// rig is a catalog whose Mark keeps up with its clock.
type rig struct {
	*State
	t   testing.TB
	now time.Time
}

func newRig(t testing.TB, retentions map[string]time.Duration) *rig {
	r := &rig{State: new(State), t: t, now: time.Date(2030, 6, 1, 0, 0, 0, 0, time.UTC)}
	for region, retention := range retentions {
		r.do(Command{SetRegion: &SetRegion{region, retention}})
	}
	r.pass(0)
	return r
}

func (r *rig) do(c Command) {
	r.t.Helper()
	if err := r.Apply(c, r.now); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.do(Command{Advance: &Advance{At(r.now), At(r.now)}})
}

func (r *rig) ago(d time.Duration) Time { return At(r.now.Add(-d)) }

func (r *rig) expect(region, channel string, wanted, owed Set) {
	r.t.Helper()
	duty, _ := r.Terms(channel).Of(region)
	if !slices.Equal(duty.Wanted, wanted) || !slices.Equal(duty.Owed, owed) {
		r.t.Fatalf("%s wants %v of %s and owes %v, not %v and %v", region, duty.Wanted, channel, duty.Owed, wanted, owed)
	}
}

func (r *rig) last(d time.Duration) Set { return Range(r.ago(d), Never) }

func TestAShorterRetentionWaitsADayAndALongerOneDoesNot(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day})
	r.do(Command{SetRegion: &SetRegion{"north", time.Hour}})
	r.pass(day - time.Second)
	r.expect("north", "news", r.last(30*day), r.last(30*day))
	r.pass(time.Second)
	r.expect("north", "news", r.last(time.Hour), r.last(time.Hour))
	r.do(Command{SetRegion: &SetRegion{"north", 7 * day}})
	r.pass(time.Hour)
	r.expect("north", "news", r.last(7*day), r.last(2*time.Hour))
}

func TestAConfirmationEndsOnlyTheNoticesThatItNames(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day, "south": 30 * day})
	r.do(Command{SetChannel: &SetChannel{Channel: "news", Retention: time.Hour}})
	r.do(Command{SetChannel: &SetChannel{Channel: "match", Retention: time.Hour}})
	r.do(Command{Confirm: &Confirm{"north", "news", r.Serial}})
	r.expect("north", "news", r.last(time.Hour), r.last(time.Hour))
	r.expect("south", "news", r.last(30*day), r.last(30*day))
	r.expect("north", "match", r.last(30*day), r.last(30*day))

	repeated := Command{Confirm: &Confirm{"south", "", r.Serial}}
	r.do(repeated)
	r.do(Command{SetRegion: &SetRegion{"south", time.Hour}})
	r.do(repeated)
	r.expect("south", "match", r.last(time.Hour), r.last(time.Hour))
	r.expect("south", "other", r.last(30*day), r.last(30*day))
}

func TestALateHoldIsOwedOnlyWhereItWasInTime(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": time.Hour, "south": day})
	held := Range(r.ago(3*time.Hour), r.ago(2*time.Hour))
	r.do(Command{SetChannel: &SetChannel{Channel: "news", Held: held}})
	r.pass(7 * day)
	r.expect("north", "news", held.Union(r.last(time.Hour)), r.last(time.Hour))
	r.expect("south", "news", held.Union(r.last(day)), held.Union(r.last(day)))
	r.do(Command{CatchUp: &CatchUp{"north", r.Serial}})
	r.expect("north", "news", held.Union(r.last(time.Hour)), held.Union(r.last(time.Hour)))

	r.do(Command{SetChannel: &SetChannel{Channel: "news"}})
	r.pass(day - time.Second)
	r.expect("south", "news", held.Union(r.last(day)), held.Union(r.last(day)))
	r.pass(time.Second)
	r.expect("south", "news", r.last(day), r.last(day))
}

func TestAnAddedRegionOwesThePastOnceItHasCaughtUp(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": time.Hour})
	r.do(Command{SetRegion: &SetRegion{"south", 30 * day}})
	r.pass(time.Minute)
	r.expect("south", "news", r.last(30*day), r.last(time.Minute))
	r.do(Command{CatchUp: &CatchUp{"south", r.Serial}})
	r.pass(time.Hour)
	r.expect("south", "news", r.last(30*day), r.last(2*time.Hour))
}

func TestARenamedRegionKeepsItsRetentionAndItsDebts(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day})
	r.do(Command{Claim: &Claim{Region: "north", Archive: 7}})
	r.do(Command{SetRegion: &SetRegion{"arctic", time.Hour}})
	if r.Apply(Command{Claim: &Claim{Region: "arctic", Archive: 7}}, r.now) == nil {
		t.Fatal("two regions have one archive")
	}
	r.do(Command{RemoveRegion: &RemoveRegion{"north"}})
	r.do(Command{Claim: &Claim{Region: "arctic", Archive: 7}})
	r.expect("arctic", "news", r.last(30*day), r.last(30*day))
}

func TestAClockThatIsBehindCutsNoNoticeShort(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day})
	var tally Tally
	wrong := r.now.Add(-time.Hour)
	r.now = r.now.Add(2 * day)
	tally.Hear(Progress{Region: "north", Packager: "north-1", Newest: At(r.now)})
	commands := tally.Due(r.State, map[string][]string{"north": {"north-1"}}, wrong)
	for _, c := range append(commands, Command{SetRegion: &SetRegion{"north", time.Hour}}) {
		if err := r.Apply(c, wrong); err != nil {
			t.Fatal(err)
		}
	}
	r.pass(day - time.Second)
	r.expect("north", "news", r.last(30*day), r.last(30*day))
}

func TestHoldsCoverWholeSpans(t *testing.T) {
	ch := &config.Channel{Epoch: time.Unix(0, 0), Segment: timeline.Ratio{Num: 2, Den: 1}, End: config.Forever}
	held := Held(ch, 30, []config.Hold{
		{From: time.Unix(61, 0), Until: time.Unix(62, 0)},
		{From: time.Unix(240, 0), Until: time.Unix(300, 0)},
		{From: time.Unix(601, 0), Until: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)},
	})
	if want := (Set{60_000, 120_000, 240_000, 300_000, 600_000, Never}); !slices.Equal(held, want) {
		t.Fatalf("%v is held, not %v", held, want)
	}
}

// Half of the ended channels have a retention of their own, and one in a hundred a hold.
func TestALargeClusterIsSmallAndQuiet(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 30 * day, "south": 30 * day, "east": 7 * day, "west": day})
	for i := range 50_000 {
		c := SetChannel{Channel: fmt.Sprint("match-", i), Begins: At(r.now), Retention: 7 * day}
		if i%50 == 0 {
			c.Held = Range(c.Begins, c.Begins.Add(time.Hour))
		}
		r.do(Command{SetChannel: &c})
	}
	var tally Tally
	packagers := map[string][]string{}
	for region := range r.Regions {
		for i := range 100 {
			packagers[region] = append(packagers[region], fmt.Sprint(region, i))
		}
	}
	entries, logged := 0, 0
	for range 360 {
		r.now = r.now.Add(10 * time.Second)
		for region, names := range packagers {
			for _, name := range names {
				tally.Hear(Progress{Region: region, Packager: name, Archive: config.NameID(region), Newest: At(r.now), Reached: r.ago(time.Minute)})
			}
		}
		for _, c := range tally.Due(r.State, packagers, r.now) {
			before := r.Serial
			r.do(c)
			if c.Claim == nil && r.Serial == before {
				entries, logged = entries+1, logged+len(encode(c))
			}
		}
	}
	size := len(encode(r.State))
	t.Logf("%d entries and %d bytes in an hour; the state has %d bytes", entries, logged, size)
	if entries != 60+4*6 || size > 5<<20 {
		t.Fatal("that is not one Advance a minute and a Reach for each region every ten, in 5 MiB")
	}
}

func drawSet(t *rapid.T, around Time) (set Set) {
	for range rapid.IntRange(0, 2).Draw(t, "ranges") {
		from := around.Add(time.Duration(rapid.IntRange(-100, 10).Draw(t, "from")) * time.Hour)
		set = set.Union(Range(from, from.Add(time.Duration(rapid.IntRange(1, 50).Draw(t, "hours"))*time.Hour)))
	}
	return set
}

func drawCommand(t *rapid.T, s *State, now Time) Command {
	region := rapid.SampledFrom([]string{"north", "south", "east"}).Draw(t, "region")
	channel := rapid.SampledFrom([]string{"news", "match", ""}).Draw(t, "channel")
	retention := rapid.SampledFrom([]time.Duration{0, time.Hour, 10 * time.Hour, 3 * day}).Draw(t, "retention")
	serial := s.Serial - min(s.Serial, rapid.Uint64Range(0, 2).Draw(t, "stale"))
	return rapid.SampledFrom([]Command{
		{SetRegion: &SetRegion{region, retention}},
		{RemoveRegion: &RemoveRegion{rapid.SampledFrom([]string{"south", "east"}).Draw(t, "leaver")}},
		{SetChannel: &SetChannel{channel, 0, retention, drawSet(t, now)}},
		{Confirm: &Confirm{region, channel, serial}},
		{Abandon: &Abandon{region, channel, now.Add(-retention), nil}},
		{Import: &Import{region, channel, retention, drawSet(t, now), nil}},
		{Advance: &Advance{now, now}},
		{Claim: &Claim{region, rapid.Uint64Range(0, 3).Draw(t, "archive"), true}},
		{CatchUp: &CatchUp{region, serial}},
	}).Draw(t, "command")
}

func TestAnyCommandsKeepTheInvariants(t *testing.T) {
	owedAnywhere := func(terms Terms) (owed Set) {
		for _, duty := range terms.Duties {
			owed = owed.Union(duty.Owed)
		}
		return owed
	}
	rapid.Check(t, func(rt *rapid.T) {
		r := newRig(t, map[string]time.Duration{"north": 10 * time.Hour})
		for range 40 {
			r.now = r.now.Add(time.Duration(rapid.IntRange(1, 600).Draw(rt, "minutes")) * time.Minute)
			c, before, saved := drawCommand(rt, r.State, At(r.now)), r.Clone(), encode(r.State)
			err := r.Apply(c, r.now)
			restored, undecodable := decodeState(saved)
			if undecodable != nil {
				rt.Fatal(undecodable)
			}
			again, _ := decode[Command](encode(c))
			_ = restored.Apply(again, r.now) // its result shows in the bytes
			switch {
			case !bytes.Equal(encode(before), saved):
				rt.Fatal("a command changed a clone")
			case err != nil && !bytes.Equal(encode(r.State), saved):
				rt.Fatal("a refused command changed the state")
			case !bytes.Equal(encode(r.State), encode(restored)):
				rt.Fatal("a member that restored a snapshot has another state")
			}
			for _, channel := range []string{"news", "match", "other"} {
				was, is := before.Terms(channel), r.Terms(channel)
				if !owedAnywhere(is).Within(owedAnywhere(was)) {
					rt.Fatalf("%s: what had expired is owed again", encode(c))
				}
				for _, duty := range is.Duties {
					old, _ := was.Of(duty.Region)
					if !duty.Owed.Within(duty.Wanted) {
						rt.Fatalf("%s: what is owed may be deleted", encode(c))
					}
					keepsAll := old.Wanted.Within(duty.Wanted) && old.Owed.Within(duty.Owed)
					if c.Advance == nil && c.Confirm == nil && c.Abandon == nil && !keepsAll {
						rt.Fatalf("%s: %s keeps less of %s with no notice", encode(c), duty.Region, channel)
					}
					if !duty.Wanted.Within(old.Wanted) && duty.Widened <= was.Serial {
						rt.Fatalf("%s: %s wants more of %s, and an earlier CatchUp would still count", encode(c), duty.Region, channel)
					}
				}
			}
		}
	})
}

// encode returns a state or a command as the control log has it, inside its own JSON.
func encode(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

func decode[T any](text []byte) (v T, err error) {
	err = json.Unmarshal(text, &v)
	return v, err
}

func decodeState(text []byte) (*State, error) {
	s, err := decode[State](text)
	return &s, errors.Join(err, s.Validate())
}

func FuzzDecode(f *testing.F) {
	r := newRig(f, map[string]time.Duration{"north": day})
	hold := Command{SetChannel: &SetChannel{Channel: "news", Held: Set{5, 9}}}
	r.do(hold)
	f.Add(encode(r.State), encode(hold))
	f.Fuzz(func(t *testing.T, state, command []byte) {
		s, err := decodeState(state)
		c, badCommand := decode[Command](command)
		if err != nil || badCommand != nil || s.Apply(c, r.now) != nil {
			return
		}
		s.Terms("news")
		if _, err := decodeState(encode(s)); err != nil {
			t.Fatal(err)
		}
	})
}

func TestARegionOwesWhatItHasRegainedOnlyIfItHadStoppedDeleting(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": time.Hour})
	held := Range(r.ago(5*time.Hour), r.ago(3*time.Hour))
	r.do(Command{SetChannel: &SetChannel{Channel: "news", Held: held}})
	regain := &Regain{Region: "north", Channel: "news", Whole: Range(r.ago(4*time.Hour), r.ago(2*time.Hour))}
	if r.Check(Command{Regain: regain}, r.now) == nil {
		t.Error("a listing from before it caught up is believed")
	}
	regain.CaughtUp = r.Serial
	r.do(Command{CatchUp: &CatchUp{"north", r.Serial}})
	r.do(Command{Regain: regain})
	r.pass(day)
	r.expect("north", "news", held.Union(r.last(time.Hour)), held.Intersect(regain.Whole).Union(r.last(time.Hour)))
	if r.Check(Command{Regain: regain}, r.now) == nil {
		t.Error("a repeat would be logged")
	}
}

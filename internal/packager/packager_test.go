package packager

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// rig is a packager whose stores a test speaks for. Faults are the business of test/sim.
type rig struct {
	*Packager
	cfg  *config.Channel
	view View
	last *wire.Question // that it asked

	claims []uint64 // that it sent, to all stores
	wanted []string // whom it has asked for rows
}

var start = timeline.Instant{Mono: time.Second, Wall: time.Unix(204, 0)}

func newRig(witnesses []byte) *rig {
	r := &rig{cfg: &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), First: 100, End: config.Forever, Tracks: []config.Track{{Name: "v"}},
	}}
	cluster := &config.Cluster{Channels: []*config.Channel{r.cfg}, Window: 6}
	for i, name := range []string{"a", "b", "c"} {
		cluster.Sites[i].Stores = []config.Store{{Name: name, Site: outcome.Site(i)}}
	}
	cluster.Regions = []config.Region{{Name: "east", Packagers: []config.Packager{{Name: "p", Region: "east"}}}}
	r.Packager = New(Options{Cluster: cluster, Name: "p", Env: r, Witnesses: witnesses, Boot: 7, Log: slog.New(slog.DiscardHandler)}, start)
	return r
}

func (r *rig) Link(map[string]string) {}
func (r *rig) Publish(v View)         { r.view = v }

func (r *rig) Send(to string, envelope []byte) {
	_, items, _ := wire.Open(envelope)
	for _, item := range items {
		if q, ok := item.Message.(*wire.Question); ok {
			r.last = q
		}
		if _, ok := item.Message.(*wire.Want); ok {
			r.wanted = append(r.wanted, to)
		}
		if c, ok := item.Message.(*wire.Claimed); ok {
			r.claims = append(r.claims, c.Archive)
		}
	}
}

func (r *rig) body(m wire.Message) []byte {
	return wire.Append(nil, wire.Topic{ID: r.cfg.ID(), Fingerprint: r.cfg.Fingerprint()}, m)
}

func (r *rig) hear(from string, body []byte) {
	_ = r.Receive(from, wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}, Echo: start.Mono}, body), start)
	r.Tick(start)
}

func gaps(from, to timeline.Slot) *wire.Row {
	return &wire.Row{Row: outcome.Row{From: from, To: to, Tracks: make([]outcome.Choice, 1)}}
}

func answer(store string, clearFrom timeline.Slot) *wire.Answer {
	return &wire.Answer{Question: wire.Question{Boot: 7, Asked: start.Mono}, Store: store, Clear: []timeline.Slot{clearFrom}, Until: config.Forever, End: config.Forever}
}

func TestAViewIsFreshOnceItsEdgeReachesTwoSitesVotes(t *testing.T) {
	r := newRig(nil)
	for i, step := range []struct {
		from    string
		message wire.Message
		fresh   bool
	}{
		{"a", gaps(100, 101), false},
		{"a", answer("a", 101), false},
		{"b", answer("b", 102), false},
		{"b", gaps(101, 102), true},
	} {
		if r.hear(step.from, r.body(step.message)); (r.view.FreshUntil >= start.Mono) != step.fresh {
			t.Fatalf("after step %d the view is %+v", i, r.view)
		}
	}
}

func TestTwoOutcomesHaltTheChannel(t *testing.T) {
	r := newRig(nil)
	r.hear("a", r.body(gaps(100, 102)))
	other := gaps(101, 102)
	other.Tracks[0].Value = outcome.Of([]byte("x"))
	if r.hear("b", r.body(other)); !r.view.Halted || r.view.Rows[1].Tracks[0].Value != (outcome.Value{}) {
		t.Fatalf("the view is %+v", r.view)
	}
}

func TestTheMarkOfAPauseAloneHaltsNothing(t *testing.T) {
	r := newRig(nil)
	for _, paused := range []bool{false, true} {
		row := gaps(100, 101)
		row.Tracks[0] = outcome.Choice{Value: outcome.Of([]byte("x")), Marks: outcome.Paused.If(paused)}
		if r.hear("a", r.body(row)); r.view.Halted {
			t.Fatal("the channel is halted")
		}
	}
}

func TestAPeriodsStartIsKnownPastUndecidedSlotsOnlyFromAGapOrAPause(t *testing.T) {
	media := outcome.Choice{Value: outcome.Of([]byte("x"))}
	marked := outcome.Choice{Value: media.Value, Marks: outcome.Paused}
	for _, c := range []struct {
		slot   timeline.Slot
		choice outcome.Choice
		run    timeline.Slot // 0 if it cannot be known
	}{{110, media, 0}, {110, outcome.Choice{}, 111}, {110, marked, 110}, {112, marked, 112}, {113, marked, 0}, {108, marked, 0}} {
		r := newRig(nil)
		body := r.body(&wire.Init{Bytes: []byte("moov")})
		for _, n := range []timeline.Slot{108, 110, 111, 112, 113, 114, 115, 116, 117} {
			row := gaps(n, n+1)
			if row.Tracks[0] = media; n == c.slot {
				row.Tracks[0] = c.choice
			}
			body = append(body, r.body(row)...)
		}
		if r.hear("a", body); r.view.Edge != 117 || r.view.PeriodKnown != (c.run != 0) || r.view.PeriodKnown && r.view.PeriodStart != c.run {
			t.Errorf("with %+v in slot %d, the view is %+v", c.choice, c.slot, r.view)
		}
	}
}

// FuzzReceive demands that no messages give a view that a manifest could not be made from.
func FuzzReceive(f *testing.F) {
	r := newRig(nil)
	for _, m := range []wire.Message{
		gaps(100, 200), answer("a", 101), &wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 103, PeriodStart: 100}},
		&wire.Init{Bytes: []byte("moov")}, &wire.Want{From: 100, To: 200},
	} {
		f.Add(append(r.body(gaps(100, 105)), r.body(m)...))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newRig(nil)
		r.hear("a", body)
		for i, row := range r.view.Rows {
			if n := r.view.Edge + 1 - int64(len(r.view.Rows)-i); row.From != n || row.To != n+1 || n < r.cfg.First || i >= 6 || len(row.Tracks) != 1 {
				t.Fatalf("the view is %+v", r.view)
			}
		}
	})
}

func FuzzWitnesses(f *testing.F) {
	r := newRig(nil)
	r.hear("b", nil)
	if back := newRig(r.Witnesses()); back.stores["b"].stamp.Position != 9 {
		f.Fatalf("the stamp came back as %+v", back.stores["b"].stamp)
	}
	f.Add(r.Witnesses())
	f.Fuzz(func(t *testing.T, saved []byte) {
		once := newRig(saved).Witnesses()
		if twice := newRig(once).Witnesses(); !bytes.Equal(once, twice) {
			t.Fatalf("%x came back as %x", once, twice)
		}
	})
}

func TestVotesBeyondASlotThatTwoSitesLeftOutHoldUpNobody(t *testing.T) {
	for _, next := range []timeline.Slot{100, 101} {
		r := newRig(nil)
		r.hear("a", r.body(gaps(100, 101)))
		for _, store := range []string{"a", "b"} {
			a := answer(store, 103)
			a.Next, a.Holes = next, 1
			r.hear(store, r.body(a))
		}
		if fresh := r.view.FreshUntil >= start.Mono; fresh != (next == 101) {
			t.Errorf("with edge 100 and a hole at %d, fresh is %t", next, fresh)
		}
	}
}

func TestQuestionsSlowDownInAPauseAndResumeWhenTheEdgeMoves(t *testing.T) {
	r, now := newRig(nil), start
	askFor := func(d time.Duration) int64 {
		before := r.questions
		for end := now.Mono + d; now.Mono < end; now.Mono += TickEvery {
			r.Ask("news", now)
			r.Tick(now)
		}
		return r.questions - before
	}
	if early := askFor(relayAfter); early < int64(relayAfter/minQuestionGap) {
		t.Errorf("it began with %d questions", early)
	}
	askFor(5 * time.Second)
	if later := askFor(10 * maxQuestionGap); later < 9 || later > 11 {
		t.Errorf("in a pause it asked %d questions in ten of the longest gaps", later)
	}
	r.hear("a", r.body(gaps(100, 110)))
	if again := askFor(2 * TickEvery); again == 0 {
		t.Error("it asked nothing about the new edge")
	}
}

// Site c is dead. Site b is still heard, but nothing reaches it from here.
func TestAQuestionIsRelayedToAStoreThatTalksAndDoesNotAnswer(t *testing.T) {
	for _, every := range []time.Duration{TickEvery, 2 * relayAfter} {
		r, now := newRig(nil), start
		r.hear("b", r.body(gaps(100, 101)))
		r.Ask("news", now)
		r.hear("a", r.body(answer("a", 101)))
		for now.Mono < start.Mono+2*relayAfter {
			if now.Mono += every; now.Mono < start.Mono+relayAfter && r.last.Relay != 0 {
				t.Fatalf("it was relayed to %03b before an answer was due", r.last.Relay)
			}
			r.Ask("news", now)
			r.Tick(now)
		}
		if !r.last.Relay.Has(1) || r.last.Relay.Has(0) {
			t.Errorf("with a request every %v, it is relayed to sites %03b", every, r.last.Relay)
		}
	}
}

func TestTwoSitesMustHaveLeftOutTheSameSlots(t *testing.T) {
	for _, shifts := range [][2]timeline.Slot{{2, 2}, {2, 3}, {0, 2}} {
		r := newRig(nil)
		r.hear("a", r.body(gaps(100, 101)))
		for i, store := range []string{"a", "b"} {
			a := answer(store, 130)
			a.Next, a.Holes, a.Shift = 101, 1, shifts[i]
			r.hear(store, r.body(a))
		}
		if fresh := r.view.FreshUntil >= start.Mono; fresh != (shifts[0] == shifts[1]) {
			t.Errorf("with shifts %d, fresh is %t", shifts, fresh)
		}
	}
}

func TestAHaltOutlastsARestart(t *testing.T) {
	r := newRig(nil)
	r.hear("a", r.body(gaps(100, 101)))
	r.hear("b", r.body(&wire.Row{Row: outcome.Row{From: 100, To: 101, Tracks: unbroken.Tracks}}))
	halted := r.Halted()
	wasHalted := func(ch *config.Channel) bool {
		return slices.ContainsFunc(halted, func(h *config.Channel) bool { return h.Name == ch.Name })
	}
	r.view = View{}
	r.Packager = New(Options{Cluster: r.cluster, Name: "p", Env: r, WasHalted: wasHalted, Log: r.log}, start)
	if r.hear("a", r.body(gaps(100, 101))); !r.view.Halted || len(r.view.Rows) > 0 {
		t.Fatalf("the view is %+v", r.view)
	}
}

func TestWhatAnArchiveHasLostIsNoLongerReported(t *testing.T) {
	r := newRig(nil)
	a := &r.channels[r.cfg.ID()].archive
	r.ArchivedIn(r.cfg, wire.Archived{Bookmark: outcome.Bookmark{Below: 130}, Archive: 1})
	a.mark.Below = 130
	if r.ArchivedIn(r.cfg, wire.Archived{Bookmark: outcome.Bookmark{Below: 110}, Archive: 1}); a.mark.Below > 110 || r.IsArchived(r.cfg, 110) {
		t.Errorf("the packager goes on saying %+v", *a)
	}
}

func TestAnOwnerWithNoReportRepeatsWhichArchiveItFinds(t *testing.T) {
	r, now := newRig(nil), start
	expect := func(when string, after time.Duration, want ...uint64) {
		r.claims, now.Mono = nil, now.Mono+after
		if r.Tick(now); !slices.Equal(r.claims, slices.Repeat(want, outcome.Sites)) {
			t.Errorf("%s: the stores are told %v; want %v each", when, r.claims, want)
		}
	}
	expect("before its first look", wire.ReportEvery)
	r.Claimed(1)
	expect("with no report yet", choresEvery, 1)
	r.ArchivedIn(r.cfg, wire.Archived{Bookmark: outcome.Bookmark{Below: 100}, Archive: 1})
	expect("while it reports", wire.ReportEvery)
	r.ArchivedIn(r.cfg, wire.Archived{Bookmark: outcome.Bookmark{Below: 0}, Archive: 0})
	expect("once its duty has ended", choresEvery, 1)
	r.Unreadable(r.cfg)
	expect("when the channel cannot be read", choresEvery, 0)
	r.ArchivedIn(r.cfg, wire.Archived{Bookmark: outcome.Bookmark{Below: 0}, Archive: 0})
	expect("when that is taken back", wire.ReportEvery, 1)
	r.Claimed(0)
	expect("when the archive is lost", choresEvery, 0)
	expect("just afterwards", choresEvery)
	expect("later", wire.ReportEvery, 0)
}

func TestAPlanPublishesOnlyTheChannelsThatItChanges(t *testing.T) {
	r := newRig(nil)
	r.Flush(start)
	for _, changes := range []bool{false, true} {
		plan, ch := *r.cluster, *r.cfg
		plan.Channels, ch.Slate, r.view = []*config.Channel{&ch}, changes, View{}
		r.Reconfigure(&plan, start)
		r.Flush(start)
		if published := r.view.Channel != nil; published != changes {
			t.Errorf("the plan changes the channel: %t; it is published: %t", changes, published)
		}
	}
}

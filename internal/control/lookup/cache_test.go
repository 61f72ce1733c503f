package lookup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const roundTrip = 70 * time.Millisecond

// rig is a Cache and a member, on a fake clock.
type rig struct {
	*Cache
	plan *state.State

	guard              sync.Mutex
	down, noQuorum     bool
	inUse              bool
	questions, changes int
}

func newRig(t *testing.T) *rig {
	r := &rig{plan: state.New(), inUse: true}
	r.Cache = New(Options{
		Ask: func(_ context.Context, q Question) (a Answer, err error) {
			r.with(func() {
				a = AnswerFrom(r.plan, q)
				a.Current = !r.noQuorum
				r.questions++
				if r.down {
					err = errors.New("refused")
				}
			})
			select {
			case <-time.After(roundTrip):
			case <-t.Context().Done():
			}
			return a, err
		},
		Read: func(_ context.Context, record *state.Channel, _ bool) (*config.Channel, error) {
			return &config.Channel{Name: record.Name, Archived: record.Stage == state.Archived}, nil
		},
		InUse:   func(string) (inUse bool) { r.with(func() { inUse = r.inUse }); return inUse },
		Changed: func() { r.with(func() { r.changes++ }) },
		ShareCatalog: func() (share *catalog.State) {
			r.plan.ReadCatalog(func(c *catalog.State) { share = c.Share(nil) })
			return share
		},
	})
	go r.Run(t.Context())
	return r
}

func (r *rig) with(f func()) {
	r.guard.Lock()
	defer r.guard.Unlock()
	f()
}

func (r *rig) put(name string, stage state.Stage) {
	change := state.Change{Channels: []*state.Channel{{Name: name, Stage: stage}}, Events: []*state.Event{{Kind: document.Channel, Name: name}}}
	r.with(func() {
		r.plan.Apply(raftlog.Entry{Revision: r.plan.Revision() + 1, Generation: 1, Data: change.Encode()})
	})
}

func (r *rig) seek(name string) error {
	done := make(chan error, 1)
	r.Seek(name, func(err error) { done <- err })
	return <-done
}

func TestOnlyAMemberWithAQuorumSaysThatThereIsNoSuchChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.put("final", state.Archived)
		if err := r.seek("Final"); !errors.Is(err, ErrNoChannel) {
			t.Errorf("with a quorum: %v", err)
		}
		r.with(func() { r.noQuorum = true })
		if unknown, known := r.seek("replay"), r.seek("final"); !errors.Is(unknown, ErrUnknown) || known != nil || !r.Channel("final").Archived {
			t.Errorf("with none: %v and %v", unknown, known)
		}
		r.with(func() { r.down = true })
		time.Sleep(10 * keepFor)
		if err := r.seek("replay"); !errors.Is(err, ErrUnknown) || r.Channel("final") == nil {
			t.Errorf("with no member: %v, and it holds %v", err, r.Channel("final"))
		}
	})
}

func TestAChannelThatIsHeldFollowsThePlan(t *testing.T) {
	for _, others := range []int{0, maxEvents + 1} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.put("final", state.Active)
			r.Seek("final", func(error) {})
			time.Sleep(roundTrip / 2) // the answer is on its way
			r.put("final", state.Archived)
			for i := range others {
				r.put(fmt.Sprint("other", i), state.Active)
			}
			time.Sleep(2*askEvery + 2*roundTrip)
			if !r.Channel("final").Archived {
				t.Fatal("it has missed a change")
			}
			time.Sleep(3 * keepFor)
			r.put("final", state.Deleted)
			time.Sleep(2*askEvery + 2*roundTrip)
			r.with(func() {
				if r.Channel("final") != nil || r.changes != 2 {
					t.Errorf("it holds %v, and has told of %d changes", r.Channel("final"), r.changes)
				}
			})
		})
	}
}

func TestAnOldStateDoesNotReplaceWhatIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.put("final", state.Archived)
		r.with(func() { r.noQuorum = true })
		moved := &config.Channel{Name: "final"}
		r.Keep(moved)
		time.Sleep(time.Hour)
		if r.Channel("final") != moved {
			t.Fatal("it took the word of a member with no quorum")
		}
		r.with(func() { r.noQuorum = false })
		time.Sleep(2 * askEvery)
		if !r.Channel("final").Archived {
			t.Error("it did not ask again")
		}
	})
}

func TestAFloodOfNamesIsAFewQuestionsAndAnIdlePackagerAsksNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.put("final", state.Archived)
		r.with(func() { r.inUse = false })
		var answered sync.WaitGroup
		for i := range 5 * MaxNames {
			answered.Add(2)
			r.Seek(fmt.Sprint("guess", i), func(error) { answered.Done() })
			r.Seek("final", func(error) { answered.Done() })
		}
		answered.Wait()
		r.with(func() {
			if r.questions > 7 || r.Channel("final") == nil {
				t.Errorf("%d questions found %v", r.questions, r.Channel("final"))
			}
		})
		time.Sleep(2 * keepFor)
		r.with(func() { r.questions = 0 })
		time.Sleep(time.Hour)
		r.with(func() {
			if r.questions > 0 || r.Channel("final") != nil {
				t.Errorf("it has asked %d more, and holds %v", r.questions, r.Channel("final"))
			}
		})
	})
}

func (r *rig) command(t *testing.T, c catalog.Command) {
	t.Helper()
	change := state.Change{Catalog: []catalog.Command{c}}
	r.with(func() {
		result := r.plan.Apply(raftlog.Entry{Revision: r.plan.Revision() + 1, Generation: 1, Data: change.Encode()})
		if string(result) != string(state.Done) {
			t.Fatalf("%s", result)
		}
	})
}

func TestExpiryNeitherGoesBackNorStandsStillWhenAnotherChannelsRulesChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := newRig(t), catalog.At(time.Now())
		advance := func(by time.Duration) {
			r.command(t, catalog.Command{Advance: &catalog.Advance{Mark: start.Add(by), Latest: start.Add(by)}})
		}
		expect := func(when string, by time.Duration) {
			t.Helper()
			if mark := r.Catalog("final").Mark; mark != start.Add(by) {
				t.Errorf("%s, the mark is %d, not %d", when, mark, start.Add(by))
			}
		}
		changes := 0
		changeRules := func() {
			changes++
			r.command(t, catalog.Command{SetChannel: &catalog.SetChannel{Channel: "other", Retention: time.Duration(changes) * time.Hour}})
		}
		r.command(t, catalog.Command{SetRegion: &catalog.SetRegion{Region: "north", Retention: time.Minute}})
		r.put("final", state.Archived)
		advance(0)
		if err := r.seek("final"); err != nil {
			t.Fatal(err)
		}
		advance(10 * time.Second)
		expect("once time has passed", 10*time.Second)
		changeRules()
		advance(20 * time.Second)
		expect("until it knows whose rules have changed", 10*time.Second)
		time.Sleep(2 * askEvery)
		expect("a second later", 20*time.Second)

		r.with(func() { r.inUse = false })
		for range 10 {
			changeRules()
			time.Sleep(keepFor / 7)
		}
		if r.Channel("final") != nil {
			t.Error("changes of rules keep an idle channel")
		}
	})
}

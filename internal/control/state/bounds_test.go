package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/document"
)

func TestHistoryAndAnswersAreBoundedInBytesOnceEveryMemberDoesTheSame(t *testing.T) {
	const size, calls = 4 << 20, MaxHistoryBytes/(4<<20) + 4
	s, large := seeded(), document.Of(strings.Repeat("x", size-2))
	write := func(s *State, c *Change) {
		s.revision++
		s.write(c, raftlog.Entry{Revision: s.revision, Generation: 1, Time: noon})
	}
	call := func(s *State, i int) {
		write(s, &Change{Events: []*Event{{Kind: document.Channel, Name: fmt.Sprint(i % 3), Change: large}}, Receipt: &Receipt{Key: fmt.Sprint(i), Answer: large}})
	}
	kept := func(s *State) (events, answers int) {
		for i := range calls + 1 {
			if r := s.Receipt(fmt.Sprint(i)); r != nil && r.Answer != "" {
				answers++
			}
		}
		return len(s.History("", "", 0)), answers
	}
	for i := range calls {
		call(s, i)
	}
	if events, answers := kept(s); events != calls || answers != calls || !s.RemembersAllAfter(0) {
		t.Fatalf("beside an earlier release it keeps %d events and %d answers", events, answers)
	}

	write(s, &Change{Topology: &Topology{Document: s.topology.Document, Version: outcome.Accounted}})
	restored := New()
	if err := restored.Restore(bytes.NewReader(snapshot(t, s))); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*State{s, restored} {
		if s.RemembersAllAfter(4) || !s.RemembersAllAfter(5) {
			t.Error("it is wrong about what it has dropped")
		}
		call(s, calls)
		if events, answers := kept(s); events != MaxHistoryBytes/size || answers != MaxAnswerBytes/size || s.Receipt("0") == nil {
			t.Errorf("it keeps %d events and %d answers, and the first key as %+v", events, answers, s.Receipt("0"))
		}
	}
}

package storenode

import (
	"slices"
	"testing"
)

func TestAnInboxHasOneTellerAndKeepsItsOrder(t *testing.T) {
	var in inbox
	var told []int
	add := func(i int) (mustTell bool) { return in.add(news{done: func() { told = append(told, i) }}) }
	tell := func(most int) (more bool) {
		waiting := in.peek()
		for _, n := range waiting[:min(most, len(waiting))] {
			n.done()
		}
		return in.drop(min(most, len(waiting)))
	}
	got := []bool{add(0), add(1), add(2), tell(2), add(3), tell(9), add(4), tell(9)}
	if want := []bool{true, false, false, true, false, false, true, false}; !slices.Equal(got, want) || !slices.Equal(told, []int{0, 1, 2, 3, 4}) {
		t.Errorf("the answers were %v, and the order %v", got, told)
	}
}

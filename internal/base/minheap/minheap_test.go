package minheap

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type item struct{ key, id int }

func (a item) Before(b item) bool { return a.key < b.key }

func TestEachPopTakesALeastItemAndTiesGoTheSameWay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var h, twin Heap[item]
		var held []item
		pop := func() {
			got := h.Pop()
			i := slices.Index(held, got)
			if i < 0 || slices.ContainsFunc(held, func(other item) bool { return other.Before(got) }) || got != twin.Pop() {
				t.Fatalf("it took %v from %v", got, held)
			}
			held = slices.Delete(held, i, i+1)
		}
		for id, key := range rapid.SliceOfN(rapid.IntRange(0, 9), 50, 200).Draw(t, "keys") {
			h.Push(item{key, id})
			twin.Push(item{key, id})
			if held = append(held, item{key, id}); rapid.Bool().Draw(t, "pop") {
				pop()
			}
		}
		for len(held) > 0 {
			pop()
		}
		if len(h) > 0 || slices.ContainsFunc(h[:cap(h)], func(left item) bool { return left != item{} }) {
			t.Fatalf("it still holds %v", h[:cap(h)])
		}
	})
}

func TestAHeapWithRoomDoesNotAllocate(t *testing.T) {
	h := make(Heap[item], 0, 100)
	allocs := testing.AllocsPerRun(10, func() {
		for i := range cap(h) {
			h.Push(item{key: -i})
		}
		for len(h) > 0 {
			h.Pop()
		}
	})
	if allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

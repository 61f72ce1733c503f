package weighted

import (
	"slices"
	"testing"
)

func TestTheLeastRecentlyUsedLeaveToKeepTheBudget(t *testing.T) {
	var dropped []string
	c := New[int](10, func(value string) { dropped = append(dropped, value) })
	expect := func(used int64, want ...string) {
		t.Helper()
		if c.Used() != used || !slices.Equal(dropped, want) {
			t.Fatalf("%d used after dropping %v, want %d after %v", c.Used(), dropped, used, want)
		}
		dropped = nil
	}
	c.Put(1, "a", 4)
	c.Put(2, "b", 4)
	c.Get(1)
	c.Put(3, "c", 4)
	expect(8, "b")
	c.Put(3, "new c", 2)
	expect(6, "c")
	c.Put(4, "too large", 11)
	expect(6, "too large")
	c.Resize(0)
	expect(0, "a", "new c")
}

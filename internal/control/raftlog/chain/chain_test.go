package chain

import "testing"

func grow(h *History, content string, count int) Position {
	for range count {
		h.Append(LogID{1, h.Now.Entry.Index + 1}, []byte(content))
	}
	return h.Now
}

func TestRelate(t *testing.T) {
	first := Generation{1, "x"}
	h, other := Begin(first), Begin(first)
	start, early := h.Now, grow(&h, "same", 5)
	grow(&other, "same", 5)
	forked := grow(&other, "theirs", 1)
	grow(&h, "ours", 1)
	rejoined := grow(&other, "same", 1)
	now, beyond := grow(&h, "same", 1), grow(&other, "same", 1)
	expect := func(name string, p Position, want Relation) {
		t.Helper()
		if got := h.Relate(p); got != want {
			t.Errorf("%s is %d, want %d", name, got, want)
		}
	}
	expect("nothing", Position{}, Distant)
	expect("the start", start, Behind)
	expect("an early revision", early, Behind)
	expect("now", now, Behind)
	expect("another entry", forked, Forked)
	expect("the same entry after another", rejoined, Forked)
	expect("a later revision", beyond, Ahead)
	for _, id := range []string{"a", "z"} {
		expect("another format", Begin(Generation{1, id}).Now, Ahead)
	}

	h.Recover("y", map[string]Position{"node": beyond})
	expect("the base", now, Distant)
	expect("the base's revision on a fork", rejoined, Forked)
	expect("beyond the base", beyond, Forked)
	expect("a rival recovery that loses", Begin(Generation{2, "a"}).Now, Forked)
	expect("a rival recovery that wins", Begin(Generation{2, "z"}).Now, Ahead)
	if h.Now.Revision != beyond.Revision || h.Kept("node", beyond) != beyond.Revision || h.Kept("absent", beyond) != now.Revision {
		t.Errorf("after the recovery the history is %+v", h)
	}

	oldest := grow(&h, "more", 1)
	grow(&h, "more", remembered-1)
	expect("the oldest revision that is remembered", oldest, Behind)
	grow(&h, "more", 1)
	expect("one older", oldest, Distant)
}

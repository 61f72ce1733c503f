package gateway

import (
	"maps"
	"testing"
	"time"
)

func TestOnePushOfAKeyIsOnAir(t *testing.T) {
	const ms = time.Millisecond
	push := func(id string, age, silent time.Duration) Notice { return Notice{ID: id, Age: age, Silent: silent} }
	ended := Notice{ID: "a", Age: time.Minute, Sender: Sender{Ended: "closed"}}
	revived := Notice{ID: "a", Age: time.Minute, Resumed: time.Minute - 100*ms}
	for name, c := range map[string]struct {
		current, want string
		all           []Notice
		end           map[string]string
	}{
		"one with no keyframe yet":      {"", "", []Notice{push("a", 0, 0)}, nil},
		"the first":                     {"", "a", []Notice{push("a", ms, 0)}, nil},
		"a stall with no newcomer":      {"a", "a", []Notice{push("a", time.Minute, 9000*ms)}, nil},
		"a reconnect after a close":     {"a", "b", []Notice{ended, push("b", ms, 0)}, nil},
		"a reconnect that may be one":   {"a", "a", []Notice{push("a", time.Minute, 900*ms), push("b", 1500*ms, 0)}, nil},
		"a half-open connection":        {"a", "b", []Notice{push("a", time.Minute, 1000*ms), push("b", 10*ms, 0)}, map[string]string{"a": Replaced}},
		"a rival":                       {"a", "a", []Notice{push("a", time.Minute, 30*ms), push("b", 1100*ms, 0)}, map[string]string{"b": Rival}},
		"a rival at a new encoder":      {"", "a", []Notice{push("b", 100*ms, 0), push("a", time.Minute, 0)}, nil},
		"a replaced push that revives":  {"b", "b", []Notice{revived, push("b", 2000*ms, 0)}, map[string]string{"a": Rival}},
		"likewise, where it is on air":  {"a", "b", []Notice{revived, push("b", 2000*ms, 0)}, map[string]string{"a": Rival}},
		"a rival chosen on old notices": {"b", "a", []Notice{push("a", time.Minute, 0), push("b", 2000*ms, 0)}, map[string]string{"b": Rival}},
		"two that began together":       {"b", "b", []Notice{push("a", 520*ms, 0), push("b", 500*ms, 0)}, nil},
	} {
		if got, end := Choose(c.current, c.all); got != c.want || !maps.Equal(end, c.end) {
			t.Errorf("%s: it chose %q and ends %v, want %q and %v", name, got, end, c.want, c.end)
		}
	}
}

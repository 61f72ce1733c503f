package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// withEncoders returns a file with a channel of the synthetic encoder's. The first sites, as many as old, have an encoder
// in the default group, and all have one in the new.
func withEncoders(t *testing.T, old int, more string) *Cluster {
	t.Helper()
	text := strings.Replace(twoGroups, "external: true, start: 2029-01-01T00:00:00Z, MORE", "start: 2029-01-01T00:00:00Z, "+more, 1)
	for i, site := range []string{"a", "b", "c"} {
		encoders := fmt.Sprintf("{name: %s-new, group: new, address: '%[1]s:4'}", site)
		if i < old {
			encoders += fmt.Sprintf(", {name: %s-old, address: '%[1]s:3'}", site)
		}
		text = strings.Replace(text, "{name: "+site+", ", "{name: "+site+", encoders: ["+encoders+"], ", 1)
	}
	c, err := Parse([]byte(text+"source: {name: s, address: 's:1'}\n"), "/")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestARunningChannelKeepsAnEncoderThroughAnyChange(t *testing.T) {
	const kept, ended = "group: new, encoders: default", ", end: 2030-01-01T13:00:00Z"
	for name, c := range map[string]struct {
		old, next *Cluster
		refused   bool
	}{
		"a fold":                      {withEncoders(t, 3, moveAtNoon), withEncoders(t, 3, "group: new"), true},
		"a fold that keeps them":      {withEncoders(t, 3, moveAtNoon), withEncoders(t, 3, kept), false},
		"a fold after the end":        {withEncoders(t, 3, moveAtNoon+ended), withEncoders(t, 3, "group: new"+ended), false},
		"the old ones all go":         {withEncoders(t, 3, kept), withEncoders(t, 0, kept), true},
		"one site's goes":             {withEncoders(t, 3, kept), withEncoders(t, 2, kept), false},
		"the key goes once they have": {withEncoders(t, 0, kept), withEncoders(t, 0, "group: new"), false},
	} {
		err := CheckChange(c.old, c.next, noon.Add(24*time.Hour))
		if c.refused != (err != nil) || c.refused && !strings.Contains(err.Error(), "every site at once") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

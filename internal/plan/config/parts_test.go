package config_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

func fileWith(t *testing.T, keys string) []byte {
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: "/d", Port: 8000, Channels: 1, BitrateScale: 1, Start: time.Unix(1e9+1, 0)})
	if err != nil {
		t.Fatal(err)
	}
	return []byte(strings.Replace(string(config.Marshal(c)), "name: ch001,", "name: ch001, "+keys+",", 1))
}

func TestPartsLieOnTheSegmentsGrid(t *testing.T) {
	const rest = "end: 2030-01-01T00:00:01Z, distrust: [{site: ashford, from: 2029-01-01T00:00:01Z}]"
	plain, err := config.Parse(fileWith(t, rest), "/d")
	if err != nil {
		t.Fatal(err)
	}
	for _, part := range []string{"1/2", "0.5", "1", "1/3"} {
		c, err := config.Parse(fileWith(t, rest+", part: "+part), "/d")
		if err != nil {
			t.Fatal(err)
		}
		ch, whole := c.Channels[0], plain.Channels[0]
		whole.OfParts = true
		if !reflect.DeepEqual(ch.Joined(), whole) || ch.Fingerprint() == whole.Fingerprint() {
			t.Errorf("with parts of %s, the segments are not those of the channel without, or the fingerprint is", part)
		}
		for n := range timeline.Slot(1001) {
			if got, want := ch.Tracks[0].Grid.Name(ch.First+ch.Slots(n)), whole.Tracks[0].Grid.Name(whole.First+n); got != want {
				t.Fatalf("with parts of %s, segment %d starts at %d, not %d", part, n, got, want)
			}
		}
		if again, err := config.Parse(config.Marshal(c), "/d"); err != nil || !reflect.DeepEqual(again.Channels[0], ch) {
			t.Errorf("parts of %s do not survive being written: %v", part, err)
		}
	}
}

func TestPartsThatCannotWorkAreRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"part: 0.3": "whole parts", "part: 2": "whole parts", "part: 0.1": "at least 0.2",
	} {
		if _, err := config.Parse(fileWith(t, keys), "/d"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", keys, err, want)
		}
	}
}

package storenode

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/wire"
	"lockstep/test/sample"
)

func TestARunIsAllItsCopiesOrNone(t *testing.T) {
	c := startCluster(t)
	s, first, second := c.sites[0], c.publish(c.sites[:]...), c.publish(c.sites[:]...)
	name := func(slot, bytes sample.Segment) string {
		return fmt.Sprintf("0.%d.%s", slot.Slot, outcome.Of(bytes.Bytes()).Digest)
	}
	get := func(names ...string) answer {
		return s.get("/runs/" + c.ch.Name + "?copies=" + strings.Join(names, ","))
	}

	if got := get(name(second, second), name(first, first)); got != (answer{http.StatusOK, string(second.Bytes()) + string(first.Bytes())}) {
		t.Errorf("a run of two got %d, with %d bytes", got.status, len(got.body))
	}
	s.expect(http.StatusNotFound, "no such copy", get(name(first, first), name(second, first)))
	s.expect(http.StatusBadRequest, "bytes; expected", get(strings.Repeat(name(first, first)+",", 11)+name(first, first)))
	s.expect(http.StatusBadRequest, "TRACK.SLOT.DIGEST", get(strings.Repeat(name(first, first)+",", wire.MaxRun)+name(first, first)))
	s.expect(http.StatusForbidden, "", s.send(s.encoder, http.MethodGet, "/runs/"+c.ch.Name+"?copies="+name(first, first), nil))
}

func FuzzParseRun(f *testing.F) {
	digest := outcome.Of([]byte("media")).Digest.String()
	f.Add("0.5." + digest + ",1.6." + digest)
	f.Add("2.5." + digest)
	f.Add("0.-5." + digest + ",")
	ch := &config.Channel{Tracks: make([]config.Track, 2)}
	f.Fuzz(func(t *testing.T, text string) {
		run, err := parseRun(ch, text)
		if err == nil && (len(run) != strings.Count(text, ",")+1 || len(run) > wire.MaxRun) {
			t.Fatalf("%d copies were found", len(run))
		}
		for _, c := range run {
			if c.ref.Track < 0 || c.ref.Track >= len(ch.Tracks) || c.ref.Slot < 0 {
				t.Fatalf("it names track %d, slot %d", c.ref.Track, c.ref.Slot)
			}
		}
	})
}

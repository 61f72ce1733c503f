package storenode

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/test/sample"
)

func TestARunIsAllItsCopiesOrNoneUnlessItsStartWillDo(t *testing.T) {
	c := startCluster(t)
	s, first, second := c.sites[0], c.publish(c.sites[:]...), c.publish(c.sites[:]...)
	name := func(slot, bytes sample.Segment) string {
		return fmt.Sprintf("%s/0.%d.%s", c.ch.Name, slot.Slot, outcome.Of(bytes.Bytes()).Digest)
	}
	get := func(names ...string) answer {
		return s.get("/runs?copies=" + strings.Join(names, ","))
	}

	if got := get(name(second, second), name(first, first)); got != (answer{http.StatusOK, string(second.Bytes()) + string(first.Bytes())}) {
		t.Errorf("a run of two got %d, with %d bytes", got.status, len(got.body))
	}
	peer := c.client(c.sites[1].Name, s.Store)
	defer peer.CloseIdleConnections()
	if got := s.send(peer, http.MethodGet, "/runs?copies="+name(first, first), nil); got != (answer{http.StatusOK, string(first.Bytes())}) {
		t.Errorf("a store got %d, with %d bytes", got.status, len(got.body))
	}
	s.expect(http.StatusNotFound, "no such copy", get(name(first, first), name(second, first)))
	held, lacked, orStart := name(first, first), name(second, first), "&"+wire.StartOfRun
	if got := get(held, lacked, held+orStart); got != (answer{http.StatusOK, string(first.Bytes())}) {
		t.Errorf("the start of a run got %d, with %d bytes", got.status, len(got.body))
	}
	s.expect(http.StatusNotFound, "no such copy", get(lacked, held+orStart))
	s.expect(http.StatusNotFound, "no channel", get(name(first, first), "x"+name(first, first)))
	s.expect(http.StatusNotFound, "a track 99", get(strings.Replace(name(first, first), "/0.", "/99.", 1)))
	s.expect(http.StatusBadRequest, "bytes; expected", get(strings.Repeat(name(first, first)+",", wire.MaxRunBytes/first.Size)+name(first, first)))
	s.expect(http.StatusBadRequest, "TRACK.SLOT.DIGEST", get(strings.Repeat(name(first, first)+",", wire.MaxRun)+name(first, first)))
	s.expect(http.StatusForbidden, "", s.send(s.encoder, http.MethodGet, "/runs?copies="+name(first, first), nil))
}

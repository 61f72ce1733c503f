package storenode

import (
	"bytes"
	"net/http"
	"testing"

	"lockstep/internal/protocol/wire"
	"lockstep/test/sample"
)

// custody uploads a body on a new connection, and returns what an acceptance says of it.
func (s *site) custody(body []byte) string {
	s.encoder.CloseIdleConnections()
	request := must(http.NewRequestWithContext(s.c.t.Context(), http.MethodPut, "https://"+s.Address+s.ingestPath(), bytes.NewReader(body)))
	response := must(s.encoder.Do(request))
	defer response.Body.Close()
	return response.Header.Get(wire.CustodyHeader)
}

func TestAnAnswerSaysSavedOnlyOnceASecondSiteHasTheSegment(t *testing.T) {
	c := startCluster(t)
	s, published := c.sites[0], c.publish(c.sites[:]...)
	if got, ofInit := s.custody(published.Bytes()), s.custody(sample.Init(c.track())); got != "saved" || ofInit != "" {
		t.Errorf("a published segment is %q, and an init segment %q", got, ofInit)
	}
	c.sites[1].stop()
	c.sites[2].stop()
	alone := c.segment()
	s.deliver(alone)
	if got := s.custody(alone.Bytes()); got != "received" {
		t.Errorf("a segment at one site is %q", got)
	}
}

func TestAForwardedUploadIsToldOfItsCustody(t *testing.T) {
	c, own, other := startSite(t)
	segment := sample.Segment{Track: c.track(), Slot: max(c.ch.First, own.now()), Size: 1 << 10}
	other.expect(http.StatusOK, "", other.put(sample.Init(c.track())))
	other.deliver(segment)
	if got := other.custody(segment.Bytes()); got == "" {
		t.Error("its answer has no custody")
	}
}

package storenode

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
)

// scoring adds a score to each request.
type scoring struct {
	http.RoundTripper
	score int
}

func (s scoring) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("CMSD-Static", fmt.Sprintf(`ot=v,vqat="MQA-VIDEO",vqas=%d`, s.score))
	return s.RoundTripper.RoundTrip(r)
}

func TestScoresInHeadersAreComparedAndReported(t *testing.T) {
	c := startCluster(t)
	c.publish(c.sites[:]...)
	segment := c.segment()
	var uploads sync.WaitGroup
	for i, s := range c.sites {
		encoder := &http.Client{Transport: scoring{s.encoder.Transport, []int{20, 95, 90}[i]}}
		uploads.Go(func() { s.send(encoder, http.MethodPut, s.ingestPath(), bytes.NewReader(segment.Bytes())) })
	}
	uploads.Wait()
	loser := c.sites[0]
	eventually(t, "the first site knows that it has lost", func() bool { return loser.status().Counters.Outranked == 1 })
	slot := fmt.Sprintf("/slots/%s?from=%d&to=%d", c.ch.Name, segment.Slot, segment.Slot+1)
	loser.expect(http.StatusOK, `"outranked":["low score","",""]`, loser.get(slot))
	loser.expect(http.StatusOK, `"kind":"input"`, loser.get("/incidents"))
	loser.expect(http.StatusOK, "lockstep_store_outranked_copies_total 1", loser.get("/metrics"))
}

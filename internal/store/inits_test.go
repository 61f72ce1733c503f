package store

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
)

func TestAnInitSegmentThatCameWhileItsSiteWasDistrustedIsOfferedLater(t *testing.T) {
	r := newTrio(t)
	for site := range outcome.Site(outcome.Sites) {
		r.ch.Distrust = append(r.ch.Distrust, config.Distrust{Site: site, From: 0, To: 102})
	}
	for _, h := range r.hosts {
		h.saved = Saved{Batches: [][]byte{Format().Records}}
		h.mustOpen()
		r.check(h.PutInit(r.ch, 0, initSegment, r.now))
	}
	if r.deliver(100); r.hosts[0].DecidedInit(r.ch, 0) != nil {
		t.Fatal("a distrusted site's init segment was decided")
	}
	r.deliver(101)
	if r.run(time.Second); !bytes.Equal(r.hosts[0].DecidedInit(r.ch, 0), initSegment) {
		t.Fatal("none is decided")
	}
}

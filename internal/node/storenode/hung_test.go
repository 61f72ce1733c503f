package storenode

import (
	"net/http"
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

// The first segment is taken before the store knows that its disk hangs, and the second after.
func TestAStoreWhoseDiskHangsLends(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	releaseVotes, releaseMedia := s.votesFault.hang(t), s.mediaFault.hang(t)
	first := c.segment()
	w, answered := s.stream()
	must(w.Write(first.Bytes()))
	must(0, w.Close())
	c.publish(c.sites[1:]...)
	awaitLoan := func(slot int64, body []byte) {
		byDigest := s.copyPath(slot) + "?digest=" + outcome.DigestOf(body).String()
		eventually(t, "another site has it", func() bool { return c.sites[1].get(byDigest).status == http.StatusOK })
	}
	awaitLoan(first.Slot, first.Bytes())
	eventually(t, "it refuses uploads", func() bool { return strings.Contains(s.get("/healthz").body, "a sync has taken") })
	second := c.segment()
	s.expect(http.StatusServiceUnavailable, "", s.put(second.Bytes()))
	awaitLoan(second.Slot, second.Bytes())
	releaseVotes()
	releaseMedia()
	<-answered
}

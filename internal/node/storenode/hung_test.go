package storenode

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/test/sample"
)

// The first segment is taken before the store knows that its disk hangs, and the second after.
func TestAStoreWhoseDiskHangsLends(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	releaseVotes, releaseMedia := s.votesFault.hang(t), s.mediaFault.hang(t)
	first := c.segment()
	w, answered := s.stream()
	c.expectLoan(first, func() {
		must(w.Write(first.Bytes()))
		must(0, w.Close())
	})
	eventually(t, "it refuses uploads", func() bool { return strings.Contains(s.get("/healthz").body, "a sync has taken") })
	second := c.segment()
	c.expectLoan(second, func() { s.expect(http.StatusServiceUnavailable, "", s.put(second.Bytes())) })
	releaseVotes()
	releaseMedia()
	<-answered
}

// expectLoan has the first site get the only whole copy of a segment, and waits until the second has it too.
// The source's time stands still meanwhile, so that the slot's deadline does not race the loan.
func (c *cluster) expectLoan(segment sample.Segment, upload func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var reports sync.WaitGroup
	defer reports.Wait()
	defer stop()
	for _, s := range c.sites {
		reports.Go(func() { timeline.Every(ctx, store.StateEvery, func() { s.report(segment.Slot+1, true) }) })
	}
	upload()
	for _, s := range c.sites[1:] {
		s.expect(http.StatusOK, "short", s.put(slices.Concat(slices.Delete(segment.Chunks(4), 1, 2)...)))
	}
	byDigest := c.sites[0].copyPath(segment.Slot) + "?digest=" + outcome.DigestOf(segment.Bytes()).String()
	eventually(c.t, "another site has it", func() bool { return c.sites[1].get(byDigest).status == http.StatusOK })
}

// slowTaker waits longer for its disk, once, than its whole patience.
type slowTaker struct{ waited chan struct{} }

func (s slowTaker) Write(p []byte) error {
	if len(p) > 0 {
		time.Sleep(time.Second + 10*policy.SlowWrite)
		close(s.waited)
	}
	return nil
}

func (slowTaker) Close() error                   { return nil }
func (slowTaker) Patience() (time.Duration, int) { return 10 * policy.SlowWrite, 0 }

func TestAWaitForTheDiskIsNotBlamedOnTheEncoder(t *testing.T) {
	t.Parallel()
	taker, result := slowTaker{make(chan struct{})}, make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		result <- readBody(taker, make([]byte, 16), http.NewResponseController(w), r)
	}))
	defer server.Close()
	body, w := io.Pipe()
	go func() {
		_, _ = w.Write([]byte{0})
		<-taker.waited
		_ = w.Close()
	}()
	_ = must(server.Client().Post(server.URL, "video/mp4", body)).Body.Close()
	if err := <-result; err != nil {
		t.Error(err)
	}
}

package storenode

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/test/sample"
)

// draftPath asks for a slot's draft, for a caller that has its start.
func (s *site) draftPath(slot timeline.Slot, start []byte) string {
	return fmt.Sprintf("%s?have=%d&digest=%s", strings.Replace(s.copyPath(slot), "/copies/", "/drafts/", 1), len(start), outcome.Of(start).Digest)
}

func (s *site) fetchedBytes() int { return int(s.status().Counters.FetchedBytes) }

// withoutTheLastSite returns the other two once they have noticed.
func (c *cluster) withoutTheLastSite() (a, b *site) {
	c.sites[2].stop()
	for _, s := range c.sites[:2] {
		eventually(c.t, s.Name+" misses its peer", func() bool {
			return !strings.Contains(s.get("/status").body, `"place":"`+c.config.Current().Sites[2].Name+`","live":true`)
		})
	}
	c.publish(c.sites[:2]...)
	return c.sites[0], c.sites[1]
}

func TestADraftIsSentAsItGrowsLessTheStartThatThePeerHas(t *testing.T) {
	c := startCluster(t)
	from := c.sites[1]
	peer := c.client(c.sites[0].Name, from.Store)
	segment := c.segment()
	chunks := segment.Chunks(4)
	whole := slices.Concat(chunks...)
	upload, answered := from.stream()
	must(upload.Write(slices.Concat(chunks[:3]...)))

	starts := map[string][]byte{"the same": chunks[0], "another": bytes.ToUpper(chunks[0]), "none": nil}
	responses := map[string]*http.Response{}
	for name, start := range starts {
		responses[name] = must(peer.Get("https://" + from.Address + from.draftPath(segment.Slot, start)))
		defer responses[name].Body.Close()
	}
	early := make([]byte, len(chunks[1]))
	if _, err := io.ReadFull(responses["the same"].Body, early); err != nil || !bytes.Equal(early, chunks[1]) {
		t.Fatalf("the second chunk did not come while the upload was open: %v", err)
	}
	must(upload.Write(chunks[3]))
	must(0, upload.Close())
	from.expect(http.StatusOK, "", <-answered)

	for name, response := range responses {
		skipped, want := 0, whole
		if name == "the same" {
			skipped, want = len(chunks[0]), slices.Concat(chunks[2:]...)
		}
		if got := must(io.ReadAll(response.Body)); response.Header.Get(skippedHeader) != strconv.Itoa(skipped) || !bytes.Equal(got, want) {
			t.Errorf("with %s start: %d bytes after skipping %s; want %d after %d", name, len(got), response.Header.Get(skippedHeader), len(want), skipped)
		}
	}
	from.expect(http.StatusForbidden, "", from.get(from.draftPath(segment.Slot, nil)))
	from.expect(http.StatusBadRequest, "expected ?have=", from.send(peer, http.MethodGet, from.draftPath(segment.Slot, nil)+"0", nil))
	from.expect(http.StatusNotFound, "no upload", from.send(peer, http.MethodGet, from.draftPath(segment.Slot-2, nil), nil))
}

func TestADraftThatEndsShortBreaksOff(t *testing.T) {
	c := startCluster(t)
	from, segment := c.sites[1], c.segment()
	upload, _ := from.stream()
	must(upload.Write(segment.Chunks(4)[0]))
	response := must(c.client(c.sites[0].Name, from.Store).Get("https://" + from.Address + from.draftPath(segment.Slot, nil)))
	defer response.Body.Close()
	must(0, upload.Close())
	if got, err := io.ReadAll(response.Body); err == nil {
		t.Errorf("%d bytes of a short copy ended as if they were complete", len(got))
	}
}

func TestAStalledUploadIsFinishedFromThePeer(t *testing.T) {
	for name, differ := range map[string]bool{"encoders match": false, "encoders differ": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			stalled, good := c.withoutTheLastSite()
			segment := c.segment()
			own := segment
			if differ {
				own.Seed++
			}
			chunks, before := segment.Chunks(4), stalled.fetchedBytes()
			upload, _ := stalled.stream()
			must(upload.Write(slices.Concat(own.Chunks(4)[:2]...)))
			peers, answered := good.stream()
			must(peers.Write(slices.Concat(chunks[:3]...)))

			least, most := len(chunks[2])+len(chunks[3]), len(slices.Concat(chunks[1:]...)) // a draft trails its upload
			if differ {
				least = len(slices.Concat(chunks...))
				most = least
			}
			eventually(t, "bytes move before any site has a copy", func() bool { return stalled.fetchedBytes() > before })
			must(peers.Write(chunks[3]))
			must(0, peers.Close())
			good.expect(http.StatusOK, "", <-answered)
			stalled.awaitState(segment.Slot, "media")
			if got := stalled.get(stalled.copyPath(segment.Slot)); got.body != string(slices.Concat(chunks...)) {
				t.Errorf("the copy is not the peer's: %d with %d bytes", got.status, len(got.body))
			}
			if got := stalled.fetchedBytes() - before; got < least || got > most {
				t.Errorf("%d bytes moved; want %d to %d", got, least, most)
			}
		})
	}
}

// The peer's first try is the one that is prefetched, and its second the one that it offers.
func TestAPrefetchOfOtherBytesIsNotUsed(t *testing.T) {
	c := startCluster(t)
	good, stalled := c.withoutTheLastSite()
	segment, before := c.segment(), stalled.fetchedBytes()
	first := segment
	first.Seed++
	chunks := first.Chunks(2)
	upload, _ := good.stream()
	must(upload.Write(chunks[0]))
	eventually(t, "the prefetch begins", func() bool { return stalled.fetchedBytes() > before })
	good.deliver(segment)
	must(upload.Write(chunks[1]))
	must(0, upload.Close())
	stalled.awaitState(segment.Slot, "media")
	stalled.awaitCopy(segment)
	if got := stalled.fetchedBytes() - before; got <= len(segment.Bytes()) {
		t.Errorf("only %d bytes moved, so nothing was prefetched in vain", got)
	}
}

func TestAStallMovesNothingWhileBothOtherSitesCanVote(t *testing.T) {
	c := startCluster(t)
	segment, stalled := c.segment(), c.sites[2]
	before := stalled.fetchedBytes()
	for _, s := range c.sites {
		upload, _ := s.stream()
		must(upload.Write(segment.Chunks(2)[0]))
	}
	time.Sleep(c.ch.Duration() * 5 / 4)
	if got := stalled.fetchedBytes() - before; got != 0 {
		t.Errorf("%d bytes moved", got)
	}
}

// All three sites vote, so it is no stall that begins a prefetch.
func TestFetchingBecomesAHabit(t *testing.T) {
	for name, differ := range map[string]bool{"encoders differ": true, "two encoders are dead": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			segment, began := c.segment(), time.Now()
			preferred, others, slots := c.sites[0], c.sites[1:], habit
			if differ {
				slots = 1
			}
			for i := range slots {
				time.Sleep(time.Until(began.Add(time.Duration(i+1) * c.ch.Duration())))
				if differ {
					others[0].deliver(sample.Segment{Track: segment.Track, Slot: segment.Slot, Size: segment.Size, Seed: 1})
				}
				preferred.deliver(segment)
				preferred.awaitState(segment.Slot, "media")
				segment.Slot++
			}
			moved := func() int { return others[0].fetchedBytes() + others[1].fetchedBytes() }
			before := moved()
			upload, _ := preferred.stream()
			must(upload.Write(segment.Chunks(2)[0]))
			eventually(t, "bytes move before any site has a copy", func() bool { return moved() > before })
		})
	}
}

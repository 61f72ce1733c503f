package storenode

import (
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/uploads"
	"lockstep/test/sample"
)

// startDiffering returns a cluster of small copies that differ, and go from the first site to the second.
func startDiffering(t *testing.T) *cluster {
	c := startCluster(t, cutByCluster, func(ch *config.Channel) {
		ch.Order, ch.Tracks[0].Bitrate = [...]outcome.Site{0, 1, 2}, 100_000
	})
	c.differ()
	return c
}

// differ has a slot decided of which every site has made another copy.
func (c *cluster) differ() {
	segment := c.segment()
	for i, s := range c.sites {
		segment.Size = (20 + i) << 10
		s.deliver(segment)
	}
	for _, s := range c.sites {
		s.awaitState(segment.Slot, "media")
	}
}

// beginUnread has a site begin a copy of the next slot. It returns the frames that end it.
func (c *cluster) beginUnread(site int) (ts *testStream, segment sample.Segment, rest []byte) {
	s, segment := c.sites[site], c.segment()
	segment.Size = 24 << 10
	s.report(c.next, false)
	ts, chunks := s.openUploads(), segment.Chunks(4)
	ts.upload(1, path.Join(path.Dir(s.ingestPath()), path.Base(s.copyPath(segment.Slot))), chunks[0])
	return ts, segment, uploads.AppendEnd(slices.Concat(frame(uploads.Piece, 1, chunks[1]), frame(uploads.Piece, 1, slices.Concat(chunks[2:]...))), 1, true)
}

// A store may read any copy, as it does some to compare them, so the test goes on until it has left one.
func TestASpareCopyIsDroppedUnreadOnceItsSlotIsDecided(t *testing.T) {
	c := startDiffering(t)
	eventually(t, "a short copy is answered as a whole one", func() bool {
		c.differ()
		ts, segment, _ := c.beginUnread(2)
		must(ts.body.Write(uploads.AppendEnd(nil, 1, true))) // three of its four chunks are missing
		segment.Size++
		c.sites[0].deliver(segment)
		c.sites[1].deliver(segment)
		ts.awaitState(segment.Slot, "media")
		got := <-ts.answers[1]
		dropped := got.status/100 == 2 && got.body == "" // one that is read is called short
		if !dropped {
			time.Sleep(c.ch.Duration() * 3 / 4) // a route that has turned to this site goes back only in mid-slot
		}
		return dropped
	})
}

func TestASpareCopyIsPublishedIfNoOtherComes(t *testing.T) {
	ts, segment, rest := startDiffering(t).beginUnread(1)
	must(ts.body.Write(rest))
	ts.expect(http.StatusOK, "", <-ts.answers[1])
	ts.expectPublished(t, segment)
}

func TestAnUnreadSpareCopyOutlivesItsStream(t *testing.T) {
	ts, segment, rest := startDiffering(t).beginUnread(1)
	must(ts.body.Write(append(rest, frame(uploads.Answer, 1, nil)...)))
	ts.expectPublished(t, segment)
}

func TestABrokenSpareCopyIsRefusedUnlessItsEncoderCallsItPlain(t *testing.T) {
	ts, _, _ := startDiffering(t).beginUnread(1)
	must(ts.body.Write(append(frame(uploads.Piece, 1, []byte("this is no MP4 at all")), frame(uploads.End, 1, nil)...)))
	if got := <-ts.answers[1]; got.status/100 != 4 {
		t.Errorf("the answer was %v; want a refusal", got)
	}
}

func (ts *testStream) expectPublished(t *testing.T, segment sample.Segment) {
	t.Helper()
	ts.awaitState(segment.Slot, "media")
	whole := slices.Concat(segment.Chunks(4)...)
	transfer, got := ts.c.order(t, segment.Slot, outcome.DigestOf(whole))
	_, err := transfer.Wait(t.Context(), time.Minute)
	if err != nil || !got.is(whole) {
		t.Errorf("the store does not hold the bytes that were uploaded: %v", err)
	}
}

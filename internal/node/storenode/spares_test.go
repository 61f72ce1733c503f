package storenode

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/uploads"
	"lockstep/test/sample"
)

// beginSpare has the second site begin a small copy of a slot that the first is to send. It returns the frames that end it.
func beginSpare(t *testing.T) (ts *testStream, segment sample.Segment, rest []byte) {
	c := startCluster(t, cutByCluster, func(ch *config.Channel) {
		ch.Order, ch.Tracks[0].Bitrate = [...]outcome.Site{0, 1, 2}, 100_000
	})
	segment = c.segment()
	for i, s := range c.sites { // so that they know their encoders to differ
		segment.Size = (20 + i) << 10
		s.deliver(segment)
	}
	s := c.sites[1]
	s.awaitState(segment.Slot, "media")

	segment.Slot = c.segment().Slot
	report := wire.ProgressReport{Channel: c.ch.ID(), Fingerprint: c.ch.Fingerprint(), Timed: true, Now: c.ch.Segment.Times(c.next)}
	s.send(s.encoder, http.MethodPost, "/statements", bytes.NewReader(wire.AppendProgressReports(nil, []wire.ProgressReport{report})))
	ts, chunks := s.openUploads(), segment.Chunks(4)
	ts.upload(1, s.ingestPath(), chunks[0])
	ts.upload(2, "/", nil)
	<-ts.answers[2]         // so the first has begun
	time.Sleep(policy.Tick) // for as long as the stream remembers the core's answer
	return ts, segment, slices.Concat(frame(uploads.Piece, 1, chunks[1]), frame(uploads.Piece, 1, slices.Concat(chunks[2:]...)), frame(uploads.End, 1, nil))
}

func TestASpareCopyIsPublishedIfNoOtherComes(t *testing.T) {
	ts, segment, rest := beginSpare(t)
	must(ts.body.Write(rest))
	ts.expect(http.StatusOK, "", <-ts.answers[1])
	ts.expectPublished(t, segment)
}

func TestAnUnreadSpareCopyOutlivesItsStream(t *testing.T) {
	ts, segment, rest := beginSpare(t)
	must(ts.body.Write(append(rest, frame(uploads.Answer, 1, nil)...)))
	ts.expectPublished(t, segment)
}

func TestABrokenSpareCopyIsRefused(t *testing.T) {
	ts, _, _ := beginSpare(t)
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

package storenode

import (
	"io"
	"net/http"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/uploads"
)

// testStream is an encoder's end of an upload stream.
type testStream struct {
	*site
	body    *io.PipeWriter
	answers [8]chan answer // by number
}

func (s *site) openUploads() *testStream {
	r, w := io.Pipe()
	ts := &testStream{site: s, body: w}
	for i := range ts.answers {
		ts.answers[i] = make(chan answer, 1)
	}
	s.c.t.Cleanup(func() { _ = w.Close() })
	response := must(s.encoder.Do(must(http.NewRequestWithContext(s.c.t.Context(), http.MethodPost, "https://"+s.Address+uploads.Path, r))))
	go func() {
		defer response.Body.Close()
		_ = uploads.Read(response.Body, func(f uploads.Frame) error {
			status, message, err := f.Status()
			ts.answers[f.Number] <- answer{status, message}
			return err
		}, func() {})
	}()
	return ts
}

func cutByCluster(ch *config.Channel) { ch.External = false }

func frame(kind uploads.Kind, number uint32, body []byte) []byte {
	return uploads.Append(nil, kind, number, func(b []byte) []byte { return append(b, body...) })
}

// upload writes an upload's first bytes, and then any further frames.
func (ts *testStream) upload(number uint32, path string, body []byte, then ...uploads.Kind) {
	frames := append(frame(uploads.Begin, number, []byte(path)), frame(uploads.Piece, number, body)...)
	for _, kind := range then {
		frames = append(frames, frame(kind, number, nil)...)
	}
	must(ts.body.Write(frames))
}

func TestNoUploadOnAStreamHoldsUpAnother(t *testing.T) {
	c := startCluster(t, cutByCluster)
	s, segment := c.sites[0], c.segment()
	ts, whole := s.openUploads(), segment.Bytes()
	ts.upload(1, s.ingestPath(), whole[:len(whole)/2])
	ts.upload(2, s.ingestPath(), []byte("this is no MP4 at all"), uploads.End)
	ts.upload(3, "/ingest/unknown/track/1.m4s", whole, uploads.End)
	ts.upload(4, s.ingestPath(), whole, uploads.End)

	s.expect(http.StatusOK, "", <-ts.answers[4])
	s.expect(uploads.SendAlone, "", <-ts.answers[3])
	s.expect(http.StatusBadRequest, "expected CMAF", <-ts.answers[2])
	c.sites[1].deliver(segment)
	s.awaitState(segment.Slot, "media")
	s.awaitCopy(segment)

	must(ts.body.Write(frame(uploads.Cancel, 1, nil)))
	s.expect(http.StatusBadRequest, "broke off", <-ts.answers[1])
}

func TestAStreamAcknowledgesNothingThatASyncHasFailed(t *testing.T) {
	t.Parallel()
	for name, faultOf := range map[string]func(*site) *fault{
		"media": func(s *site) *fault { return &s.mediaFault },
		"votes": func(s *site) *fault { return &s.votesFault },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, cutByCluster)
			s, segment := c.sites[0], c.segment()
			ts, release := s.openUploads(), faultOf(s).hang(t)
			ts.upload(1, s.ingestPath(), segment.Bytes(), uploads.End)
			time.Sleep(200 * time.Millisecond) // time for an answer that does not wait
			faultOf(s).failing.Store(true)
			release()
			s.expect(http.StatusServiceUnavailable, "", <-ts.answers[1])
		})
	}
}

func TestUploadsOfAStreamThatBreaksMakeWayForOthers(t *testing.T) {
	c := startCluster(t, cutByCluster)
	s := c.sites[0]
	for range maxUploadsPerTrack / 4 {
		ts := s.openUploads()
		for number := range uint32(4) {
			ts.upload(number, s.ingestPath(), nil)
		}
		ts.upload(5, "/", nil)
		<-ts.answers[5] // so the others have begun
		must(ts.body.Write(frame(uploads.Answer, 1, nil)))
	}
	c.publish(c.sites[:]...)
}

func TestOnlyTheSitesOwnEncodersMayOpenAStream(t *testing.T) {
	c := startCluster(t, cutByCluster)
	s := c.sites[0]
	stranger := c.client(config.IngestName(c.config.Current().Sites[1].Name), s.Store)
	s.expect(http.StatusForbidden, "expected one at", s.send(stranger, http.MethodPost, uploads.Path, nil))
	s.expect(http.StatusForbidden, "", s.send(s.operator, http.MethodPost, uploads.Path, nil))
}

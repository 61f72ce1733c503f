package storenode

import (
	"bytes"
	"net/http"
	"testing"

	"lockstep/test/openbug"
	"lockstep/test/sample"
)

// `status --can-stop` goes by EncoderEnded.
func TestAStoreSaysThatAnOutsideEncoderHasRestarted(t *testing.T) {
	c := startCluster(t)
	s := c.sites[0]
	for _, run := range []string{"first", "second"} {
		eventually(t, "the run has begun", func() bool {
			return s.send(s.encoder, http.MethodPut, s.ingestPath()+"?run="+run, bytes.NewReader(sample.Init(c.track()))).status == http.StatusOK
		})
		s.encoder.CloseIdleConnections()
	}
	if s.status().EncoderEnded == 0 {
		openbug.Expect(t, "can-stop-misses-an-outside-encoder", "no encoder").Error("it says that no encoder has ended")
	}
}

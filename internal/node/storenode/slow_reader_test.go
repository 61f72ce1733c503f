package storenode

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
)

// pausedReader has something happen while the first bytes of its answer are written.
type pausedReader struct {
	bytes.Buffer
	meanwhile func()
}

func (r *pausedReader) Write(p []byte) (int, error) {
	if r.Len() == 0 {
		r.meanwhile()
	}
	return r.Buffer.Write(p)
}

func TestACopyThatLeavesTheRingDuringAnAnswerArrivesWhole(t *testing.T) {
	c := startCluster(t, func(ch *config.Channel) { ch.Tracks[0].Bitrate = 4_000_000 })
	s, segment := c.sites[0], c.segment()
	segment.Size = 1 << 20
	s.deliver(segment)
	s.awaitCopy(segment)

	n, request := s.node.Load(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, s.copyPath(segment.Slot), nil)
	request.SetPathValue("channel", c.ch.Name)
	request.SetPathValue("track", c.track().Name)
	request.SetPathValue("name", path.Base(request.URL.Path))
	copies, view := must(n.findCopy(request)), n.media.View()
	defer view.Close()
	if !view.Add(copies[0].At, copies[0].Value) {
		t.Fatal("a new copy is not in the ring")
	}
	reader := &pausedReader{meanwhile: func() {
		other, scratch := must(n.media.Begin(medialog.Ingest)), make([]byte, copies[0].Size)
		defer other.Close()
		for n.media.ReadRecent(scratch, copies[0].At, copies[0].Value) {
			_ = other.Append(make([]byte, 4<<20)) // a disk that is behind takes it at the next try
		}
	}}
	if err := n.sendView(t.Context(), reader, view, copies, wire.Live); err != nil || !bytes.Equal(reader.Bytes(), segment.Bytes()) {
		t.Errorf("the reader got %d bytes of %d: %v", reader.Len(), len(segment.Bytes()), err)
	}
}

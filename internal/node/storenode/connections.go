package storenode

// An outside encoder makes no progress reports, so only its connections tell one that has stalled from one that has died.

import (
	"net/http"
	"sync"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// mirroredHeader marks a forwarded request whose connection is closed when the encoder's is.
const mirroredHeader = "Lockstep-Connection-Mirrored"

// watchEncoder tells a channel's progress source what habits an upload states, and when the upload's connection ends.
// Subtitles often come from another program, which does not speak for the encoder.
func watchEncoder(r *http.Request, to address) error {
	if to.IsCutByCluster() || pki.Peer(r).Role == pki.Store && r.Header.Get(mirroredHeader) == "" {
		return nil
	}
	habits, err := ingest.ParseHabits(to.Channel, r.URL.Query())
	if err != nil {
		return err
	}
	if to.Tracks[to.track].Kind != config.Text {
		to.progressSource.Uploading(habits)
	}
	source, ch := to.progressSource, to.Channel
	if mtls.WhenClosed(r, source, func(byPeer bool) { source.Disconnected(ch, byPeer, timeline.Mono()) }) {
		source.Connected()
	}
	return nil
}

// mirrors has a client for each encoder's connection, and each store to which its uploads are forwarded.
type mirrors struct {
	clients sync.Map // *http.Client by mirror
}

type mirror struct {
	connection any
	store      string
}

// clientFor returns the client with which to forward a request to a store.
func (all *mirrors) clientFor(r *http.Request, creds *pki.Credentials, store string) *http.Client {
	key := mirror{mtls.Accepted(r), store}
	known, found := all.clients.Load(key)
	if !found {
		known, _ = all.clients.LoadOrStore(key, creds.Lasting(store))
	}
	client := known.(*http.Client)
	mtls.WhenClosed(r, key, func(bool) {
		all.clients.Delete(key)
		client.CloseIdleConnections()
	})
	return client
}

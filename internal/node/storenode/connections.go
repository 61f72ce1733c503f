package storenode

// An outside encoder makes no progress reports, so only its connections tell one that has stalled from one that has died.

import (
	"net/http"
	"sync"

	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// mirroredHeader marks a forwarded request whose connection is closed when the encoder's is.
const mirroredHeader = "Lockstep-Connection-Mirrored"

// watchConnection has a channel's progress source told when an upload's connection ends.
func watchConnection(r *http.Request, to address) {
	if to.IsCutByCluster() || pki.Peer(r).Role == pki.Store && r.Header.Get(mirroredHeader) == "" {
		return
	}
	source, ch := to.progressSource, to.Channel
	if mtls.WhenClosed(r, source, func(byPeer bool) { source.Disconnected(ch, byPeer, timeline.Mono()) }) {
		source.Connected()
	}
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

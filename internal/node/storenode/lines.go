package storenode

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/probe"
)

// lines is how the store knows a dead encoder from one that is slow or cut off.
type lines struct {
	mu     sync.Mutex
	of     map[string]*line          // by encoder
	hungUp atomic.Pointer[time.Time] // when one last closed all of its connections
}

// line is an encoder's connections that have carried progress reports.
type line struct {
	open        int
	run         string // that the last post named, if that was about any channel
	stopProbing context.CancelFunc
}

// sinceHangUp returns how long ago an encoder last closed all of its connections, or 0 if none has.
func (all *lines) sinceHangUp() time.Duration {
	at := all.hungUp.Load()
	if at == nil {
		return 0
	}
	return time.Since(*at)
}

// watchLine notes a post of progress reports, and watches for the end of its connection.
// One that the store or its kernel gives up says nothing: the encoder may be cut off, and still keep its segments.
func (n *node) watchLine(r *http.Request, encoder string, hasChannels bool) {
	all := &n.lines
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.of[encoder]
	if l == nil {
		l = &line{stopProbing: func() {}}
		all.of[encoder] = l
	}
	l.stopProbing()
	if l.run = ""; hasChannels {
		l.run, _ = runOf(r)
	}
	isNew := mtls.WhenClosed(r, all, func(byPeer bool) {
		all.mu.Lock()
		defer all.mu.Unlock()
		if l.open--; l.open == 0 && byPeer {
			all.hungUp.Store(new(time.Now()))
			var ctx context.Context
			ctx, l.stopProbing = context.WithCancel(context.Background())
			go n.dismissOnceEnded(ctx, encoder, l.run)
		}
	})
	if isNew {
		l.open++
	}
}

// dismissOnceEnded tells the core that an encoder has hung up, as soon as its run does not answer probes. ctx ends if it is back.
func (n *node) dismissOnceEnded(ctx context.Context, encoder, run string) {
	lineup := n.lineup.Load()
	if e := lineup.cluster.Encoder(lineup.self.Site, encoder); e != nil && run != "" {
		probing, cancel := context.WithTimeout(ctx, store.StalledProgressSource)
		defer cancel()
		probe.AwaitEnd(probing, e.Address, run)
	}
	n.lines.mu.Lock()
	defer n.lines.mu.Unlock()
	if ctx.Err() == nil {
		n.voter.current().tell(func(core *store.Store, _ timeline.Instant) { core.Dismiss(encoder) })
	}
}

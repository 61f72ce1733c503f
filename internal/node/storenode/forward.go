package storenode

// This file lets an outside encoder send any channel to any store of its site, so that one name or balancer can stand for them all.
// A store that has no part in the channel streams the request to the one that has, and its answer back. It keeps nothing.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/control/lookup"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cmsd"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// forwardedHeader has the encoder's address, in a request that a store forwards. Such a request goes no further.
const forwardedHeader = "Lockstep-Forwarded-For"

// forwardedFor returns "" unless a request was forwarded.
func forwardedFor(r *http.Request) string {
	if pki.Peer(r).Role != pki.Store {
		return ""
	}
	return r.Header.Get(forwardedHeader)
}

// otherChannels finds those outside the store's share.
type otherChannels struct {
	*lookup.Cache
	used sync.Map // the names that have been found since the cache last asked
}

func newOtherChannels(control *controlnode.Node) *otherChannels {
	o, directory := new(otherChannels), control.Directory(nil)
	o.Cache = lookup.New(lookup.Options{
		Ask: directory.Ask,
		Read: func(_ context.Context, record *state.Channel, _ bool) (*config.Channel, error) {
			return directory.Read(record)
		},
		Changed: func() {},
		InUse: func(name string) bool {
			_, used := o.used.LoadAndDelete(name)
			return used
		},
	})
	return o
}

// find returns nil, with no error, if the plan has no such channel.
func (o *otherChannels) find(ctx context.Context, name string) (*config.Channel, error) {
	var err error
	if o.Channel(name) == nil {
		done := make(chan error, 1)
		o.Seek(name, func(err error) { done <- err })
		select {
		case err = <-done:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	ch := o.Channel(name)
	if ch != nil {
		o.used.Store(name, true)
	}
	if ch != nil || errors.Is(err, lookup.ErrNoChannel) {
		return ch, nil
	}
	return nil, err
}

// forwarding is a channel's store at this site.
type forwarding struct {
	*config.Store
	channel string
	// lastFailure changes when the channel's store is replaced because it has failed.
	lastFailure timeline.Slot
}

// destinationOf returns where to forward uploads to a channel. Its Store is nil if this store is to answer them itself.
func (n *node) destinationOf(ctx context.Context, name string) (to forwarding, err error) {
	l := n.lineup.Load()
	c, site, ch := l.cluster, l.self.Site, l.channels[name].Channel
	if ch != nil && c.Sites[site].Ingest == "" {
		return to, nil // see PassOn
	}
	isOther := ch == nil && n.others != nil && len(c.Groups()) > 1 && config.CheckName(name) == nil
	if isOther {
		ch, err = n.others.find(ctx, name)
	}
	if ch == nil || ch.Archived || ch.IsCutByCluster() {
		return to, err
	}
	// Any store that the plan has named may still be voting, and only it can tell.
	if slices.ContainsFunc(c.Lineage(site, ch), func(t config.Tenure) bool { return t.Store == n.name }) {
		if isOther {
			err = errNotInForce
		}
		return to, err
	}
	return forwarding{c.Store(c.Tenures(site, ch).At(ch.SlotFrom(timeline.Now().Wall)).Store), name, ch.AssignedAtOnce(site)}, nil
}

// forwarded answers an upload that is for another store, and reports whether it was one.
func (n *node) forwarded(w http.ResponseWriter, r *http.Request) bool {
	from := pki.Peer(r)
	if from.Role == pki.Store || from.Role == pki.Encoder && from.Name != config.IngestName(from.Place) {
		return false
	}
	name, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, ingestPrefix), "/")
	to, err := n.destinationOf(r.Context(), name)
	if err == nil && to.Store == nil {
		return false
	}
	if err == nil {
		err = n.forward(w, r, to)
	}
	if err != nil {
		n.answerUpload(w, r, address{track: -1}, "", refuse(http.StatusServiceUnavailable, "channel %s cannot be forwarded to its store: %w", name, err))
	}
	return true
}

// forward has answered the encoder, unless it returns an error.
func (n *node) forward(w http.ResponseWriter, r *http.Request, to forwarding) error {
	const maxAnswer = 4 << 10
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	body := &forwardedBody{from: r.Body, control: http.NewResponseController(w)}
	body.movedAt.Store(int64(timeline.Mono()))
	defer body.stop()
	_ = body.control.EnableFullDuplex()
	request, err := http.NewRequestWithContext(ctx, r.Method, "https://"+to.Address+r.URL.RequestURI(), body)
	if err != nil {
		return err
	}
	for _, name := range []string{"User-Agent", "Content-Encoding", wire.RunHeader, cmsd.Header} {
		request.Header[http.CanonicalHeaderKey(name)] = r.Header.Values(name)
	}
	request.Header.Set(forwardedHeader, r.RemoteAddr)
	go timeline.Every(ctx, policy.ReleaseEvery, func() {
		now, _ := n.destinationOf(ctx, to.channel) // with no word of a change, the stream goes on
		if now.Store != nil && now.Name != to.Name && now.lastFailure > to.lastFailure {
			cancel(fmt.Errorf("%s has been replaced; connect again", to.Name))
		}
		if timeline.Mono()-time.Duration(body.movedAt.Load()) > policy.ForwardPatience {
			cancel(fmt.Errorf("nothing has passed to or from %s for %s", to.Name, policy.ForwardPatience))
		}
	})
	context.AfterFunc(ctx, body.interrupt) // the client does not return while it is reading the body
	response, err := n.creds.Client(to.Name).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)) // the status says enough without it
	body.stop()
	if custody := response.Header.Get(wire.CustodyHeader); custody != "" {
		w.Header().Set(wire.CustodyHeader, custody)
	}
	if len(answer) == 0 {
		mtls.AnswerAndStay(w, r, response.StatusCode)
	} else {
		reply(w, r, response.StatusCode, strings.TrimSpace(string(answer)))
	}
	return nil
}

// forwardedBody lends a request's body to an HTTP client, which may go on reading after it has returned an answer.
type forwardedBody struct {
	from    io.Reader
	control *http.ResponseController
	movedAt atomic.Int64 // by timeline.Mono

	reading sync.Mutex
	ending  sync.Once
	ended   atomic.Bool
}

func (b *forwardedBody) Read(p []byte) (int, error) {
	b.reading.Lock()
	defer b.reading.Unlock()
	if b.ended.Load() {
		return 0, http.ErrBodyReadAfterClose
	}
	size, err := b.from.Read(p)
	b.movedAt.Store(int64(timeline.Mono()))
	if err != nil {
		b.ending.Do(func() {}) // no read is left to interrupt, and the connection may be used again
	}
	return size, err
}

func (b *forwardedBody) interrupt() {
	b.ending.Do(func() {
		b.ended.Store(true)
		_ = b.control.SetReadDeadline(time.Now().Add(policy.DrainTimeout))
	})
}

// stop returns once the client has let go of the body.
func (b *forwardedBody) stop() {
	b.interrupt()
	b.reading.Lock()
	defer b.reading.Unlock()
	b.ended.Store(true)
}

// uploading returns the channels to which an outside encoder has a request under way.
func (l *lineup) uploading() (names []string) {
	for name, ch := range l.channels {
		if !ch.IsCutByCluster() && slices.ContainsFunc(ch.intakes, func(in *intake) bool { return in.uploads.Load() > 0 }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

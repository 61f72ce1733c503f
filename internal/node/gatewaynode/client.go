package gatewaynode

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Client is an encoder's way to the pushes of its channels, at whichever gateway they arrive. It is safe for concurrent use.
type Client struct {
	creds *pki.Credentials

	mu           sync.Mutex
	wants        []gateway.Want
	wantsChanged chan struct{} // closed, and replaced, when they do
	watches      map[peer]*watch
	keys         map[gateway.Digest]*choice
}

// peer is a gateway.
type peer struct{ name, address string }

// watch is what one gateway has last said.
type watch struct {
	stop    context.CancelFunc
	notices map[gateway.Digest][]gateway.Notice
	heardAt time.Time
	failure error
}

// choice is the state of one key.
type choice struct {
	onAir   source
	sender  gateway.Sender // of that push; before the first, of any that has come
	changed chan struct{}  // closed, and replaced, when another is on air
}

// source is a push at a gateway.
type source struct {
	peer
	id string
}

// NewClient returns one that wants nothing yet.
func NewClient(creds *pki.Credentials) *Client {
	return &Client{creds: creds, wantsChanged: make(chan struct{}), watches: map[peer]*watch{}, keys: map[gateway.Digest]*choice{}}
}

// Want has the gateways watched for some keys, and for no others, until ctx ends. It does not wait.
func (c *Client) Want(ctx context.Context, gateways []config.Encoder, wants []gateway.Want) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Equal(wants, c.wants) {
		close(c.wantsChanged)
		c.wants, c.wantsChanged = wants, make(chan struct{})
		c.keepKeys()
	}
	before := c.watches
	c.watches = map[peer]*watch{}
	for i := 0; i < len(gateways) && len(wants) > 0; i++ {
		p := peer{gateways[i].Name, gateways[i].Address}
		if c.watches[p] = before[p]; before[p] == nil {
			ctx, stop := context.WithCancel(ctx)
			c.watches[p] = &watch{stop: stop, heardAt: time.Now()}
			go c.keepWatching(ctx, p, c.watches[p])
		}
		delete(before, p)
	}
	for _, w := range before {
		w.stop()
	}
}

func (c *Client) keepKeys() {
	before := c.keys
	c.keys = map[gateway.Digest]*choice{}
	for _, want := range c.wants {
		if c.keys[want.Key] = before[want.Key]; before[want.Key] == nil {
			c.keys[want.Key] = &choice{changed: make(chan struct{})}
		}
	}
}

// keepWatching asks again when the wants change, or its request fails. A request ends only once the next has been answered,
// or a stream of bookings could leave the gateway with no word of the pushes that are on air.
func (c *Client) keepWatching(ctx context.Context, p peer, w *watch) {
	for stopLast := func() {}; ctx.Err() == nil; {
		c.mu.Lock()
		wants, changed := c.wants, c.wantsChanged
		c.mu.Unlock()
		pause, answered := time.After(retryEvery), make(chan struct{})
		request, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			if err := c.watch(request, p, w, wants, sync.OnceFunc(func() { close(answered) })); request.Err() == nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				w.failure = err
			}
		}()
		select {
		case <-request.Done():
		case <-answered:
			stopLast()
			stopLast = stop
			select {
			case <-request.Done():
			case <-changed:
			}
		}
		<-pause
	}
}

func (c *Client) watch(ctx context.Context, p peer, w *watch, wants []gateway.Want, answered func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(answerWithin, cancel)
	defer silence.Stop()
	body, _ := json.Marshal(wants) // they are plain values
	response, err := c.call(ctx, http.MethodPost, p, "/watch", body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; silence.Reset(answerWithin) {
		var notices []gateway.Notice
		if err := lines.Decode(&notices); err != nil {
			return err
		}
		c.hear(ctx, w, notices)
		answered()
	}
}

var errGone = errors.New("the gateway no longer has the push")

func (c *Client) call(ctx context.Context, method string, p peer, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.creds.Client(p.name).Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	if _ = response.Body.Close(); response.StatusCode == http.StatusNotFound {
		return nil, errGone
	}
	return nil, errors.New(response.Status)
}

func (c *Client) hear(ctx context.Context, w *watch, notices []gateway.Notice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	w.notices, w.heardAt, w.failure = map[gateway.Digest][]gateway.Notice{}, time.Now(), nil
	for _, n := range notices {
		w.notices[n.Key] = append(w.notices[n.Key], n)
	}
	for key := range w.notices {
		if c.keys[key] != nil {
			c.choose(context.WithoutCancel(ctx), key)
		}
	}
}

// noticesOf returns what all gateways have said of a key, as it stands now, and where each push is.
func (c *Client) noticesOf(key gateway.Digest) (all []gateway.Notice, at map[string]peer) {
	at = map[string]peer{}
	for p, w := range c.watches {
		for _, n := range w.notices[key] {
			since := time.Since(w.heardAt)
			if n.Silent += since; n.Age > 0 {
				n.Age += since
			}
			if w.failure == nil { // it may be this encoder that has stalled
				n.Unheard = since
			}
			if since > answerWithin && n.Sender.Ended == "" {
				n.Sender.Ended = "its gateway does not answer"
			}
			all, at[n.ID] = append(all, n), p
		}
	}
	return all, at
}

func (c *Client) choose(ctx context.Context, key gateway.Digest) {
	state := c.keys[key]
	all, at := c.noticesOf(key)
	chosen, end := gateway.Choose(state.onAir.id, all)
	if chosen != state.onAir.id {
		close(state.changed)
		state.onAir, state.changed = source{at[chosen], chosen}, make(chan struct{})
	}
	state.sender = c.senderOf(key)
	for id, cause := range end {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, answerWithin)
			defer cancel()
			if response, err := c.call(ctx, http.MethodDelete, at[id], "/pushes/"+id+"?cause="+url.QueryEscape(cause), nil); err == nil {
				_ = response.Body.Close() // otherwise the next notice brings another try
			}
		}()
	}
}

// senderOf returns the push that is on air, or else the last that began.
func (c *Client) senderOf(key gateway.Digest) gateway.Sender {
	state := c.keys[key]
	last := state.sender
	if last.Ended == "" {
		last.Ended = errGone.Error()
	}
	all, _ := c.noticesOf(key)
	for _, n := range all {
		if n.ID == state.onAir.id && n.Sender.Ended == "" {
			return n.Sender
		}
		if !n.Sender.Began.Before(last.Began) {
			last = n.Sender
		}
	}
	return last
}

// Sender returns a key's latest push, if it has had any since the encoder started.
func (c *Client) Sender(key gateway.Digest) (_ gateway.Sender, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keys[key] == nil || c.keys[key].sender.Began.IsZero() {
		return gateway.Sender{}, false
	}
	return c.senderOf(key), true
}

// Senders returns what Sender knows of the keys that were heard last, as many as fit in a report of the node's load.
func (c *Client) Senders() map[gateway.Digest]gateway.Sender {
	const most = 64
	c.mu.Lock()
	defer c.mu.Unlock()
	keys := slices.SortedFunc(maps.Keys(c.keys), func(a, b gateway.Digest) int { return c.keys[b].sender.Heard.Compare(c.keys[a].sender.Heard) })
	all := map[gateway.Digest]gateway.Sender{}
	for _, key := range keys[:min(len(keys), most)] {
		if !c.keys[key].sender.Began.IsZero() {
			all[key] = c.senderOf(key)
		}
	}
	return all
}

// burstWithin is how long a push is watched before its age is told, since it may open with seconds of pictures at once.
const burstWithin = 300 * time.Millisecond

// Arrives reports whether a push with a key brings pictures, and how long ago its first keyframe was due, going by its newest picture.
func (c *Client) Arrives(key gateway.Digest) (age time.Duration, arrives bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all, _ := c.noticesOf(key)
	for _, n := range all {
		if n.Sender.Ended == "" && n.Silent < answerWithin && n.Age-n.Unheard >= burstWithin {
			age = max(age, n.Age+n.Ahead)
		}
	}
	return age, age > 0
}

// MayMiss reports whether a push could be arriving unknown to this encoder, or its sender be waiting for a gateway to come back.
// One that has not answered for so long is given up.
func (c *Client) MayMiss(patience time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.watches {
		if since := time.Since(w.heardAt); since < patience && (since > answerWithin || w.failure != nil) {
			return true
		}
	}
	return false
}

// Err names a gateway whose pushes cannot reach this encoder, if there is one.
func (c *Client) Err() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := ""
	for p, w := range c.watches {
		if w.failure != nil && (first == "" || p.name < first) {
			first, err = p.name, fmt.Errorf("the gateway of %s does not answer at TCP %s", p.name, p.address)
		}
	}
	return err
}

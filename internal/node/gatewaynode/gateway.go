// Package gatewaynode gives package gateway its sockets and the time. A Gateway takes venues' pushes, and a Client fetches
// them for an encoder's channels. Every encoder has a Client, and one with a `push` address is a Gateway too.
package gatewaynode

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/base/monitor"
	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const (
	// noticeEvery is how often encoders hear of their pushes, and how often those are looked over.
	noticeEvery = 200 * time.Millisecond
	// wantedWithin is how long an encoder may take to name a key that is new to it, or to a gateway that has just started.
	wantedWithin = 1500 * time.Millisecond
	// unwantedLasts ends a push that no encoder names. It outlasts their calling again after a break.
	unwantedLasts = answerWithin + time.Second
	// picturesWithin ends a push that brings none. It outlasts the 250 frames that x264 may leave between keyframes.
	picturesWithin = 20 * time.Second
	// endedFor is how long encoders are still told of a push that has ended, and can fetch its last packets.
	endedFor = 5 * time.Second
	// maxPushes is how many may have one key at once. The one that has been silent for longest makes way.
	maxPushes = 4
	// maxCallers is how many of each protocol may have yet to show a key.
	maxCallers = 256
	retryEvery = 250 * time.Millisecond
)

var (
	errUnknownKey = errors.New("no channel has this stream key")
	errEnded      = errors.New("the channel with this stream key has ended")
	errCutOff     = errors.New("this site is cut off from the others; connect again, to another site")
	errStopping   = errors.New("the gateway is stopping; connect again, to any site")
)

// Gateway takes the pushes that some encoder wants.
type Gateway struct {
	name       string
	log        *slog.Logger
	complaints *monitor.Complaints

	mu       sync.Mutex
	watchers map[*watcher]bool
	pushes   map[string]*push
}

// watcher is an encoder's request for notices.
type watcher struct {
	wants map[gateway.Digest][]gateway.Want
	news  chan struct{}
	began time.Time
	stop  context.CancelFunc // ends the request
}

func newGateway(name string, log *slog.Logger) *Gateway {
	return &Gateway{name: name, log: log, complaints: monitor.NewComplaints(log), watchers: map[*watcher]bool{}, pushes: map[string]*push{}}
}

// Keep runs the named encoder's gateway whenever the plan gives it one, until ctx ends. A failure stops no channel.
func Keep(ctx context.Context, live *config.Live, name string, creds *pki.Credentials, log *slog.Logger) {
	self := func() config.Encoder {
		all := live.Current().Gateways()
		if i := slices.IndexFunc(all, func(e config.Encoder) bool { return e.Name == name }); i >= 0 {
			return config.Encoder{Name: name, Listen: all[i].Listen, Gateway: all[i].Gateway}
		}
		return config.Encoder{}
	}
	complaints := monitor.NewComplaints(log)
	timeline.Every(ctx, retryEvery, func() {
		planned := self()
		if planned.Push == "" {
			return
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go timeline.Every(ctx, retryEvery, func() {
			if self() != planned {
				stop()
			}
		})
		if err := Run(ctx, planned, creds, log); ctx.Err() == nil {
			complaints.Add("the gateway cannot take pushes, and will go on trying", "cause", err)
		}
	})
}

// Run runs a gateway until ctx ends or it fails.
func Run(ctx context.Context, self config.Encoder, creds *pki.Credentials, log *slog.Logger) error {
	g := newGateway(self.Name, log)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	secure, err := g.settingsForRTMPS(ctx, self.Gateway, creds)
	if err != nil {
		return err
	}
	forEncoders, err := net.Listen("tcp", self.Listen)
	if err != nil {
		return err
	}
	defer forEncoders.Close()
	forVenues, err := net.Listen("tcp", self.PushListen())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return g.serveEncoders(ctx, forEncoders, creds) })
	group.Go(func() error { g.serveRTMP(ctx, forVenues, secure); return nil })
	group.Go(func() error { return g.serveSRT(ctx, self.PushListen()) })
	timeline.Every(ctx, noticeEvery, g.lookOver)
	return group.Wait()
}

// wanted returns the claim on a key that has the highest rate, or why the key is refused. It is called with the lock held.
func (g *Gateway) wanted(key gateway.Digest) (want gateway.Want, refusal error) {
	refusal = errUnknownKey
	for w := range g.watchers {
		for _, other := range w.wants[key] {
			switch {
			case other.Ended && refusal != nil:
				refusal = errEnded
			case other.Ended:
			case refusal != nil || other.Rate.Num*want.Rate.Den > want.Rate.Num*other.Rate.Den || want.Rate.Num == 0:
				want, refusal = other, nil
			}
		}
	}
	return want, refusal
}

// admit starts a push, or says why not. It waits so long for an encoder to name the key. The caller ends it with finish.
func (g *Gateway) admit(ctx context.Context, key, protocol, from string, patience time.Duration) (p *push, err error) {
	for began := time.Now(); ; time.Sleep(noticeEvery / 4) {
		p, err = g.add(ctx, gateway.DigestOf(key), gateway.Sender{Protocol: protocol, From: from, Gateway: g.name, Began: time.Now()})
		if err == nil || ctx.Err() != nil || time.Since(began) >= patience {
			break
		}
	}
	if err != nil {
		g.refused(protocol, from, err)
	}
	return p, err
}

func (g *Gateway) refused(protocol, from string, cause error) {
	g.complaints.Add("a push was refused", "protocol", protocol, "from", from, "cause", fmt.Sprintf("%.200s", cause))
}

func (g *Gateway) add(ctx context.Context, key gateway.Digest, sender gateway.Sender) (*push, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	want, err := g.wanted(key)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(slices.Collect(maps.Values(g.pushes)), func(p *push) bool { return p.key != key || p.ctx.Err() != nil })
	if len(others) >= maxPushes {
		slices.MaxFunc(others, func(a, b *push) int { return int(a.notice().Silent - b.notice().Silent) }).end(errors.New(gateway.Replaced))
	}
	p := newPush(ctx, rand.Text(), want, sender, g.announce)
	g.pushes[p.id], p.beganCutOff = p, g.isCutOff(key)
	g.log.Info("a push has begun", "channel", want.Channel, "protocol", sender.Protocol, "from", sender.From)
	return p, nil
}

// finish is called when a push's connection brings no more. It returns why, in words for the sender.
func (g *Gateway) finish(p *push, err error) (cause error) {
	cause = p.finish(err)
	g.log.Info("a push has ended", "channel", p.channel, "from", p.notice().Sender.From, "cause", cause)
	time.AfterFunc(endedFor, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.pushes, p.id)
	})
	return cause
}

// announce has a key's encoders told of its pushes at once.
func (g *Gateway) announce(key gateway.Digest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for w := range g.watchers {
		if w.wants[key] != nil {
			select {
			case w.news <- struct{}{}:
			default:
			}
		}
	}
}

// isCutOff reports whether a key is wanted only by a site that cannot publish. It is called with the lock held.
//
// A request outlasts a link that has died. So while one site is alone the others' are ended, and those that can will ask again.
func (g *Gateway) isCutOff(key gateway.Digest) bool {
	var alone outcome.SiteSet
	for w := range g.watchers {
		for _, want := range w.wants[key] {
			if want.Alone && !want.Ended {
				alone = alone.With(want.Site)
			}
		}
	}
	isCutOff := alone != 0
	for w := range g.watchers {
		if alone != 0 && len(w.wants[key]) > 0 && !alone.Has(w.wants[key][0].Site) {
			if isCutOff = false; time.Since(w.began) > answerWithin {
				w.stop()
			}
		}
	}
	return isCutOff
}

// lookOver ends the pushes that bring nothing, those that nobody wants any longer, and those whose site has been cut off.
// One that began after that is kept: its sender may have no other site, and what it brings is recorded once the others return.
func (g *Gateway) lookOver() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pushes {
		_, refusal := g.wanted(p.key)
		if !g.isCutOff(p.key) {
			p.beganCutOff = false
		} else if !p.beganCutOff {
			refusal = errCutOff
		}
		switch {
		case p.notice().Silent > picturesWithin:
			p.end(errNoPictures)
		case refusal == nil:
			p.unwantedFor = 0
		case p.unwantedFor > unwantedLasts:
			p.end(refusal)
		default:
			p.unwantedFor += noticeEvery
		}
	}
}

package input

import (
	"context"
	"errors"
	"net/url"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"
)

const (
	maxCallers = 8
	// yieldAfter is far above the pauses of a living feed, which sends a clock reference every 100 ms.
	yieldAfter = 500 * time.Millisecond
	// recoveredAfter is far above the time for which a stalled sender wakes as it is being ended.
	recoveredAfter = 5 * time.Second
)

// readSRT calls the sender, and returns when that connection ends. With mode=listener it waits for senders instead.
func readSRT(ctx context.Context, u *url.URL, take func([]byte)) error {
	options := srt.DefaultConfig()
	if err := options.UnmarshalQuery(u.RawQuery); err != nil {
		return err
	}
	switch u.Query().Get("mode") {
	case "", "caller":
		conn, err := srt.Dial("srt", u.Host, options)
		if err != nil {
			return err
		}
		return drain(ctx, &srtDatagrams{Conn: conn}, take)
	case "listener":
		listener, err := srt.Listen("srt", u.Host, options)
		if err != nil {
			return err
		}
		return serve(ctx, listener, options.Passphrase, take)
	}
	return errors.New("the mode is caller or listener")
}

// serve takes the feed from one caller at a time. A sender that dies leaves its connection open for
// seconds, so others are let in meanwhile, and the floor decides whose bytes count.
func serve(ctx context.Context, listener srt.Listener, passphrase string, take func([]byte)) error {
	var callers errgroup.Group
	callers.SetLimit(maxCallers)
	defer func() { _ = callers.Wait() }() // a caller's end is no failure
	defer listener.Close()
	defer context.AfterFunc(ctx, listener.Close)()
	f := newFloor(take)
	for caller := 1; ; caller++ {
		conn, err := accept(listener, passphrase)
		if err != nil {
			return err
		}
		listen := func() error {
			defer f.leave(caller)
			ctx, turnAway := context.WithCancel(ctx)
			defer turnAway()
			return drain(ctx, &srtDatagrams{Conn: conn}, func(p []byte) {
				if !f.offer(caller, p, time.Now()) {
					turnAway()
				}
			})
		}
		if !callers.TryGo(listen) {
			_ = conn.Close()
		}
	}
}

// floor passes on one caller's bytes, until that one has been silent for yieldAfter. A caller that speaks
// beside an older one is not that sender restarted, and may have another programme, so it is turned away.
// One that has had the floor may be the older one's replacement, so it stays until the older has recovered.
type floor struct {
	take func([]byte)

	mu      sync.Mutex
	holder  int
	heardAt time.Time
	rivals  map[int]bool // for each caller that has spoken, whether it is to be turned away
	// stoodIn has, for each caller that has had the floor, how long older ones have spoken since.
	// That is a sum, or an older one that keeps stalling would let a rival stay for good.
	stoodIn map[int]time.Duration
}

func newFloor(take func([]byte)) *floor {
	return &floor{take: take, rivals: map[int]bool{}, stoodIn: map[int]time.Duration{}}
}

// offer takes a caller's bytes, and reports whether it may stay. Callers are numbered as they came.
func (f *floor) offer(caller int, p []byte, now time.Time) (stays bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.rivals[caller] {
		return false
	}
	f.rivals[caller] = false
	stalled := now.Sub(f.heardAt) >= yieldAfter
	if caller > f.holder && !stalled {
		return true
	}
	var spoke time.Duration
	if caller == f.holder && !stalled {
		spoke = now.Sub(f.heardAt)
	}
	f.holder, f.heardAt = caller, now
	if _, ok := f.stoodIn[caller]; !ok {
		f.stoodIn[caller] = 0
	}
	for other := range f.rivals {
		switch sum, ok := f.stoodIn[other]; {
		case other <= caller:
		case ok && sum+spoke < recoveredAfter:
			f.stoodIn[other] += spoke
		default:
			f.rivals[other] = true
		}
	}
	f.take(p)
	return true
}

func (f *floor) leave(caller int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.rivals, caller)
	delete(f.stoodIn, caller)
}

// accept returns the first caller that has the passphrase, if there is one.
func accept(listener srt.Listener, passphrase string) (srt.Conn, error) {
	for {
		request, err := listener.Accept2()
		switch {
		case err != nil:
			return nil, err
		case request.IsEncrypted() != (passphrase != ""):
			request.Reject(srt.REJ_UNSECURE)
		case passphrase != "" && request.SetPassphrase(passphrase) != nil:
			request.Reject(srt.REJ_BADSECRET)
		default:
			return request.Accept()
		}
	}
}

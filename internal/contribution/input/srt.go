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
		return drain(ctx, conn, take)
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
	f := floor{take: take}
	for caller := 1; ; caller++ {
		conn, err := accept(listener, passphrase)
		if err != nil {
			return err
		}
		if !callers.TryGo(func() error { return drain(ctx, conn, func(p []byte) { f.offer(caller, p, time.Now()) }) }) {
			_ = conn.Close()
		}
	}
}

// floor passes on one caller's bytes, until that one has been silent for yieldAfter.
type floor struct {
	take func([]byte)

	mu      sync.Mutex
	holder  int
	heardAt time.Time
}

func (f *floor) offer(caller int, p []byte, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if caller == f.holder || now.Sub(f.heardAt) >= yieldAfter {
		f.holder, f.heardAt = caller, now
		f.take(p)
	}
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

package gatewaynode

import (
	"context"
	"errors"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/encoder/input"
	"lockstep/internal/plan/config"
)

const (
	// srtLatency gives a lost packet several tries over a venue's uplink. A sender may ask for more.
	srtLatency = 800 * time.Millisecond
	srtIdle    = 5 * time.Second
)

func (g *Gateway) serveSRT(ctx context.Context, address string) error {
	options := srt.DefaultConfig()
	options.Latency, options.PeerIdleTimeout = srtLatency, srtIdle
	listener, err := input.ListenSRT(ctx, address, options, func(cause error) { g.refused("SRT", "", cause) })
	if err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer listener.Close()
	waiting := semaphore.NewWeighted(maxCallers)
	for {
		request, from, err := listener.Accept()
		if err != nil {
			return err
		}
		serving.Go(func() { g.takeSRT(ctx, request, from, waiting) })
	}
}

func (g *Gateway) takeSRT(ctx context.Context, request srt.ConnRequest, from string, waiting *semaphore.Weighted) {
	if request.IsEncrypted() {
		g.refused("SRT", from, errors.New("a push takes no passphrase"))
		request.Reject(packet.REJ_UNSECURE)
		return
	}
	// While too many wait for their keys to become known, a caller is answered at once.
	patience := time.Duration(0)
	if waiting.TryAcquire(1) {
		patience = wantedWithin
	}
	p, err := g.admit(ctx, config.ResourceOf(request.StreamId()), "SRT", from, patience)
	if patience > 0 {
		waiting.Release(1)
	}
	switch {
	case errors.Is(err, errEnded):
		request.Reject(packet.REJX_FORBIDDEN)
	case err != nil:
		request.Reject(packet.REJX_UNAUTHORIZED)
	default:
		_ = g.finish(p, receiveSRT(request, p)) // SRT cannot tell the sender why
	}
}

func receiveSRT(request srt.ConnRequest, p *push) error {
	conn, err := request.Accept()
	if err != nil {
		return err
	}
	return input.DrainSRT(p.ctx, conn, func(packets []byte) {
		if err := errors.Join(p.remuxer.ReadTS(packets), p.passOn(len(packets))); err != nil {
			p.end(err)
		} else if p.overrun() > 0 { // SRT cannot hold a sender back
			p.end(errors.New("it sends faster than real time; give ffmpeg -re"))
		}
	})
}

package raftlog

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

// pipes is a network on which a transport can reach only itself.
type pipes struct {
	raft.StreamLayer
	ctx      context.Context
	accepted chan net.Conn
}

func (p pipes) Addr() net.Addr { return &net.UnixAddr{Name: "self"} }
func (p pipes) Close() error   { return nil }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.accepted:
		return c, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (p pipes) Dial(raft.ServerAddress, time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	context.AfterFunc(p.ctx, func() { _ = near.Close() })
	p.accepted <- far
	return near, nil
}

func TestOnlyTheMainLoopHearsHeartbeatsAndThoseOfItsTermDoNotWaitForIt(t *testing.T) {
	const present = 7
	for term, waits := range map[uint64]bool{present - 1: true, present: false, present + 1: true} {
		synctest.Test(t, func(t *testing.T) {
			network := raft.NewNetworkTransportWithLogger(pipes{ctx: t.Context(), accepted: make(chan net.Conn)}, 1, 0, hclog.NewNullLogger())
			defer network.Close()
			member := &transport{
				NetworkTransport: network, ctx: t.Context(), inbox: make(chan raft.RPC), answered: make(chan raft.RPC, 1),
				term: func() uint64 { return present },
			}
			member.SetHeartbeatHandler(func(rpc raft.RPC) {
				t.Errorf("a heartbeat of term %d was handled beside the main loop", term)
				rpc.Respond(&raft.AppendEntriesResponse{}, nil)
			})
			go member.screen()

			answers := make(chan raft.AppendEntriesResponse, 1)
			go func() {
				var answer raft.AppendEntriesResponse
				_ = network.AppendEntries("self", "self", &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{Addr: []byte("leader")}, Term: term}, &answer)
				answers <- answer
			}()
			if synctest.Wait(); waits != (len(answers) == 0) {
				t.Fatalf("a heartbeat of term %d has %d answers while the main loop is busy", term, len(answers))
			}
			heard := <-member.Consumer()
			heard.Respond(&raft.AppendEntriesResponse{Term: max(term, present)}, nil)
			if answer := <-answers; answer.Success == waits || answer.Term != max(term, present) {
				t.Errorf("a heartbeat of term %d got %+v", term, answer)
			}
		})
	}
}

package raftlog

import "github.com/hashicorp/raft"

// SetHeartbeatHandler leaves Raft's own handler unused. That one changes the term beside Raft's main loop, so a candidate
// that hears the next leader, and then its own late votes, leads that leader's term too.
// See https://github.com/hashicorp/raft/issues/695.
func (t *transport) SetHeartbeatHandler(func(raft.RPC)) {
	t.NetworkTransport.SetHeartbeatHandler(t.hearHeartbeat)
}

// hearHeartbeat leaves every change of state to the main loop. A heartbeat of the present term can get only one answer, so it
// gets that at once, and a follower's slow disk does not cost the leader its lease. The main loop hears it when it is free.
func (t *transport) hearHeartbeat(rpc raft.RPC) {
	beat := rpc.Command.(*raft.AppendEntriesRequest)
	if beat.Term != t.term() {
		t.deliver(rpc)
		return
	}
	rpc.Respond(&raft.AppendEntriesResponse{Term: beat.Term, Success: true}, nil)
	select {
	case t.answered <- raft.RPC{Command: beat, RespChan: make(chan raft.RPCResponse, 1)}:
	default: // one is waiting already
	}
}

package controlnode

import (
	"context"
	"net/http"

	"lockstep/internal/control/inputs"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
)

const unwantedPath = Prefix + "unwanted"

// AskUnwanted asks which of some channels' kept input is to be erased. It returns nil if no member has a quorum.
func (n *Node) AskUnwanted(ctx context.Context, channels []string) map[string]wire.Unwanted {
	for _, member := range n.membersToAsk() {
		var answer map[string]wire.Unwanted
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		err := raftlog.CallJSON(asking, n.client, member, unwantedPath, channels, &answer)
		if cancel(); err == nil && answer != nil {
			return answer
		}
	}
	return nil
}

// serveUnwanted answers null without a quorum, since the member may then have missed a hold.
func (n *Node) serveUnwanted(w http.ResponseWriter, r *http.Request) {
	var channels []string
	if !raftlog.Decode(w, r, maxQuestion, &channels) {
		return
	}
	var answer map[string]wire.Unwanted
	if n.started() && n.member.Current() {
		answer = inputs.Unwanted(n.member.state, n.live.Takedowns(), channels[:min(len(channels), wire.MaxUnwanted)])
	}
	mtls.Reply(w, answer)
}

package transcodernode

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

// state is that of the active input. Its detail also has any trouble of the other.
func (f *feed) state() wire.InputState {
	active := f.Active()
	status := f.statusOf(active)
	if f.cfg.Feed.HasBackup() && status.Detail != "" {
		status.Detail = fmt.Sprintf("%s: %s", active, status.Detail)
		other := f.statusOf(active.Other())
		if other.Condition != transcoder.Working {
			status.Detail += fmt.Sprintf("; %s: %s", active.Other(), other.Detail)
		}
	}
	detail := strings.ToValidUTF8(status.Detail[:min(len(status.Detail), transcoder.MaxDetail)], "")
	return wire.InputState{Condition: uint8(status.Condition), Detail: detail}
}

// statusOf is the transcoder's Status, with what only the socket knows.
func (f *feed) statusOf(which anchor.Input) transcoder.Status {
	r := f.receivers[f.Addresses()[which]]
	if r.address.Mode == config.Pushed {
		return f.pushStatus(r, f.Status(which))
	}
	if r.subscription == nil {
		return transcoder.Status{}
	}
	status, failure := f.Status(which), r.subscription.Err()
	rival, hasRival := r.subscription.Rival()
	switch {
	case hasRival:
		status.Condition, status.Detail = transcoder.TwoSenders, fmt.Sprintf("%s also sends to %s, and is ignored", rival, r.address)
	case status.Condition != transcoder.NoPackets:
	case errors.Is(failure, syscall.EADDRINUSE):
		status.Condition, status.Detail = transcoder.PortInUse, "another program listens at "+r.address.String()
	case failure != nil:
		status.Detail = failure.Error()
	default:
		status.Detail = "nothing arrives at " + r.address.String() + " on " + f.where
	}
	return status
}

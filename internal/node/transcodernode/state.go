package transcodernode

import (
	"errors"
	"syscall"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/protocol/wire"
)

// state is the transcoder's Status, with what only the socket knows of why nothing arrives.
func (f *feed) state() wire.InputState {
	if f.subscription == nil {
		return wire.InputState{}
	}
	status, failure := f.Status(), f.subscription.Err()
	switch {
	case status.Condition != transcoder.NoPackets:
	case errors.Is(failure, syscall.EADDRINUSE):
		status.Condition, status.Detail = transcoder.PortInUse, "another program listens at "+f.address.String()
	case failure != nil:
		status.Detail = failure.Error()
	default:
		status.Detail = "nothing arrives at " + f.address.String()
	}
	return wire.InputState{Condition: uint8(status.Condition), Detail: status.Detail}
}

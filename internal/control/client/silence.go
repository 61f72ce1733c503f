package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"time"
)

// probeAfter is how long a call goes unanswered before its member is asked whether it runs at all.
const probeAfter = 500 * time.Millisecond

var (
	errSilent = errors.New("it is slow to accept a connection")
	errHung   = errors.New("it has stopped answering")
)

// doUnlessSilent is do, but in a member's first turn it returns errSilent if there is no connection soon, and errHung if the member
// has stopped behind one. A site that is cut off or paused would otherwise delay every command, and so every cue, by seconds.
func (m Member) doUnlessSilent(ctx context.Context, firstTurn bool, r Request, body []byte, key string, into any) (Answer, error) {
	if !firstTurn {
		return m.do(ctx, r, body, key, into)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(connectWithin, func() { cancel(errSilent) })
	defer silence.Stop()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		if silence.Stop() && !r.Whole { // a whole plan may fill the link, and hold the probe up
			go m.cancelIfHung(ctx, cancel)
		}
	}}
	answer, err := m.do(httptrace.WithClientTrace(ctx, trace), r, body, key, into)
	if cause := context.Cause(ctx); err != nil && (errors.Is(cause, errSilent) || errors.Is(cause, errHung)) {
		return Answer{}, cause
	}
	return answer, err
}

// cancelIfHung sends "OPTIONS *" beside a slow call. The HTTP server answers that by itself, however long the API takes.
func (m Member) cancelIfHung(ctx context.Context, cancel context.CancelCauseFunc) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(probeAfter):
	}
	probe, err := http.NewRequestWithContext(ctx, http.MethodOptions, m.URL, nil)
	if err != nil {
		return
	}
	probe.URL.Path = "*"
	silence := time.AfterFunc(connectWithin, func() { cancel(errHung) })
	defer silence.Stop()
	response, err := m.HTTP.Do(probe)
	if err == nil {
		_ = response.Body.Close() // any answer will do
	}
}

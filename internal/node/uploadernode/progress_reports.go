package uploadernode

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/protocol/wire"
)

// statePatience bounds a handshake, and the wait for a store to take a post. It is long because a
// starved store is the one that most needs to hear, and a new connection would cost it a handshake.
// A connection whose other end has gone without a word is found out no sooner.
const statePatience = 5 * time.Second

// keepStating posts the newest progress reports, one post at a time, on a connection that carries nothing
// else. So they wait behind no upload, for a connection or in one, and they arrive in order.
// A store that refuses them or is away is not reported here: the uploads will say so.
//
// The store takes the end of the last such connection for the encoder's death. So the one on which it
// last answered stays open until it has answered on another.
func (p *pool) keepStating(ctx context.Context, run string, kept func() string, replied func(a answer, all []wire.Reply)) {
	var c, answered *conn
	defer func() { c.hangUp(); answered.hangUp() }()
	for {
		if c == nil {
			dialing, cancel := context.WithTimeout(ctx, statePatience)
			c, _ = p.dial(dialing)
			cancel()
		}
		// They are taken only after the handshake, or the time in them would be stale.
		select {
		case all := <-p.progressReports:
			taken := c != nil && c.state(run, kept(), all, replied)
			if taken && c != answered {
				answered.hangUp()
				answered = c
			}
			if c != answered {
				c.hangUp()
			}
			if !taken || time.Now().After(c.expires) {
				c = nil
			}
		case <-p.closed:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) hangUp() {
	if c != nil {
		c.socket.Close()
	}
}

// state reports whether the connection can be used again.
func (c *conn) state(run, kept string, all []wire.ProgressReport, replied func(a answer, all []wire.Reply)) bool {
	body := wire.AppendProgressReports(nil, all)
	if kept != "" {
		kept = wire.KeptInputHeader + ": " + kept + "\r\n"
	}
	post := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n%s: %s\r\n%sContent-Length: %d\r\n\r\n%s",
		wire.ProgressReportsPath, c.host, wire.VersionHeader, monitor.Version(), wire.RunHeader, run, kept, len(body), body)
	if c.send(post, statePatience) != nil {
		return false
	}
	a, err := readAnswer(c, wire.MaxProgressReportsSize)
	if replies, unreadable := wire.ParseReplies(a.body); err == nil && a.status == http.StatusOK && unreadable == nil {
		replied(a, replies)
	}
	return err == nil && a.reusable
}

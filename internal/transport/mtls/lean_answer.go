package mtls

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"
)

// maxHeld is how much of an answer is kept back, so that it goes out in one write, and with its length.
const maxHeld = 4 << 10

var errShortAnswer = errors.New("the answer is not of the length that it stated")

// answer is the http.ResponseWriter of a lean connection. It is always full duplex. One whose length is not known
// when its head must go out ends with the connection.
type answer struct {
	net.Conn
	header http.Header
	status int

	awaited  bool // the client waits for "100 Continue"
	last     bool // the connection ends with it
	headOnly bool
	begun    bool  // the head has gone out
	owed     int64 // of its stated length, once begun

	held, out []byte
}

func (a *answer) reset() {
	clear(a.header)
	_ = a.SetWriteDeadline(time.Time{})
	*a = answer{Conn: a.Conn, header: a.header, held: a.held[:0], out: a.out}
}

func (a *answer) Header() http.Header     { return a.header }
func (a *answer) WriteHeader(status int)  { a.status = cmp.Or(a.status, status) }
func (a *answer) EnableFullDuplex() error { return nil }

func (a *answer) invite() error {
	if !a.awaited || a.begun {
		return nil
	}
	a.awaited = false
	_, err := io.WriteString(a.Conn, "HTTP/1.1 100 Continue\r\n\r\n")
	return err
}

func (a *answer) Write(p []byte) (int, error) {
	if a.WriteHeader(http.StatusOK); !a.begun && len(a.held)+len(p) <= maxHeld {
		a.held = append(a.held, p...)
		return len(p), nil
	}
	if err := a.FlushError(); err != nil || a.headOnly {
		return len(p), err
	}
	a.owed -= int64(len(p))
	return a.Conn.Write(p)
}

// FlushError is how http.ResponseController flushes.
func (a *answer) FlushError() error { return a.begin(-1) }

// finish sends whatever the handler has not.
func (a *answer) finish() error {
	if err := a.begin(int64(len(a.held))); err != nil || a.owed == 0 || a.last || a.headOnly {
		return err
	}
	return errShortAnswer
}

// begin sends the head, and what is held. length is the body's, unless the handler has stated one; -1 if it is not known.
func (a *answer) begin(length int64) error {
	if a.begun {
		return nil
	}
	if stated := a.header.Get("Content-Length"); stated != "" {
		length, _ = strconv.ParseInt(stated, 10, 64) // a wrong one ends the connection in finish
		a.header.Del("Content-Length")
	}
	a.WriteHeader(http.StatusOK)
	a.begun, a.owed = true, length-int64(len(a.held))
	if a.last = a.last || a.awaited || length < 0 || a.header.Get("Connection") == "close"; a.last {
		a.header.Set("Connection", "close")
	}
	out := strconv.AppendInt(append(a.out[:0], "HTTP/1.1 "...), int64(a.status), 10)
	out = append(append(out, ' '), http.StatusText(a.status)...)
	out = time.Now().UTC().AppendFormat(append(out, "\r\nDate: "...), http.TimeFormat)
	if length >= 0 {
		out = strconv.AppendInt(append(out, "\r\nContent-Length: "...), length, 10)
	}
	a.out = append(out, "\r\n"...)
	if len(a.header) > 0 {
		_ = a.header.Write((*appender)(&a.out)) // memory takes it all
	}
	if a.out = append(a.out, "\r\n"...); !a.headOnly {
		a.out = append(a.out, a.held...)
	}
	_, err := a.Conn.Write(a.out)
	return err
}

type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

package web

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// accessQueue lines may wait for the disk. They are written every accessEvery, so it also sets the
	// highest rate: about 160,000 a second.
	accessQueue = 16 << 10
	accessEvery = 100 * time.Millisecond

	// loggedTarget is the most of a path and query that a line has.
	loggedTarget = 512
)

var methodNames = [...]string{Get: "GET", Head: "HEAD", Options: "OPTIONS", Post: "POST", Other: "other"}

// AccessLog appends a line of JSON to a file for each response. Servers never wait for it: a line that
// finds the queue full is lost, and counted.
type AccessLog struct {
	Lost atomic.Int64

	path  string
	queue chan *visit
}

// visit is one line. It travels in its request's Conditions until the reply is known.
type visit struct {
	Time    time.Time      `json:"time"`
	Client  netip.AddrPort `json:"client"`
	Method  string         `json:"method"`
	Target  string         `json:"target"`
	Status  int            `json:"status"`
	Bytes   int            `json:"bytes"`
	Seconds float64        `json:"seconds"`

	arrived time.Duration
}

// NewAccessLog returns a log whose file can be written. Nothing is, until Run.
func NewAccessLog(path string) (*AccessLog, error) {
	a := &AccessLog{path: path, queue: make(chan *visit, accessQueue)}
	file, err := a.open()
	if err != nil {
		return nil, fmt.Errorf("the access log: %w", err)
	}
	return a, file.Close()
}

func (a *AccessLog) open() (*os.File, error) {
	return os.OpenFile(a.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
}

func newVisit(r *Request, client netip.AddrPort) *visit {
	target := append(make([]byte, 0, loggedTarget), r.Path...)
	if len(r.Query) > 0 {
		target = append(append(target, '?'), r.Query...)
	}
	return &visit{
		Client: netip.AddrPortFrom(client.Addr().Unmap(), client.Port()), Method: methodNames[r.Method],
		Target: string(target[:min(len(target), loggedTarget)]), arrived: r.Arrived,
	}
}

// add queues the line for a reply that is about to be sent.
func (a *AccessLog) add(v *visit, reply *Reply) {
	now := timeline.Now()
	v.Time, v.Seconds = now.Wall.UTC(), float64((now.Mono-v.arrived).Microseconds())/1e6
	v.Status, v.Bytes = reply.Status, len(reply.Body)
	select {
	case a.queue <- v:
	default:
		a.Lost.Add(1)
	}
}

// Run writes until ctx ends. It calls failed when writes start to fail.
func (a *AccessLog) Run(ctx context.Context, failed func(error)) {
	failing := false
	flush := func() {
		lines := len(a.queue)
		if lines == 0 {
			return
		}
		err := a.write(lines)
		if err != nil {
			if a.Lost.Add(int64(lines)); !failing {
				failed(err)
			}
		}
		failing = err != nil
	}
	timeline.Every(ctx, accessEvery, flush)
	flush()
}

// write takes so many lines from the queue, even if it fails. It opens the file each time, so that
// renaming it is all that a rotation takes.
func (a *AccessLog) write(lines int) error {
	visits := make([]*visit, lines)
	for i := range visits {
		visits[i] = <-a.queue
	}
	file, err := a.open()
	if err != nil {
		return err
	}
	var text bytes.Buffer // one write, so that packagers which share a file never cut into each other's lines
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	for _, v := range visits {
		_ = encoder.Encode(v) // a bytes.Buffer cannot fail
	}
	_, err = text.WriteTo(file)
	return errors.Join(err, file.Close())
}

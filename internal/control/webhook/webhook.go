// Package webhook sends channels' milestones to their receivers, signed as the Standard Webhooks specification has it.
//
// The backlogs are in the control log, and a milestone leaves one only after its receiver has taken it. So whichever member leads
// next repeats at most the last request. Nothing else waits for a receiver.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/outside"
)

const (
	// maxBatch is the most milestones in one request.
	maxBatch = 200
	// answerWithin is how long a receiver has for one.
	answerWithin = 10 * time.Second
	// After a failure the pause doubles from firstPause to longestPause.
	firstPause, longestPause = time.Second, 30 * time.Second
	// maxAnswer is how much of an answer is read, so that its connection can serve again.
	maxAnswer = 4 << 10
)

var client = outside.Client(nil)

// Sender serves the backlogs of one member's state. It is safe for concurrent use.
type Sender struct {
	State *state.State
	Log   raftlog.Log
	Now   func() time.Time

	mu      sync.Mutex
	courses map[string]course
	running sync.WaitGroup
}

// course is how one webhook's requests are going.
type course struct {
	hook    config.Webhook
	isBusy  bool
	failure error
	pause   time.Duration
	retryAt time.Time
}

// Send starts a request for each webhook that is due one, and does not wait. Only the leader calls it.
func (s *Sender) Send(ctx context.Context) {
	topology, err := s.State.Topology().Parsed()
	if err != nil {
		return // a later release wrote it
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.courses == nil {
		s.courses = map[string]course{}
	}
	for name, backlog := range s.State.Backlogs() {
		c := s.courses[name]
		hook, exists := topology.Nodes().Webhooks[name]
		if c.isBusy || exists && (len(backlog.Waiting) == 0 || hook == c.hook && s.Now().Before(c.retryAt)) {
			continue
		}
		c.hook, c.isBusy = hook, true
		s.courses[name] = c
		s.running.Go(func() {
			if exists {
				s.finish(name, s.deliver(ctx, name, hook, backlog.Waiting[:min(len(backlog.Waiting), maxBatch)]))
			} else {
				s.finish(name, s.release(ctx, name, ""))
			}
		})
	}
}

func (s *Sender) finish(name string, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.courses[name]
	c.isBusy, c.failure, c.pause = false, failure, min(max(2*c.pause, firstPause), longestPause)
	c.retryAt = s.Now().Add(c.pause)
	if s.courses[name] = c; failure == nil {
		delete(s.courses, name)
	}
}

// Wait returns once no request is under way.
func (s *Sender) Wait() { s.running.Wait() }

// Failures says, by webhook, why its last request failed.
func (s *Sender) Failures() map[string]string {
	s.mu.Lock()
	courses := maps.Clone(s.courses)
	s.mu.Unlock()
	all := map[string]string{}
	for name, backlog := range s.State.Backlogs() {
		if failure := courses[name].failure; failure != nil && len(backlog.Waiting) > 0 {
			all[name] = fmt.Sprintf("%d events wait, and %d have been dropped: %.200s", len(backlog.Waiting), backlog.Dropped, failure)
		}
	}
	return all
}

func (s *Sender) deliver(ctx context.Context, name string, hook config.Webhook, batch []*state.Milestone) error {
	last := batch[len(batch)-1].ID
	id, timestamp := batch[0].ID+"-"+last, strconv.FormatInt(s.Now().Unix(), 10)
	body := []byte(document.Of(map[string]any{"events": batch}))
	asking, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(asking, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	signature := hmac.New(sha256.New, hook.Key())
	fmt.Fprintf(signature, "%s.%s.%s", id, timestamp, body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
	answer, err := client.Do(request)
	if withURL, failed := errors.AsType[*url.Error](err); failed {
		return withURL.Err // its query may be a secret
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, maxAnswer)
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("it answers %d", answer.StatusCode)
	}
	return s.release(ctx, name, last)
}

// release takes milestones out of a backlog; see state.Change.Delivered.
func (s *Sender) release(ctx context.Context, name, through string) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	_, err := s.Log.Propose(ctx, raftlog.Proposal{Data: (&state.Change{Delivered: map[string]string{name: through}}).Encode()})
	return err
}

package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/node/uploadernode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// streamer sends a store segments as Lockstep's encoders do, on upload streams.
type streamer struct {
	store string

	mu      sync.Mutex
	client  *uploadernode.Client
	answers map[*uploader.Upload]chan error
}

// newStreamer returns once the site's store has said that it accepts streams.
func newStreamer(ctx context.Context, cfg *config.Cluster, site int) (*streamer, error) {
	creds, err := pki.Load(cfg.Credentials, cfg.Sites[site].Encoders[0].Name)
	if err != nil {
		return nil, err
	}
	s := &streamer{store: cfg.Sites[site].Stores[0].Name, answers: map[*uploader.Upload]chan error{}}
	s.client = uploadernode.NewClient(ctx, &s.mu, config.Fixed(cfg), creds)
	s.client.Answered = s.answered
	for range 100 {
		s.mu.Lock()
		s.client.State(s.store, nil)
		accepted := s.client.HasStreams()
		s.mu.Unlock()
		if accepted {
			return s, nil
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil, fmt.Errorf("%s does not accept upload streams", s.store)
}

func (s *streamer) answered(u *uploader.Upload, status int, message string) {
	if status/100 != 2 {
		s.answers[u] <- fmt.Errorf("%s: %d %s", u.AppendPath(nil), status, message)
	}
	close(s.answers[u])
	delete(s.answers, u)
}

// put sends a track's whole upload, and waits for its answer.
func (s *streamer) put(ctx context.Context, t track, u *uploader.Upload, pieces [][]byte) error {
	u.Store, u.Channel, u.Track = s.store, t.channel, t.channel.Track(t.Name)
	answer := make(chan error, 1)
	s.mu.Lock()
	s.answers[u] = answer
	s.client.Send(uploader.Part{Upload: u, Body: uploader.Chunks(pieces), Last: true})
	s.mu.Unlock()
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

package pki

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"lockstep/internal/media/timeline"
)

// PublicTLS returns a server's configuration for browsers and CDNs, whose certificate is not from the cluster's authority.
// It reads the files again every so often until ctx ends. When they turn unreadable, it calls warn once and keeps what it had.
func PublicTLS(ctx context.Context, certFile, keyFile string, every time.Duration, warn func(error)) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		pair, err := tls.LoadX509KeyPair(certFile, keyFile)
		if err == nil {
			current.Store(&pair)
		}
		return err
	}
	err := load()
	if err != nil {
		return nil, err
	}
	failing := false
	go timeline.Every(ctx, every, func() {
		err := load()
		if err != nil && !failing {
			warn(err)
		}
		failing = err != nil
	})
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil },
	}, nil
}

// PublicEnd returns when the certificate that a PublicTLS now shows stops being valid. Clients may not need the rest of its chain.
func PublicEnd(settings *tls.Config) time.Time {
	pair, _ := settings.GetCertificate(nil) // it always has one
	return pair.Leaf.NotAfter
}

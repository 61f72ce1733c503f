//go:build !linux

package web

import (
	"context"
	"net"
)

// Serve serves until ctx ends. The event loop needs epoll, so here it is net/http.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	return s.ServeStandard(ctx, listener)
}

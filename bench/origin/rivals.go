package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/nginx"
)

// withNginx runs nginx, on the server's processors, for as long as use takes.
func (s *stage) withNginx(ctx context.Context, block func(listen string) (string, error), use func(*local.Process, string) error) error {
	dir, listen := filepath.Join(s.dir, "nginx"), s.address(1)
	defer os.RemoveAll(dir)
	text, err := block(listen)
	if err != nil {
		return err
	}
	p, err := nginx.New(dir, s.workers, text)
	if err != nil {
		return err
	}
	return s.withRival(ctx, p, listen, use)
}

// withRival runs another server, on the server's processors, for as long as use takes.
func (s *stage) withRival(ctx context.Context, p *local.Process, listen string, use func(*local.Process, string) error) error {
	p.Argv = s.server.pin(p.Argv...)
	if err := p.Start(); err != nil {
		return err
	}
	defer p.Stop()
	if err := awaitListening(ctx, p, listen); err != nil {
		return err
	}
	return use(p, listen)
}

// reuseport spreads the connections evenly over nginx's workers.
func (s *stage) shippedCache(listen string) (string, error) {
	return nginx.Shipped(".", listen+" reuseport backlog=8192", s.self.Viewers, s.self.Viewers)
}

func (s *stage) plainCache(listen string) (string, error) {
	return nginx.Plain(s.listen(listen), s.self.Viewers), nil
}

// staticFiles returns an http block that serves the given bodies by their paths.
func (s *stage) staticFiles(bodies map[string][]byte, sendfile string) func(string) (string, error) {
	return func(listen string) (string, error) {
		root := filepath.Join(s.dir, "nginx", "root")
		return fmt.Sprintf("sendfile %s; tcp_nopush on; open_file_cache max=4000; server { listen %s; root %s; }", sendfile, s.listen(listen), root), writeFiles(root, bodies)
	}
}

func writeFiles(root string, bodies map[string][]byte) error {
	for path, body := range bodies {
		if err := errors.Join(os.MkdirAll(filepath.Dir(root+path), 0o750), os.WriteFile(root+path, body, 0o600)); err != nil {
			return err
		}
	}
	return nil
}

// withFloor runs experiments/viewerfloor, if it speaks the protocol, for as long as use takes.
func (s *stage) withFloor(ctx context.Context, bodies map[string][]byte, use func(*local.Process, string) error) error {
	if s.protocol == overHTTP2 {
		return nil
	}
	root, listen := filepath.Join(s.dir, "floor"), s.address(2)
	defer os.RemoveAll(root)
	if err := writeFiles(root, bodies); err != nil {
		return err
	}
	argv := []string{program("viewerfloor"), "-root", root, "-listen", listen, "-certificate", s.self.ViewerCert}
	return s.withRival(ctx, &local.Process{Node: config.Node{Name: "floor"}, Argv: argv, Log: filepath.Join(root, "log")}, listen, use)
}

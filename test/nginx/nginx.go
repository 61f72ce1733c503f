// Package nginx runs the nginx on PATH for tests and benchmarks.
package nginx

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// New writes a configuration with the given http block into dir. It does not start the process.
func New(dir string, workers int, http string) (*local.Process, error) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		return nil, err
	}
	text := fmt.Sprintf("daemon off; pid nginx.pid; worker_processes %d; events { worker_connections 16384; }\n", workers)
	if os.Geteuid() == 0 {
		text += "user root;\n" // or else the workers cannot enter dir
	}
	text += "http {\naccess_log off; keepalive_requests 100000000;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		text += kind + "_temp_path temporary;\n"
	}
	file := filepath.Join(dir, "nginx.conf")
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	return &local.Process{
		Node: config.Node{Name: "nginx"}, Argv: []string{program, "-p", dir, "-e", "stderr", "-c", file}, Log: filepath.Join(dir, "log"),
	}, os.WriteFile(file, []byte(text+http+"\n}\n"), 0o600)
}

// Shipped returns the checkout's deploy/nginx/lockstep.conf, changed only as its first lines tell an
// operator to. The cache's folders lie in New's dir.
func Shipped(checkout, listen, packager, backup string) (string, error) {
	text, err := os.ReadFile(filepath.Join(checkout, "deploy", "nginx", "lockstep.conf"))
	return strings.NewReplacer(
		"listen 80;", "listen "+listen+";", "127.0.0.1:8040", packager, "127.0.0.1:8050", backup, "/var/cache/nginx/", "",
	).Replace(string(text)), err
}

// Plain returns an ordinary cache, which keeps every answer for a second whatever the origin says.
func Plain(listen, packager string) string {
	return fmt.Sprintf(`
		upstream origin { server %s; keepalive 1024; }
		proxy_cache_path plain keys_zone=plain:16m use_temp_path=off;
		server {
			listen %s;
			location / {
				proxy_pass http://origin; proxy_http_version 1.1; proxy_set_header Connection "";
				proxy_cache plain; proxy_cache_valid 200 1s; proxy_ignore_headers Cache-Control Vary;
				proxy_cache_use_stale updating;
			}
		}`, packager, listen)
}

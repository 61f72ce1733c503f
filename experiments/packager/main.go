// Command packager is `lockstep packager` with the choices that lost their trade-offs, and a
// profiler. bench/origin runs it beside the product.
package main

import (
	"context"
	"flag"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"

	_ "net/http/pprof"

	"lockstep/internal/base/garbage"
	"lockstep/internal/node/packagernode"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

func main() {
	var options packagernode.Options
	file := flag.String("config", "", "the cluster file")
	name := flag.String("name", "", "this packager's name in it")
	standard := flag.Bool("net-http", false, "serve viewers with net/http, not the event loop")
	profiler := flag.String("pprof", "", "a loopback `address` for /debug/pprof/")
	flag.BoolVar(&options.NoLeases, "no-leases", false, "ask the stores for every request")
	keep := flag.String("keep", "spool", "where a home keeps watched segments for its archive: spool, memory or none")
	flag.Parse()
	garbage.Allow(384 << 20) // as the product does

	if *standard {
		options.Serve = func(ctx context.Context, s *web.Server, listener *net.TCPListener) error {
			return s.ServeStandard(ctx, listener)
		}
	}
	if *profiler != "" {
		go func() { log.Fatal(http.ListenAndServe(*profiler, nil)) }()
	}
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	cluster, err := config.Load(*file)
	if err == nil {
		options.Keeper = map[string]segments.Keeper{
			"none":   segments.NoKeeper{},
			"memory": &memory{keepFor: cluster.Channels[0].Segment.Times(2*cluster.ArchiveSpan + 2)},
		}[*keep]
		err = options.Run(ctx, config.Fixed(cluster), *name, slog.Default())
	}
	if err != nil {
		log.Fatal(err)
	}
}

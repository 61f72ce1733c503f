// Command origin measures a packager, in a real cluster, beside nginx. It needs Linux, with nginx and
// taskset on PATH. Run it from the top of the checkout:
//
//	go run ./bench/origin [flags] [case ...]
//
// Every answer is checked, and a wrong one ends the run. A figure is the median and range of the rounds.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"lockstep/internal/plan/config"
)

type benchCase struct {
	name, about string
	run         func(*bench, context.Context) error
}

var cases = []benchCase{
	{"playlists", "polled playlists for each core, against nginx", (*bench).playlists},
	{"outputs", "playlists of outputs for advertisements and for several CDNs, against those of live", (*bench).outputs},
	{"windows", "delta updates of a two-hour window, against those of 20 s", (*bench).windows},
	{"segments", "cached segments for each core, against nginx", (*bench).segments},
	{"held", "memory and delay of 15,000 blocking reloads", (*bench).held},
	{"rush", "15,000 viewers at once, at real size, on two cores", (*bench).rush},
	{"leases", "the question alone against leases, direct and behind nginx", (*bench).leases},
	{"rewind", "live viewers during a storm of rewinds", (*bench).rewind},
	{"history", "start-up and manifests with an hour and with 14 days of history", (*bench).history},
	{"channels", "a whole packager's cost for each channel", (*bench).channelCost},
	{"encryptors", "cbcs for each core, against Shaka Packager; it needs ffmpeg", (*bench).encryptors},
	{"protection", "lag and cached segments of protected channels, against clear ones; it needs ffmpeg", (*bench).protection},
}

// bench is what all cases share.
type bench struct {
	rounds, channels int
	length           time.Duration
	scale            float64
	span             int64
	seed             uint64
	shaka            string
	dir, profiles    string
	protocol         protocol
	alone            bool
	pollers, workers int // connections that poll; nginx's processes

	// The server under test, the rest of the cluster and the viewers each have their own processors.
	server, cluster, viewers cpus

	results table
}

// cpus is the processors [from, to).
type cpus struct{ from, to int }

func (c cpus) count() int     { return c.to - c.from }
func (c cpus) String() string { return fmt.Sprintf("%d-%d", c.from, c.to-1) }

func (c cpus) pin(argv ...string) []string {
	return append([]string{"taskset", "-c", c.String()}, argv...)
}

func main() {
	b := bench{protocol: plainHTTP}
	flag.Var(&b.protocol, "protocol", "http, tls or h2, in the cases playlists, segments, held and rush")
	flag.BoolVar(&b.alone, "alone", false, "leave out the packager with net/http")
	flag.IntVar(&b.rounds, "rounds", 3, "times that each figure is measured")
	flag.IntVar(&b.channels, "channels", 400, "channels, in the cases playlists, leases and channels")
	flag.Float64Var(&b.scale, "bitrate-scale", 0.002, "in the case channels")
	flag.Int64Var(&b.span, "archive-span", config.DefaultArchiveSpan, "slots in a round of the case channels")
	flag.DurationVar(&b.length, "length", 6*time.Second, "of one measurement; a whole number of segments")
	flag.Uint64Var(&b.seed, "seed", rand.Uint64(), "for the source and the viewers")
	flag.StringVar(&b.dir, "dir", "/dev/shm", "where to keep the cluster's data")
	flag.StringVar(&b.profiles, "profiles", "", "a `folder` for the packager's CPU profiles")
	flag.StringVar(&b.shaka, "shaka", "", "the `path` of Shaka Packager, for the case encryptors")
	first := flag.Int("first-cpu", 0, "the lowest processor to use")
	processors := flag.Int("cpus", runtime.NumCPU(), "processors to use: an eighth for the server, half for the viewers")
	flag.IntVar(&b.pollers, "pollers", connections, "connections, in the cases playlists, outputs and windows")
	unpinned := flag.Bool("unpinned", false, "let the server use every processor, as under lockstep up, and give nginx one worker")
	flag.Parse()
	server := max(*processors/8, 1)
	b.server, b.cluster, b.viewers = cpus{*first, *first + server}, cpus{*first + server, *first + *processors/2}, cpus{*first + *processors/2, *first + *processors}
	b.workers = server
	if *unpinned {
		b.server, b.workers = cpus{b.server.from, b.viewers.to}, 1
	}

	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if err := b.run(ctx, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) run(ctx context.Context, names []string) (err error) {
	if b.cluster.count() < 1 {
		return fmt.Errorf("it needs 4 processors, and has %d", b.viewers.to-b.server.from)
	}
	for _, name := range names {
		if !slices.ContainsFunc(cases, func(c benchCase) bool { return c.name == name }) {
			return fmt.Errorf("there is no case %q", name)
		}
	}
	if b.dir, err = os.MkdirTemp(b.dir, "lockstep-origin-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)
	for _, argv := range [][]string{
		{"go", "build", "-o", program(""), "./cmd/lockstep", "./experiments/packager", "./experiments/viewerfloor"},
		{"taskset", "-a", "-p", "-c", b.viewers.String(), strconv.Itoa(os.Getpid())},
	} {
		if output, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", argv, err, output)
		}
	}
	runtime.GOMAXPROCS(b.viewers.count())
	fmt.Printf("seed %d; the server has %d processors\n", b.seed, b.server.count())
	for _, c := range cases {
		if len(names) > 0 && !slices.Contains(names, c.name) {
			continue
		}
		fmt.Printf("## %s: %s\n", c.name, c.about)
		b.results = table{}
		err := c.run(b, ctx)
		if b.results.print(); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
	}
	return nil
}

// program returns the path of a built program, or with no name that of their folder.
func program(name string) string {
	dir, _ := filepath.Abs(filepath.Join("bin", "bench-origin")) // the build fails too if there is no working directory
	return dir + "/" + name
}

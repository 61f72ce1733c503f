// Command packager measures what a packager spends on following, fetching and recording. It runs a
// cluster for each program that it is given, all at once, and gives each region one kind of load.
//
//	go run ./bench/packager -rival ./experiment -regions idle,watched,keep=memory,keep=none ./lockstep ./older
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	channels = flag.Int("channels", 25, "how many channels")
	scale    = flag.Float64("scale", 1, "a channel is about 16 Mbit/s at 1")
	span     = flag.Int("span", 10, "slots in an archive's span; the run warms up for two, and measures two")
	port     = flag.Int("port", 11000, "the first of 200 ports for each program")
	dir      = flag.String("dir", os.TempDir(), "where the clusters keep their data")
	rival    = flag.String("rival", "", "experiments/packager, built; it stands in for the first program's packagers")
	regions  = flag.String("regions", "idle,watched,late", `each region's load: idle, with no viewer; watched, on every track;
late, which starts at the end and catches up; or a flag for the rival, which is then watched`)
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var group errgroup.Group
	reports := make([]string, flag.NArg())
	for i, program := range flag.Args() {
		group.Go(func() (err error) {
			reports[i], err = measure(ctx, program, i)
			return err
		})
	}
	err := group.Wait()
	fmt.Print(strings.Join(reports, ""))
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// measure returns a line for each region of one program's cluster.
func measure(ctx context.Context, program string, position int) (report string, err error) {
	c, err := startCluster(ctx, program, *port+200*position)
	if err != nil {
		return "", err
	}
	defer c.stop()
	viewing, leave := context.WithCancel(ctx)
	defer leave()
	loads := strings.Split(*regions, ",")
	audiences := make([]*audience, len(c.packagers))
	for i, p := range c.packagers {
		switch {
		case i >= len(loads) || loads[i] == "late", strings.Contains(loads[i], "=") && position > 0:
			p.kill()
		case loads[i] == "idle":
			audiences[i] = new(audience)
		case loads[i] == "watched":
			audiences[i] = watch(viewing, p.URL, c.Channels)
		default:
			if err := c.replace(ctx, p, append([]string{*rival, "-" + loads[i]}, p.Argv[2:]...)); err != nil {
				return "", err
			}
			audiences[i] = watch(viewing, p.URL, c.Channels)
		}
	}
	began, twoSpans := time.Now(), time.Duration(4**span)*time.Second
	time.Sleep(twoSpans)
	before := c.usage(ctx)
	time.Sleep(twoSpans)
	after := c.usage(ctx)
	leave()
	for i, a := range audiences {
		if a == nil {
			continue
		}
		median, p99, err := a.firstReads()
		if err != nil {
			report += fmt.Sprintf("%s %s: does not count: %v\n", program, loads[i], err)
			continue
		}
		report += fmt.Sprintf("%s %s: %.3f core-ms a channel-second, %.2f bytes fetched for one archived, %.0f MiB, first read %.1f ms (p99 %.1f)\n",
			program, loads[i], 1000*(after[i].seconds-before[i].seconds)/twoSpans.Seconds()/float64(*channels),
			(after[i].fetched-before[i].fetched)/(after[i].archived-before[i].archived), after[i].peak/(1<<20), median, p99)
	}
	rest, err := c.timeThePast(ctx, loads, began, after[0].archived)
	return report + rest, err
}

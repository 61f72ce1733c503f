// Command control measures the control log with real processes and the reference delays: changes a second and their
// latency in a large plan, the pause after the leader is lost, and what a node that is no member costs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"lockstep/internal/operator/local"
	"lockstep/test/control/controlrig"
)

var (
	active  = flag.Int("channels", 10_000, "channels in the plan")
	ended   = flag.Int("ended", 100_000, "channels that have ended, and are archived")
	groups  = flag.Int("groups", 10, "groups that share the channels; only the first one's nodes run")
	share   = flag.Int("share", 400, "how many of the channels the first group has")
	rate    = flag.Int("rate", 500, "changes a second that are offered, to the three members in turn")
	length  = flag.Duration("for", 30*time.Second, "how long they are offered")
	extend  = flag.Bool("extend", false, "make each change an extension of one of the first group's channels, which also waits for their stores")
	losses  = flag.Int("losses", 5, "how often the leader's site is cut off")
	idleFor = flag.Duration("idle", 10*time.Second, "how long an idle packager's processor time is measured")
)

var members = controlrig.Members

func main() {
	controlrig.RunIfNode()
	flag.Parse()
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "control")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	c, err := controlrig.New(controlrig.Options{Dir: dir, FirstPort: port, Groups: *groups, Delays: true})
	if err != nil {
		return err
	}
	defer c.Close()
	for _, step := range []func(*controlrig.Cluster) error{fill, idle, change, loseLeaders} {
		err = step(c)
		if err != nil {
			return err
		}
	}
	return nil
}

func eventually(try func() error) error {
	err := try()
	for deadline := time.Now().Add(3 * time.Minute); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func settle(c *controlrig.Cluster) (leader string, err error) {
	err = eventually(func() (err error) {
		leader, err = c.Leader(members...)
		return err
	})
	return leader, err
}

// setEnd makes one change, and checks its answer. No two have the same serial.
func setEnd(ctx context.Context, c *controlrig.Cluster, member string, serial int) error {
	channel, seconds := serial%*active, -2*serial
	if *extend {
		channel, seconds = serial%*share, 2*serial
	}
	end := time.Date(2090, 1, 1, 0, 0, seconds, 0, time.UTC).Format(time.RFC3339)
	answer, err := c.Call(ctx, member, http.MethodPatch, "/v1/channels/"+channelName(channel), `{"end": "`+end+`"}`)
	if err == nil && (answer.Status != http.StatusOK || !strings.Contains(answer.Body, end)) {
		err = fmt.Errorf("%d %s", answer.Status, answer.Body)
	}
	return err
}

// change offers changes on a fixed schedule, and counts each one's latency from when it was due.
func change(c *controlrig.Cluster) error {
	count := int(length.Seconds() * float64(*rate))
	latencies, failures := make([]time.Duration, count), make([]error, count)
	before, _ := usage(c, members[0])
	var calls sync.WaitGroup
	began := time.Now()
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			failures[i] = setEnd(context.Background(), c, members[i%len(members)], i)
			latencies[i] = time.Since(due).Round(time.Millisecond)
		})
	}
	calls.Wait()
	took := time.Since(began).Seconds()
	after, memory := usage(c, members[0])
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	slices.Sort(latencies)
	if count > 0 {
		fmt.Printf("changes: %.0f a second, %d failed; median %v, p99 %v, worst %v; a member used %.2f cores and %d MiB\n", float64(count-len(failures))/took,
			len(failures), latencies[count/2], latencies[count*99/100], latencies[count-1], (after-before)/took, memory>>20)
	}
	return errors.Join(failures[:min(len(failures), 3)]...)
}

// loseLeaders times one change that is sent to another member at the instant when the leader's site falls silent.
func loseLeaders(c *controlrig.Cluster) error {
	var pauses []time.Duration
	for i := range *losses {
		leader, err := settle(c)
		if err != nil {
			return err
		}
		other := members[(slices.Index(members, leader)+1+i%2)%len(members)]
		heal, began := c.Cut(leader), time.Now()
		err = eventually(func() error { return setEnd(context.Background(), c, other, 10_000_000+i) })
		pauses = append(pauses, time.Since(began).Round(10*time.Millisecond))
		heal()
		if err != nil {
			return err
		}
	}
	fmt.Println("a change after the leader's site is lost:", pauses)
	return nil
}

// idle measures a packager that has started from its disk.
func idle(c *controlrig.Cluster) error {
	name := controlrig.Witnesses[0]
	var plan controlrig.Plan
	following := func() (err error) {
		plan, err = c.Plan(name)
		if err == nil && !plan.Confirmed {
			err = errors.New("the packager's plan is not confirmed")
		}
		return err
	}
	err := eventually(following)
	c.Kill(name)
	err = errors.Join(err, c.Start(name), eventually(following))
	before, _ := usage(c, name)
	time.Sleep(*idleFor)
	after, memory := usage(c, name)
	fmt.Printf("an idle packager with %d of the channels: %.2f%% of a core, %d MiB\n", len(plan.Channels), 100*(after-before)/idleFor.Seconds(), memory>>20)
	return err
}

// usage returns a node's processor seconds and resident bytes, or zeros where there is no /proc.
func usage(c *controlrig.Cluster, name string) (seconds float64, memory int) {
	process, err := procfs.NewProc(c.Processes[name].Pid())
	if err != nil {
		return 0, 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime(), stat.ResidentMemory()
}

// Package drill runs a cluster under a scenario's load and faults, and has the judge rule on what
// viewers got.
package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/client"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/relay"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

// beat is the reference load's segment. A drill starts on one, so a fault's place in its slot repeats.
const beat = 2 * time.Second

// setUpEach is about how long an observer takes to prepare for one channel.
const setUpEach = 200 * time.Microsecond

// Drill is one run of a scenario.
type Drill struct {
	Scenario *scenario.Scenario
	Record   *os.File // is written, and read back
	Progress io.Writer
	Shard    watch.Shard
	Start    time.Time // when the scenario's clock starts; zero for as soon as possible
	Binary   string    // the build that a local cluster's nodes run; "" for the drill's own

	mu       sync.Mutex
	failures []string
}

// RunHere runs the scenario's own cluster as children of this process. The folder dir keeps all its
// files. If dir is "", only the logs of a drill that fails are kept.
func (d *Drill) RunHere(ctx context.Context, binary, dir string) (report *Report, err error) {
	keep := dir != ""
	if dir, err = emptyFolder(dir); err != nil {
		return nil, err
	}
	defer func() {
		if !keep {
			err = errors.Join(err, d.tidy(dir, report != nil && report.Clean()))
		}
	}()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return nil, err
	}
	defer reservation.Close()
	c, err := d.Scenario.Generate(dir, port, local.StartOf(d.Scenario.Channels))
	if err != nil {
		return nil, err
	}
	steps, err := d.Scenario.Timetable(c)
	if err != nil {
		return nil, err
	}
	network, err := relay.Start(binary, "relay")
	if err != nil {
		return nil, err
	}
	defer network.Close()
	st := &stage{dir: dir, network: network, fail: d.fail}
	stopKeys, err := st.serveKeys(c)
	if err != nil {
		return nil, err
	}
	defer stopKeys()
	if err := st.build(d.Scenario, c, cmp.Or(d.Binary, binary)); err != nil {
		return nil, err
	}
	defer st.Processes.Kill()
	fmt.Fprintf(d.Progress, "Seed %d. Starting %d processes for %d channels in %s.\n", d.Scenario.Seed, len(st.Processes), len(c.Channels), dir)
	st.Waiting = d.Progress
	if err := st.open(ctx); err != nil {
		return nil, err
	}
	return d.run(ctx, st.Config, steps, st)
}

// tidy deletes a temporary folder, but for the logs of a cluster that ran and was not clean.
func (d *Drill) tidy(dir string, clean bool) error {
	if _, err := os.Stat(filepath.Join(dir, "logs")); clean || err != nil {
		return os.RemoveAll(dir)
	}
	fmt.Fprintf(d.Progress, "The nodes' logs are in %s.\n", filepath.Join(dir, "logs"))
	return errors.Join(os.RemoveAll(filepath.Join(dir, "data")), os.RemoveAll(filepath.Join(dir, "archive")))
}

// RunAgainst puts the scenario's viewers, faults of input and changes of plan on a cluster that is running. All other
// faults are left to the operator, and the scenario's cluster is not used.
func (d *Drill) RunAgainst(ctx context.Context, c *config.Cluster) (*Report, error) {
	steps, err := d.Scenario.Timetable(c)
	if err != nil {
		return nil, err
	}
	if c.Source == nil && slices.ContainsFunc(steps, func(s scenario.Step) bool { return s.Do.Subject() == scenario.Input }) {
		return nil, errors.New("the scenario has faults of input, and the cluster has no source")
	}
	return d.run(ctx, c, steps, nil)
}

// run plays the scenario on a cluster that is publishing. st is nil if its nodes are elsewhere.
func (d *Drill) run(ctx context.Context, c *config.Cluster, steps []scenario.Step, st *stage) (*Report, error) {
	s := d.Scenario
	creds, err := pki.Load(c.Credentials, pki.OperatorName)
	if err != nil {
		return nil, err
	}
	following, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()
	plan := controlnode.NewObserver(c, creds).Follow(following)
	for _, ch := range c.Channels {
		if planned := plan.Current().Channel(ch.Name); ch.LeavesEpoch && planned != nil {
			*ch = *planned // in place, since the steps refer to it
		}
	}
	target := watch.NewTarget(c, creds)
	plan.OnChange(target.Follow)
	target.Follow(plan.Current())
	moved := moves{seen: map[move]bool{}}
	plan.OnChange(moved.note)
	moved.note(plan.Current())
	movedBefore := moved.count()
	start := cmp.Or(d.Start, time.Now().Add(time.Duration(len(c.Channels))*setUpEach).Truncate(beat).Add(beat))
	target.Expect(scenario.Planned(steps, start))
	watcher, err := watch.New(target, watch.Options{
		Sampling: s.Watch, Shard: d.Shard, Audience: s.Viewers, Seed: s.Seed, Probe: st == nil, Patience: watch.DefaultPatience,
		Excuses: mendedStores(steps), Lost: lostStores(steps, start),
	}, d.Record)
	if err != nil {
		return nil, err
	}
	direction := &director{stage: st, harm: harm{c, target, plan}, start: start, duration: s.Duration, progress: d.Progress, fail: d.fail, faults: judge.Faults{Complete: st != nil}}
	if st != nil {
		direction.faults.Fed = st.fed
	}
	direction.control = client.Of(c, creds)
	if d.Shard.Index != 0 {
		steps = nil // the first does them
	}
	if late := time.Since(start); late > beat && !d.Start.IsZero() {
		return nil, fmt.Errorf("the start was %v ago", late.Round(time.Second))
	}
	if !direction.await(ctx, 0) {
		return nil, ctx.Err()
	}

	report := &Report{About: s.About, Seed: s.Seed}
	playing, stop := context.WithDeadline(ctx, direction.start.Add(s.Duration))
	defer stop()
	var machines []judge.Machine
	var parts sync.WaitGroup
	parts.Go(func() { watcher.Watch(playing) })
	parts.Go(func() { direction.run(playing, steps) })
	parts.Go(func() { report.Cost, machines = d.measure(playing, c, creds, st) })
	parts.Wait()
	watcher.Reread(ctx)
	if st != nil {
		st.noteCrashes()
	}
	if err := watcher.Finish(direction.faults, machines...); err != nil {
		return nil, err
	}
	record, err := judge.Open(d.Record)
	if err != nil {
		return nil, err
	}
	for _, step := range steps {
		report.Steps = append(report.Steps, Step{step.At.Seconds(), step.For.Seconds(), step.String()})
	}
	report.Failures, report.Mendings, report.Moves = d.failures, direction.mendings, moved.count()-movedBefore
	report.Report, err = judge.Judge(judge.Faults{}, record)
	return report, err
}

// fail notes something that spoils the drill, though it is no bad slot.
func (d *Drill) fail(err error) {
	if err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.failures = append(d.failures, err.Error())
	}
}

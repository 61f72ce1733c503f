package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/statelog"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/relay"
)

const (
	startLead   = 5 * time.Second
	afterReturn = 10 * time.Second // the rest of the fault window
	drain       = 4 * time.Second  // for the last slot to be listed
)

const heading = "contender        steady ms: p50 p99.9 worst | fault ms: the same | millicores, kB/s between sites, kB/s to disk | elections steady, fault | gaps, bad"

// lane is one contender's cluster: a process for each site, and the regions in this one.
type lane struct {
	race  *raceCmd
	who   contender
	port  int
	shift time.Duration // of its epoch, so that the lanes' bursts do not meet

	file    string
	cluster *config.Cluster
	paths   []*relay.Path // between sites
	dial    [outcome.Sites][]string
	sites   [outcome.Sites]*process
}

func (l *lane) run(ctx context.Context) (string, error) {
	dir, err := os.MkdirTemp("", "raft-race")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := l.prepare(dir); err != nil {
		return "", err
	}
	if err := l.connect(ctx); err != nil {
		return "", err
	}
	judge, err := watch(ctx, l.cluster, newInput(l.race.Seed, l.race.Dropouts))
	if err != nil {
		return "", err
	}
	for site := range outcome.Site(outcome.Sites) {
		if err := l.start(ctx, site); err != nil {
			return "", err
		}
		defer func() { l.sites[site].kill() }()
	}

	clock, phase := l.cluster.Channels[0], l.race.Phase
	if phase < 0 {
		phase = rand.N(slotLength)
	}
	steadySlots := int64(l.race.Steady / slotLength)
	first, lossAt := clock.First, clock.First+steadySlots // that slot ends just before the kill
	killAt := clock.Start(lossAt + 1).Add(phase)
	endAt := killAt.Add(l.race.Outage + afterReturn)
	var began, settled, ended sample
	for _, step := range []struct {
		at time.Time
		do func() error
	}{
		{clock.Start(first).Add(slotLength * 3 / 4), func() error { return began.take(l) }},
		{clock.Start(lossAt).Add(slotLength * 3 / 4), func() error { return settled.take(l) }},
		{killAt, func() error { l.sites[l.who.victim].kill(); return nil }},
		{killAt.Add(l.race.Outage), func() error { return l.start(ctx, l.who.victim) }},
		{endAt.Add(drain), func() error { return ended.take(l) }},
	} {
		select {
		case <-time.After(time.Until(step.at)):
		case <-ctx.Done():
			return "", ctx.Err()
		}
		if err := step.do(); err != nil {
			return "", fmt.Errorf("%s: %w", l.who.text, err)
		}
	}

	steady, fault := judge.verdict(first, lossAt, nil), judge.verdict(lossAt, clock.SlotAt(endAt), &l.who.victim)
	seconds := (time.Duration(steadySlots) * slotLength).Seconds()
	return fmt.Sprintf("%-16s %s | %s | %3.0f %3.0f %4.0f | %d %d | %d %d", l.who.text, steady, fault,
		(settled.CPU-began.CPU).Seconds()*1000/seconds, float64(settled.carried-began.carried)/1000/seconds, float64(settled.Disk-began.Disk)/1000/seconds,
		settled.Term-began.Term, ended.Term-settled.Term, steady.gaps+fault.gaps, steady.bad+fault.bad), nil
}

func (l *lane) prepare(dir string) error {
	generated, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1}), Dir: dir, Port: 1, Channels: l.race.Channels, BitrateScale: 1,
	})
	if err != nil {
		return err
	}
	start := time.Now().Add(startLead)
	for _, ch := range generated.Channels {
		ch.Epoch = time.Unix(0, 0).Add(l.shift.Truncate(time.Millisecond))
		ch.First = ch.SlotFrom(start)
	}
	for site := range generated.Sites {
		s := &generated.Sites[site].Stores[0]
		s.Address = fmt.Sprint("127.0.0.1:", l.port+site)
		s.Listen = s.Address
		if err := l.format(filepath.Join(s.Data, "votes")); err != nil {
			return err
		}
	}
	l.file = local.FileIn(dir)
	if l.cluster, err = local.Save(l.file, generated); err != nil {
		return err
	}
	return pki.Issue(l.cluster.Credentials, l.cluster)
}

func (l *lane) format(dir string) error {
	if err := disk.MakeDir(dir); err != nil || l.who.kind != voting {
		return err
	}
	votes, _, err := statelog.Open(disk.Dir(dir))
	if err != nil {
		return err
	}
	return errors.Join(votes.Write(store.Format()), votes.Close())
}

// delayed returns an address that reaches a store after half a round trip, in milliseconds, each way.
func delayed(ctx context.Context, to config.Store, trip time.Duration) (string, []*relay.Path, error) {
	out, back := relay.NewPath(trip*time.Millisecond/2, rand.Uint64()), relay.NewPath(trip*time.Millisecond/2, rand.Uint64())
	address, err := relay.Listen(ctx, to.Address, out, back)
	return address, []*relay.Path{out, back}, err
}

func (l *lane) connect(ctx context.Context) error {
	stores := l.cluster.Stores()
	for from := range stores {
		for _, to := range stores[from+1:] {
			address, paths, err := delayed(ctx, to, siteTrips[from][to.Site])
			if err != nil {
				return err
			}
			l.dial[from], l.paths = append(l.dial[from], "--dial="+to.Name+"="+address), append(l.paths, paths...)
		}
	}
	for _, path := range l.paths {
		path.Add(relay.Trouble{Loss: l.race.Loss})
	}
	return nil
}

// process is a running site. It ends when its standard input does.
type process struct {
	cmd *exec.Cmd
	in  io.Writer
	out *json.Decoder
}

func (l *lane) start(ctx context.Context, site outcome.Site) error {
	self, badSelf := os.Executable()
	cmd := exec.CommandContext(ctx, self, append([]string{
		"site", "--config", l.file, "--contender", l.who.text,
		fmt.Sprint("--site=", site), fmt.Sprint("--seed=", l.race.Seed), fmt.Sprint("--dropouts=", l.race.Dropouts),
	}, l.dial[site]...)...)
	cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=4")
	in, badIn := cmd.StdinPipe()
	out, badOut := cmd.StdoutPipe()
	if err := errors.Join(badSelf, badIn, badOut, cmd.Start()); err != nil {
		return err
	}
	l.sites[site] = &process{cmd, in, json.NewDecoder(out)}
	return nil
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // it may have ended
	_ = p.cmd.Wait()
}

// sample is the three sites' totals, and their highest term.
type sample struct {
	usage
	carried int64
}

func (s *sample) take(l *lane) error {
	for _, p := range l.sites {
		var u usage
		if _, err := fmt.Fprintln(p.in); err != nil {
			return err
		}
		if err := p.out.Decode(&u); err != nil {
			return err
		}
		s.CPU, s.Disk, s.Term = s.CPU+u.CPU, s.Disk+u.Disk, max(s.Term, u.Term)
	}
	for _, path := range l.paths {
		s.carried += path.Carried()
	}
	return nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/drill/relay"
	"lockstep/internal/verify/drill/scenario"
)

type drillCmd struct {
	verdictFlags
	observerFlags

	Scenario  string   `arg:"" type:"existingfile" help:"The scenario's YAML file."`
	Seed      uint64   `help:"Replaces the scenario's seed."`
	Set       []string `sep:"none" placeholder:"KEY=VALUE" help:"Replaces a value of the scenario, such as channels=40 or cluster.repair_after=1s."`
	Dir       string   `xor:"where" type:"path" help:"An empty folder that keeps the cluster's files (default: a temporary one)."`
	Config    string   `xor:"where,build" type:"existingfile" placeholder:"FILE" help:"Use the running cluster of this cluster file. Faults of nodes and links are then left to you."`
	Binary    string   `xor:"build" type:"existingfile" placeholder:"FILE" help:"Run the nodes from this build of lockstep, to compare builds under one judge."`
	Start     moment   `placeholder:"TIME" help:"When the scenario's clock starts, in RFC 3339 or Unix seconds, so that several machines can agree."`
	Timetable string   `type:"path" placeholder:"FILE" help:"Run nothing. Print the faults that are left to you, and write them to this file for judge --faults. Needs --config, --start and --seed."`
}

// moment is a time given in RFC 3339 or as Unix seconds.
type moment time.Time

func (m *moment) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		*m = moment(time.Unix(seconds, 0))
		return nil
	}
	return (*time.Time)(m).UnmarshalText(text)
}

func (c *drillCmd) Run(ctx context.Context) error {
	s, err := loadScenario(c.Scenario, c.Seed, c.Set)
	if err != nil {
		return err
	}
	if c.Config == "" && c.Shard.Of > 1 {
		return errors.New("--shard needs --config")
	}
	mustAgree := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.HasEvents() || f.Mended })
	if c.Shard.Of > 1 && mustAgree && (c.Seed == 0 || time.Time(c.Start).IsZero()) {
		return errors.New("this scenario's shards need one --seed and one --start, to expect the same of the cluster")
	}
	if c.Timetable != "" {
		return c.writeTimetable(s)
	}
	record, err := c.createRecord()
	if err != nil {
		return err
	}
	defer record.Close()
	report, err := c.play(ctx, &drill.Drill{Scenario: s, Record: record, Progress: os.Stderr, Shard: c.Shard, Start: time.Time(c.Start), Binary: c.Binary})
	if err != nil {
		return fmt.Errorf("%s: %w", c.Scenario, err)
	}
	if err := c.deliver(report); err != nil || ctx.Err() == nil {
		return err
	}
	return errors.New("the drill was stopped before its end")
}

// loadScenario leaves the seed to the scenario if seed is 0.
func loadScenario(path string, seed uint64, settings []string) (*scenario.Scenario, error) {
	if seed != 0 {
		settings = append(settings, fmt.Sprint("seed=", seed))
	}
	return scenario.Load(path, settings...)
}

func (c *drillCmd) writeTimetable(s *scenario.Scenario) error {
	if c.Config == "" || time.Time(c.Start).IsZero() || c.Seed == 0 {
		return errors.New("--timetable needs the --config, --start and --seed that the drill will have")
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	faults, err := (&drill.Drill{Scenario: s, Progress: os.Stdout, Start: time.Time(c.Start)}).Timetable(cluster)
	if err != nil {
		return err
	}
	text, err := yaml.Marshal(faults)
	if err != nil {
		return err
	}
	return os.WriteFile(c.Timetable, text, 0o644)
}

func (c *drillCmd) play(ctx context.Context, d *drill.Drill) (*drill.Report, error) {
	if c.Config != "" {
		cluster, err := config.Load(c.Config)
		if err != nil {
			return nil, err
		}
		return d.RunAgainst(ctx, cluster)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return d.RunHere(ctx, self, c.Dir)
}

// relayCmd is the child process that carries a drill's links.
type relayCmd struct{}

func (relayCmd) Run() error { return relay.Serve() }

// Audit records what a Lockstep cluster's clients send and get, and judges the record against the promises.
// It shares no code with the product.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"lockstep/audit/havoc"
	"lockstep/audit/layout"
	"lockstep/audit/record"
	"lockstep/audit/verdict"
	"lockstep/audit/watch"
)

type sampling struct {
	Seed    uint64  `default:"1" help:"Fixes the faults and the viewers' channels."`
	Bodies  float64 `default:"0.02" help:"Share of segments to read from regions and sites."`
	Viewers int     `default:"60" help:"Viewers that change region on every request."`
	Cues    bool    `help:"Have the source signal ad breaks throughout. It needs --lockstep."`
}

func (s sampling) options(config, out string) watch.Options {
	return watch.Options{Config: config, Out: out, Seed: s.Seed, Bodies: s.Bodies, Viewers: s.Viewers}
}

type localCommand struct {
	sampling
	havoc.Features
	Lockstep     string        `required:"" type:"existingfile" help:"The product's binary."`
	UpgradeTo    string        `type:"existingfile" help:"The binary that the episode upgrade installs."`
	Part         string        `help:"Give the channels low-latency parts of this length, such as 1/2."`
	Dir          string        `required:"" type:"path" help:"A new folder for the cluster and the record."`
	Port         int           `default:"9000" help:"The first of 100 free ports."`
	Channels     int           `default:"400"`
	BitrateScale float64       `default:"0.005"`
	Retention    time.Duration `default:"40s" help:"How long stores keep what is archived."`
	MaxDisk      string        `help:"Limit each store's disk, such as to 250MiB."`
	Large        int           `default:"3" help:"Channels with a bitrate scale of at least 0.5, whose segments are streamed. All of those are read."`
	Differ       bool          `help:"Give each site's encoders different bytes."`
	Groups       int           `default:"1" help:"With more than one, packagers also serve channels as guests."`
	Stores       int           `default:"1" help:"Stores of each group at a site. The episodes that retire one need two."`
	Direct       bool          `help:"Use no relays. The episodes that move channels need this, and those that cut links cannot have it."`
	Episodes     []string      `default:"${episodes}" help:"The faults to make (default: ${default})."`
}

func (c *localCommand) Run(ctx context.Context) error {
	cluster, err := havoc.Up(ctx, havoc.Plan{
		Binary: c.Lockstep, Next: c.UpgradeTo, Part: c.Part, MaxDisk: c.MaxDisk, Groups: c.Groups, Stores: c.Stores, Direct: c.Direct, Dir: c.Dir, Port: c.Port, Channels: c.Channels,
		Large: c.Large, Scale: c.BitrateScale, Retention: c.Retention, Differ: c.Differ, Cues: c.Cues, Seed: c.Seed, Features: c.Features,
	})
	if err != nil {
		return err
	}
	out := filepath.Join(c.Dir, "audit.rec")
	options := c.options(cluster.Config, out)
	options.Whole, options.Archives = c.Large, filepath.Join(c.Dir, "archive")
	options.Operators = c.Operators
	err = watch.Run(ctx, options, func(ctx context.Context, l *layout.Cluster, note func(record.Fault)) error {
		return cluster.Play(ctx, c.Episodes, l, note)
	})
	if err := errors.Join(err, cluster.Stop()); err != nil {
		return err
	}
	return (&judgeCommand{Record: out, Examples: 5}).Run()
}

type recordCommand struct {
	sampling
	Config   string        `required:"" type:"existingfile" help:"The cluster file. Its credentials folder needs ca.pem and operator.pem."`
	Out      string        `required:"" help:"The record to write."`
	For      time.Duration `default:"10m"`
	Lockstep string        `type:"existingfile" help:"The product's binary. If given, it makes drop-outs, which are recorded."`
}

func (c *recordCommand) Run(ctx context.Context) error {
	return watch.Run(ctx, c.options(c.Config, c.Out), func(ctx context.Context, l *layout.Cluster, note func(record.Fault)) error {
		ctx, cancel := context.WithTimeout(ctx, c.For)
		defer cancel()
		if c.Lockstep == "" {
			<-ctx.Done()
			return nil
		}
		return havoc.Dropper{Binary: c.Lockstep, Config: c.Config, Cluster: l, Note: note, Cues: c.Cues}.Run(ctx, c.Seed)
	})
}

type judgeCommand struct {
	Record   string `arg:"" type:"existingfile"`
	Faults   string `type:"existingfile" help:"A YAML list of the faults that the record does not hold."`
	Examples int    `default:"5" help:"How many of each kind of finding to print."`
}

func (c *judgeCommand) Run() error {
	r, err := record.Read(c.Record)
	if err != nil {
		return err
	}
	if c.Faults != "" {
		file, err := os.Open(c.Faults)
		if err != nil {
			return err
		}
		defer file.Close()
		decoder := yaml.NewDecoder(file)
		decoder.KnownFields(true)
		var faults []record.Fault
		if err := decoder.Decode(&faults); err != nil {
			return fmt.Errorf("%s: %w", c.Faults, err)
		}
		r.Faults = append(r.Faults, faults...)
	}
	report, err := verdict.Judge(r)
	if err != nil {
		return err
	}
	report.Print(os.Stdout, c.Examples)
	if broken := report.Broken(); len(broken) > 0 {
		return fmt.Errorf("checks failed: %v", broken)
	}
	return nil
}

type verdictCommand struct {
	Records []string `arg:"" type:"existingfile"`
}

func (c *verdictCommand) Run() error {
	var total verdict.Total
	var judges errgroup.Group
	for _, path := range c.Records {
		judges.Go(func() error {
			r, err := record.Read(path)
			if err != nil {
				return err
			}
			return total.Add(r)
		})
	}
	if err := judges.Wait(); err != nil {
		return err
	}
	return total.Print(os.Stdout)
}

type dumpCommand struct {
	Record string `arg:"" type:"existingfile"`
}

func (c *dumpCommand) Run() error {
	r, err := record.Read(c.Record)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(r)
}

func main() {
	havoc.ServeRelays()
	var commands struct {
		Local   localCommand   `cmd:"" help:"Start a cluster on this machine, make faults, record and judge."`
		Record  recordCommand  `cmd:"" help:"Record a running cluster."`
		Judge   judgeCommand   `cmd:"" help:"Judge a record."`
		Verdict verdictCommand `cmd:"" help:"Give each promise's verdict on several records, and put lies into them to see that each check can fail."`
		Dump    dumpCommand    `cmd:"" help:"Print a record as JSON."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)), kong.Vars{"episodes": strings.Join(havoc.Episodes(), ",")})
	command.FatalIfErrorf(command.Run())
}

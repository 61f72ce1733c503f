// Command lockstep runs and operates a Lockstep cluster.
package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"lockstep/internal/base/monitor"
	"lockstep/internal/control/client"
)

// commands has one line for each subcommand. A subcommand's Run method may ask for a
// context.Context, which ends on Ctrl-C or SIGTERM, and a *slog.Logger.
type commands struct {
	LogLevel slog.Level       `default:"info" env:"LOCKSTEP_LOG_LEVEL" help:"Least severe log line: debug, info, warn or error."`
	LogJSON  bool             `name:"log-json" env:"LOCKSTEP_LOG_JSON" help:"Log one JSON object a line."`
	Version  kong.VersionFlag `help:"Print the version."`

	Up       upCmd       `cmd:"" group:"Set up" help:"Run a source, three sites and four regions on this machine."`
	Init     initCmd     `cmd:"" group:"Set up" help:"Write a cluster file and certificates for lists of hosts."`
	Validate validateCmd `cmd:"" group:"Set up" help:"Check a cluster file, or a change to one."`
	Certs    certsCmd    `cmd:"" group:"Set up" help:"Issue and rotate certificates."`
	Offset   offsetCmd   `cmd:"" group:"Set up" help:"Print the rate and offset that fit an MPEG-TS feed."`
	Format   formatCmd   `cmd:"" group:"Set up" help:"Ready the data folder of a new store."`
	Host     hostCmd     `cmd:"" group:"Set up" help:"Run all the nodes that a cluster file puts on this machine."`

	Source   sourceCmd   `cmd:"" group:"Nodes" help:"Run the simulator of contribution feeds."`
	Encoder  encoderCmd  `cmd:"" group:"Nodes" help:"Run an encoder: ffmpeg for channels with a feed, and a synthetic one for test channels."`
	Store    storeCmd    `cmd:"" group:"Nodes" help:"Run a store: a site's copies and its vote."`
	Packager packagerCmd `cmd:"" group:"Nodes" help:"Run a packager: the origin for a region's viewers."`

	Drop    dropCmd    `cmd:"" group:"Operate" help:"Make the running source withhold frames from some sites."`
	Cue     cueCmd     `cmd:"" group:"Operate" help:"Signal an ad break on a channel."`
	Apply   applyCmd   `cmd:"" group:"Operate" help:"Change what differs between a cluster file and the one that was last applied."`
	Place   placeCmd   `cmd:"" group:"Operate" help:"Even out the channels over the groups."`
	Grow    growCmd    `cmd:"" group:"Operate" help:"Give each large host as many stores as its cores can use."`
	Load    loadCmd    `cmd:"" group:"Operate" help:"Show how busy each node is, and what is booked on it."`
	Where   whereCmd   `cmd:"" group:"Operate" help:"Say which store takes a channel at each site, or which packagers own it in a region."`
	Status  statusCmd  `cmd:"" group:"Operate" help:"Show the state of nodes and channels, or why a slot was a gap."`
	Console consoleCmd `cmd:"" group:"Operate" help:"Serve the web console, on this machine or to a control room."`
	Targets targetsCmd `cmd:"" group:"Operate" help:"Print the stores and packagers as Prometheus targets."`
	Recover recoverCmd `cmd:"" group:"Operate" help:"Bring back the control log and the stores after two sites have lost their disks."`

	Channel channelCmd `cmd:"" group:"Operate" help:"List, create, change, end and delete channels."`
	History historyCmd `cmd:"" group:"Operate" help:"Show who changed the plan, and when."`
	Export  exportCmd  `cmd:"" group:"Operate" help:"Print the plan as a cluster file."`
	Control controlCmd `cmd:"" group:"Operate" help:"Show and look after the control log, which holds the plan."`

	Check checkCmd `cmd:"" group:"Test" help:"Watch a running cluster as viewers would, and judge the five promises."`
	Drill drillCmd `cmd:"" group:"Test" help:"Run a cluster under a scenario of load and faults, and judge every promise."`
	Judge judgeCmd `cmd:"" group:"Test" help:"Judge the records of one or more observers together."`
	Relay relayCmd `cmd:"" hidden:""`

	Clip     clipCmd     `cmd:"" group:"Recordings" help:"Export a range of a channel as one MP4 file."`
	Archive  archiveCmd  `cmd:"" group:"Recordings" help:"List, verify and repair the regions' archives."`
	Takedown takedownCmd `cmd:"" group:"Recordings" help:"Withdraw a range of a channel for good, and erase it everywhere."`
}

func main() {
	var cli commands
	parsed := kong.Parse(&cli,
		kong.Name("lockstep"),
		kong.Description("A live video origin: three sites encode, and every region serves the same manifest."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.ShortUsageOnError(),
		kong.Exit(func(code int) { os.Exit(min(code, 1) * client.ExitMistake) }), // it fails only for a mistake in the arguments
		kong.Vars{"version": "lockstep " + monitor.Version()})
	relaxTimers(parsed.Command())

	flush := func() {}
	if _, ok := parsed.Selected().Target.Addr().Interface().(service); ok {
		outlet := serviceLog()
		parsed.Stderr, flush = outlet, func() { outlet.Flush(lastLinesWithin) }
	}
	defer flush()
	log := cli.logger(parsed.Stderr)
	slog.SetDefault(log)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	parsed.BindTo(ctx, (*context.Context)(nil))
	if err := parsed.Run(log); err != nil {
		parsed.Errorf("%s", err)
		flush()
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			os.Exit(refusal.ExitCode())
		}
		os.Exit(1)
	}
}

func (cli *commands) logger(to io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: cli.LogLevel}
	if cli.LogJSON {
		return slog.New(slog.NewJSONHandler(to, options))
	}
	return slog.New(slog.NewTextHandler(to, options))
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/client"
	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/console"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// What `up` runs if it is told nothing: little enough for a laptop with two cores.
const (
	upChannels     = 4
	upBitrateScale = 0.02
	upPort         = 8000
	upRotation     = 10 * time.Minute
)

// upCmd's flags are pointers where a resumed cluster must tell "not given" from the default.
type upCmd struct {
	Channels     *int     `xor:"channels" placeholder:"N" help:"How many channels to generate (default: 4)."`
	BitrateScale *float64 `xor:"scale" placeholder:"X" help:"A channel is about 16 Mbit/s at 1 (default: 0.02)."`
	Dir          string   `type:"path" default:"lockstep-data" help:"Where the cluster keeps everything. Run again on the same folder, it resumes."`
	Port         *int     `placeholder:"P" help:"The console's port. Generated nodes take some of the next 199 (default: 8000)."`
	Config       string   `xor:"channels,scale,part,differ,tiebreaker,backups,feed,push,protect,spread" type:"existingfile" placeholder:"FILE" help:"Run this cluster file in place of a generated one."`
	Part         seconds  `xor:"part" placeholder:"SECONDS" help:"Give the generated channels low-latency parts of this length, such as 1/2."`
	Feed         string   `xor:"feed" placeholder:"URL|FILE" help:"Add a channel named feed, from MPEG-TS at udp://HOST:PORT or from a video file in a loop. It needs ffmpeg."`
	Push         bool     `xor:"push" help:"Add a channel named venue, and print where OBS or ffmpeg can push to it. It needs ffmpeg."`
	Differ       bool     `xor:"differ" help:"Give each site's encoders different bytes, as real encoders have."`
	Tiebreaker   string   `xor:"tiebreaker" placeholder:"SITE" help:"Run this site, such as coralline, with a store and no encoder."`
	Protect      bool     `xor:"protect" help:"Encrypt the channels with Clear Key, and change their keys every ten minutes."`
	SpreadEpochs bool     `xor:"spread" help:"Give the channels different epochs, as init does. With hundreds of them, that lowers the lag."`
	Backups      bool     `xor:"backups" help:"List every region in the manifests, so that players fail over. ffmpeg then needs -http_persistent 0."`
}

func (u *upCmd) Run(ctx context.Context, log *slog.Logger) (err error) {
	folder, err := local.OpenFolder(u.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	cfg, err := u.settle(ctx, folder)
	if err != nil {
		return err
	}
	// This comes first, so that a second cluster on the same ports fails before it starts any node.
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(u.consolePort(folder, cfg))))
	if err != nil {
		return fmt.Errorf("%w; choose other ports with --port", err)
	}
	defer listener.Close()
	cluster, err := children(cfg, local.FileIn(folder.Dir), filepath.Join(folder.Dir, "logs"))
	if err != nil {
		return err
	}
	if err := cluster.Prepare(); err != nil {
		return err
	}
	err = os.Setenv("LOCKSTEP_OWN_ADDRESSES", "true") // see nodeFlags
	if err != nil {
		return err
	}
	defer cluster.Processes.Stop()
	if err := cluster.Processes.Start(); err != nil {
		return err
	}
	fmt.Printf("Started %d processes in %s. Waiting for the first segments.\n", len(cluster.Processes), folder.Dir)
	operator, err := pki.Load(cfg.Credentials, pki.OperatorName)
	if err != nil {
		return err
	}
	observer := controlnode.NewObserver(cfg, operator)
	err = applyEdits(ctx, cluster, observer, client.Of(cfg, operator), folder)
	defer noteEditsWhileRunning(folder)
	if err != nil && ctx.Err() == nil && cluster.Processes.Failure() == nil {
		fmt.Printf("Any edits to %s are not in force: %v\n", local.FileIn(folder.Dir), err)
	}
	live := observer.Follow(ctx)
	cluster.Config, cluster.Waiting = live.Current(), os.Stdout
	if err := cluster.AwaitLive(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return present(ctx, folder, cluster, console.Options{Config: live, Credentials: operator, Sites: local.Places{Processes: cluster.Processes}}, listener, log)
}

// consolePort returns 0, for any free port, where the user's own file chose the nodes' ports.
func (u *upCmd) consolePort(folder *local.Folder, cfg *config.Cluster) int {
	if u.Config != "" || folder.Linked() {
		return *cmp.Or(u.Port, new(0))
	}
	return local.PortOf(cfg)
}

// present serves the console and keeps cluster.json true, until ctx ends.
func present(ctx context.Context, folder *local.Folder, cluster *local.Cluster, options console.Options, listener net.Listener, log *slog.Logger) error {
	page, err := console.New(options)
	if err != nil {
		return err
	}
	describe := func() error {
		description := cluster.Describe()
		description.Console = page.URL(listener)
		return description.Write(folder.DescriptionFile())
	}
	if err := describe(); err != nil {
		return err
	}
	printLive(cluster.Config, folder.Dir, page.URL(listener))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return page.Serve(ctx, listener) })
	group.Go(func() error { return cluster.Processes.Follow(ctx, log, describe) })
	return group.Wait()
}

// children returns the cluster's nodes as processes of this same program.
func children(cfg *config.Cluster, file, logs string) (*local.Cluster, error) {
	self, err := os.Executable()
	return local.New(cfg, local.Options{Binary: self, Logs: logs, File: local.OneFile(file)}), err
}

// settle returns the cluster to run: the user's, the folder's earlier one, or a new one.
func (u *upCmd) settle(ctx context.Context, folder *local.Folder) (_ *config.Cluster, err error) {
	if u.Feed != "" && !config.IsURL(u.Feed) {
		if u.Feed, err = filepath.Abs(u.Feed); err != nil {
			return nil, err
		}
	}
	if u.Config != "" {
		cfg, err := config.Load(u.Config)
		if err != nil {
			return nil, err
		}
		return cfg, folder.Use(u.Config)
	}
	cfg, err := config.Load(local.FileIn(folder.Dir))
	switch {
	case errors.Is(err, fs.ErrNotExist) && !folder.Linked():
		return u.generate(ctx, folder)
	case err != nil:
		return nil, err
	}
	if flag := u.contradiction(cfg); flag != "" {
		return nil, fmt.Errorf("%s holds a cluster with another %s: leave that out to resume it, or give a new --dir", folder.Dir, flag)
	}
	if cfg, err = folder.Rebase(cfg); err != nil {
		return nil, err
	}
	if u.Port != nil && !folder.Linked() && *u.Port != local.PortOf(cfg) {
		if cfg, err = folder.MovePorts(cfg, *u.Port); err != nil {
			return nil, err
		}
	}
	return cfg, nil
}

func (u *upCmd) generate(ctx context.Context, folder *local.Folder) (_ *config.Cluster, err error) {
	var seen survey.Feed
	if u.Feed != "" {
		if seen, err = local.SurveyFeed(ctx, u.Feed); err != nil {
			return nil, fmt.Errorf("--feed: %w", err)
		}
	}
	channels := *cmp.Or(u.Channels, new(upChannels))
	plan := local.Plan{
		Layout: local.Loopback(local.Size{}.For(channels)), Dir: folder.Dir, Port: *cmp.Or(u.Port, new(upPort)),
		Channels: channels, BitrateScale: *cmp.Or(u.BitrateScale, new(upBitrateScale)), Start: local.StartOf(channels),
		Seed: rand.Uint64(), Differ: u.Differ, Pushes: true, SpreadEpochs: u.SpreadEpochs, Part: timeline.Ratio(u.Part),
	}
	if err := plan.SetTiebreaker(u.Tiebreaker); err != nil {
		return nil, err
	}
	cfg, err := local.Generate(plan)
	if err == nil && u.Feed != "" {
		err = local.AddFeed(cfg, plan, u.Feed, seen)
	}
	if err == nil && u.Push {
		err = local.AddPush(cfg, plan)
	}
	if err != nil {
		return nil, err
	}
	local.DealEpochs(cfg)
	for _, ch := range cfg.Channels {
		if u.Protect {
			ch.Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: upRotation}
		}
	}
	for i := range cfg.Regions {
		if servesLicences := u.Protect && i == 0; !u.Backups && !servesLicences {
			cfg.Regions[i].URL = ""
		}
	}
	return local.Save(local.FileIn(folder.Dir), cfg)
}

// contradiction names a flag that would have generated something other than cfg.
func (u *upCmd) contradiction(cfg *config.Cluster) string {
	generated := 0
	for cfg.Channel(local.ChannelName(generated)) != nil {
		generated++
	}
	feed := cfg.Channel(local.FeedName)
	switch first := cfg.Channel(local.ChannelName(0)); {
	case u.Feed != "" && (feed == nil || feed.Feed == nil || feed.Feed.Relay != u.Feed):
		return "--feed"
	case u.Push && cfg.Channel(local.PushName) == nil:
		return "--push"
	case u.SpreadEpochs && !cfg.SpreadEpochs:
		return "--spread-epochs"
	case u.Channels != nil && *u.Channels != generated:
		return "--channels"
	case u.BitrateScale != nil && first != nil &&
		first.Tracks[0].Bitrate != local.ReferenceChannel(0, *u.BitrateScale, time.Now()).Tracks[0].Bitrate:
		return "--bitrate-scale"
	case u.Part.Num > 0 && first != nil && (!first.HasParts() || first.Segment != timeline.Ratio(u.Part)):
		return "--part"
	case u.Differ && slices.ContainsFunc(cfg.Sites[cfg.EncodingSites()[0]].Encoders, func(e config.Encoder) bool { return !e.Differ }):
		return "--differ"
	case u.Tiebreaker != "" && !slices.ContainsFunc(cfg.Sites[:], func(site config.Site) bool { return site.Tiebreaker && site.Name == u.Tiebreaker }):
		return "--tiebreaker"
	case u.Protect && first != nil && !first.Protected():
		return "--protect"
	case u.Backups && cfg.Regions[len(cfg.Regions)-1].URL == "":
		return "--backups"
	}
	return ""
}

func printLive(cfg *config.Cluster, dir, consoleURL string) {
	onAir := slices.DeleteFunc(slices.Clone(cfg.Channels), func(ch *config.Channel) bool {
		now := ch.SlotAt(time.Now())
		return now < ch.First || now >= ch.End
	})
	fmt.Printf("\n%d channels are live in %d regions.\n  Console  %s\n", len(onAir), len(cfg.Regions), consoleURL)
	if len(cfg.Channels) > 0 {
		live := cfg.Regions[0].Packagers[0].ViewerURL() + "/live/" + cmp.Or(cfg.Channel(local.PushName), cfg.Channel(local.FeedName), append(onAir, cfg.Channels[0])[0]).Name
		fmt.Printf("  HLS      %s/master.m3u8\n  DASH     %s/manifest.mpd\n", live, live)
	}
	if ch := cfg.Channel(local.PushName); ch != nil && ch.Feed.IsPushed() {
		fmt.Printf("  Push to  %s\n", config.PushURL("rtmp", cfg.Sites[cfg.EncodingSites()[0]].PushAddress(ch.Name), ch.Feed.Key))
	}
	var bits int64
	for _, ch := range cfg.Channels {
		for _, track := range ch.Tracks {
			bits += track.Bitrate
		}
	}
	fmt.Printf("  Status   lockstep status --dir %s\n", dir)
	fmt.Printf("Each region's archive takes about %s an hour. Ctrl-C stops everything.\n", humanize.Bytes(uint64(bits/8*3600)))
}

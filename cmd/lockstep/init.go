package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type initCmd struct {
	File string `arg:"" optional:"" type:"path" default:"cluster.yaml" help:"The cluster file to write. Certificates go in certs/ beside it."`

	Stores     []string `sep:"none" group:"Hosts" placeholder:"SITE=HOST,..." help:"A site's stores. Give it three times. A host named twice gets two nodes. With no hosts at all, everything is on this machine."`
	Packagers  []string `sep:"none" group:"Hosts" placeholder:"REGION=HOST,..." help:"A region's packagers. Give it once for each region."`
	Source     string   `group:"Hosts" placeholder:"HOST" help:"The simulated source. Leave it out if real encoders feed every channel."`
	Encoders   []string `sep:"none" group:"Hosts" placeholder:"SITE=HOST,..." help:"A site's encoders, for feeds and the source (default: none, or with a source one beside each store)."`
	Tiebreaker string   `group:"Hosts" placeholder:"SITE" help:"The site that has stores and no encoders, if only two encode."`
	Cores      int      `group:"Hosts" placeholder:"N" help:"How many cores each host of --stores has. A large one gets several stores (default: one store, until 'lockstep grow')."`
	Groups     int      `group:"Hosts" placeholder:"N" help:"How many groups to deal each place's nodes out to (default: as many as get a store at each site and two packagers in each region)."`
	Port       int      `group:"Hosts" default:"7100" help:"Each host's nodes take the ports after this one."`
	Data       string   `group:"Hosts" placeholder:"DIR" help:"Where each host keeps data/ and archive/ (default: beside its copy of the file)."`

	Scenario     string        `group:"Channels" type:"existingfile" placeholder:"FILE" help:"Take the channels, inputs, retentions and sizes from this drill's scenario, in place of their flags."`
	Set          []string      `sep:"none" group:"Channels" placeholder:"KEY=VALUE" help:"Replaces a value of that scenario."`
	Channels     int           `group:"Channels" default:"4" help:"How many channels of the reference mix to generate."`
	BitrateScale float64       `group:"Channels" default:"1" help:"A channel is about 16 Mbit/s at 1."`
	StartIn      time.Duration `group:"Channels" default:"1m" help:"When the channels start. Slots that pass before the nodes run are gaps."`
	Mix          []string      `sep:"none" group:"Channels" placeholder:"SHARE,SIZE,SEGMENT" help:"One sort of channel in a mix. 9,0.1,2s and 1,1,6s make nine in ten a tenth of the size, and give the tenth 6 s segments."`
	Part         seconds       `group:"Channels" placeholder:"SECONDS" help:"Give the channels low-latency parts of this length, such as 1/2."`
	Dropouts     bool          `group:"Channels" help:"Add the reference load's drop-outs to each site's input."`
	Differ       bool          `group:"Channels" help:"Give each site's synthetic encoders different bytes."`
	Seed         uint64        `group:"Channels" placeholder:"N" help:"The source's seed (default: a fresh one)."`

	Retention        time.Duration `group:"Storage" placeholder:"10m" help:"How long stores keep what two regions have archived."`
	ArchiveRetention time.Duration `group:"Storage" placeholder:"TIME" help:"How long archives keep anything (default: for ever)."`
	Buckets          []string      `name:"bucket" sep:"none" group:"Storage" placeholder:"REGION=URL" help:"A region's archive in S3, such as north=https://s3.example.net/north (default: a folder)."`
	MaxDisk          byteSize      `group:"Storage" placeholder:"SIZE" help:"The most that a store keeps (default: its whole file system)."`
	Cache            byteSize      `group:"Storage" placeholder:"1GiB" help:"A packager's memory for segments."`
}

func (c *initCmd) Run() error {
	if _, err := os.Lstat(c.File); err == nil {
		return fmt.Errorf("%s exists already", c.File)
	}
	layout, err := c.layout()
	if err == nil {
		err = layout.SetTiebreaker(c.Tiebreaker)
	}
	if err != nil {
		return err
	}
	cluster, err := c.generate(layout)
	if err == nil {
		err = local.UseBuckets(cluster, c.Buckets)
	}
	if err != nil {
		return err
	}
	cluster.Credentials = "certs"
	local.DealEpochs(cluster)
	if cluster, err = local.Save(c.File, cluster); err != nil {
		return err
	}
	if err := pki.Issue(cluster.Credentials, cluster); err != nil {
		return err
	}
	fmt.Printf("Wrote %s (%d nodes, %d channels) and %s.\n", c.File, len(cluster.Nodes()), len(cluster.Channels), cluster.Credentials)
	fmt.Println("Give each host the file, certs/ca.pem and its nodes' certs/<name>.pem. There, run `lockstep host --format` once, and `lockstep host` ever after.")
	for i, region := range layout.Regions {
		if hosts := slices.Compact(slices.Sorted(slices.Values(region.Packagers))); len(hosts) > 1 && cluster.Regions[i].Archive.S3 == nil {
			fmt.Printf("%s has packagers on %d hosts, so it needs a shared archive. "+
				"Mount one folder as its archive on all of them, or give it `s3` in the file.\n", region.Name, len(hosts))
		}
	}
	return nil
}

func (c *initCmd) generate(layout local.Layout) (*config.Cluster, error) {
	if c.Scenario != "" {
		return c.generateForDrill(layout)
	}
	mix, err := local.ParseMix(c.Mix)
	if err != nil {
		return nil, err
	}
	return local.Generate(local.Plan{
		Layout: layout, Dir: c.Data, Port: c.Port,
		Channels: c.Channels, BitrateScale: c.BitrateScale, Mix: mix, Start: time.Now().Add(c.StartIn),
		Seed: cmp.Or(c.Seed, rand.Uint64()), Dropouts: c.Dropouts, Differ: c.Differ, Pushes: true, SpreadEpochs: true, Part: timeline.Ratio(c.Part),
		Retention: c.Retention, ArchiveRetention: c.ArchiveRetention, MaxDisk: int64(c.MaxDisk), Cache: int64(c.Cache),
	})
}

func (c *initCmd) generateForDrill(layout local.Layout) (*config.Cluster, error) {
	s, err := loadScenario(c.Scenario, c.Seed, c.Set)
	switch {
	case err != nil:
		return nil, err
	case s.MembersApart || s.Protect != nil && s.Protect.SPEKE:
		return nil, errors.New("members_apart and the mock key server are only for a drill that starts its own cluster")
	case c.Source == "":
		return nil, errors.New("--scenario needs --source and the other hosts")
	}
	s.SpreadEpochsByDefault()
	return s.GenerateOn(layout, c.Data, c.Port, time.Now().Add(c.StartIn))
}

func (c *initCmd) layout() (local.Layout, error) {
	if len(c.Stores)+len(c.Packagers)+len(c.Encoders) == 0 && c.Source == "" {
		if c.Cores != 0 {
			return local.Layout{}, errors.New("--cores needs --stores")
		}
		return local.Loopback(local.Size{Groups: c.Groups}.For(c.Channels)), nil
	}
	if slices.ContainsFunc(c.Encoders, func(list string) bool { return strings.HasPrefix(list, c.Tiebreaker+"=") }) {
		return local.Layout{}, fmt.Errorf("%s is the tiebreaker, and so can have no --encoders", c.Tiebreaker)
	}
	layout, err := local.ParseLayout(c.Source, c.Stores, c.Encoders, c.Packagers)
	layout.Groups, layout.Cores = cmp.Or(c.Groups, layout.MostGroups(2)), c.Cores
	return layout, err
}

// byteSize is a flag such as 512MiB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, ok := config.ParseBytes(string(text))
	if !ok {
		return errors.New("expected " + config.BytesForm)
	}
	*b = byteSize(n)
	return nil
}

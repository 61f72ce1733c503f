package rig

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Options describe a test's cluster. The zero Options is one small channel at three sites and in four regions.
type Options struct {
	Channels     int
	BitrateScale float64
	Size         local.Size
	Differ       bool
	Edit         func(*config.Cluster) // alters the generated cluster before it is saved
}

// Cluster is a test's cluster. It ends with the test, whose output gets the ends of the nodes' logs if it failed.
// With go test -artifacts, the whole logs are then kept too.
type Cluster struct {
	*local.Cluster
	Dir  string // has cluster.yaml, so it serves as the --dir of operators' commands
	File string
	Port int // the first of its local.Ports ports; the nodes take the lowest

	t    testing.TB
	made time.Time
}

// Ports returns the first of local.Ports ports that are the test's own.
func Ports(t testing.TB) int {
	t.Helper()
	first, reservation, err := local.ReservePorts()
	Must(t, err)
	t.Cleanup(func() { Must(t, reservation.Close()) })
	return first
}

// Start runs a cluster, and returns once every region lists a segment of every channel.
//
// Tests read a channel from its first slot, whose time is fixed before any node runs. If the nodes' logs show that
// the machine let that time pass before the source and the encoders ran, the cluster is laid out once more.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	if c.open(); c.wasFedLate() {
		t.Log("the channels began before the source and the encoders ran, so the cluster is laid out again")
		c.Processes.Kill()
		c = New(t, options)
		c.open()
	}
	c.outlastOpeningGaps()
	return c
}

// New writes a cluster's file and certificates and formats its stores, and starts nothing.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	Binary(t) // before the channels' start is fixed
	c := &Cluster{Dir: t.TempDir(), Port: Ports(t), t: t, made: time.Now()}
	c.File = local.FileIn(c.Dir)
	channels := cmp.Or(options.Channels, 1)
	generated, err := local.Generate(local.Plan{
		Layout: local.Loopback(options.Size.For(channels)), Dir: c.Dir, Port: c.Port, Seed: rand.Uint64(), Differ: options.Differ,
		Channels: channels, BitrateScale: cmp.Or(options.BitrateScale, 0.02), Start: time.Now().Add(local.StartLead),
	})
	Must(t, err)
	if options.Edit != nil {
		options.Edit(generated)
	}
	c.Cluster = c.save(generated)
	t.Cleanup(c.end)
	Must(t, c.Prepare())
	return c
}

func (c *Cluster) save(cluster *config.Cluster) *local.Cluster {
	c.t.Helper()
	saved, err := local.Save(c.File, cluster)
	Must(c.t, err)
	return c.processesOf(saved)
}

func (c *Cluster) processesOf(saved *config.Cluster) *local.Cluster {
	return local.New(saved, local.Options{Binary: Binary(c.t), Logs: filepath.Join(c.Dir, "logs"), File: local.OneFile(c.File)})
}

func (c *Cluster) end() {
	c.Processes.Kill()
	if !c.t.Failed() {
		return
	}
	if err := os.CopyFS(filepath.Join(c.t.ArtifactDir(), fmt.Sprint("logs-", c.Port)), os.DirFS(filepath.Join(c.Dir, "logs"))); err != nil {
		c.t.Log("the nodes' logs were not kept:", err)
	}
	for _, p := range c.Processes {
		if tail, err := p.LogTail(); err == nil {
			c.t.Logf("%s's log ends with:\n%s", p.Name, tail)
		}
	}
}

// AwaitLive returns once every region lists a segment of every channel. No node may have ended.
func (c *Cluster) AwaitLive() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	Must(c.t, c.Cluster.AwaitLive(ctx))
}

// Change applies an edit of the running cluster's file. New nodes get a certificate and a Process, not started.
func (c *Cluster) Change(edit func(*config.Cluster)) {
	c.t.Helper()
	Must(c.t, c.TryChange(edit))
}

// TryChange is Change for an edit that the cluster may refuse.
func (c *Cluster) TryChange(edit func(*config.Cluster)) error {
	c.t.Helper()
	edited, err := config.Load(c.File)
	Must(c.t, err)
	edit(edited)
	Must(c.t, pki.Issue(edited.Credentials, edited))
	saved, err := local.Save(c.File+".new", edited)
	Must(c.t, err)
	output, err := Lockstep(c.t, "apply", c.File+".new", "--dir", c.Dir)
	if err != nil {
		return fmt.Errorf("apply: %w\n%s", err, output)
	}
	next := c.processesOf(saved)
	c.Config = next.Config
	c.Processes = append(c.Processes, next.Processes.Where(func(n config.Node) bool { return c.Processes.Named(n.Name) == nil })...)
	return nil
}

// Viewers returns the base URL of the first packager of a region, counted from 0.
func (c *Cluster) Viewers(region int) string {
	return c.Config.Regions[region].Packagers[0].ViewerURL()
}

// Credentials returns a node's credentials, or with pki.OperatorName an operator's.
func (c *Cluster) Credentials(name string) *pki.Credentials {
	c.t.Helper()
	credentials, err := pki.Load(c.Config.Credentials, name)
	Must(c.t, err)
	return credentials
}

// Run runs an operator's command on the cluster, which must succeed, and returns what it printed.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	output, err := Lockstep(c.t, append(args, "--dir", c.Dir)...)
	if err != nil {
		c.t.Fatalf("lockstep %v: %v\n%s", args, err, output)
	}
	return output
}

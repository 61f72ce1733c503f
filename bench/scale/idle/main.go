// Command idle measures what the rest of a cluster costs one store and one packager, which are real
// processes with 50 channels for each store and each of a region's packagers. Every other node is
// simulated: it keeps its links up, and says nothing. The control members are real. No channel has started. It needs Linux.
//
//	go build -o /tmp/lockstep ./cmd/lockstep && go run ./bench/scale/idle -binary /tmp/lockstep
//
// With -groups=false the file names no groups.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const channelsEach = 50

var (
	binary  = flag.String("binary", "lockstep", "the program to measure")
	sizes   = flag.String("channels", "400,4000,40000", "the sizes of cluster")
	grouped = flag.Bool("groups", true, "give each group one store at each site, and two packagers in each region")
	port    = flag.Int("port", 10500, "each node has its own loopback address, and takes the ports after this one")
	idleFor = flag.Duration("for", 10*time.Second, "how long processor time is counted")
)

func main() {
	flag.Parse()
	for size := range strings.SplitSeq(*sizes, ",") {
		channels, err := strconv.Atoi(size)
		if err == nil {
			err = run(channels)
		}
		if err != nil {
			log.Fatalf("%s channels: %v", size, err)
		}
	}
}

func generate(dir string, channels int) (*config.Cluster, error) {
	stores, taken := max(channels/channelsEach, 3), 0
	hosts := func(n int) (list []string) {
		for range n {
			taken++
			list = append(list, fmt.Sprintf("127.1.%d.%d", taken/250, 1+taken%250))
		}
		return list
	}
	layout, packagers := local.Layout{}, stores
	if *grouped {
		layout.Groups, packagers = stores, 2*stores
	}
	for i, name := range local.SiteNames {
		layout.Sites[i] = local.SiteLayout{Name: name, Stores: hosts(stores)}
	}
	for _, name := range local.RegionNames {
		layout.Regions = append(layout.Regions, local.RegionLayout{Name: name, Packagers: hosts(packagers)})
	}
	c, err := local.Generate(local.Plan{Layout: layout, Dir: dir, Port: *port, Channels: channels, BitrateScale: 1, Start: time.Now().Add(time.Hour)})
	if err == nil {
		c.WaitForSite = 0 // left out, since not every release has the key
	}
	return c, err
}

func run(channels int) error {
	dir, err := os.MkdirTemp("", "lockstep-idle-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	c, err := generate(dir, channels)
	if err != nil {
		return err
	}
	file := filepath.Join(dir, "cluster.yaml")
	if err := errors.Join(disk.WriteFile(file, config.Marshal(c), 0o644), pki.Issue(c.Credentials, c)); err != nil {
		return err
	}
	c.Place()
	store, packager := c.Sites[0].Stores[1], c.Regions[0].Packagers[2] // neither a member nor a witness
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	others, err := simulate(ctx, file, c, store, packager.Name)
	if err != nil {
		return err
	}
	defer others.close()

	nodes := []*node{{role: "store", name: store.Name, address: store.Address}, {role: "packager", name: packager.Name, address: packager.Address}}
	for _, n := range nodes {
		if err := n.start(file); err != nil {
			return err
		}
		defer n.stop()
	}
	return measure(c, nodes, others)
}

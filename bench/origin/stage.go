package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/node/packagernode"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/relay"
)

// roundTrips is how far the reference load puts a region from each site.
var roundTrips = [outcome.Sites]time.Duration{10 * time.Millisecond, 45 * time.Millisecond, 80 * time.Millisecond}

// setting describes a stage.
type setting struct {
	channels int
	scale    float64
	age      time.Duration // of the channels; what lies before the cluster's start is gaps
	far      bool          // the packager is roundTrips away from the sites
	edit     func(*config.Cluster)
	feed     func(context.Context, *stage) error // starts the encoders of external channels
	// archived makes up an archive. The cluster then starts as one that is rebuilt from that.
	archived func(context.Context, *stage) error
}

// stage is a running cluster with one region of one packager, which reads a cluster file of its own.
type stage struct {
	*bench
	*local.Cluster
	dir      string
	port     int
	view     *config.Cluster // the packager's
	self     config.Packager
	packager *local.Process
	operator *http.Client
}

// variant is the flags of experiments/packager; with none it is the product.
type variant struct {
	name  string
	flags []string
}

var (
	product  = variant{name: "lockstep"}
	netHTTP  = variant{"lockstep, net/http", []string{"-net-http"}}
	noLeases = variant{"question alone", []string{"-no-leases"}}
)

// variants returns the servers for viewers to compare. The product is last.
func (b *bench) variants() []variant {
	if b.alone {
		return []variant{product}
	}
	return []variant{netHTTP, product}
}

// onStage runs a cluster, with the product as its packager, for as long as use takes.
func (b *bench) onStage(ctx context.Context, set setting, use func(*stage) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	s := &stage{bench: b, dir: filepath.Join(b.dir, "stage"), port: port}
	defer os.RemoveAll(s.dir)
	if err := errors.Join(os.Mkdir(s.dir, 0o750), s.layOut(set)); err != nil {
		return err
	}
	defer s.Processes.Kill()
	if err := s.connect(ctx, set.far); err != nil {
		return err
	}
	if set.feed != nil {
		err = set.feed(ctx, s)
	}
	if err != nil {
		return err
	}
	for _, p := range s.Processes {
		p.Argv = b.cluster.pin(p.Argv...)
	}
	if set.archived == nil {
		err = errors.Join(s.startSites(), s.run(ctx, product))
	} else if err = set.archived(ctx, s); err == nil {
		err = s.rebuild(ctx)
	}
	if err != nil {
		return err
	}
	return errors.Join(use(s), s.Processes.Failure())
}

func (s *stage) startSites() error {
	return s.Processes.Where(func(n config.Node) bool { return n.Role != "packager" }).Start()
}

func (s *stage) layOut(set setting) error {
	layout := local.Loopback(local.Size{Encoders: 1 + set.channels/1001, Stores: 1 + set.channels/1001, Packagers: 1})
	layout.Regions = layout.Regions[:1]
	c, err := local.Generate(local.Plan{
		Layout: layout, Dir: s.dir, Port: s.port, Seed: s.seed, Channels: set.channels, BitrateScale: set.scale,
		Start: time.Now().Add(local.StartLead + time.Duration(set.channels)*2*time.Millisecond - set.age),
	})
	if err != nil {
		return err
	}
	s.protocol.secure(c)
	if set.edit != nil {
		set.edit(c)
	}
	file := local.FileIn(s.dir)
	if c, err = local.Save(file, c); err != nil {
		return err
	}
	s.Cluster = local.New(c, local.Options{Binary: program("lockstep"), Logs: filepath.Join(s.dir, "logs"), File: local.OneFile(file)})
	s.self = c.Packagers()[0]
	s.packager = s.Processes.Named(s.self.Name)
	return s.Prepare()
}

// connect makes the packager's view of the cluster, and the operator's way to the packager.
func (s *stage) connect(ctx context.Context, far bool) (err error) {
	if s.view, err = config.Load(local.FileIn(s.dir)); err != nil {
		return err
	}
	for i, site := range s.view.Sites {
		path := relay.NewPath(roundTrips[i]/2, s.seed)
		for j := 0; far && j < len(site.Stores); j++ {
			if site.Stores[j].Address, err = relay.Listen(ctx, site.Stores[j].Address, path, path); err != nil {
				return err
			}
		}
	}
	creds, err := pki.Load(s.view.Credentials, pki.OperatorName)
	if err == nil {
		s.operator = creds.Client(s.self.Name)
	}
	return err
}

func (s *stage) address(offset int) string { return fmt.Sprint("127.0.0.1:", s.port+100+offset) }

// launch replaces the packager with a new one that has an empty disk.
func (s *stage) launch(v variant) error {
	s.packager.Kill()
	file := filepath.Join(s.dir, "packager.yaml")
	argv := []string{program("lockstep"), "packager"}
	if v.flags != nil || s.profiles != "" {
		argv = append([]string{program("packager"), "-pprof", s.address(0)}, v.flags...)
	}
	s.packager.Argv = s.server.pin(append(argv, "--config", file, "--name", s.self.Name)...)
	_, err := local.Save(file, s.view)
	return errors.Join(err, os.RemoveAll(s.self.Data), s.packager.Start())
}

// run is launch, and waits until every channel is listed.
func (s *stage) run(ctx context.Context, v variant) error {
	if err := s.launch(v); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	return s.AwaitLive(ctx)
}

func (s *stage) status(ctx context.Context) (status packagernode.Status, err error) {
	body, err := download(ctx, s.operator, "https://"+s.self.Address+"/status")
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

func awaitListening(ctx context.Context, p *local.Process, address string) error {
	for ctx.Err() == nil && p.Running() {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn.Close()
		}
		time.Sleep(2 * time.Millisecond)
	}
	return errors.Join(ctx.Err(), p.Failure())
}

func download(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, body)
	}
	return body, err
}

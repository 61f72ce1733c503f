// Package controlrig runs Control as real processes on loopback, with delays and cuts between them, for system tests and
// benchmarks. Each node is package controlnode on its mutual-TLS port, with no media.
package controlrig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/relay"
)

var (
	// Members are each site's first store. Its second is "a-1", and so on.
	Members = []string{"a-0", "b-0", "c-0"}
	// Witnesses are the first group's packagers. They are half of the witnesses, and the second group's are the rest.
	Witnesses = []string{"north-0", "south-0", "east-0", "west-0"}
)

// Encoder keeps nothing on disk. It answers on its address as other nodes do.
const Encoder = "a-encoder-0"

// maxGroups keeps every node within the ports that local.ReservePorts gives.
const maxGroups = 19

// Options shapes a Cluster.
type Options struct {
	Dir       string
	FirstPort int
	Groups    int  // of one store and encoder at each site, and one packager in each region
	Delays    bool // those of the reference load
	// SnapshotAfter is how many entries call for a snapshot, or 0 for the product's number.
	SnapshotAfter int
}

// Cluster is formatted, and runs whichever nodes are started.
type Cluster struct {
	Options
	*config.Cluster
	File      string // the operator's
	Admin     *pki.Credentials
	Processes map[string]*local.Process

	paths      map[[2]string]*relay.Path // by place
	ctx        context.Context
	stopRelays context.CancelFunc
}

// New writes the files and credentials, and formats the members.
func New(o Options) (c *Cluster, err error) {
	if o.Groups < 2 || o.Groups > maxGroups {
		return nil, fmt.Errorf("a cluster has from 2 to %d groups", maxGroups)
	}
	c = &Cluster{Options: o, File: filepath.Join(o.Dir, "cluster.yaml"), Processes: map[string]*local.Process{}, paths: map[[2]string]*relay.Path{}}
	c.ctx, c.stopRelays = context.WithCancel(context.Background())
	err = os.WriteFile(c.File, []byte(o.text()), 0o600)
	if err != nil {
		return nil, err
	}
	c.Cluster, err = config.Load(c.File)
	if err != nil {
		return nil, err
	}
	problems := []error{pki.Issue(c.Credentials, c.Cluster)}
	c.Admin, err = pki.Load(c.Credentials, pki.OperatorName)
	for _, member := range Members {
		problems = append(problems, controlnode.Format(c.File, member))
	}
	return c, errors.Join(append(problems, err)...)
}

func (o Options) text() string {
	port := o.FirstPort
	var text strings.Builder
	list := func(key, prefix, more string) {
		fmt.Fprintf(&text, "    %s:\n", key)
		for g := range o.Groups {
			name := fmt.Sprint(prefix, "-", g)
			fmt.Fprintf(&text, "      - {name: %s, group: g%d, address: '127.0.0.1:%d'%s}\n", name, g, port, strings.ReplaceAll(more, "NAME", name))
			port++
		}
	}
	fmt.Fprintf(&text, "credentials: credentials\nsource: {name: source, address: '127.0.0.1:%d'}\nsites:\n", port)
	port++
	for _, site := range []string{"a", "b", "c"} {
		fmt.Fprintf(&text, "  - name: %s\n", site)
		list("stores", site, ", data: data/NAME")
		list("encoders", site+"-encoder", "")
	}
	text.WriteString("regions:\n")
	for _, region := range []string{"north", "south", "east", "west"} {
		fmt.Fprintf(&text, "  - name: %s\n    archive: {dir: archive/%[1]s, retention: 24h}\n", region)
		list("packagers", region, ", viewers: 'NAME.invalid:80', data: data/NAME")
	}
	return text.String() + `ladders:
  hd:
    - {name: 720p, kind: video, rate: 25, bitrate: 3M, width: 1280, height: 720}
    - {name: audio, kind: audio, bitrate: 96k}
channels:
  - {name: news, ladder: hd, group: g0, start: 2020-01-01T00:00:00Z}
`
}

// roundTrips are those of the reference load, in milliseconds.
var roundTrips = map[[2]string]time.Duration{
	{"a", "b"}: 20, {"a", "c"}: 60, {"b", "c"}: 50,
	{"a", "north"}: 10, {"b", "north"}: 40, {"c", "north"}: 80, {"a", "south"}: 40, {"b", "south"}: 10, {"c", "south"}: 80,
	{"a", "east"}: 80, {"b", "east"}: 40, {"c", "east"}: 10, {"a", "west"}: 10, {"b", "west"}: 80, {"c", "west"}: 40,
}

func (c *Cluster) path(from, to string) *relay.Path {
	key := [2]string{from, to}
	if c.paths[key] == nil {
		var delay time.Duration
		if c.Delays {
			delay = max(roundTrips[key], roundTrips[[2]string{to, from}]) * time.Millisecond / 2
		}
		c.paths[key] = relay.NewPath(delay, 1)
	}
	return c.paths[key]
}

func (c *Cluster) node(name string) config.Node {
	nodes := c.Nodes()
	return nodes[slices.IndexFunc(nodes, func(n config.Node) bool { return n.Name == name })]
}

// hostFile returns the path of a place's own cluster file, in which stores elsewhere have the addresses of relays.
func (c *Cluster) hostFile(place string) (string, error) {
	path := filepath.Join(c.Dir, place+".yaml")
	_, err := os.Stat(path)
	if err == nil {
		return path, nil
	}
	text := c.text()
	for _, other := range c.Nodes() {
		if other.Data == "" || other.Place == place {
			continue
		}
		address, err := relay.Listen(c.ctx, other.Address, c.path(place, other.Place), c.path(other.Place, place))
		if err != nil {
			return "", err
		}
		text = strings.Replace(text, "'"+other.Address+"'", "'"+address+"'", 1)
	}
	return path, os.WriteFile(path, []byte(text), 0o600)
}

// Start runs nodes, unless they are running.
func (c *Cluster) Start(names ...string) error {
	program, err := os.Executable()
	for _, name := range names {
		if err == nil && c.Processes[name] == nil {
			n := c.node(name)
			var file string
			file, err = c.hostFile(n.Place)
			argv := []string{program, nodeCommand, file, n.Role, name, fmt.Sprint(c.SnapshotAfter)}
			c.Processes[name] = &local.Process{Node: n, Argv: argv, Log: filepath.Join(c.Dir, name+".log")}
		}
		if err == nil {
			err = c.Processes[name].Start()
		}
	}
	return err
}

// Kill ends nodes as a crash would.
func (c *Cluster) Kill(names ...string) {
	for _, name := range names {
		c.Processes[name].Kill()
	}
}

// Empty kills nodes, and takes their disks away.
func (c *Cluster) Empty(names ...string) error {
	c.Kill(names...)
	var problems []error
	for _, name := range names {
		problems = append(problems, os.RemoveAll(c.node(name).Data))
	}
	return errors.Join(problems...)
}

// Backup copies a stopped node's disk, and returns how to kill the node and put that back.
func (c *Cluster) Backup(name string) (restore func() error, err error) {
	backup, err := os.MkdirTemp(c.Dir, "backup")
	if err != nil {
		return nil, err
	}
	data := c.node(name).Data
	restore = func() error { return errors.Join(c.Empty(name), os.CopyFS(data, os.DirFS(backup))) }
	return restore, errors.Join(os.MkdirAll(data, 0o750), os.CopyFS(backup, os.DirFS(data)))
}

// Cut has everything between a node's place and the others silently held back. Operators still reach it.
func (c *Cluster) Cut(name string) (heal func()) {
	var ends []func()
	for places, path := range c.paths {
		if slices.Contains(places[:], c.node(name).Place) {
			ends = append(ends, path.Add(relay.Trouble{Cut: true}))
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// Close kills every node.
func (c *Cluster) Close() {
	for _, p := range c.Processes {
		p.Kill()
	}
	c.stopRelays()
}

// Answer is a node's.
type Answer struct {
	Status int
	ETag   string
	Body   string
}

// Call makes one request of a node as an admin. headers has names and values in turn.
func (c *Cluster) Call(ctx context.Context, node, method, path, body string, headers ...string) (Answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url(node, path), strings.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := c.Admin.Client(node).Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return Answer{response.StatusCode, response.Header.Get("ETag"), string(text)}, err
}

func (c *Cluster) url(node, path string) string { return "https://" + c.node(node).Address + path }

func (c *Cluster) get(node, path string, into any) error {
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	return mtls.Call(ctx, c.Admin.Client(node), http.MethodGet, c.url(node, path), nil, into)
}

// Status returns a node's account of Control.
func (c *Cluster) Status(node string) (s controlnode.Status, err error) {
	err = c.get(node, controlnode.StatusPath, &s)
	return s, err
}

// Plan returns what a node follows.
func (c *Cluster) Plan(node string) (p Plan, err error) {
	err = c.get(node, planPath, &p)
	return p, err
}

// Leader returns an error unless exactly some stores vote, and each has an entry of one leader's term.
func (c *Cluster) Leader(members ...string) (leader string, err error) {
	for _, name := range members {
		s, err := c.Status(name)
		if err != nil {
			return "", err
		}
		m := s.Member
		if !m.Votes() || m.Leader == "" || len(m.Servers) != len(members) || m.Trouble != "" || m.Last.Term != m.Term || leader != "" && m.Leader.Store() != leader {
			return "", fmt.Errorf("%s has not settled: %+v", name, *m)
		}
		leader = m.Leader.Store()
	}
	return leader, nil
}

package havoc

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"net/rpc"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"lockstep/audit/layout"
)

// network has a relay process for each link.
type network []relayed

type relayed struct {
	Link
	*rpc.Client
}

func (n *network) open(link Link) (address string, err error) {
	client, err := startRelay()
	if err != nil {
		return "", err
	}
	*n = append(*n, relayed{link, client})
	err = client.Call("Relay.Open", link, &address)
	return address, err
}

func (n network) cut(c Cut) (err error) {
	if len(n) == 0 {
		return errors.New("a cut needs relays")
	}
	for _, r := range n {
		err = errors.Join(err, r.Call("Relay.Cut", c, new(bool)))
	}
	return err
}

func (n network) limit(l Limit) (err error) {
	for _, r := range n {
		err = errors.Join(err, r.Call("Relay.Limit", l, new(bool)))
	}
	return err
}

// reset breaks the connections that come from a place or an encoder.
func (n network) reset(from string) (err error) {
	for _, r := range n {
		if r.From == from {
			err = errors.Join(err, r.Call("Relay.Reset", true, new(bool)))
		}
	}
	return err
}

// close ends the relays. It fails if one had ended before.
func (n network) close() (err error) {
	var busiest Link
	var most int
	for _, r := range n {
		var peak int
		err = errors.Join(err, r.Call("Relay.Peak", true, &peak), r.Close())
		if peak > most {
			busiest, most = r.Link, peak
		}
	}
	slog.Info("busiest link", "from", busiest.From, "to", busiest.To.Name, "connections", most)
	return err
}

// roundTrip gives the reference load's round trip from a place to a node's.
func roundTrip(c *layout.Cluster, from, to string) time.Duration {
	a, b := slices.Index(c.Sites, from), slices.Index(c.Sites, to)
	switch {
	case b < 0:
		return 80 * time.Millisecond
	case a < 0:
		return [...]time.Duration{10, 45, 80}[(b+slices.Index(c.Regions, from))%3] * time.Millisecond
	}
	return [...]time.Duration{20, 60, 50}[a+b-1] * time.Millisecond
}

// rewire restarts each store and packager on a cluster file of its own, in which other places have relays' addresses.
// With a push it does so for encoders too, which fetch that from each other.
func (c *Cluster) rewire() error {
	if c.Direct {
		return nil
	}
	text, err := os.ReadFile(c.Config)
	if err != nil {
		return err
	}
	cluster, err := layout.Parse(text)
	if err != nil {
		return err
	}
	for _, place := range slices.Concat(cluster.Sites, cluster.Regions) {
		relays := map[string]string{}
		for _, n := range cluster.Nodes {
			if n.Place == place || n.Role == layout.Source || n.Role == layout.Encoder && !c.Push {
				continue
			}
			relays[n.Address], err = c.relays.open(Link{place, n, roundTrip(cluster, place, n.Place) / 2})
			if err != nil {
				return err
			}
		}
		for _, p := range c.Processes {
			if p.Place == place && (p.Role != layout.Encoder || c.RelayUploads || c.Push) {
				err = errors.Join(err, c.redirect(p, cluster, text, maps.Clone(relays)))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// redirect restarts a node on a file in which relays stand for some addresses. An encoder may also get relays to its own site's stores.
func (c *Cluster) redirect(p *process, cluster *layout.Cluster, text []byte, relays map[string]string) (err error) {
	if p.Role == layout.Encoder && c.RelayUploads {
		for _, i := range cluster.At(p.Place, layout.Store) {
			store := cluster.Nodes[i]
			relays[store.Address], err = c.relays.open(Link{From: p.Name, To: store})
			if err != nil {
				return err
			}
		}
	}
	own := regexp.MustCompile(`127\.0\.0\.\d+:\d+`).ReplaceAllStringFunc(string(text), func(address string) string { return cmp.Or(relays[address], address) })
	file := filepath.Join(c.Dir, p.Name+".yaml")
	if err := os.WriteFile(file, []byte(own), 0o640); err != nil {
		return err
	}
	p.kill()
	p.Argv[slices.Index(p.Argv, "--config")+1] = file
	return p.restart()
}

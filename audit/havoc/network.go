package havoc

import (
	"errors"
	"log/slog"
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
			if n.Place == place || n.Role != layout.Store && (n.Role != layout.Packager || slices.Contains(cluster.Sites, place)) {
				continue
			}
			address, err := c.relays.open(Link{place, n, roundTrip(cluster, place, n.Place) / 2})
			if err != nil {
				return err
			}
			relays[n.Address] = address
		}
		own := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(text, func(address []byte) []byte {
			if relay, ok := relays[string(address)]; ok {
				return []byte(relay)
			}
			return address
		})
		file := filepath.Join(c.Dir, place+".yaml")
		if err := os.WriteFile(file, own, 0o640); err != nil {
			return err
		}
		for _, p := range c.Processes {
			if p.Place == place && p.Role != layout.Encoder {
				p.kill()
				p.Argv[slices.Index(p.Argv, "--config")+1] = file
				err = errors.Join(err, p.restart())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

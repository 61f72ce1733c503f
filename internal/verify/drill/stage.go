package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/spekemock"
	"lockstep/internal/verify/drill/relay"
	"lockstep/internal/verify/drill/scenario"
)

const startTimeout = 2 * time.Minute

// stage is a scenario's cluster on this machine. Each node has a cluster file of its own, in which
// the nodes of other places have the addresses of relays.
type stage struct {
	*local.Cluster
	dir     string
	network *relay.Network
	relays  map[string]map[string]string // by the caller's place and the callee's name
	actors  map[string]*actor
	fail    func(error)
	keys    spekemock.Server
	fed     time.Time // see judge.Faults
}

// build writes the files and opens the relays. It starts no node.
func (st *stage) build(s *scenario.Scenario, c *config.Cluster, binary string) error {
	wires, err := s.Wires(c)
	if err != nil {
		return err
	}
	if c, err = local.Save(local.FileIn(st.dir), c); err != nil {
		return err
	}
	st.relays, st.actors = map[string]map[string]string{}, map[string]*actor{}
	st.Cluster = local.New(c, local.Options{Binary: binary, Logs: filepath.Join(st.dir, "logs"), File: st.fileOf})
	for path, wire := range wires {
		st.relays[path.From] = map[string]string{}
		if err := st.network.NewPath(path.String(), wire.Delay, s.Seed+config.NameID(path.String())); err != nil {
			return err
		}
		if _, err := st.network.Add(path.String(), relay.Trouble{Rate: wire.Rate}); err != nil {
			return err
		}
	}
	breaksLinks := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Do.Subject() == scenario.Paths })
	for path, wire := range wires {
		if wire == (scenario.Wire{}) && !breaksLinks {
			continue // a relay would only take processor time from the nodes
		}
		for _, callee := range st.Processes.At(path.To).Where(func(n config.Node) bool { return n.Role != "encoder" }) {
			if st.relays[path.From][callee.Name], err = st.network.Listen(callee.Address, path.String(), path.Back().String()); err != nil {
				return err
			}
		}
	}
	views := map[string][]byte{} // by place
	for _, p := range st.Processes {
		st.actors[p.Name] = &actor{Process: p, stage: st}
		if views[p.Place] == nil {
			views[p.Place] = config.Marshal(st.viewFrom(p.Place))
		}
		file := st.fileOf(p.Node)
		err = errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, views[p.Place], 0o644))
		if err != nil {
			return err
		}
	}
	return st.Prepare()
}

func (st *stage) fileOf(n config.Node) string { return filepath.Join(st.dir, "nodes", n.Name+".yaml") }

// writeFile gives a node its view of the cluster, after the edits.
func (st *stage) writeFile(n config.Node, edits []*edit) error {
	c := st.viewFrom(n.Place)
	for _, edit := range edits {
		(*edit)(c)
	}
	_, err := local.Save(st.fileOf(n), c)
	return err
}

// viewFrom returns a copy of the cluster with the addresses by which a place reaches each node.
func (st *stage) viewFrom(place string) *config.Cluster {
	c := *st.Config
	through := func(name string, address, listen *string) {
		if relayed, ok := st.relays[place][name]; ok {
			*address, *listen = relayed, relayed
		}
	}
	for i := range c.Sites {
		c.Sites[i].Stores = slices.Clone(c.Sites[i].Stores)
		for j := range c.Sites[i].Stores {
			s := &c.Sites[i].Stores[j]
			through(s.Name, &s.Address, &s.Listen)
		}
	}
	c.Regions = slices.Clone(c.Regions)
	for i := range c.Regions {
		c.Regions[i].Packagers = slices.Clone(c.Regions[i].Packagers)
		for j := range c.Regions[i].Packagers {
			p := &c.Regions[i].Packagers[j]
			through(p.Name, &p.Address, &p.Listen)
		}
	}
	c.Channels = slices.Clone(c.Channels)
	return &c
}

// open starts every node and waits until the cluster publishes.
func (st *stage) open(ctx context.Context) error {
	if err := st.Processes.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := st.AwaitLive(ctx)
	if err == nil {
		st.fed, err = FedFrom(filepath.Join(st.dir, "logs"))
	}
	return err
}

// noteCrashes looks for nodes that have ended unasked.
func (st *stage) noteCrashes() {
	for _, a := range st.actors {
		a.mu.Lock()
		a.noteCrash()
		a.mu.Unlock()
	}
}

// betweenSites returns every byte that has crossed from one site to another, or 0 with no stage.
func (st *stage) betweenSites() (total int64) {
	if st == nil {
		return 0
	}
	for _, from := range st.Config.Sites {
		for _, to := range st.Config.Sites {
			if from.Name != to.Name {
				carried, err := st.network.Carried(scenario.Path{From: from.Name, To: to.Name}.String())
				total += carried
				st.fail(err)
			}
		}
	}
	return total
}

// emptyFolder makes dir, or a temporary folder if dir is "", and returns its absolute path.
func emptyFolder(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "lockstep-drill-")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%s is not empty, and a drill needs a new cluster", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	return filepath.Abs(dir)
}

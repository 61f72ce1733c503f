package drill

import (
	"context"
	"fmt"
	"os"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/cost"
	"lockstep/internal/verify/judge"
)

// measure follows costs and machines until ctx ends. Each observer measures its own machine, and the first also the nodes and theirs.
func (d *Drill) measure(ctx context.Context, c *config.Cluster, creds *pki.Credentials, st *stage) (total Cost, machines []judge.Machine) {
	var probes []cost.Probe
	if d.Shard.Index == 0 {
		probes = probesOf(c, creds, st)
	}
	own := cost.Probe{Name: "drill", Role: "drill", Pid: os.Getpid}
	own.Machine, _ = os.Hostname() // only a label
	own.Machine += fmt.Sprintf(" (observer %d)", d.Shard.Index+1)
	meter := cost.Start(ctx, append(probes, own))
	before := st.betweenSites()
	meter.Run(ctx, d.Scenario.Duration)
	if d.Shard.Index == 0 {
		total = Cost{Nodes: meter.Nodes(), AllBetweenSites: st.betweenSites() - before}
		total.sum()
	}
	return total, meter.Machines()
}

func probesOf(c *config.Cluster, creds *pki.Credentials, st *stage) (probes []cost.Probe) {
	for _, n := range c.Nodes() {
		probe := cost.Probe{Name: n.Name, Role: n.Role}
		if n.Role != "encoder" {
			probe.Metrics, probe.Client = "https://"+n.Address+"/metrics", creds.Client(n.Name)
		}
		if st == nil {
			probe.Machine = n.Host()
		} else {
			probe.Pid, probe.Data = st.actors[n.Name].Pid, n.Data
		}
		probes = append(probes, probe)
	}
	if st != nil {
		probes = append(probes, cost.Probe{Name: "relays", Role: "drill", Pid: st.network.Pid})
	}
	return probes
}

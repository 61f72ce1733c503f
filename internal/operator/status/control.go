package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
)

// Control is the state of the control log. Its state is empty if no node tells of one, as before an upgrade.
type Control struct {
	Health
	Leader   string   `json:"leader,omitempty"`
	Revision uint64   `json:"revision"`
	Voting   []string `json:"voting"` // the members that vote, and are in touch with a quorum
}

func controlOf(c *config.Cluster, got answers) (control Control) {
	var told, awaitsImport bool
	slow := map[string]float64{}
	var importWaits, forkedAt, unmended, slowDisk string
	for _, s := range c.Stores() {
		said := got.stores[s.Name].said.Control
		if said == nil {
			continue
		}
		told, awaitsImport, importWaits = true, awaitsImport || said.AwaitsImport, cmp.Or(importWaits, said.ImportWaits)
		if said.IsMember() && said.Member.StandIn != "" {
			slowDisk = fmt.Sprintf("; the disk of %s is slow, so %s answers in its place", s.Name, said.Member.StandIn)
		}
		if !said.IsMember() || !said.Quorum {
			continue
		}
		control.Leader, control.Revision = cmp.Or(said.Member.Leader.Store(), control.Leader), max(control.Revision, said.Member.Applied.Revision)
		if said.Member.Votes() {
			control.Voting = append(control.Voting, s.Name)
		}
		for _, fork := range said.Member.Forks {
			forkedAt = fork.Node
		}
		for _, node := range slices.Sorted(maps.Keys(said.Unmoved)) {
			unmended = fmt.Sprintf("some channels of %s cannot be moved: %s", node, said.Unmoved[node])
		}
		for _, name := range slices.Sorted(maps.Keys(said.Webhooks)) {
			unmended = cmp.Or(unmended, fmt.Sprintf("webhook %s is failing: %s", name, said.Webhooks[name]))
		}
		for _, lack := range said.Mending.Shortages {
			unmended = fmt.Sprintf("%s has failed, and %d of its channels have nowhere to go: %s", lack.Node, lack.Channels, lack.Why)
		}
		maps.Copy(slow, said.Mending.Slow)
	}
	switch {
	case !told:
	case control.Voting == nil && awaitsImport:
		const noImporter = "the first site's member has not said which it awaits; if that store is gone for good, run `lockstep control import`"
		control.Health = Health{OK, "it begins once every store and packager is upgraded: " + cmp.Or(importWaits, noImporter)}
	case control.Voting == nil:
		control.Health = Health{Degraded, "it has no quorum, so changes and the deletion of recordings wait"}
	case forkedAt != "":
		control.Health = Health{Degraded, forkedAt + " had changes that it has lost; see `lockstep control status`"}
	case unmended != "":
		control.Health = Health{Degraded, unmended}
	case len(slow) > 0:
		control.Health = Health{Degraded, describeSlow(slow)}
	default:
		control.Health = Health{OK, fmt.Sprintf("revision %d; %s leads, and %d of 3 members vote", control.Revision, control.Leader, len(control.Voting)) + slowDisk}
	}
	return control
}

// describeSlow names the slowest few.
func describeSlow(stalled map[string]float64) string {
	const named = 4
	nodes := slices.Sorted(maps.Keys(stalled))
	slices.SortStableFunc(nodes, func(a, b string) int { return cmp.Compare(stalled[b], stalled[a]) })
	var items []string
	for _, node := range nodes[:min(len(nodes), named)] {
		items = append(items, fmt.Sprintf("%s %.0f%%", node, 100*stalled[node]))
	}
	if len(nodes) > named {
		items = append(items, fmt.Sprintf("and %d more in `lockstep load`", len(nodes)-named))
	}
	return "some nodes are slow, and wait for their processors for this share of the time: " + strings.Join(items, ", ")
}

// checkControl leaves a lack of any quorum to Control, which reports it once.
func (n *Node) checkControl(said *controlnode.Status, control Control) {
	switch {
	case said == nil:
	case said.Time.Booted:
		n.worsen(Degraded, "cannot tell how long its host was off, so channels with no input wait; if the clocks are right, run `lockstep control confirm-time`")
	case said.Time.Step != 0:
		n.worsen(Degraded, "does not follow its host's clock, which is off by %v; set that right, or if it is, run `lockstep control confirm-time`", said.Time.Step.Round(time.Second))
	case said.Time.Assumed != 0 && said.IsMember():
		n.worsen(Degraded, "keeps recordings %v longer, since nothing proves that its host was off for so long; if the clocks are right, run `lockstep control confirm-time`", said.Time.Assumed.Round(time.Minute))
	case said.MemberTrouble() != "":
		n.worsen(Degraded, "its control member takes no part: %s", said.Member.Trouble)
	case control.Voting == nil:
	case !said.Share.Current:
		n.worsen(Degraded, "may have missed a change to the plan: %s", cmp.Or(said.Share.Trouble, "no control member has answered it"))
	case said.IsMember() && !slices.Contains(control.Voting, n.Name):
		n.worsen(Starting, "its control member is catching up")
	}
}

// needs says why the log would lose its quorum without a site, or "" if it would not.
func (c Control) needs(site config.Site) string {
	others := slices.DeleteFunc(slices.Clone(c.Voting), func(name string) bool {
		return slices.ContainsFunc(site.Stores, func(s config.Store) bool { return s.Name == name })
	})
	if len(others) < 2 && len(c.Voting) >= 2 {
		return "the control log would lose its quorum"
	}
	return ""
}

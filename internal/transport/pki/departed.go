package pki

import (
	"fmt"

	"lockstep/internal/plan/config"
)

// CheckPlanned refuses the certificate of a node that a plan lacks, such as one that has been taken out. A store is let in
// all the same: one that has left may still have to hand over the control log, and a new one may be rebuilding it.
func CheckPlanned(plan *config.Cluster, peer Identity) error {
	_, atSite := plan.SiteNamed(peer.Place)
	switch {
	case peer.Role != Source && peer.Role != Encoder && peer.Role != Packager, plan.Inherited:
	case atSite && peer.Name == config.IngestName(peer.Place), plan.NodeNamed(peer.Name).Name != "":
	default:
		return fmt.Errorf("this node's plan has no %s named %s", peer.Role, peer.Name)
	}
	return nil
}

// CheckPlanned does that by the plan that the credentials follow, if any.
func (c *Credentials) CheckPlanned(peer Identity) error {
	plan := c.plan.Load()
	if plan == nil {
		return nil
	}
	return CheckPlanned(plan.Current(), peer)
}

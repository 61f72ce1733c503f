package pki

import (
	"fmt"
	"slices"

	"lockstep/internal/plan/config"
)

// CheckPlanned refuses the certificate of a node that a plan lacks, such as one that has been taken out. A store is refused
// only if it is known to have left, since a new one may be rebuilding the control log.
func CheckPlanned(plan *config.Cluster, peer Identity) error {
	_, atSite := plan.SiteNamed(peer.Place)
	switch {
	case peer.Role == Store && slices.Contains(plan.Departed, peer.Name):
		return fmt.Errorf("store %s has left the plan", peer.Name)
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

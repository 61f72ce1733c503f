package mend

import (
	"time"

	"lockstep/internal/plan/config"
)

// replaceMemberAfter is how long a control member has been failed when another store takes its place. The log goes on meanwhile, and
// the change goes to every node, so it is not made for a host that only restarts.
const replaceMemberAfter = time.Minute

// NextMember returns a store that should replace its site's control member, and why. Both are "" if there is none. Without that, the
// second member to die would end all mending. It takes the first store that it trusts, which is also the one that commands try.
func (m *Mender) NextMember(c *config.Cluster) (store, reason string) {
	if c.ManualPlacement || !m.hasEverySite(c) {
		return "", ""
	}
	for _, site := range c.Sites {
		member := site.Member().Name
		if m.running-m.nodes[member].soundAt < replaceMemberAfter {
			continue
		}
		for _, s := range site.Successors() {
			if s.Until.IsZero() && m.Trusted(s.Name) && m.nodes[s.Name].Steady >= settleTime {
				return s.Name, m.Failure(member)
			}
		}
	}
	return "", ""
}

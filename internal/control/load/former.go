package load

import "lockstep/internal/plan/config"

// MaxReleases is the most that one Report has. The rest follow once those are in the plan.
const MaxReleases = 200

// Releases returns those in nodes' last reports that the plan lacks. Only a former holder and its site's present encoder have a say.
func (s *Survey) Releases() (due []config.Release) {
	for _, node := range s.Nodes.Nodes() {
		for _, r := range s.Health(node.Name).Releases {
			ch := s.Active[r.Channel]
			if ch == nil || ch.Assigned.Released(r).Equal(ch.Assigned) {
				continue
			}
			f, _ := ch.FormerHolder(r.Node)
			succeeds := s.Nodes.Encoder(f.Site, f.Node) != nil && node.Name == s.Nodes.EncoderOf(f.Site, ch)
			if node.Name == f.Node || succeeds {
				due = append(due, r)
			}
		}
	}
	return due
}

// Unreleased returns, by node, how many channels it has lost and may still hold undecided slots of.
func (s *Survey) Unreleased() map[string]int {
	counts := map[string]int{}
	for _, ch := range s.Active {
		for _, f := range ch.Assigned.Former {
			counts[f.Node]++
		}
	}
	return counts
}

package status

import (
	"slices"
	"strings"
)

// explainKeys says what is wrong with a protected channel's keys, at its stores and at its packagers.
func (c *Channel) explainKeys(votes []vote, listings []listing) {
	findings := keyFindings(votes, listings)
	if c.ended || len(findings) == 0 {
		return
	}
	why := strings.Join(findings, "; ")
	switch c.State {
	case OK, Starting:
		c.Health = Health{Degraded, why}
	default:
		c.Reason += "; " + why
	}
}

func keyFindings(votes []vote, listings []listing) (findings []string) {
	add := func(holds bool, finding string) {
		if holds && !slices.Contains(findings, finding) {
			findings = append(findings, finding)
		}
	}
	for _, v := range votes {
		add(v.Keys.Waiting, "it has no key yet, so nothing is listed")
		add(v.Keys.Withheld, "a new track has no key of its own yet, so it is a gap for viewers")
		add(v.Keys.Extended, "its keys are overdue for rotation, and the last ones go on")
	}
	for _, v := range votes {
		add(v.Keys.Failure != "", v.Keys.Failure)
		add(v.Keys.Wrapping != "", v.node+": "+v.Keys.Wrapping)
	}
	for _, l := range listings {
		add(l.Wrapping != "", l.node+" serves no media: "+l.Wrapping)
	}
	return findings
}

// checkWrapping compares a node's wrapping key with the stores'. So a wrong one shows with nothing on air.
func (n *Node) checkWrapping(id uint64, got answers) {
	stores := map[uint64]int{}
	for _, a := range got.stores {
		stores[a.said.WrappingID]++
	}
	for other, count := range stores {
		if id != 0 && other != 0 && count > stores[id] {
			n.worsen(Degraded, "its wrapping key differs from the stores'")
			return
		}
	}
}

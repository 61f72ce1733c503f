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

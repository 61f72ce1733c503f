package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/evidence"
)

// Outranked is shown in place of Complete for a copy whose evidence was worse than another site's.
const Outranked = "outranked"

// word returns what a table's cell says of the copy.
func (c Copy) word() string {
	if c.Outranked != "" && !c.Chosen {
		return Outranked
	}
	return c.Own
}

// explainEvidence names the sites whose input is bad, and says if the programme itself has long been blank.
func (c *Channel) explainEvidence(ch *config.Channel, votes []vote) {
	var findings, recoded []string
	blank := map[string]bool{}
	for _, v := range votes {
		var reasons []string
		for _, s := range v.Spells {
			switch {
			case s.Kind == evidence.Lost && !slices.Contains(reasons, s.Reason):
				reasons = append(reasons, s.Reason)
			case s.Kind == evidence.Differs && !slices.Contains(recoded, v.site):
				recoded = append(recoded, v.site)
			case s.Kind == evidence.Blank && !blank[s.Reason] && s.Track < len(ch.Tracks):
				blank[s.Reason] = true
				length := ch.Segment.Times(s.To - s.From).Round(time.Second)
				findings = append(findings, fmt.Sprintf("the programme has been %s for %v on %s", s.Reason, length, ch.Tracks[s.Track].Name))
			}
		}
		if len(reasons) > 0 {
			findings = append(findings, fmt.Sprintf("bad input at %s (%s)", v.site, strings.Join(reasons, ", ")))
		}
	}
	why := strings.Join(findings, "; ")
	switch {
	case why == "" && c.Reason == "" && len(recoded) > 0:
		c.Reason = "another encoding at " + list(recoded)
	case why == "":
	case c.State == OK:
		c.worsen(Degraded, "%s", why)
	case c.State == Degraded, c.State == Gap:
		c.Reason += "; " + why
	}
}

// addEvidence keeps the account of the store that heard the most sites.
func (s *Slot) addEvidence(accounts []evidence.Account) {
	for _, a := range accounts {
		if a.Track < 0 || a.Track >= len(s.Tracks) {
			continue
		}
		copies, more := &s.Tracks[a.Track].Copies, 0
		for site, e := range a.Sites {
			if e.Stated() {
				more++
			}
			if copies[site].Evidence.Stated() {
				more--
			}
		}
		for site := 0; more > 0 && site < len(copies); site++ {
			copies[site].Evidence, copies[site].Outranked = a.Sites[site], a.Outranked[site]
		}
	}
}

// verdict says what the evidence had to do with a track's outcome, or nothing if no copy ranked below another.
func (h History) verdict(t Track) string {
	var losers, recoded []string
	for site, c := range t.Copies {
		if c.Outranked == evidence.Recoded.String() {
			recoded = append(recoded, h.Sites[site])
		} else if c.Outranked != "" {
			losers = append(losers, fmt.Sprintf("%s (%s)", h.Sites[site], c.Outranked))
		}
	}
	isWinner := func(c Copy) bool { return c.Chosen && c.Outranked == "" }
	isStopgap := func(c Copy) bool { return c.Chosen && c.Outranked != "" }
	switch {
	case len(losers) == 0 && len(recoded) > 0:
		return " The input is another encoding at " + list(recoded) + "."
	case len(losers) == 0 || t.Outcome != "media":
		return ""
	case slices.ContainsFunc(t.Copies[:], isStopgap) && !slices.ContainsFunc(t.Copies[:], isWinner):
		return " The input was worse at " + list(losers) + ", but no better copy came in time."
	}
	return " It won because the input was worse at " + list(losers) + "."
}

// evidenceLines gives each site's evidence of each track, once for the sites that agree.
func (h History) evidenceLines(slot Slot) (lines []string) {
	for i, t := range slot.Tracks {
		for _, c := range t.Copies {
			words := c.Evidence.String()
			sites := h.sitesWhere(t, func(other Copy) bool { return other.Evidence.String() == words })
			line := fmt.Sprintf("%s at %s: %s", h.Tracks[i], list(sites), words)
			if words != "" && !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

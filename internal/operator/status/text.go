package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// maxListed is how many channels a report lists unless it is asked for all.
const maxListed = 12

// Text is the report for a terminal. It lists the channels in trouble first, then the others on air, then bookings by their starts.
func (r Report) Text(all bool) string {
	text := table([][]any{{strings.ToUpper(string(r.State)) + ": " + r.Reason}, {cmp.Or(r.Repair, r.stoppable())}, {""}})

	nodes := [][]any{{"PLACE", "NODE", "STATE", "CHANNELS", ""}}
	for _, place := range slices.Concat(r.Sites, r.Regions) {
		for _, n := range slices.Concat(place.Nodes, place.Encoders) {
			detail := n.Viewers
			if place.Tiebreaker {
				detail = Tiebreaker
			}
			nodes = append(nodes, []any{place.Name, n.Name, n.State, n.Channels, cmp.Or(n.Reason, detail)})
		}
	}
	text += table(nodes) + r.versions()
	if r.Control.State != "" {
		text += table([][]any{{"Control log: " + r.Control.Reason}})
	}
	text += "\n"

	listed := slices.Clone(r.Channels)
	slices.SortStableFunc(listed, func(a, b Channel) int {
		return cmp.Or(a.offAir()-b.offAir(), b.State.rank()-a.State.rank(), a.bookedFor.Compare(b.bookedFor))
	})
	if !all {
		listed = listed[:min(len(listed), maxListed)]
	}
	channels := [][]any{{"CHANNEL", "STATE", "EDGE", "LAG", "SITES", ""}}
	for _, ch := range listed {
		var edge, lag any = "-", "-"
		if ch.Edge != nil {
			edge, lag = *ch.Edge, time.Duration(ch.LagMS)*time.Millisecond
		}
		channels = append(channels, []any{ch.Name, ch.State, edge, lag, len(ch.Voting), ch.Reason})
	}
	text += table(channels)
	if left := len(r.Channels) - len(listed); left > 0 {
		text += fmt.Sprintf("and %d more, none worse (--all lists them)\n", left)
	}
	return text + r.keptInput()
}

// offAir puts channels that have nothing to show after all others.
func (c *Channel) offAir() int {
	switch {
	case c.State == Ended:
		return 2
	case c.State == Starting && !c.bookedFor.IsZero():
		return 1
	}
	return 0
}

// versions says which release the nodes run, and names those that differ from most.
func (r Report) versions() string {
	running := map[string][]string{}
	for _, place := range slices.Concat(r.Sites, r.Regions) {
		for _, n := range slices.Concat(place.Nodes, place.Encoders) {
			if n.Version != "" {
				running[n.Version] = append(running[n.Version], n.Name)
			}
		}
	}
	var lines [][]any
	byUse := func(a, b string) int { return cmp.Or(len(running[b])-len(running[a]), strings.Compare(a, b)) }
	for i, version := range slices.SortedFunc(maps.Keys(running), byUse) {
		who := count(len(running[version]), "node")
		if i > 0 && len(running[version]) <= maxListed {
			who = list(running[version])
		}
		lines = append(lines, []any{fmt.Sprintf("Version %s: %s", version, who)})
	}
	return table(lines)
}

// stoppable says which sites could be stopped now. A report neither tries the links nor watches outside encoders, so it approves no stop.
func (r Report) stoppable() string {
	const onceTried = ", if `--can-stop SITE` agrees. That also tries the links."
	var free []string
	for _, site := range r.Sites {
		if site.Needed == "" {
			free = append(free, site.Name)
		}
	}
	switch len(free) {
	case 0:
		return fmt.Sprintf("No site can be stopped now. Without %s, %s.", r.Sites[0].Name, r.Sites[0].Needed)
	case len(r.Sites):
		return "Any one site can be stopped" + onceTried
	}
	return "Of the sites, only " + strings.Join(free, " or ") + " can be stopped now" + onceTried
}

// Text is the history for a terminal: a line for each slot, and under it the reasons for any that
// was not complete at every site. A single slot is always explained, with its timing.
func (h History) Text() string {
	header := []any{"SLOT", "START", "OUTCOME"}
	for _, site := range h.Sites {
		header = append(header, strings.ToUpper(site))
	}
	rows := [][]any{header}
	var reasons strings.Builder
	for _, slot := range h.Slots {
		row := []any{slot.Slot, slot.Start.Format(time.RFC3339Nano), distinct(slot, func(t Track) string { return t.Outcome })}
		usual := len(h.Slots) > 1 && row[2] == "media"
		for site := range h.Sites {
			own := distinct(slot, func(t Track) string { return t.Copies[site].word() })
			row, usual = append(row, own), usual && (own == Complete || own == Unknown || own == Tiebreaker)
		}
		rows = append(rows, row)
		if len(h.Slots) == 1 {
			slot.Why = slices.Concat(slot.Why, slot.Evidence, slot.When)
		}
		if !usual {
			fmt.Fprintf(&reasons, "\nSlot %d\n  %s\n", slot.Slot, strings.Join(slot.Why, "\n  "))
		}
	}
	if len(h.Inputs) > 0 {
		reasons.WriteString("\nThe feed now\n")
	}
	for _, in := range h.Inputs {
		reasons.WriteString(table([][]any{{"  " + in.String()}}))
	}
	reasons.WriteString(h.Feeds.text())
	for _, refusal := range h.Refusals {
		reasons.WriteString(table([][]any{{""}, {refusal}}))
	}
	return table(rows) + reasons.String()
}

// distinct joins the different words that a slot's tracks give.
func distinct(slot Slot, word func(Track) string) string {
	var words []string
	for _, t := range slot.Tracks {
		if w := word(t); !t.isIdle() && !slices.Contains(words, w) {
			words = append(words, w)
		}
	}
	return strings.Join(words, "+")
}

// table lines up columns. Cells may hold a node's words, so control characters are blanked.
func table(rows [][]any) string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = strings.Join(strings.FieldsFunc(fmt.Sprint(cell), unicode.IsControl), " ")
		}
		_, _ = fmt.Fprintln(columns, strings.Join(cells, "\t")) // a Builder cannot fail
	}
	_ = columns.Flush()
	var trimmed strings.Builder
	for line := range strings.Lines(text.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return trimmed.String()
}

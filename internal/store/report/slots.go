package report

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/slots"
)

// MaxSlotReports is the most slots that one call of Slots describes.
const MaxSlotReports = 1000

// SlotReport is what a store knows of one slot, in the ladder's order.
type SlotReport struct {
	Slot   timeline.Slot `json:"slot"`
	Tracks []TrackReport `json:"tracks"`
}

// TrackReport is what this site's encoder delivered for one track's slot, and what became of it.
type TrackReport struct {
	Own   string `json:"own"`   // "complete", "short", "distrusted", "absent", or at an heir "unknown"
	State string `json:"state"` // "open", "media", "gap" or "archived"
	outcome.Value
	Cues    []byte   `json:"cues,omitempty"`    // the ad breaks that were decided with it, as outcome.Cues codes them
	Holders []string `json:"holders,omitempty"` // sites known to hold the chosen bytes
	Chosen  bool     `json:"chosen,omitempty"`  // this site's encoder made the chosen bytes
	Held    bool     `json:"held,omitempty"`    // they are on this store's disk

	Marks   outcome.Marks `json:"marks,omitzero"`    // that were decided with it
	Doubted bool          `json:"doubted,omitempty"` // a copy here has lately failed a read, and may yet pass one

	GapInit outcome.Digest `json:"gap_init,omitzero"` // these two are its outcome.Names
	Record  outcome.Digest `json:"record,omitzero"`
}

// Slots describes those of the slots [from, to) that are this store's, or that it has learnt as an heir.
func (ch *Channel) Slots(from, to timeline.Slot) []SlotReport {
	var reports []SlotReport
	isHeir := slices.Contains(ch.Cluster.Heirs(ch.Site, ch.Cfg), ch.Store)
	from = max(from, ch.Cfg.First)
	for n := from; n < min(to, ch.Cfg.End) && n-from < MaxSlotReports; n++ {
		isMine := ch.MembershipAt(n).Mine
		if !isMine && (!isHeir || !ch.isDecided(n)) {
			continue
		}
		report := SlotReport{Slot: n}
		for _, t := range ch.Tracks {
			report.Tracks = append(report.Tracks, ch.report(t, n))
		}
		ch.showWithheld(&report)
		for i := range report.Tracks {
			if !isMine { // the site's encoder delivered to another store
				report.Tracks[i].Own, report.Tracks[i].Chosen = "unknown", false
			}
		}
		reports = append(reports, report)
	}
	return reports
}

func (ch *Channel) isDecided(n timeline.Slot) bool {
	return !slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return t.Decided(n) == nil })
}

// showWithheld gives the tracks that are out of step with the rest as the gaps that viewers get.
func (ch *Channel) showWithheld(report *SlotReport) {
	for i, c := range ch.PublishedAt(report.Slot) {
		if c.IsWithheld() {
			t := &report.Tracks[i]
			*t = TrackReport{Own: t.Own, State: "gap", Value: c.Value, Cues: t.Cues, Marks: c.Marks, GapInit: c.Names.GapInit(), Record: t.Record}
		}
	}
}

func (ch *Channel) report(t *slots.Track, n timeline.Slot) TrackReport {
	report, delivered := TrackReport{State: "open"}, slots.OwnAbsent
	if r := t.Peek(n); r != nil {
		delivered = r.Val.Own()
	} else if sp := t.Decided(n); sp != nil && sp.Val.IsGap() {
		delivered, report.State = sp.Val.Own(), "gap"
	} else if sp != nil {
		e := sp.Val
		delivered, report = e.Own(), TrackReport{State: "media", Value: e.Value, Held: e.Held()}
		for site := range outcome.Site(outcome.Sites) {
			if e.Holders.Has(site) {
				report.Holders = append(report.Holders, ch.Cluster.Sites[site].Name)
			}
		}
	} else if n < ch.LowWatermark.Below {
		report.State = "archived"
	}
	if sp := t.Decided(n); sp != nil {
		report.Cues = append(report.Cues, sp.Val.Cues.Coded()...)
		report.Marks, report.Doubted = sp.Val.Marks, t.MayRecover(n)
		report.GapInit, report.Record = sp.Val.Names.GapInit(), sp.Val.Names.Record()
	}
	report.Own, report.Chosen = ch.ownWord(delivered, n), delivered == slots.OwnChosen
	return report
}

func (ch *Channel) ownWord(delivered slots.Own, n timeline.Slot) string {
	if delivered == slots.OwnAbsent && ch.IsTiebreaker(ch.Site) {
		return "tiebreaker"
	}
	if !ch.Cfg.Trusts(ch.Site, n) {
		return "distrusted"
	}
	return [...]string{"absent", "short", "complete", "complete"}[delivered]
}

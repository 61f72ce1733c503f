package packager

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// Content tells operators what viewers get in a slot. It goes by what was decided, and not by what the plan intends.
type Content struct {
	Break    bool     `json:"break,omitempty"`    // some of the slot lies in an ad break
	Slate    bool     `json:"slate,omitempty"`    // every output is blacked out
	Blackout []string `json:"blackout,omitempty"` // the outputs that are blacked out by name
	Input    string   `json:"input,omitempty"`    // "primary" or "backup", if the media was made from a feed
}

// Contents describes those of the slots [from, to) that are decided, and that the stores still have.
func (p *Packager) Contents(cfg *config.Channel, from, to timeline.Slot) map[timeline.Slot]Content {
	contents := map[timeline.Slot]Content{}
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return contents
	}
	for _, row := range ch.rows.Within(from, to) {
		for n := max(from, row.From); n < min(to, row.To); n++ {
			contents[n] = ch.content(outcome.Row{From: n, To: n + 1, Tracks: row.Val})
		}
	}
	return contents
}

func (ch *channel) content(row outcome.Row) Content {
	from, to := ch.cfg.Segment.Times(row.From), ch.cfg.Segment.Times(row.To)
	interrupts := func(b cue.Break) bool {
		isOver := b.Closed() && b.Closes <= from
		return b.Opens < to && !isOver && b.Interrupts()
	}
	content := Content{Break: slices.ContainsFunc(cue.Unpack(row.Cues()), interrupts), Input: row.Provenance().Input()}
	if !ch.record.read(row, ch.view.Inits) {
		return content
	}
	for _, b := range ch.record.Blackouts {
		content.Slate = content.Slate || len(b.Outputs) == 0
		content.Blackout = append(content.Blackout, b.Outputs...)
	}
	slices.Sort(content.Blackout)
	content.Blackout = slices.Compact(content.Blackout)
	return content
}

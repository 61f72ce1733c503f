package packager

import (
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

const (
	// incidentsLast is how long an incident is listed, unless the retention is longer.
	incidentsLast = 24 * time.Hour
	// creep is how many slots it takes for the usual lag to rise by one, so that an input which has
	// become slower for good stops being an incident.
	creep = 20
)

// trouble is what an owner remembers of a channel for operators. Nothing that is published depends on it.
// Gaps come from the rows, so a packager that restarts finds them again, back to the stores' low watermark.
type trouble struct {
	gapsBelow  timeline.Slot // no row from here on has a gap
	gaps, late incident.Runs
	cues       incident.Runs
	countFrom  timeline.Slot // older gaps were there when this packager came, and are no news
	usualLag   time.Duration
	listed     span.Map[time.Duration] // when the edge passed each slot, counted from the channel's epoch
}

// noteGaps takes a row that is new here.
func (ch *channel) noteGaps(row outcome.Row) {
	if !row.HasGap() {
		return
	}
	if ch.trouble.gapsBelow = max(ch.trouble.gapsBelow, row.To); ch.visit == nil {
		ch.trouble.gaps.Add(ch.runOf(row.From, row.To))
		ch.p.gapSlots += max(0, row.To-max(row.From, ch.trouble.countFrom))
	}
}

// noteLateCues takes a row that is new here. A break that opens in it after its start had a cue that came too late.
func (ch *channel) noteLateCues(row outcome.Row) {
	if ch.visit != nil || ch.cfg.Lead() >= len(row.Tracks) {
		return
	}
	for _, b := range cue.Unpack(row.Tracks[ch.cfg.Lead()].Cues) {
		if n := ch.cfg.Segment.Into(b.Opens); b.Opens > b.Start && !b.IsMessage() && row.From <= n && n < row.To {
			run := ch.runOf(ch.cfg.Segment.Into(b.Start), n)
			run.Lag = b.Opens - b.Start
			ch.trouble.cues.Add(run)
		}
	}
}

func (ch *channel) runOf(from, to timeline.Slot) incident.Run {
	return incident.Run{From: ch.cfg.Start(from).UTC(), To: ch.cfg.Start(to).UTC(), Slots: to - from}
}

// noteListing is told that the edge is about to move to the slot before end. A slot is late by
// comparison with the channel's usual lag, since that includes the input's delay and the source's offset.
func (ch *channel) noteListing(end timeline.Slot) {
	if ch.visit != nil {
		return
	}
	t, from, now := &ch.trouble, ch.view.Edge+1, ch.p.now.Wall
	lag := now.Sub(ch.cfg.Start(end))
	if len(ch.view.Rows) == 0 {
		t.usualLag = lag // the first window says how late this packager started
		t.countFrom = min(t.countFrom, end)
		return
	}
	t.listed = t.listed[t.listed.Search(ch.cfg.SlotAt(now.Add(-lag-ch.p.cluster.Retention))):]
	t.listed.Set(from, end, now.Sub(ch.cfg.Epoch))

	lateBelow := min(end, ch.cfg.SlotAt(now.Add(-t.usualLag-ch.cfg.SegmentDuration())))
	if from < lateBelow && !ch.onlyGaps(from, lateBelow) {
		run := ch.runOf(from, lateBelow)
		run.Lag = now.Sub(ch.cfg.Start(from + 1))
		t.late.Add(run)
	}
	t.usualLag = min(lag, t.usualLag+ch.cfg.Duration()/creep)
}

// onlyGaps reports whether slots are an incident already. A gap waits for its deadline, so it is often late too.
func (ch *channel) onlyGaps(from, to timeline.Slot) bool {
	known := ch.rows.Within(from, to)
	for _, row := range known {
		if !(outcome.Row{Tracks: row.Val}).HasGap() {
			return false
		}
	}
	return len(known) > 0
}

// noteUnheard notes the stores that have been in reach, and are not now.
func (p *Packager) noteUnheard() {
	for _, s := range p.linked {
		if s.isStore && s.echoed != never && !p.live(s) {
			now := p.now.Wall.UTC()
			s.unheard.Add(incident.Run{From: now, To: now})
		}
	}
}

// Incidents returns a run for each recent trouble of a channel whose owner this is, and of its stores.
// With no channel it returns those of all. They are not grouped, since that need not hold the host's lock.
func (p *Packager) Incidents(only *config.Channel, now timeline.Instant) (all []incident.Incident) {
	p.advance(now)
	since := p.now.Wall.Add(-max(incidentsLast, p.cluster.Retention))
	var stores []*peer
	if only == nil {
		stores = p.storeList
	}
	for _, ch := range p.channelList {
		if ch.visit != nil || only != nil && only.Name != ch.cfg.Name {
			continue
		}
		if only != nil {
			stores = ch.voters(ch.lowWatermark.Below)
		}
		for _, run := range ch.trouble.gaps.Since(since) {
			all = append(all, incident.Of(incident.Gap, ch.cfg.Name, len(ch.owners) == 0, run))
		}
		for _, run := range ch.trouble.cues.Since(since) {
			all = append(all, incident.Of(incident.Cue, ch.cfg.Name, len(ch.owners) == 0, run))
		}
		for _, run := range ch.trouble.late.Since(since) {
			all = append(all, incident.Of(incident.Late, ch.cfg.Name, len(ch.owners) == 0, run))
		}
	}
	for _, s := range stores {
		for _, run := range s.unheard.Since(since) {
			// A link that is being made, or a pause of this packager, looks like a moment's silence.
			if run.To.Sub(run.From) >= liveFor {
				run.From = run.From.Add(-liveFor)
				all = append(all, incident.Of(incident.Unheard, s.name, false, run))
			}
		}
	}
	return all
}

// Lags returns how long after its end each of the slots [from, to) was listed here, if that is known.
func (p *Packager) Lags(cfg *config.Channel, from, to timeline.Slot) map[timeline.Slot]time.Duration {
	lags := map[timeline.Slot]time.Duration{}
	if ch := p.channels[cfg.ID()]; ch != nil {
		for _, listed := range ch.trouble.listed.Within(from, to) {
			for n := max(from, listed.From); n < min(to, listed.To); n++ {
				lags[n] = listed.Val - cfg.Segment.Times(n+1)
			}
		}
	}
	return lags
}

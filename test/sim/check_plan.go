package sim

import (
	"math/bits"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

// plan is the truth about how a channel ends. The file only proposes an end.
type plan struct {
	ended   timeline.Slot   // as a store has announced; 0 until then
	soonest timeline.Slot   // the earliest end that any file has named
	unsure  outcome.SiteSet // sites that may at some time have missed a file, the time or their peers
	stale   outcome.SiteSet // those of them that may have spoken of a slot before they had its file
	forked  bool            // a recovery of the control log has lost a plan that any site may have followed
}

// end returns where the channel has ended, or else is planned to.
func (ch *channel) end() timeline.Slot {
	if ch.ended != 0 {
		return ch.ended
	}
	return ch.End
}

// wasPlannedEnd reports whether any plan, lost or not, has ended the channel there.
func (w *world) wasPlannedEnd(ch *channel, end timeline.Slot) bool {
	return slices.ContainsFunc(w.control.plans, func(c *config.Cluster) bool {
		planned := c.Channel(ch.Name)
		return planned != nil && planned.End == end
	})
}

// checkEnd judges a store's word that a channel has ended.
func (s *storeNode) checkEnd(ch *channel, end timeline.Slot) {
	if ch.ended == end {
		return
	}
	s.mark("end decided")
	switch {
	case ch.ended != 0:
		s.failf("two ends", "%s ends %s at %d, which had ended at %d", s.name, ch.Name, end, ch.ended)
	case end < ch.soonest:
		s.failf("wrong end", "%s ends %s at %d, and no file ends it before %d", s.name, ch.Name, end, ch.soonest)
	case ch.forked && s.wasPlannedEnd(ch, end):
	case end < ch.End && bits.OnesCount8(uint8(ch.unsure)) < 2:
		s.failf("wrong end", "%s ends %s at %d, though two sites knew that it goes on to %d", s.name, ch.Name, end, ch.End)
	case end > ch.End && ch.unsure == 0:
		s.failf("wrong end", "%s ends %s at %d, though every site knew that it ends at %d", s.name, ch.Name, end, ch.End)
	case end != ch.End:
		s.mark("end decided against the newest file")
	}
	ch.ended = end
	for track, fates := range ch.fates {
		for _, f := range fates.Within(end, config.Forever) {
			if f.Val.announced {
				s.failf("slot outside the channel", "%s ends %s at %d, and %d/%d is decided", s.name, ch.Name, end, track, f.From)
			}
		}
	}
}

// checkEndShown allows a playlist to end only where the stores have decided, and never to go on again.
func (p *packagerNode) checkEndShown(ch *channel, v *packager.View) {
	shown, before := v.Channel.End, p.views[ch]
	if shown != config.Forever && shown != ch.ended || before != nil && before.Channel.End < shown {
		p.failf("wrong end", "%s ends %s at %d; the stores have decided %d", p.name, ch.Name, shown, ch.ended)
	}
}

// noteLadder enters what the lead track's outcome says of the others: a track that the slot lacks is
// absent, whatever was voted for it.
func (ch *channel) noteLadder(from, to timeline.Slot, lead outcome.Marks) {
	for track := range ch.fates {
		if track != ch.Lead() && !ch.Has(track, lead) {
			ch.update(track, from, to, func(f *fate, _, _ timeline.Slot) {
				f.announced, f.chosen, f.value = true, true, outcome.Decree{Marks: outcome.Absent}
			})
		}
	}
}

// awaitsLead reports whether the lead's outcome of any slot of [from, to) has yet to be announced.
// Where it has been, it must lack the track that this store calls absent.
func (s *storeNode) awaitsLead(ch *channel, track int, from, to timeline.Slot) (awaits bool) {
	if track == ch.Lead() {
		s.failf("two outcomes", "%s calls the lead track of %s absent in slot %d", s.name, ch.Name, from)
	}
	ch.update(ch.Lead(), from, to, func(lead *fate, n, _ timeline.Slot) {
		if awaits = awaits || !lead.announced; lead.announced && ch.Has(track, lead.value.Marks) {
			s.failf("two outcomes", "%s %d/%d: %s calls it absent, and the lead's outcome has it", ch.Name, track, n, s.name)
		}
	})
	return awaits
}

// checkAbsent demands that the lead's outcome lacks every track that a store has called absent before it.
func (s *storeNode) checkAbsent(ch *channel, from, to timeline.Slot, lead outcome.Marks) {
	for track, fates := range ch.fates {
		for _, f := range fates.Within(from, to) {
			if f.Val.calledAbsent && ch.Has(track, lead) {
				s.failf("two outcomes", "%s %d/%d was called absent, and the lead's outcome from %s has it", ch.Name, track, max(from, f.From), s.name)
			}
		}
	}
}

// checkLadder demands that a slot has the tracks and slate of the file, unless two sites may have missed it.
// Only a gap may be Unfed. It may follow media, if it was proposed before that was decided.
func (s *storeNode) checkLadder(ch *channel, from, to timeline.Slot, lead outcome.Decree) {
	decided := lead.Marks &^ (outcome.LiveOnly | outcome.Unfed.If(lead.IsGap()))
	if decided != 0 {
		s.mark("slot of a changed plan")
	}
	for n := from; n < to && !several(ch.stale) && !ch.forked; n = ch.NextChange(n) {
		if planned := ch.MarksAt(ch.Lead(), n); decided != planned {
			s.failf("wrong ladder", "%s slot %d has the marks %x, and the file in force says %x", ch.Name, n, decided, planned)
		}
	}
}

// voted returns the part of an outcome that was voted on. Its tracks are those of its voter set.
func voted(v outcome.Decree) outcome.Decree {
	v.Marks &^= outcome.TracksTurned
	return v
}

// checkTurnsOnce demands that each track's slots are one run, whoever missed which file.
func (s *storeNode) checkTurnsOnce(ch *channel) {
	if len(ch.Changes) == 0 {
		return
	}
	for track := range ch.Tracks {
		had, over := track < ch.OpeningTracks(), false
		for _, f := range ch.fates[ch.Lead()] {
			if !f.Val.announced {
				continue
			}
			has := ch.Has(track, f.Val.value.Marks)
			if has && over {
				s.failf("wrong ladder", "%s has track %d again in slot %d", ch.Name, track, f.From)
			}
			if has != ch.Carries(track, f.From) {
				s.mark("track starts or ends late")
			}
			had, over = had || has, had && !has
		}
	}
}

func (f *fate) absent() bool { return f.announced && f.value.Marks.Has(outcome.Absent) }

// growTracks makes room for the tracks that a new file adds. No slot so far has them.
func (ch *channel) growTracks() {
	if len(ch.fates) == len(ch.Tracks) {
		return
	}
	ch.fates = append(ch.fates, make([]span.Map[fate], len(ch.Tracks)-len(ch.fates))...)
	for _, f := range ch.fates[ch.Lead()] {
		if f.Val.announced {
			ch.noteLadder(f.From, f.To, f.Val.value.Marks)
		}
	}
}

package judge

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// reordering is how far a frame may be overtaken before an encoder is right to give it up.
const reordering = 100 * time.Millisecond

// input is what the source's record says of one site's frames for one slot.
type input uint8

const (
	delivered input = iota
	doubtful
	skipped
	withheld
)

// judgeGaps checks promise 4 in both directions.
func (t *track) judgeGaps() {
	slots := slices.Sorted(maps.Keys(t.entries))
	inputs := t.inputs(slots)
	for _, slot := range slots {
		gap, known := t.isGap(slot)
		switch {
		case !known:
			continue
		case gap && t.isBlackedOut(slot):
			t.report.Seen.BlackedOut++
			continue
		case gap && t.beganUnfed(slot):
			t.report.Seen.OpeningGaps++
		case gap:
			t.report.Seen.Gaps++
		default:
			t.judgeShown(slot)
		}
		if t.entries[slot].IsCut() && t.channel.Joined() {
			continue // a lost part may be of either slot that it has some of
		}
		got := inputs[slot]
		if got == nil {
			got = make([]input, len(t.record.Cluster.Sites))
		}
		if site := slices.Index(t.record.Cluster.Sites, t.record.Cluster.Tiebreaker); site >= 0 {
			got[site] = withheld
		}
		if gap {
			t.judgeGap(slot, got)
		} else if slices.Min(got) >= skipped && !t.channel.Joined() {
			t.blame(Invented, slot, "listed as media, though every site missed some of its frames")
		}
	}
}

// beganUnfed reports whether a slot started before the source and the encoders ran. That says how its gap is counted, and excuses none.
func (t *track) beganUnfed(slot int64) bool {
	return time.Unix(0, t.grid.Bounds(slot).Start).Before(t.record.Faults.Fed)
}

// inputs returns each site's input for those of the slots that any loss hit.
func (t *track) inputs(slots []int64) map[int64][]input {
	inputs := map[int64][]input{}
	for _, loss := range t.source.losses() {
		if loss.Track != "" && loss.Track != t.name {
			continue
		}
		state := withheld
		switch {
		case loss.Black, loss.Late > 0 && loss.Late <= reordering:
			continue
		case loss.Late > 0 && loss.Late <= t.grid.Segment()/2:
			// An encoder waits so long. Only the last of these frames are overtaken by punctual ones.
			state, loss.From = doubtful, max(loss.From, loss.To-Time(loss.Late+reordering))
		case loss.Late > 0, loss.Doubtful:
			state = doubtful
		case loss.Skipped:
			state = skipped
		}
		first, _ := slices.BinarySearch(slots, t.grid.SlotAt(loss.From))
		for _, slot := range slots[first:] {
			if t.grid.Bounds(slot).Start >= loss.To {
				break
			}
			if t.grid.hit(slot, loss.From, loss.To) {
				if inputs[slot] == nil {
					inputs[slot] = make([]input, len(t.record.Cluster.Sites))
				}
				inputs[slot][loss.Site] = max(inputs[slot][loss.Site], state)
			}
		}
	}
	return inputs
}

// judgeGap looks for a site that had a complete copy and could be heard. Either its store shows the
// copy, or the record shows that it got every frame and was in working order.
func (t *track) judgeGap(slot int64, got []input) {
	bounds := t.grid.Bounds(slot)
	start, end := t.source.wall(bounds.Start), t.end(slot)
	if end < t.record.Start {
		return // nothing is known of the faults then
	}
	decided := t.firstListed(slot)
	var able, sure []string // the second had room for every datagram, too
	best := withheld
	for site, name := range t.record.Cluster.Sites {
		h := t.health
		if !h.madeCopy(site, start, end) || t.outOfReach(site, slot, decided) || h.spoilt[site].touches(start, decided) {
			continue
		}
		if best = min(best, got[site]); got[site] != delivered {
			continue
		}
		if slices.ContainsFunc(t.reads[slot], func(r Read) bool {
			return r.Copy && int(r.Place) == site && r.Purpose == AtListing && r.Status == http.StatusOK
		}) {
			t.blame(AvoidableGap, slot, "%s held a complete copy", name)
		}
		able = append(able, name)
		if !t.source.overflowed(site, start, end) {
			sure = append(sure, name)
		}
	}
	if (best == doubtful || best == skipped) && !t.channel.External {
		t.report.Seen.SourceGaps++
	}
	// If there may be faults that nobody declared, one site's encoder gets the benefit of the doubt.
	enough := func(sites []string) bool { return len(sites) > 1 || len(sites) == 1 && t.record.Faults.Complete }
	switch {
	case t.source == nil:
	case enough(sure):
		t.blame(AvoidableGap, slot, "%v got every frame and could be reached", sure)
	case enough(able):
		t.blame(RigFault, slot, "%v were sent every frame, but stand-in encoders were too slow to read their sockets", able)
	}
}

// firstListed returns when a slot was first seen in a live playlist, or else the end of the record. Of a
// track that nobody follows, only the audience's answers tell.
func (t *track) firstListed(slot int64) Time {
	if at, timed := t.listed[slot]; timed {
		return at
	}
	first := t.record.End
	for _, p := range t.playlists {
		for _, a := range p.Answers {
			if a.Status == http.StatusOK && a.First <= slot && slot <= a.Last {
				first = min(first, a.Got)
			}
		}
	}
	return first
}

// outOfReach reports whether the other two sites were right to decide a slot without this one's copy.
// For a live slot time wins, unless the site could be heard for a while. For an older one that
// neither of them witnessed, media wins for as long as they must wait. So it does for the channel's wait_for_encoder.
func (t *track) outOfReach(site int, slot int64, decided Time) bool {
	h, end := t.health, t.end(slot)
	live := min(decided, t.liveUntil(slot))
	switch {
	case t.channel.Wait > 0 && h.awaited.after(end) >= end+t.channel.Wait && decided >= end+t.channel.Wait:
		return true
	case !h.away[site].touches(end, decided):
		return false
	case h.away[site].touches(end, live):
		return h.voting[site].longest(end, live) < startUp
	}
	return h.observed(site, end) || h.away[site].longest(end, decided) >= thirdSiteWait
}

// byChannel returns a function that gives the part of the account that concerns one channel.
func (s *Source) byChannel() func(channel string) *Source {
	if s == nil {
		return func(string) *Source { return nil }
	}
	losses, clocks := map[string][]Loss{}, map[string][]ClockChange{}
	for _, loss := range s.Losses {
		losses[loss.Channel] = append(losses[loss.Channel], loss)
	}
	shares := map[string][]string{} // by channel
	for name, channels := range s.Shares {
		for _, channel := range channels {
			shares[channel] = append(shares[channel], name)
		}
	}
	for _, change := range s.Clock {
		clocks[change.Channel] = append(clocks[change.Channel], change)
	}
	overflows := map[string][]Overflow{}
	for _, o := range s.Overflows {
		for _, channel := range o.Channels {
			overflows[channel] = append(overflows[channel], o)
		}
	}
	return func(channel string) *Source {
		isOfOthers := func(loss Loss) bool { return loss.Share != "" && !slices.Contains(shares[channel], loss.Share) }
		own := slices.DeleteFunc(slices.Concat(losses[""], losses[channel]), isOfOthers)
		return &Source{Losses: own, Clock: clocks[channel], Overflows: overflows[channel]}
	}
}

// overflowed reports whether a site's encoder dropped datagrams at some time in [from, to).
func (s *Source) overflowed(site int, from, to Time) bool {
	return s != nil && slices.ContainsFunc(s.Overflows, func(o Overflow) bool { return o.Site == site && o.From < to && from < o.To })
}

func (s *Source) losses() []Loss {
	if s == nil {
		return nil
	}
	return s.Losses
}

// wall returns the moment from which the source's clock stayed at or past t.
func (s *Source) wall(t Time) Time {
	if s == nil {
		return t
	}
	until := Time(Endless)
	for _, c := range slices.Backward(s.Clock) {
		if c.Source <= t {
			return min(until, c.Wall+Time(float64(t-c.Source)/(1+c.PPM/1e6)))
		}
		until = c.Wall
	}
	return min(until, t)
}

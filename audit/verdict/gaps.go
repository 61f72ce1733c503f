package verdict

import (
	"fmt"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	// dropMargin covers the rounding of the time that `lockstep drop` prints.
	dropMargin = 2 * time.Millisecond
	// delivery is how long after a slot's end a healthy site may take to have its copy on disk.
	delivery = 1500
	// silence is how long two sites must have missed the third before they may decide a gap without it.
	silence = 1000
	// givenUp is the silence after which, the manual says, they no longer wait for the deadline. It is 10 s, less the
	// time between two heartbeats.
	givenUp = 9000
)

// gaps checks promise 4 and its converse on every slot and part.
func (j *judge) gaps() {
	for k, s := range j.listed {
		if start, _ := j.span(k); start < 0 {
			continue // the faults before the record are not known
		}
		if !s.Gap {
			j.report.Counts["segments and parts listed"]++
			for _, piece := range j.pieces(k) {
				j.media(piece, s.At)
			}
			continue
		}
		j.report.Counts["gaps listed"]++
		var owners []string
		for _, piece := range j.pieces(k) {
			if owners = j.owners(piece, s.At, piece == k); owners == nil {
				break
			}
		}
		j.require(owners == nil || j.guardsBlackout(k), AvoidableGap, k, s.At, func() string { return fmt.Sprint("a gap, though these had every frame and were in reach: ", owners) })
	}
}

// owners are the sites that could have filled a gap that was listed at a moment. If that moment is the gap's own, one that
// was out of reach must have been given until the deadline.
func (j *judge) owners(k key, at record.Millis, timed bool) (owners []string) {
	start, end := j.span(k)
	for site, name := range j.cluster.Sites {
		switch {
		case !j.kept(k, site, at):
		case !j.missed(k, site, silence, at) || j.backlog(k, site):
			owners = append(owners, name)
		case timed:
			j.require(at >= end+3*(end-start)/2 || j.missed(k, site, givenUp, at), EarlyGap, k, at, func() string {
				return fmt.Sprintf("a gap %d ms after its end, while %s, which had every frame, was out of reach", at-end, name)
			})
		}
	}
	return owners
}

func (j *judge) media(k key, at record.Millis) {
	starved := 0
	for site := range j.cluster.Sites {
		if !j.encodes(site) || j.dropped(k, site, -dropMargin, record.Drop) {
			starved++
		}
	}
	if starved == 2 {
		j.report.Counts["segments whose frames reached one site only"]++
	}
	j.require(starved < 3, Invented, k, at, func() string { return "media, though every site missed some of its frames" })
}

// dropped reports whether a drop, made wider by the margin, withheld one of a slot's frames from a site.
func (j *judge) dropped(k key, site int, margin time.Duration, kinds ...string) bool {
	ch := j.cluster.Channels[k.channel]
	near := j.cut(k).Start
	return slices.ContainsFunc(j.drops[ch.Name], func(f record.Fault) bool {
		return f.From.Before(near.Add(time.Minute)) && f.To.After(near.Add(-time.Second)) &&
			(f.Only == "" || f.Only == ch.Tracks[k.track].Kind) &&
			slices.Contains(kinds, f.Kind) && slices.Contains(f.Nodes, j.cluster.Sites[site]) &&
			j.grid(k).HasFrameIn(k.slot, f.From.Add(-margin), f.To.Add(margin))
	})
}

// kept reports whether a site must have had a complete copy until a moment: its store took it, or its encoder ran on and
// could send it again. An encoder gets one segment to rejoin. One that was only starved needs none, and owes a slot if it is back by its end.
func (j *judge) kept(k key, site int, until record.Millis) bool {
	start, end := j.span(k)
	from, to := start-j.segment(k.channel), end+delivery
	if j.cluster.Channels[k.channel].Feed {
		from -= j.segment(k.channel) // it also waits for its store's answer and the feed's next keyframe
	}
	encoders := j.cluster.At(j.cluster.Sites[site], layout.Encoder)
	if !j.encodes(site) || j.cluster.Channels[k.channel].Pushed && !j.pushedTo(site, from, to) {
		return false
	}
	return !j.dropped(k, site, dropMargin, record.Drop, record.FailedDrop) &&
		!touchAny(j.starved, encoders, end, to) &&
		j.linked(j.cluster.At("", layout.Source), encoders, from, to) &&
		(j.linked(encoders, j.stores[k.channel][site], from, to) || j.linked(encoders, encoders, from, until)) &&
		!j.harmed(k.channel, site, from, until)
}

// missed reports whether the other two sites had been unable to reach a site for so long, at some time between a slot's
// end and a moment. They must have been in touch themselves for the last second of it.
func (j *judge) missed(k key, site int, length, until record.Millis) bool {
	_, end := j.span(k)
	s := j.stores[k.channel]
	me, a, b := s[site], s[(site+1)%3], s[(site+2)%3]
	var run record.Millis
	for t := end - length; t < until; t += tick {
		if run += tick; j.linked(me, a, t-tick, t+tick) || j.linked(me, b, t-tick, t+tick) {
			run = 0
		}
		if run >= length && j.linked(a, b, t+tick-silence, t) {
			return true
		}
	}
	return false
}

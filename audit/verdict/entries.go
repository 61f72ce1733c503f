package verdict

import (
	"fmt"

	"lockstep/audit/record"
)

// entries checks that each slot has one entry, that it is cut by promise 1, and that DASH agrees with HLS.
func (j *judge) entries() {
	for _, s := range j.Sightings {
		k := key{s.Channel, s.Track, s.Slot, s.Part}
		if !s.Absent {
			j.require(j.wellCut(k, s.Entry), WrongCut, k, s.At, func() string { return fmt.Sprintf("%+v is not %+v", s.Entry, j.cut(k)) })
		}
		if s.DASH {
			continue
		}
		before, again := j.listed[k]
		j.require(!again, Rewritten, k, s.At, func() string { return fmt.Sprintf("%+v became %+v", before.Entry, s.Entry) })
		if !again {
			j.listed[k] = s
		}
	}
	j.dashEntries()
	j.joinedParts()
}

// joinedParts checks that a segment is a gap just if one of its parts is, and otherwise has their init segment.
func (j *judge) joinedParts() {
	for k, whole := range j.listed {
		if k.part || j.cluster.Channels[k.channel].Parts == 0 {
			continue
		}
		gap, all, sameInit := false, true, true
		for _, piece := range j.pieces(k) {
			part, seen := j.listed[piece]
			gap, all, sameInit = gap || part.Gap, all && seen, sameInit && (!seen || part.Init == whole.Init)
		}
		right := whole.Gap && (gap || !all) || !whole.Gap && !gap && sameInit
		j.require(right, Rewritten, k, whole.At, func() string { return fmt.Sprintf("%+v is not its parts joined", whole.Entry) })
	}
}

// dashEntries holds every entry of every MPD against HLS's. Where HLS had none, they must agree with each other.
func (j *judge) dashEntries() {
	first := map[key]record.Entry{}
	for _, s := range j.Sightings {
		if !s.DASH {
			continue
		}
		k := key{s.Channel, s.Track, s.Slot, s.Part}
		if _, ok := first[k]; !ok {
			first[k] = s.Entry
		}
		gap := first[k].Gap
		if hls, ok := j.listed[k]; ok {
			gap = hls.Gap
			if !gap && !s.Gap && !s.Absent {
				j.require(s.Init == hls.Init, Rewritten, k, s.At, func() string { return fmt.Sprintf("HLS names %s, and an MPD %s", hls.Init, s.Init) })
			}
			j.report.Counts["DASH entries held against HLS"]++
		}
		check := HiddenInDASH
		if gap {
			check = UnmarkedGap
		}
		j.require(!s.Absent && s.Gap == gap, check, k, s.At, func() string { return fmt.Sprintf("gap is %t, but an MPD has %+v", gap, s.Entry) })
	}
	j.require(j.report.Counts["DASH entries held against HLS"] > 0, Unobserved, key{}, j.End, func() string { return "no MPD was compared with HLS" })
}

func (j *judge) wellCut(k key, e record.Entry) bool {
	cut := j.cut(k)
	ticks := cut.Frames * cut.FrameTicks
	if e.DASH {
		return e.Name == cut.Name && e.Length == ticks
	}
	scale := j.cluster.Channels[k.channel].Tracks[k.track].Timescale
	lengthError, dateError := e.Length*scale-ticks*1e6, e.Date-cut.Start.UnixMilli()
	return e.Name == cut.Name && -scale < lengthError && lengthError < scale && (k.part || dateError == 0 || dateError == 1)
}

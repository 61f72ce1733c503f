package verdict

import (
	"fmt"

	"lockstep/audit/record"
)

// entries checks that each slot has one entry, that it is cut by promise 1, and that DASH agrees with HLS.
func (j *judge) entries() {
	inDASH := map[key]record.Sighting{}
	for _, s := range j.Sightings {
		k := key{s.Channel, s.Track, s.Slot}
		seen := j.listed
		if s.DASH {
			seen = inDASH
		}
		before, again := seen[k]
		j.require(!again, Rewritten, k, s.At, func() string { return fmt.Sprintf("%+v became %+v", before.Entry, s.Entry) })
		if !again {
			seen[k] = s
		}
		j.require(j.wellCut(k, s.Entry), WrongCut, k, s.At, func() string { return fmt.Sprintf("%+v is not %+v", s.Entry, j.cut(k)) })
	}
	for k, dash := range inDASH {
		hls, ok := j.listed[k]
		if !ok {
			continue
		}
		check := Rewritten
		if !hls.Gap && j.lostAKind(k) {
			check = HiddenInDASH
		}
		j.require(dash.Gap == hls.Gap, check, k, dash.At, func() string { return fmt.Sprintf("gap is %t in HLS and %t in DASH", hls.Gap, dash.Gap) })
	}
}

func (j *judge) wellCut(k key, e record.Entry) bool {
	cut := j.cut(k)
	ticks := cut.Frames * cut.FrameTicks
	if e.DASH {
		return e.Gap || e.Name == cut.Name && e.Length == ticks
	}
	scale := j.cluster.Channels[k.channel].Tracks[k.track].Timescale
	lengthError, dateError := e.Length*scale-ticks*1e6, e.Date-cut.Start.UnixMilli()
	return e.Name == cut.Name && -scale < lengthError && lengthError < scale && (dateError == 0 || dateError == 1)
}

// lostAKind reports whether a slot has no video, or no audio, that is known to be whole.
func (j *judge) lostAKind(k key) bool {
	whole := map[string]bool{}
	tracks := j.cluster.Channels[k.channel].Tracks
	for i, track := range tracks {
		s, ok := j.listed[key{k.channel, int32(i), k.slot}]
		whole[track.Kind] = whole[track.Kind] || ok && !s.Gap
	}
	for _, found := range whole {
		if !found {
			return true
		}
	}
	return false
}

package verdict

import (
	"fmt"

	"lockstep/audit/record"
)

const (
	// firstReturn is how long a primary must have worked before it is put back on air. It doubles with each failure.
	firstReturn = 15_000
	// switching covers a head end's start, the stores' decision and the two segments that a change takes.
	switching = 10_000
)

// pictures checks what a feed's segments show: pictures of one head end in order, alike in every track, going on from
// those of the slot before whichever site made either, and from the primary unless that has failed.
func (j *judge) pictures() {
	shown := map[key][]int32{}
	for _, p := range j.Pictures {
		shown[slotKey(p.Channel, p.Track, p.Slot)] = p.Numbers
	}
	for _, p := range j.Pictures {
		k := slotKey(p.Channel, p.Track, p.Slot)
		start, end := j.span(k)
		right := p.Problem == "" && int64(len(p.Numbers)) == j.cut(k).Frames
		pushed := j.cluster.Channels[p.Channel].Pushed
		for i, number := range p.Numbers {
			_, ofCamera := record.TakenAt(number, j.Start)
			right = right && (pushed && ofCamera || !pushed && headEnd(number) != 0 && number == p.Numbers[0]+int32(i))
		}
		j.require(right, WrongPicture, k, end, func() string { return fmt.Sprintf("%x %s", p.Numbers, p.Problem) })
		if !right {
			continue
		}
		first := p.Numbers[0]
		if other := shown[slotKey(p.Channel, p.Track-1, p.Slot)]; len(other) > 0 {
			j.require(other[0] == first, Seam, k, end, func() string { return fmt.Sprintf("it starts with %x, and another track with %x", first, other[0]) })
		}
		before := shown[slotKey(p.Channel, p.Track, p.Slot-1)]
		if pushed {
			j.pushedPictures(k, p.Numbers, before)
			continue
		}
		if len(before) > 0 && headEnd(before[0]) == headEnd(first) {
			last := before[len(before)-1]
			j.require(first == last+1, Seam, k, end, func() string { return fmt.Sprintf("%x follows %x", first, last) })
		}
		if headEnd(first) == record.Backup {
			j.report.Counts["segments from the backup input"]++
			j.require(j.mayUseBackup(k, start, end), NeedlessBackup, k, end, func() string { return "the primary was working" })
		}
	}
}

func headEnd(number int32) int32 { return number >> record.FrameBits }

// mayUseBackup reports whether the primary had failed lately, or may have seemed to since no two sites were working.
func (j *judge) mayUseBackup(k key, start, end record.Millis) bool {
	_, failures := j.hindered(k.channel, end)
	for _, f := range j.Faults {
		if f.Kind == record.NoPrimary && j.At(f.From) <= end+delivery {
			failures = append(failures, span{j.At(f.From), j.At(f.To)})
		}
	}
	return len(failures) > 0 && failures.touch(start-firstReturn<<min(len(failures)-1, 5)-switching, end+delivery)
}

package ingest

import (
	"fmt"

	"lockstep/internal/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// Verdict is what a well-formed copy turned out to be.
type Verdict uint8

// A Short or Filler copy closes its slot short at this site.
const (
	Complete Verdict = iota // every frame of the slot, from a keyframe
	Short                   // frames are missing
	Filler                  // the encoder marked it with the brand slat
)

func (v Verdict) String() string { return [...]string{"complete", "short", "filler"}[v] }

// Copy is a judged copy of one slot.
type Copy struct {
	Slot           timeline.Slot
	Verdict        Verdict
	Value          outcome.Value // set if it is Complete
	Frames, Wanted int64
}

func (c Copy) String() string {
	return fmt.Sprintf("slot %d: %s, %d of %d frames", c.Slot, c.Verdict, c.Frames, c.Wanted)
}

// judge follows the frames of one copy.
type judge struct {
	grid            *timeline.Grid
	slot            timeline.Slot
	first, end      int64 // the slot's frames are [first, end)
	next            int64 // the frame after the last one seen
	frames          int64
	missing, filler bool
}

// slotOf returns the slot that a fragment starts in.
func slotOf(grid *timeline.Grid, f cmaf.Fragment) (timeline.Slot, error) {
	k, exact := grid.FrameAt(f.DecodeTime)
	switch {
	case k < 0:
		return 0, refuse(ErrMisaligned, "tfdt %d is before the first frame; expected ticks since the channel's epoch", f.DecodeTime)
	case !exact:
		return 0, refuse(ErrMisaligned, "tfdt %d lies between two frames; expected %d or %d at rate %s and timescale %d",
			f.DecodeTime, grid.DecodeTime(k), grid.DecodeTime(k+1), grid.Rate, grid.Timescale)
	}
	return grid.SlotOf(k), nil
}

func newJudge(grid *timeline.Grid, slot timeline.Slot) judge {
	first := grid.FirstFrame(slot)
	return judge{grid: grid, slot: slot, first: first, end: grid.FirstFrame(slot + 1), next: first}
}

// add takes the next fragment, which slotOf has accepted.
func (j *judge) add(f cmaf.Fragment) error {
	k, _ := j.grid.FrameAt(f.DecodeTime)
	ticks := j.grid.FrameTicks
	// An encoder that loses frames may stretch the frame before them. One that stretches them all
	// has another rate.
	otherRate := f.SampleDuration != 0 && f.SampleDuration != ticks &&
		(f.SampleDuration%ticks != 0 || f.Samples > 1 && k == j.first && f.Duration >= (j.end-j.first-1)*ticks)
	switch {
	case otherRate:
		return refuse(ErrMisaligned, "frames last %d ticks; expected %d, for rate %s at timescale %d",
			f.SampleDuration, ticks, j.grid.Rate, j.grid.Timescale)
	case k < j.next:
		return refuse(ErrMisaligned, "a fragment goes back to tfdt %d; expected %d or later", f.DecodeTime, j.grid.DecodeTime(j.next))
	case k+f.Samples > j.end:
		return refuse(ErrMisaligned, "%d frames from tfdt %d pass the end of slot %d; expected %d frames from tfdt %d, and a new segment at tfdt %d",
			f.Samples, f.DecodeTime, j.slot, j.end-j.first, j.grid.DecodeTime(j.first), j.grid.DecodeTime(j.end))
	case k == j.first && !f.FirstIsSync && !j.filler:
		return refuse(ErrMisaligned, "slot %d does not start with a keyframe; expected one at tfdt %d", j.slot, f.DecodeTime)
	}
	j.missing = j.missing || k != j.next || f.SampleDuration != ticks
	j.next = k + f.Samples
	j.frames += f.Samples
	return nil
}

// promising reports whether the copy can still become complete.
func (j *judge) promising() bool { return !j.missing && !j.filler }

func (j *judge) copy() Copy {
	c := Copy{Slot: j.slot, Frames: j.frames, Wanted: j.end - j.first}
	switch {
	case j.filler:
		c.Verdict = Filler
	case j.missing || j.next < j.end:
		c.Verdict = Short
	}
	return c
}

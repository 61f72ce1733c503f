package anchor

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Status is how a channel's feeds stand at one voter. It is for operators.
type Status struct {
	Decided
	Local
}

// Decided is the part of a Status that all voters come to share.
type Decided struct {
	Decisions uint64         `json:"decisions"` // how many there have been
	Active    string         `json:"active"`    // the input that is on air
	Since     timeline.Slot  `json:"active_since,omitempty"`
	Pinned    string         `json:"pinned,omitempty"` // the input that the plan names
	Inputs    []DecidedInput `json:"inputs,omitempty"` // those that have anchors
}

// DecidedInput is what the voters have recorded of one input.
type DecidedInput struct {
	Input   string   `json:"input"`
	Program uint16   `json:"program,omitempty"`
	Anchors []Anchor `json:"anchors"`
}

// HasFailedOver reports whether the backup is on air with no operator's say.
func (d *Decided) HasFailedOver() bool { return d.Active == Backup.String() && d.Pinned == "" }

// Local is the part of a Status that is about the voter's own site.
type Local struct {
	Standings []LocalInput `json:"standings"`
	// ClockOff is how far this host's clock is ahead of two others, if it differs from both and they agree.
	ClockOff time.Duration `json:"clock_off_ns,omitempty"`
}

// LocalInput is how one input stands there.
type LocalInput struct {
	Input    string        `json:"input"`
	Standing string        `json:"standing"`           // see Standing
	Differs  bool          `json:"differs,omitempty"`  // its timestamps are not those that another site gets
	Delay    time.Duration `json:"delay_ns,omitempty"` // behind the channel's time
	// Declare is the delay that the plan must give the site, if its input differs only by being another encoding that comes later or sooner.
	Declare *time.Duration `json:"declare_delay_ns,omitempty"`
	Behind  time.Duration  `json:"behind_ns,omitempty"` // see Observation.Behind
}

// Status returns how things stood at the last Step.
func (v *Voter) Status(s *Scene) *Status {
	d, n := &v.decision, s.slotAt(v.channelTime(s))
	status := &Status{Decided{Decisions: d.Number, Active: d.Switches.At(n).String(), Pinned: string(s.Channel.Feed.Use)}, Local{ClockOff: v.clockOff(s)}}
	for _, past := range d.Switches {
		if past.From <= n {
			status.Since = past.From
		}
	}
	for i := range Inputs {
		if len(d.Anchors[i]) > 0 {
			status.Inputs = append(status.Inputs, DecidedInput{i.String(), d.Selections[i].Program, d.Anchors[i]})
		}
		if i == Primary || s.Channel.Feed.HasBackup() {
			status.Standings = append(status.Standings, v.localInput(i))
		}
	}
	return status
}

func (v *Voter) localInput(i Input) LocalInput {
	in := &v.inputs[i]
	local := LocalInput{Input: i.String(), Standing: in.standing.String(), Delay: v.delays[i]}
	switch in.standing {
	case Stray:
		local.Differs, local.Declare = true, in.declare
	case Placed:
		local.Behind = in.Behind
	default:
	}
	return local
}

// clockOff compares the host's clock with two others. With a site out of touch, the channel's time stands in for its clock.
func (v *Voter) clockOff(s *Scene) time.Duration {
	leads := v.leads(s)
	if v.clock.remembered {
		leads = append(leads, v.decision.Lead)
	}
	if len(leads) < 3 || (leads[1]-leads[2]).Abs() > clockDiffers {
		return 0
	}
	off := borneOut([]time.Duration{leads[1], leads[2]}, leads[0])
	if off.Abs() <= clockDiffers {
		return 0
	}
	return off
}

// changesSince words what a decision changes, for the log.
func (d *Decision) changesSince(before *Decision) (changes []string) {
	for i := range Inputs {
		if a := d.lastAnchor(i); a != before.lastAnchor(i) {
			changes = append(changes, fmt.Sprintf("the %s has the offset %d from slot %d", i, a.Offset, a.From))
		}
	}
	if (d.Room - before.Room).Abs() > leastJump {
		changes = append(changes, fmt.Sprintf("the channel may be %v ahead of the clocks, so that no picture is skipped", d.Room.Round(leastJump/10)))
	}
	if !slices.Equal(d.Switches, before.Switches) && len(d.Switches) > 0 {
		changes = append(changes, fmt.Sprintf("the %s is active from slot %d", d.Switches.At(config.Forever), d.Switches[len(d.Switches)-1].From))
	}
	return changes
}

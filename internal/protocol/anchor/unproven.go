package anchor

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/plan/config"
)

// A site that gets its own encoding shares no marks with the others, so nothing shows whether a difference in timing is a delay
// or other timestamps. The first timing that it has from an address is taken on trust. A later change is not.
// It is then on trial, as trial.go says. The trust is withdrawn if the slots that it then makes, once decoded, are unlike the others'.

// passesForDelay reports whether an anchor may place a time base on no word but its timing. First the sites must have had the same pictures
// for long enough to show that the marks will never tell. A feed that has jumped ahead of the others never passes,
// since its copies would be decided before theirs could outvote them.
func (v *Voter) passesForDelay(i Input, by Anchor, s *Scene) bool {
	in, now := &v.inputs[i], v.channelTime(s)
	if v.placedFrom[i] == s.source(i) && !in.runsOn || in.disproved == in.TimeBase {
		return false
	}
	lead := by.Place(in.reading.by(s.Now), now) - now
	return s.Now-in.beganAt >= max(lead, 0)+comparedWithin && (lead <= leastJump/2 || !in.Jumped || in.runsOn)
}

// disprove reports whether the active input's timing has just turned out not to be a delay. Its next time base is trusted again, since that may be the repair.
func (v *Voter) disprove(i Input, stamps stamping, s *Scene) bool {
	in := &v.inputs[i]
	if !s.Unlike || i != v.active(s) || in.standing != Placed || stamps == stampedAlike || v.delays[i].Abs() <= leastJump {
		return false
	}
	in.disproved, v.placedFrom[i], v.dirty = in.TimeBase, 0, true
	return true
}

// IsPlaced reports whether the site has an anchor for the active input.
func (v *Voter) IsPlaced(s *Scene) bool { return v.isPlaced(v.active(s), s) }

// runsOnInto reports whether a new time base carries on the timestamps that were last placed, so that only their delay has changed.
func (in *ownInput) runsOnInto(next Observation) bool {
	return next.Jumped && (in.series != 0 || in.runsOn) && between(in.lastPicture(), next.First).Abs() <= leastJump/2
}

// source is a digest of where the site gets an input, in this booking of the channel.
func (s *Scene) source(i Input) uint64 {
	address := [Inputs]string{s.Channel.Feed.Inputs[s.Me], s.Channel.Feed.Backups[s.Me]}[i]
	return xxh3.HashString(fmt.Sprint(config.WithoutSecrets(address), " ", s.Channel.First))
}

// rememberSource is called while the input is placed. Before the channel's start, the feed may still be being set up.
func (v *Voter) rememberSource(i Input, s *Scene) {
	if in := &v.inputs[i]; in.remembered != in.TimeBase && !in.trial.open && s.slotAt(in.reached) >= s.Channel.First {
		in.remembered, v.placedFrom[i], v.dirty = in.TimeBase, s.source(i), true
	}
}

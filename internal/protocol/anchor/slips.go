package anchor

import (
	"slices"
	"time"
)

// Slips has an entry for each input. That is 0, or how far in the channel's time the input had come when it settled at a longer
// delay at every site. Its later pictures are still to air, by an anchor that the encoders have yet to get.
type Slips [Inputs]time.Duration

// Slips returns those of the last Step.
func (v *Voter) Slips() Slips { return v.slips }

func (v *Voter) noteSlips(s *Scene) {
	for i := range Inputs {
		words := v.sightings(i, s)
		hasSlipped := func(word Sighting) bool { return word.Lags && word.Standing != Placed }
		switch {
		case slices.ContainsFunc(words, Sighting.isOnTime), !slices.ContainsFunc(words, func(word Sighting) bool { return word.Lags }):
			v.slips[i] = 0
		case v.slips[i] == 0 && slices.ContainsFunc(words, hasSlipped):
			v.slips[i] = words.reached()
		}
	}
}

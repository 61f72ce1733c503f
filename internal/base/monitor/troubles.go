package monitor

import "slices"

// NamedChannels is the most channels that a node names for one trouble, which bounds its series.
const NamedChannels = 10

// Troubles has, for each trouble, the channels that have it.
type Troubles map[string][]string

// Note adds a channel to those with a trouble, if it has it.
func (t Troubles) Note(trouble, channel string, has bool) {
	if has {
		t[trouble] = append(t[trouble], channel)
	}
}

// Count returns how many channels have a trouble.
func (t Troubles) Count(trouble string) float64 { return float64(len(t[trouble])) }

// Troubles names some channels of each trouble, for alerts to quote. They are the first by name, so that
// the series stay the same while the trouble does.
func (s Samples) Troubles(troubles Troubles) {
	s.prefix = "lockstep_"
	for trouble, channels := range troubles {
		for _, channel := range slices.Sorted(slices.Values(channels))[:min(len(channels), NamedChannels)] {
			s.Gauge("troubled_channel", "1 for each of the first ten channels with a trouble.", 1, "trouble", trouble, "channel", channel)
		}
	}
}

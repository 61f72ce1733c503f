package judge

import (
	"maps"
	"slices"
)

// Duties has, for each store and encoder, when an observer first saw the plan give it each channel.
type Duties map[string]map[string]Time

// Note keeps the earliest time.
func (d Duties) Note(node, channel string, at Time) {
	if d[node] == nil {
		d[node] = map[string]Time{}
	}
	if known, ok := d[node][channel]; !ok || at < known {
		d[node][channel] = at
	}
}

// narrow gives each outage of a named node the channels that it had been given by the outage's end.
func (d Duties) narrow(outages []Outage) {
	for i := range outages {
		o := &outages[i]
		if o.Node == "" {
			continue
		}
		o.Channels = []string{""} // no channel's name, since an empty list means all
		for _, channel := range slices.Sorted(maps.Keys(d[o.Node])) {
			if d[o.Node][channel] < o.To.UnixNano() {
				o.Channels = append(o.Channels, channel)
			}
		}
	}
}

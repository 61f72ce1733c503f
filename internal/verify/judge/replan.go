package judge

import "slices"

// Replanned returns the cluster with the starts and ends of its channels as they are in a later plan.
func (c Cluster) Replanned(later *Cluster) Cluster {
	channels := map[string]*Channel{}
	for i := range later.Channels {
		channels[later.Channels[i].Name] = &later.Channels[i]
	}
	c.Channels = slices.Clone(c.Channels)
	for i := range c.Channels {
		ch := &c.Channels[i]
		if now := channels[ch.Name]; now != nil {
			ch.replan(now)
		} else if ch.End == Endless {
			ch.End = ch.First // only one that has not started can go without an end
		}
	}
	return c
}

func (ch *Channel) replan(now *Channel) {
	ch.First, ch.End, ch.Tracks = now.First, now.End, slices.Clone(ch.Tracks)
	ch.Blackouts = now.Blackouts
	for i := range ch.Tracks {
		t := &ch.Tracks[i]
		if k := slices.IndexFunc(now.Tracks, func(other Track) bool { return other.Name == t.Name }); k >= 0 {
			// Nobody has followed a track past the end that it had at first.
			t.First, t.End = now.Tracks[k].First, min(t.End, now.Tracks[k].End)
		}
	}
}

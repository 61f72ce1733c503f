package draft

import (
	"cmp"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// fillIn gives a new channel a `start` and a `group`, where its keys have none.
func (d *Draft) fillIn(nodes *config.Topology, keys document.Keys) {
	soon, unplaced := keys["start"] == nil, keys["group"] == nil
	var groups []string
	if soon {
		keys["start"] = timeText(d.now.Add(StartNotice))
	}
	if unplaced {
		groups = d.groupsByLoad(nodes)
		keys["group"] = config.GroupLabel(groups[0])
	}
	ch, err := document.ReadChannel(nodes, keys, d.laddersOf(keys, nil))
	if err != nil {
		return // Finish reports it
	}
	if soon {
		keys["start"] = timeText(ch.Start(ch.First))
	}
	for _, ch.Group = range groups {
		if receivesItsFeed(nodes.Nodes(), ch) {
			keys["group"] = config.GroupLabel(ch.Group)
			return
		}
	}
}

// groupsByLoad returns the groups that can carry channels, with the least bitrate for each store first. The change does not depend
// on the loads, or every creation would conflict with every other.
func (d *Draft) groupsByLoad(nodes *config.Topology) (names []string) {
	loads := map[string]float64{}
	for _, g := range nodes.Nodes().Groups() {
		var staying [outcome.Sites]int
		for _, s := range g.AllStores() {
			if s.Until.IsZero() {
				staying[s.Site]++
			}
		}
		if !g.OnlyForControl() {
			names = append(names, g.Name)
			loads[g.Name] = float64(d.state.Load(config.GroupLabel(g.Name))) / float64(max(1, slices.Min(staying[:])))
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(loads[a], loads[b]) })
	return names
}

// receivesItsFeed is false if a channel's feed is sent to the host of one encoder, and another would cut it.
func receivesItsFeed(c *config.Cluster, ch *config.Channel) bool {
	for _, port := range c.FeedPorts(ch) {
		for _, source := range ch.Feed.On(port) {
			sentTo := source.Address.Host
			isThere := func(e config.Encoder) bool { return config.Node{Address: e.Address}.Host() == sentTo }
			if sentTo != "" && sentTo != port.Host && slices.ContainsFunc(c.Sites[port.Site].Encoders, isThere) {
				return false
			}
		}
	}
	return true
}

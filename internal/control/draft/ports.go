package draft

import (
	"fmt"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

func portTag(p config.FeedPort) string { return fmt.Sprintf("port:%d/%s/%d", p.Site, p.Host, p.Port) }

// checkPorts holds each channel that is edited against the others that take one of its ports. It spares a pair that clashed
// already, as an imported one may, so that one of the two can be ended.
func (d *Draft) checkPorts(edits []*edit, old, next *config.Topology) error {
	type user struct{ was, is *config.Channel }
	users, read := map[config.FeedPort][]user{}, map[*state.Channel]*config.Channel{}
	for _, e := range edits {
		if e.next.Stage != state.Active {
			continue
		}
		for _, port := range next.Nodes().FeedPorts(e.is) {
			if users[port] == nil {
				for _, record := range d.tagged(portTag(port)) {
					if d.edits[state.ChannelKey(record.Name)] != nil {
						continue
					}
					if read[record] == nil {
						ch, err := record.Read(next)
						if err != nil {
							return fmt.Errorf("this member cannot read channel %s: %w", record.Name, err)
						}
						read[record] = ch
					}
					users[port] = append(users[port], user{read[record], read[record]})
				}
			}
			for _, other := range users[port] {
				err := next.Nodes().CheckSharedPort(port, e.is, other.is)
				if err != nil && !clash(old, e.was, other.was) {
					return refuse(Conflict, "channel %s: feed: %v", e.is.Name, err)
				}
			}
			users[port] = append(users[port], user{e.was, e.is})
		}
	}
	return nil
}

func clash(nodes *config.Topology, a, b *config.Channel) bool {
	if a == nil || b == nil {
		return false
	}
	c := nodes.Nodes()
	for _, port := range c.FeedPorts(a) {
		for _, theirs := range c.FeedPorts(b) {
			if port == theirs && c.CheckSharedPort(port, a, b) != nil {
				return true
			}
		}
	}
	return false
}

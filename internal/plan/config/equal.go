package config

import "reflect"

// Most changes of the plan concern one channel. These comparisons let a node leave the others alone.

// EqualButForChannels reports whether two plans have the same nodes and settings.
func (c *Cluster) EqualButForChannels(other *Cluster) bool {
	bare := func(c Cluster) Cluster {
		c.Channels, c.Edition, c.index, c.others, c.Cancelled = nil, 0, nil, nil, nil
		return c
	}
	return other != nil && reflect.DeepEqual(bare(*c), bare(*other))
}

// Equal reports whether two channels are alike in every field.
func (ch *Channel) Equal(other *Channel) bool { return ch == other || reflect.DeepEqual(ch, other) }

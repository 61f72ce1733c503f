package apply

import (
	"reflect"
	"slices"

	"lockstep/internal/cluster/config"
)

// Undoes names something that has changed since the copy from which the new file was made, and that the new
// file would put back as it is there. It returns "" if there is nothing.
func (c *Change) Undoes(copied *config.Cluster) string {
	running, next := c.Running.Cluster(), c.Next.Cluster()
	undone := func(part func(*config.Cluster) any) bool {
		return !reflect.DeepEqual(part(copied), part(running)) && reflect.DeepEqual(part(copied), part(next))
	}
	copied.Place()
	for _, ch := range slices.Concat(running.Channels, copied.Channels) {
		if undone(func(c *config.Cluster) any { return c.Channel(ch.Name) }) {
			return "channel " + ch.Name
		}
	}
	if undone(planBesidesChannels) {
		return "the stores, regions or retention"
	}
	return ""
}

func planBesidesChannels(c *config.Cluster) any {
	rest := *c
	rest.Channels = nil
	return rest.Plan()
}

package sourcenode

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/outcome"
)

// inject starts a fault. Of a relayed feed, which it must name, it can only withhold everything for a while.
func (n *node) inject(f source.Fault, now time.Time) (applied source.Applied, err error) {
	named := f.Channels
	if f.Channels = slices.DeleteFunc(slices.Clone(named), n.relays.Has); len(f.Channels) == len(named) {
		return n.core.Inject(f, now)
	}
	if f.Action != source.Drop || f.Kind != "" || f.For <= 0 {
		return applied, errors.New("a real feed can only be dropped, with no kind and for more than 0s")
	}
	cluster := n.live.Current()
	for _, name := range f.Sites {
		if _, ok := cluster.SiteNamed(name); !ok {
			return applied, fmt.Errorf("there is no site %q", name)
		}
	}
	if len(f.Channels) > 0 {
		if _, err := n.core.Inject(f, now); err != nil {
			return applied, err
		}
	}
	for i, site := range cluster.Sites {
		for _, channel := range named {
			if len(f.Sites) == 0 || slices.Contains(f.Sites, site.Name) {
				n.relays.Drop(channel, outcome.Site(i), now.Add(f.For))
			}
		}
	}
	return source.Applied{From: now, To: now.Add(f.For)}, nil
}

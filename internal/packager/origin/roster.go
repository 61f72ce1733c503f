package origin

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
)

// roster has the channels that the packager follows or has been asked for, so that the rest of a large
// cluster costs it nothing. Requests read it with no lock. It is split, since a map is copied to add to it.
type roster struct {
	cluster atomic.Pointer[config.Cluster]
	mu      sync.Mutex // held to change anything
	parts   [rosterParts]atomic.Pointer[map[string]*channel]
}

const rosterParts = 64

func contents(part *atomic.Pointer[map[string]*channel]) map[string]*channel {
	if m := part.Load(); m != nil {
		return *m
	}
	return nil
}

// channel returns the channel with that name, or nil if the cluster file has none.
func (o *Origin) channel(name []byte) *channel {
	r := &o.roster
	part := &r.parts[xxh3.Hash(name)%rosterParts]
	if c := contents(part)[string(name)]; c != nil || r.cluster.Load().Channel(string(name)) == nil {
		return c
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c, ch := contents(part)[string(name)], r.cluster.Load().Channel(string(name))
	if c == nil && ch != nil {
		c = o.newChannel(ch)
		after := map[string]*channel{ch.Name: c}
		maps.Copy(after, contents(part))
		part.Store(&after)
	}
	return c
}

func (o *Origin) newChannel(ch *config.Channel) *channel {
	c := &channel{origin: o, name: ch.Name, segment: ch.SegmentDuration(), thumbnails: o.past.thumbnailJobs()}
	c.patience = patienceTargets * time.Duration(ch.TargetDuration()) * time.Second
	c.publish(packager.NoView(ch))
	return c
}

// carryOver gives the roster's channels their place in a new cluster file.
func (o *Origin) carryOver(cluster *config.Cluster) {
	r := &o.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	sameNodes := cluster.EqualButForChannels(r.cluster.Swap(cluster))
	for i := range r.parts {
		before, after := contents(&r.parts[i]), map[string]*channel{}
		for name, c := range before {
			ch := cluster.Channel(name)
			switch {
			case ch == nil:
			case sameNodes && (ch == c.planned || c.isShownAs(ch)):
				after[name], c.planned = c, ch
			case c.continuesAs(ch):
				view := packager.NoView(ch)
				if last := c.state.Load().given(); last.Role != packager.Unfollowed {
					view = last.Under(ch.EndingAt(last.Channel.End))
				}
				c.publish(view)
				after[name], c.planned = c, ch
			}
		}
		r.parts[i].Store(&after)
		for name, c := range before {
			if after[name] != c {
				o.followed.Delete(c)
				c.remove()
			}
		}
	}
}

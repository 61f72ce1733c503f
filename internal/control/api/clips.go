package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"lockstep/internal/base/hedge"
	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// packagerSilentAfter is how long a packager has to say that it is well before the next is asked too.
const packagerSilentAfter = 250 * time.Millisecond

// AskHealth returns why a node is not well, or nil.
type AskHealth func(ctx context.Context, node string) error

// redirectClip sends the caller to a packager, which serves the same call (archive/clipapi), so that no media passes through a
// store. It needs no quorum: the plan here only helps to pick an owner, and the packager says whether the channel exists.
func (c *call) redirectClip() (reply, error) {
	if c.state.Topology() == nil {
		return reply{}, draft.ErrNotSeeded
	}
	topology, err := c.state.Topology().Parsed()
	if err != nil {
		return reply{}, err
	}
	var ch *config.Channel
	record := c.state.Channel(c.name())
	if record.Exists() {
		ch, _ = record.Read(topology) // without it any packager will do
	}
	packager, err := c.firstWell(topology.Nodes().PackagersFor(ch))
	if err != nil {
		return reply{}, err
	}
	location := "https://" + packager.Address + c.request.URL.RequestURI()
	return reply{status: http.StatusTemporaryRedirect, location: location, body: document.Keys{"location": location}}, nil
}

func (c *call) firstWell(packagers []config.Packager) (config.Packager, error) {
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	well, err := hedge.FirstWell(ctx, packagers, packagerSilentAfter, func(ctx context.Context, p config.Packager) error {
		if c.AskHealth == nil {
			return nil
		}
		return c.AskHealth(ctx, p.Name)
	})
	if err != nil {
		return well, failure{http.StatusServiceUnavailable, fmt.Sprintf("no packager can make the clip: %v", err)}
	}
	return well, nil
}

package api

import (
	"context"
	"errors"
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
	var causes []error
	well, found := hedge.Race[config.Packager, config.Packager]{
		Silent: packagerSilentAfter, Slow: packagerSilentAfter,
		Next: func() (next config.Packager, more bool) {
			if len(packagers) == 0 {
				return next, false
			}
			next, packagers = packagers[0], packagers[1:]
			return next, true
		},
		Try: func(ctx context.Context, p config.Packager) (config.Packager, error) {
			if c.AskHealth == nil {
				return p, nil
			}
			return p, c.AskHealth(ctx, p.Name)
		},
		Failed:    func(_ config.Packager, err error) { causes = append(causes, err) },
		Overtaken: func(config.Packager) {},
	}.Run(ctx)
	if !found {
		return well, failure{http.StatusServiceUnavailable, fmt.Sprintf("no packager can make the clip: %v", errors.Join(append(causes, ctx.Err())...))}
	}
	return well, nil
}

package packagernode

import (
	"context"
	"net/url"

	"lockstep/internal/archive/clipapi"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

func (n *node) newClipServer() *clipapi.Server {
	recordings := n.origin.Recordings()
	return clipapi.NewServer(clipapi.Options{
		Recordings: func(_ context.Context, from *url.URL) (int, []byte, error) {
			response := recordings.Get(from)
			return response.Status, response.Body, nil
		},
		Cluster: n.config.Current,
		Channel: func(name string) *config.Channel {
			ch := n.config.Current().Channel(name)
			if ch == nil && n.lookups != nil {
				return n.lookups.Channel(name)
			}
			return ch
		},
		Archives:   func() reader.Set { return reader.Others(n.config.Current(), "", n.self.Name, n.creds) },
		Takedowns:  n.config.Takedowns,
		Overloaded: n.follower.overloaded,
		Log:        n.log,
	})
}

package status

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	"github.com/dustin/go-humanize"

	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/trunk"
)

// narrowLink has the stores of the other two sites try their links with all the media that would cross them. It says why that
// shows a site to be needed, or "" if it does not. Two stores may hear each other well over a link that carries a tenth of it.
func (c Client) narrowLink(ctx context.Context, without outcome.Site, report Report) string {
	ctx, cancel := context.WithTimeout(ctx, 2*trunk.RehearsalLimit+patience) // it may wait for another operator's
	defer cancel()
	var all sync.WaitGroup
	stores := c.Cluster.Stores()
	found := make([]answer[[]storenode.Rehearsed], len(stores))
	for i, s := range stores {
		if s.Site != without && report.stores[s.Name].err == nil {
			address := "https://" + s.Address + storenode.RehearsalPath + "?without=" + url.QueryEscape(c.Cluster.Sites[without].Name)
			all.Go(func() { found[i].err = mtls.Call(ctx, c.HTTP(s.Name), http.MethodPost, address, nil, &found[i].said) })
		}
	}
	all.Wait()
	for i, a := range found {
		isOldRelease := mtls.StatusOf(a.err) == http.StatusNotFound
		if a.err != nil && !isOldRelease {
			return fmt.Sprintf("channels could stall: %s has not tried its links: %v", stores[i].Name, a.err)
		}
		for _, link := range a.said {
			if link.Carried < link.Needed {
				return fmt.Sprintf("channels would stall: the link from %s to %s carries %s, and would need %s", link.From, stores[i].Name, bitrate(link.Carried), bitrate(link.Needed))
			}
		}
	}
	return ""
}

// checkLinks notes a store's lossy links. They degrade it only if more connections do not make up for the loss.
func (n *Node) checkLinks(lossy []storenode.LossyLink) {
	var to []string
	for _, l := range lossy {
		if to = append(to, l.To); l.IsNarrow() {
			n.worsen(Degraded, "its link to %s loses too many packets to carry the media: one connection carries %s", l.To, bitrate(l.PerConnection))
		}
	}
	if n.Health == (Health{State: OK}) && to != nil {
		n.Reason = "loses packets to " + list(to) + ", and makes up for that with more connections"
	}
}

// neededAsDetour names a link between the other two sites that is too lossy to do without a site.
func neededAsDetour(c *config.Cluster, site outcome.Site, got answers) string {
	for _, from := range c.Stores() {
		for _, l := range got.stores[from.Name].said.LossyLinks {
			if to := c.Store(l.To); l.IsNarrow() && to != nil && from.Site != site && to.Site != site {
				return fmt.Sprintf("channels could stall: the link from %s to %s loses too many packets", from.Name, l.To)
			}
		}
	}
	return ""
}

func bitrate(bytesPerSecond int64) string {
	return humanize.SIWithDigits(float64(8*bytesPerSecond), 1, "bit/s")
}

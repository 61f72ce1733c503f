package console

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/operator/status"
)

const maxDrop = time.Minute

// SiteControl ends and starts the processes of a cluster that this program runs.
type SiteControl interface {
	// Stopped names a site's nodes that this program is not running. Something else may be.
	Stopped(site string) []string
	Kill(site string)
	Start(nodes []string) error
}

// offerFor returns what can be done to a site: "kill", "start", or "none" if it has been restarted from outside.
func (c *Console) offerFor(site status.Place) string {
	switch {
	case len(c.Sites.Stopped(site.Name)) == 0:
		return "kill"
	case len(c.missing(site)) > 0:
		return "start"
	}
	return "none"
}

// missing names a site's nodes that nobody is running.
func (c *Console) missing(site status.Place) []string {
	return slices.DeleteFunc(c.Sites.Stopped(site.Name), func(name string) bool {
		return slices.ContainsFunc(slices.Concat(site.Nodes, site.Encoders), func(n status.Node) bool {
			return n.Name == name && n.State != status.Down && n.State != status.Unheard
		})
	})
}

// isSite reports whether the path names one, and otherwise answers 404.
func (c *Console) isSite(w http.ResponseWriter, r *http.Request) bool {
	_, exists := c.Config.Current().SiteNamed(r.PathValue("site"))
	if !exists {
		http.Error(w, fmt.Sprintf("there is no site %q", r.PathValue("site")), http.StatusNotFound)
	}
	return exists
}

func (c *Console) killSite(w http.ResponseWriter, r *http.Request, _ *user) {
	if c.isSite(w, r) {
		c.Sites.Kill(r.PathValue("site"))
	}
}

func (c *Console) startSite(w http.ResponseWriter, r *http.Request, _ *user) {
	if !c.isSite(w, r) {
		return
	}
	client := c.client()
	site, _ := client.Cluster.SiteNamed(r.PathValue("site"))
	missing := c.missing(client.Report(r.Context()).Sites[site])
	if len(missing) == 0 {
		http.Error(w, "it is running already", http.StatusConflict)
		return
	}
	err := c.Sites.Start(missing)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (c *Console) dropInput(w http.ResponseWriter, r *http.Request, _ *user) {
	ch, cluster := c.channel(w, r), c.Config.Current()
	if ch == nil {
		return
	}
	length, err := time.ParseDuration(r.PostFormValue("length"))
	sites := r.PostForm["site"]
	unknown := func(site string) bool { _, ok := cluster.SiteNamed(site); return !ok }
	switch {
	case err != nil || length <= 0 || length > maxDrop:
		http.Error(w, fmt.Sprintf("length must be a time such as 300ms, up to %v", maxDrop), http.StatusBadRequest)
	case len(sites) == 0 || slices.ContainsFunc(sites, unknown):
		http.Error(w, "choose one or more of the cluster's sites", http.StatusBadRequest)
	case cluster.Source == nil || !ch.FromSource():
		http.Error(w, "other encoders feed this channel, so its input cannot be dropped here", http.StatusConflict)
	default:
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout/2)
		defer cancel()
		client := source.Client{HTTP: c.Credentials.Client(cluster.Source.Name), Address: cluster.Source.Address}
		if _, err := client.Inject(ctx, source.Fault{Action: source.Drop, Sites: sites, Channels: []string{ch.Name}, For: length}); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	}
}

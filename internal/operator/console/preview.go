package console

import (
	"cmp"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"

	"lockstep/internal/packager/secrets"
	"lockstep/internal/plan/config"
)

// servePreview passes the page's request on to one of the plan's packagers, with a secret of the output live. The page
// comes here once it has been refused, so the browser never has the secret.
func (c *Console) servePreview(w http.ResponseWriter, r *http.Request) {
	cluster := c.Config.Current()
	live, _ := cluster.Output(config.LiveOutput)
	for _, p := range cluster.Packagers() {
		target, err := url.Parse(p.ViewerURL())
		if err != nil || p.ViewerURL() != r.PathValue("origin") {
			continue
		}
		target.Path, target.RawQuery = config.OutputPath(config.LiveOutput)+r.PathValue("file"), r.URL.RawQuery
		proxy := httputil.ReverseProxy{
			Rewrite: func(request *httputil.ProxyRequest) {
				request.Out.URL, request.Out.Host = target, ""
				request.Out.Header.Set(secrets.Header, cmp.Or(os.Getenv("LOCKSTEP_CDN_SECRET"), secrets.First(live.SecretsFile)))
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				http.Error(w, err.Error(), http.StatusBadGateway)
			},
		}
		proxy.ServeHTTP(w, r)
		return
	}
	http.Error(w, "the plan has no such packager", http.StatusNotFound)
}

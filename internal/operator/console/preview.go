package console

import (
	"cmp"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"

	"lockstep/internal/packager/secrets"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/outside"
)

var previews = outside.Client(nil)

// servePreview fetches a file of the output live from one of the plan's packagers, for the page's player. So a browser needs no
// way to the packagers, and never has the output's secret. No header passes in either direction.
func (c *Console) servePreview(w http.ResponseWriter, r *http.Request, _ *user) {
	cluster := c.Config.Current()
	packager, file := cluster.Packager(r.PathValue("packager")), r.PathValue("file")
	if packager == nil || !fs.ValidPath(file) {
		http.Error(w, "there is no such packager or file", http.StatusNotFound)
		return
	}
	target := url.URL{Path: config.OutputPath(config.LiveOutput) + file, RawQuery: r.URL.Query().Encode()}
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, packager.ViewerURL()+target.String(), nil)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	live, _ := cluster.Output(config.LiveOutput)
	request.Header.Set(secrets.Header, cmp.Or(os.Getenv("LOCKSTEP_CDN_SECRET"), secrets.First(live.SecretsFile)))
	response, err := previews.Do(request)
	if err != nil {
		http.Error(w, packager.Name+" does not answer: "+err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	if response.StatusCode == http.StatusUnauthorized {
		response.StatusCode = http.StatusForbidden // to the page, 401 says that its own session has ended
	}
	w.WriteHeader(response.StatusCode)
	copyOrAbort(w, response.Body)
}

// copyOrAbort breaks the answer off if the body fails, so that the page does not take a part for the whole.
func copyOrAbort(w http.ResponseWriter, body io.Reader) {
	_, err := io.Copy(w, body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

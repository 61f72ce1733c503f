package console

import (
	"context"
	"errors"
	"net/http"
	"time"

	"lockstep/internal/archive/clipapi"
)

// highlightTimeout covers the wait for a highlight's end, and its download.
const highlightTimeout = 30 * time.Minute

// serveHighlight passes on the API's call for a clip, with the user's credential.
func (c *Console) serveHighlight(w http.ResponseWriter, r *http.Request, u *user) {
	ctx, cancel := context.WithTimeout(r.Context(), highlightTimeout)
	defer cancel()
	limits, deadline := http.NewResponseController(w), time.Now().Add(highlightTimeout)
	_ = errors.Join(limits.SetReadDeadline(deadline), limits.SetWriteDeadline(deadline)) // if they fail, the usual ones hold

	file, err := c.download(ctx, r, u)
	if err != nil {
		status := http.StatusBadGateway
		refusal, isRefusal := errors.AsType[*clipapi.Error](err)
		if isRefusal {
			status = refusal.Status
		}
		http.Error(w, err.Error(), status)
		return
	}
	defer file.Close()
	file.SetHeaders(w.Header())
	copyOrAbort(w, file)
}

func (c *Console) download(ctx context.Context, r *http.Request, u *user) (*clipapi.File, error) {
	query, err := clipapi.ParseQuery(r.PathValue("channel"), r.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	return clipapi.Download(ctx, c.Config.Current(), u.creds, query, c.down()...)
}

package origin

import (
	"net/http"
	"strconv"
	"strings"

	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// Recordings returns the handler for manifest.RecordingsPath. It serves ranges as the archives have them: clear, and with
// no blackout. So the caller must admit only those who may read the archives. No viewer's request reaches it.
func (o *Origin) Recordings() http.Handler {
	out := &output{Output: config.Output{Name: manifest.AsRecorded}, now: o.options.Now}
	out.whenLicensed = out
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rest := strings.TrimPrefix(r.URL.Path, manifest.RecordingsPath)
		if rest == "" {
			return // which tells a client that it is admitted
		}
		later := make(awaited, 1)
		response := o.serveIn(out, []byte(rest), &web.Request{Query: []byte(r.URL.RawQuery), Arrived: o.options.Now().Mono}, later)
		if response.Status == web.Later.Status {
			response = <-later
		}
		w.Header().Set("Content-Type", response.Type)
		w.Header().Set("Content-Length", strconv.Itoa(len(response.Body)))
		w.Header().Set("Cache-Control", web.Unstorable)
		w.WriteHeader(response.Status)
		_, _ = w.Write(response.Body)
	})
}

// isAsRecorded reports whether the request came through Recordings.
func (q *request) isAsRecorded() bool { return q.output.Name == manifest.AsRecorded }

// isInRecordings reports whether Recordings has what q asks for. It has no slates or I-frames, since those are kept for all outputs alike.
func (q *request) isInRecordings() bool {
	if q.kind == master || q.kind == media {
		return q.shift != nil
	}
	return (q.kind == initSegment || q.kind == segment) && q.standIn == noStandIn && !q.firstFrame
}

package origin

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// Recordings is the handler for manifest.RecordingsPath. It serves ranges as the archives have them: clear, and with
// no blackout. So the caller must admit only those who may read the archives. No viewer's request reaches it.
type Recordings struct {
	origin *Origin
	output *output
}

// Recordings returns the origin's.
func (o *Origin) Recordings() Recordings {
	out := &output{Output: config.Output{Name: manifest.AsRecorded}, now: o.options.Now}
	out.whenLicensed = out
	return Recordings{o, out}
}

// Get answers for a URL. The body is shared with other readers.
func (rs Recordings) Get(u *url.URL) web.Response {
	o, later := rs.origin, make(awaited, 1)
	rest := strings.TrimPrefix(u.Path, manifest.RecordingsPath)
	response := o.serveIn(rs.output, []byte(rest), &web.Request{Query: []byte(u.RawQuery), Arrived: o.options.Now().Mono}, later)
	if response.IsLater() {
		return <-later
	}
	return response
}

func (rs Recordings) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == manifest.RecordingsPath {
		return // which tells a client that it is admitted
	}
	response := rs.Get(r.URL)
	w.Header().Set("Content-Type", response.Type)
	w.Header().Set("Content-Length", strconv.Itoa(len(response.Body)))
	w.Header().Set("Cache-Control", web.Unstorable)
	w.WriteHeader(response.Status)
	_, _ = w.Write(response.Body)
}

// IsNotYet reports whether an answer, by its status and text, refuses a range only because that has not begun.
func IsNotYet(status int, cause string) bool {
	return isAnswer(notYet, status, cause) || isAnswer(offAir, status, cause) || IsLateStart(status, cause)
}

// IsLateStart reports whether it says that the channel is on its way.
func IsLateStart(status int, cause string) bool { return isAnswer(lateStart, status, cause) }

func isAnswer(r web.Response, status int, cause string) bool {
	return status == r.Status && cause == strings.TrimSpace(string(r.Body))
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

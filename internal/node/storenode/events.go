package storenode

import (
	"net/http"
	"path"
	"strings"
	"sync/atomic"

	"lockstep/internal/ingest"
)

// eventIntake is what the uploads to a channel's event tracks share.
type eventIntake struct {
	uploads atomic.Int32
	tracks  ingest.EventTracks
}

// isEventTrack reports whether an upload is to the channel's event track, which the cluster file need not name.
// Encoders give that CMAF's extension for metadata, or name it for what it carries.
func (a address) isEventTrack() bool {
	name := strings.ToLower(strings.TrimSuffix(a.rest, ")"))
	return a.Channel != nil && (path.Ext(name) == ".cmfm" || a.track < 0 && strings.Contains(name, "scte"))
}

// ingestEvents reads an upload to an event track. A bad cue does not end it, since a stream has others to bring.
func (n *node) ingestEvents(w http.ResponseWriter, r *http.Request, to address) error {
	defer to.events.uploads.Add(-1)
	if to.events.uploads.Add(1) > maxUploadsPerTrack {
		return refuse(http.StatusServiceUnavailable, "the event track has %d uploads in progress, which is the limit", maxUploadsPerTrack)
	}
	run, err := runOf(r)
	if err != nil {
		return err
	}
	var last error
	incarnation := n.voter.current() // if it ends meanwhile, what it had not synced is lost
	u := ingest.NewEventUpload(ingestHost{n}, to.Channel, &to.events.tracks, ingest.EventName{Run: run, Path: to.rest}, func(err error) {
		last = err
		n.refused(to.Name, "", err, "path", r.URL.Path)
	})
	if err := readBody(u, make([]byte, 4<<10), http.NewResponseController(w), r); err != nil {
		return err
	}
	if last != nil {
		return last
	}
	return incarnation.awaitSync()
}

package storenode

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const maxLateReportBytes = 64 << 10

// serveLateChannels tells a packager which channels have late copies for its region's archive.
func (n *node) serveLateChannels(w http.ResponseWriter, r *http.Request) {
	archive, err := strconv.ParseUint(r.URL.Query().Get("archive"), 10, 64)
	if err != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected ?archive= and an archive's id, in decimal"))
		return
	}
	names := []string{}
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		names = append(names, core.LateChannels(pki.Peer(r).Place, archive)...)
	})
	mtls.Reply(w, names)
}

// serveLateCopies takes a packager's report on one channel, and lists the next late copies.
func (n *node) serveLateCopies(w http.ResponseWriter, r *http.Request) {
	copies, err := n.lateCopies(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	mtls.Reply(w, copies)
}

func (n *node) lateCopies(r *http.Request) (copies []wire.LateCopy, err error) {
	var report wire.LateReport
	err = json.NewDecoder(io.LimitReader(r.Body, maxLateReportBytes)).Decode(&report)
	if err != nil || len(report.Has) > wire.MaxLateCopies || report.Keeps < 0 {
		return nil, refuse(http.StatusBadRequest, "expected a report in JSON, of %d late copies at most", wire.MaxLateCopies)
	}
	ch, known := n.lineup.Load().channels[r.PathValue("channel")]
	if !known {
		return nil, refuse(http.StatusNotFound, "this store has no channel %.80q", r.PathValue("channel"))
	}
	l := n.voter.current()
	l.tell(func(core *store.Store, now timeline.Instant) {
		copies = core.LateCopies(ch.Channel, pki.Peer(r).Place, report, now)
	})
	return copies, l.awaitSync() // this store's vote may be one of the two
}

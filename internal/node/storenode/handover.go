package storenode

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
)

const (
	// handoverPrefix is followed by a channel's name and a track's.
	handoverPrefix = "/handover/"
	// maxHandovers is how many a track may have under way. More would only wait for a store that is down.
	maxHandovers = 64
	// handoverSegments is for how long one is tried, which is as long as the rest of a slot is awaited.
	handoverSegments = 4
)

// PlannedStore returns the store that the plan gives a slot, or "" if it is this one.
func (h ingestHost) PlannedStore(ref store.Ref) string {
	if p := h.passingOf(ref); p != nil {
		return p.to.Name
	}
	return ""
}

// HandOver sends in the background. The encoder's answer does not wait: its frames are on this store's disk,
// and a store that is down must not slow the uploads to the one that still votes.
func (h ingestHost) HandOver(to string, ref store.Ref, run string, handover []byte) {
	lineup := h.lineup.Load()
	intake, address := lineup.intakeOf(ref), lineup.stores[to].Address
	if intake == nil {
		return
	}
	if intake.handovers.Add(1) > maxHandovers {
		intake.handovers.Add(-1)
		return
	}
	go func() {
		defer intake.handovers.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), handoverSegments*ref.Channel.SegmentDuration())
		defer cancel()
		url := "https://" + address + handoverPrefix + ref.Channel.Name + "/" + ref.Channel.Tracks[ref.Track].Name
		_ = persist(ctx, ref.Channel.SegmentDuration()/8, func() error {
			return h.put(ctx, to, url, http.Header{wire.RunHeader: {run}}, bytes.NewReader(handover))
		})
	}()
}

// serveHandover takes what another store of this site has heard from a run.
func (n *node) serveHandover(w http.ResponseWriter, r *http.Request) {
	if err := n.takeHandover(w, r); err != nil {
		reply(w, r, causeOf(err).Status, err.Error())
	}
}

func (n *node) takeHandover(w http.ResponseWriter, r *http.Request) error {
	lineup := n.lineup.Load()
	if from := pki.Peer(r).Place; from != lineup.site() {
		return refuse(http.StatusForbidden, "this certificate is for a store at %s; expected one at %s", from, lineup.site())
	}
	ch, track, err := lineup.trackOf(r)
	if err != nil {
		return err
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(policy.ReplyTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, ingest.MaxHandover))
	if err != nil {
		return refuse(http.StatusRequestTimeout, "the handover broke off: %w", err)
	}
	_, err = n.ingest(r, address{channel: ch, track: track}, false, func(u *reader) error {
		if err := u.Adopt(body); err != nil {
			return err
		}
		return u.Close()
	})
	return err
}

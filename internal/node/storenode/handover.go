package storenode

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
)

const (
	// handoverPrefix is followed by a channel's name and a track's.
	handoverPrefix = "/handover/"
	// maxHandovers is how many a track may have under way. More wait in the outbox.
	maxHandovers = 64
	// handoverSegments is for how long one is tried at short intervals, which is as long as the rest of a slot is awaited in memory.
	handoverSegments = 4
)

// PlannedStore returns the store that the plan gives a slot, or "" if it is this one.
func (h ingestHost) PlannedStore(ref store.Ref) string {
	if p := h.passingOf(ref); p != nil {
		return p.to.Name
	}
	return ""
}

// HandOver sends in the background, from the outbox. The encoder's answer does not wait for that:
// a store that is down must not slow the uploads to the one that still votes.
func (h ingestHost) HandOver(to string, ref store.Ref, run string, body []byte) error {
	intake, handover := h.lineup.Load().intakeOf(ref), handoverFor(to, ref, run, body)
	if intake == nil {
		return nil
	}
	number, err := h.outbox.add(handover)
	if err != nil {
		return err
	}
	if intake.handovers.Add(1) > maxHandovers {
		intake.handovers.Add(-1)
		h.outbox.settle(number, handover.label, false)
		return nil
	}
	go func() {
		defer intake.handovers.Add(-1)
		err := persistHandover(ref.Channel, func(ctx context.Context) error { return h.sendHandover(ctx, handover) })
		h.outbox.settle(number, handover.label, !mayRetry(err))
	}()
	return nil
}

func trackPath(ref store.Ref) string {
	return ref.Channel.Name + "/" + ref.Channel.Tracks[ref.Track].Name
}

func handoverFor(to string, ref store.Ref, run string, body []byte) handover {
	return handover{label{destination{to, trackPath(ref)}, timeline.Now().Wall.Unix()}, run, body}
}

func persistHandover(ch *config.Channel, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), handoverSegments*ch.SegmentDuration())
	defer cancel()
	return persist(ctx, ch.SegmentDuration()/8, func() error { return try(ctx) })
}

func (n *node) sendHandover(ctx context.Context, h handover) error {
	to, known := n.lineup.Load().stores[h.to]
	if !known {
		return refuse(http.StatusNotFound, "the cluster file has no store %s", h.to)
	}
	return n.put(ctx, h.to, "https://"+to.Address+handoverPrefix+h.path, http.Header{wire.RunHeader: {h.run}}, bytes.NewReader(h.body))
}

// keepHandingOver repeats the handovers whose first tries have failed, or were before the store's start.
func (n *node) keepHandingOver(ctx context.Context) {
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		n.outbox.repeat(timeline.Certain().Add(-n.lineup.Load().cluster.Retention), func(h handover) error {
			ctx, cancel := context.WithTimeout(ctx, policy.ReplyTimeout)
			defer cancel()
			return n.sendHandover(ctx, h)
		})
	})
}

// serveHandover takes what another store of this site has heard from a run.
func (n *node) serveHandover(w http.ResponseWriter, r *http.Request) {
	if err := n.takeHandover(w, r); err != nil {
		reply(w, r, causeOf(err).Status, err.Error())
	}
}

func (n *node) takeHandover(w http.ResponseWriter, r *http.Request) error {
	return n.withRun(r, func(u *reader) error {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(policy.ReplyTimeout))
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, ingest.MaxHandover))
		if err != nil {
			return refuse(http.StatusRequestTimeout, "the handover broke off: %w", err)
		}
		return u.Adopt(body)
	})
}

// withRun does another store's request about a run.
func (n *node) withRun(r *http.Request, do func(*reader) error) error {
	lineup := n.lineup.Load()
	if from := pki.Peer(r).Place; from != lineup.site() {
		return refuse(http.StatusForbidden, "this certificate is for a store at %s; expected one at %s", from, lineup.site())
	}
	ch, track, err := lineup.trackOf(r)
	if err != nil {
		return err
	}
	_, err = n.ingest(r, address{channel: ch, track: track}, false, func(u *reader) error {
		if err := do(u); err != nil {
			return err
		}
		return u.Close()
	})
	return err
}

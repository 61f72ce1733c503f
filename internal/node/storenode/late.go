package storenode

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"lockstep/internal/base/buffers"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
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
	channels := []wire.LateChannel{}
	n.voter.current().tell(func(core *store.Store, _ timeline.Instant) {
		channels = append(channels, core.LateChannels(pki.Peer(r).Place, archive)...)
	})
	mtls.Reply(w, channels)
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
	if err != nil || len(report.Has)+len(report.Unwanted)+len(report.Needless) > wire.MaxLateCopies {
		return nil, refuse(http.StatusBadRequest, "expected a report in JSON, of %d late copies at most", wire.MaxLateCopies)
	}
	n.voter.current().tell(func(core *store.Store, now timeline.Instant) {
		copies = core.LateCopies(r.PathValue("channel"), pki.Peer(r).Place, report, now)
	})
	return copies, nil
}

// serveLateMedia answers with a late copy's init segment and its segment, verified.
func (n *node) serveLateMedia(w http.ResponseWriter, r *http.Request) {
	if err := n.sendLateMedia(w, r); err != nil {
		fail(w, r, err)
	}
}

func (n *node) sendLateMedia(w http.ResponseWriter, r *http.Request) error {
	track, badTrack := strconv.ParseUint(r.PathValue("track"), 10, 8)
	slot, badSlot := strconv.ParseInt(r.PathValue("slot"), 10, 64)
	digest, badDigest := outcome.ParseDigest(r.URL.Query().Get("digest"))
	if cmp.Or(badTrack, badSlot, badDigest) != nil {
		return refuse(http.StatusBadRequest, "expected the numbers of a track and a slot, and ?digest=")
	}
	l := n.voter.current()
	media, err := l.findLate(config.NameID(r.PathValue("channel")), uint8(track), slot, digest)
	if err != nil {
		return err
	}
	size := len(media.InitSegment) + int(media.Size)
	memory, amount := n.reads.memoryFor(pki.Peer(r).Name, wire.Refill, int64(size))
	if err := memory.enter(r.Context(), amount); err != nil {
		return err
	}
	defer memory.leave(amount)
	answer := buffers.Get(size)
	defer buffers.Put(answer)

	if err := l.readLate(r.Context(), answer[copy(answer, media.InitSegment):], media); err != nil {
		return err
	}
	n.sendSegment(w, r, "application", answer)
	return nil
}

func (l *incarnation) findLate(channel uint64, track uint8, slot timeline.Slot, digest outcome.Digest) (media store.LateMedia, err error) {
	var found bool
	l.read(func(core *store.Store, _ timeline.Instant) {
		media, found = core.LateMediaByID(channel, track, slot, digest)
	})
	if !found {
		return media, refuse(http.StatusNotFound, "this store holds no such late copy of slot %d", slot)
	}
	return media, nil
}

// readLate fills segment with a late copy, verified.
func (l *incarnation) readLate(ctx context.Context, segment []byte, media store.LateMedia) error {
	if media.Lent != nil {
		copy(segment, media.Lent)
		return nil
	}
	err := l.node.readCopy(ctx, segment, media.Copy, wire.Refill)
	if errors.Is(err, medialog.ErrCorrupt) { // which is no news if it has been moved or freed since
		l.tell(func(core *store.Store, now timeline.Instant) { core.Unreadable(media.Held, now) })
	}
	return err
}

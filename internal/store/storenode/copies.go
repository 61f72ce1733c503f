package storenode

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/panjf2000/gnet/v2/pkg/pool/byteslice"

	"lockstep/internal/config"
	"lockstep/internal/mtls"
	"lockstep/internal/outcome"
	"lockstep/internal/pki"
	"lockstep/internal/socket"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

// priorityHeader is "low" on a read that no live viewer or undecided slot waits for.
const priorityHeader = "Lockstep-Priority"

func priorityOf(r *http.Request) priority {
	if r.Header.Get(priorityHeader) == "low" {
		return low
	}
	return live
}

// serveCopy answers with this store's own copy, verified.
func (n *node) serveCopy(w http.ResponseWriter, r *http.Request) {
	p := priorityOf(r)
	if err := n.sendCopy(w, r, p); err != nil {
		n.metrics.reads[p].add(fail(w, r, err))
		return
	}
	n.metrics.reads[p].add(http.StatusOK)
}

func (n *node) sendCopy(w http.ResponseWriter, r *http.Request, p priority) error {
	ref, c, err := n.findCopy(r)
	if err != nil {
		return err
	}
	memory, amount := n.reads.memoryFor(pki.Peer(r).Name, p, int64(c.Size))
	if err := memory.enter(r.Context(), amount); err != nil {
		return err
	}
	defer memory.leave(amount)
	segment := byteslice.Get(int(c.Size))
	defer byteslice.Put(segment)

	err = n.readCopy(r.Context(), segment, c, p)
	if errors.Is(err, medialog.ErrCorrupt) {
		n.complaints.Add("found a damaged copy; fetching it again", "path", r.URL.Path, "error", err)
		n.voter.current().tell(func(core *store.Store, now timeline.Instant) { core.Corrupt(ref, c, now) })
		return refusal{http.StatusNotFound, err}
	}
	if err != nil {
		return err
	}

	n.sendSegment(w, r, ref.Channel.Tracks[ref.Track].Kind, segment)
	return nil
}

// serveInit answers with a track's decided init segment.
func (n *node) serveInit(w http.ResponseWriter, r *http.Request) {
	ch, track, err := n.lineup.Load().trackOf(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	var segment []byte
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { segment = core.DecidedInit(ch.Channel, track) })
	if segment == nil {
		fail(w, r, refuse(http.StatusNotFound, "this store knows of no decided init segment for the track"))
		return
	}
	n.sendSegment(w, r, ch.Tracks[track].Kind, segment)
}

func (n *node) sendSegment(w http.ResponseWriter, r *http.Request, kind config.Kind, segment []byte) {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(replyTimeout + time.Duration(len(segment))*time.Second/minReplyRate))
	w.Header().Set("Content-Type", string(kind)+"/mp4")
	w.Header().Set("Content-Length", strconv.Itoa(len(segment)))
	write := func() error {
		_, err := w.Write(segment)
		return errors.Join(err, control.Flush())
	}
	var err error
	if r.ProtoMajor == 1 {
		err = mtls.Accepted(r).(*socket.Conn).Gather(write)
	} else {
		err = write() // other requests share the connection
	}
	if err != nil {
		panic(http.ErrAbortHandler) // closes the connection
	}
	n.metrics.served.Add(float64(len(segment)))
}

func (n *node) findCopy(r *http.Request) (ref store.Ref, c store.Copy, err error) {
	if ref, _, err = n.lineup.Load().slotOf(r); err != nil {
		return ref, c, err
	}
	var want outcome.Digest
	if text := r.URL.Query().Get("digest"); text != "" {
		if want, err = outcome.ParseDigest(text); err != nil {
			return ref, c, refusal{http.StatusBadRequest, err}
		}
	}
	var held bool
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) { c, held = core.Lookup(ref, want) })
	if !held {
		return ref, c, refuse(http.StatusNotFound, "this store holds no such copy of slot %d", ref.Slot)
	}
	return ref, c, nil
}

func (n *node) readCopy(ctx context.Context, segment []byte, c store.Copy, p priority) error {
	if n.media.ReadRecent(segment, c.At, c.Value) {
		return nil
	}
	if p == low && n.media.Behind() {
		return errors.New("the disk is busy with ingest; low-priority reads are shed")
	}
	if err := n.reads.disk[p].enter(ctx, 1); err != nil {
		return err
	}
	defer n.reads.disk[p].leave(1)
	return n.media.Read(segment, c.At, c.Value)
}

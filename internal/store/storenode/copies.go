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
func (n *node) serveCopy(w http.ResponseWriter, r *http.Request) { n.serveFound(w, r, n.findCopy) }

// found is a copy that a request asks for.
type found struct {
	ref  store.Ref
	want outcome.Digest // zero for the decided one
	store.Copy
}

type finder func(*http.Request) ([]found, error)

func (n *node) serveFound(w http.ResponseWriter, r *http.Request, find finder) {
	p := priorityOf(r)
	if err := n.sendCopies(w, r, p, find); err != nil {
		n.metrics.reads[p].add(fail(w, r, err))
		return
	}
	n.metrics.reads[p].add(http.StatusOK)
}

func (n *node) sendCopies(w http.ResponseWriter, r *http.Request, p priority, find finder) error {
	copies, err := find(r)
	if err != nil {
		return err
	}
	size := sizeOf(copies)
	memory, amount := n.reads.memoryFor(pki.Peer(r).Name, p, size)
	if err := memory.enter(r.Context(), amount); err != nil {
		return err
	}
	defer memory.leave(amount)
	answer := byteslice.Get(int(size))
	defer byteslice.Put(answer)

	rest := answer
	for _, c := range copies {
		err = n.readCopy(r.Context(), rest[:c.Size], c.Copy, p)
		if errors.Is(err, medialog.ErrCorrupt) {
			n.complaints.Add("found a damaged copy; fetching it again", "path", r.URL.Path, "track", c.ref.Track, "slot", c.ref.Slot, "error", err)
			n.voter.current().tell(func(core *store.Store, now timeline.Instant) { core.Corrupt(c.ref, c.Copy, now) })
			return refusal{http.StatusNotFound, err}
		}
		if err != nil {
			return err
		}
		rest = rest[c.Size:]
	}
	first := copies[0].ref
	n.sendSegment(w, r, first.Channel.Tracks[first.Track].Kind, answer)
	return nil
}

func sizeOf(copies []found) (bytes int64) {
	for _, c := range copies {
		bytes += int64(c.Size)
	}
	return bytes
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

func (n *node) findCopy(r *http.Request) (copies []found, err error) {
	copies = make([]found, 1)
	if copies[0].ref, _, err = n.lineup.Load().slotOf(r); err != nil {
		return nil, err
	}
	if text := r.URL.Query().Get("digest"); text != "" {
		if copies[0].want, err = outcome.ParseDigest(text); err != nil {
			return nil, refusal{http.StatusBadRequest, err}
		}
	}
	return copies, n.lookUp(copies)
}

// lookUp fills in where the copies lie.
func (n *node) lookUp(copies []found) (err error) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		for i, c := range copies {
			var held bool
			if copies[i].Copy, held = core.Lookup(c.ref, c.want); !held {
				err = refuse(http.StatusNotFound, "this store holds no such copy of slot %d", c.ref.Slot)
				return
			}
		}
	})
	return err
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

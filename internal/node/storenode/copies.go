package storenode

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"time"

	"lockstep/internal/base/buffers"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/pki"
)

// serveCopy answers with this store's own copy, verified.
func (n *node) serveCopy(w http.ResponseWriter, r *http.Request) {
	if d, isInit := outcome.ParseInitFile(r.PathValue("name")); isInit {
		n.serveInit(w, r, d)
		return
	}
	n.serveFound(w, r, n.findCopy)
}

// found is a copy that a request asks for.
type found struct {
	ref  store.Ref
	want outcome.Digest // zero for the decided one
	store.Copy
}

type finder func(*http.Request) ([]found, error)

func (n *node) serveFound(w http.ResponseWriter, r *http.Request, find finder) {
	p := wire.PriorityOf(r)
	if err := n.sendCopies(w, r, p, find); err != nil {
		n.metrics.reads[p].add(fail(w, r, err))
		return
	}
	n.metrics.reads[p].add(http.StatusOK)
}

func (n *node) sendCopies(w http.ResponseWriter, r *http.Request, p priority, find finder) error {
	copies, err := find(r)
	for _, c := range copies {
		err = cmp.Or(n.withheld(r, c.ref), err) // whether or not the store still has it
	}
	if err != nil {
		return err
	}
	size := sizeOf(copies)
	memory, amount := n.reads.memoryFor(pki.Peer(r).Name, p, size)
	if err := memory.enter(r.Context(), amount); err != nil {
		return err
	}
	defer memory.leave(amount)
	first := copies[0].ref
	kind := first.Channel.Tracks[first.Track].Kind
	if areLarge := size >= int64(len(copies))*store.SmallSegment; areLarge && n.sendFromRing(w, r, kind, copies, p) {
		return nil
	}
	answer := buffers.Get(int(size))
	defer buffers.Put(answer)

	if err := n.readCopies(r.Context(), answer, copies, p); err != nil {
		return err
	}
	n.sendSegment(w, r, kind, answer)
	return nil
}

// sendFromRing answers with the copies as they lie in memory, unless one of them does not.
func (n *node) sendFromRing(w http.ResponseWriter, r *http.Request, kind config.Kind, copies []found, p priority) bool {
	view := n.media.View()
	defer view.Close()
	for _, c := range copies {
		if !view.Add(c.At, c.Value) {
			return false
		}
	}
	n.sendMedia(w, r, kind, int(sizeOf(copies)), func(body io.Writer) error { return n.sendView(r.Context(), body, view, copies, p) })
	return true
}

// sendView writes a view of the copies. If they leave the ring before a slow reader has them, the rest comes from the disk.
func (n *node) sendView(ctx context.Context, body io.Writer, view *medialog.View, copies []found, p priority) error {
	sent, err := view.Send(body)
	if !errors.Is(err, medialog.ErrOvertaken) {
		return err
	}
	answer := buffers.Get(int(sizeOf(copies)))
	defer buffers.Put(answer)
	if err := n.readCopies(ctx, answer, copies, p); err != nil {
		return err
	}
	_, err = body.Write(answer[sent:])
	return err
}

// readCopies fills answer with the copies, verified.
func (n *node) readCopies(ctx context.Context, answer []byte, copies []found, p priority) error {
	wanted, onDisk := make([]medialog.Wanted, len(copies)), 0
	for i, c := range copies {
		into := answer[:c.Size]
		wanted[i], answer = medialog.Wanted{At: c.At, Value: c.Value, Into: into, Filled: n.media.ReadRecent(into, c.At, c.Value)}, answer[c.Size:]
		if !wanted[i].Filled {
			onDisk++
		}
	}
	if onDisk > 1 {
		leave, err := n.reads.enterDisk(ctx, p, n.media.Behind())
		if err != nil {
			return err
		}
		n.media.ReadTogether(wanted)
		leave()
	}
	for i, w := range wanted {
		if w.Filled {
			continue
		}
		if err := n.readFound(ctx, w.Into, copies[i], p); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) readFound(ctx context.Context, segment []byte, f found, p priority) error {
	l := n.voter.current()
	bad, isBad, err := follow(f.Copy, func(c store.Copy) error { return n.readCopy(ctx, segment, c, p) }, func() (c store.Copy, held bool) {
		l.read(func(core *store.Store, _ timeline.Instant) { c, held = core.Lookup(f.ref, f.Digest) })
		return c, held
	})
	if isBad {
		n.complaints.Add("found a copy that cannot be read; fetching it again", "channel", f.ref.Channel.Name, "track", f.ref.Track, "slot", f.ref.Slot, "error", err)
		l.tell(func(core *store.Store, now timeline.Instant) { core.Corrupt(f.ref, bad, now) })
	}
	if errors.Is(err, medialog.ErrCorrupt) {
		return refusal{http.StatusNotFound, err}
	}
	return err
}

// follow reads a copy, which may have been moved or freed since it was found, and its old file deleted.
// It is bad only if it cannot be read where it still is.
func follow(c store.Copy, read func(store.Copy) error, find func() (store.Copy, bool)) (last store.Copy, isBad bool, err error) {
	for {
		if err = read(c); !errors.Is(err, medialog.ErrCorrupt) {
			return c, false, err
		}
		now, held := find()
		if !held || now == c {
			return c, held, err
		}
		c = now
	}
}

func sizeOf(copies []found) (bytes int64) {
	for _, c := range copies {
		bytes += int64(c.Size)
	}
	return bytes
}

// serveInit answers with an init segment, by the name that manifests give it. A store may have
// let a track's first one go, so here init.mp4 is that of the oldest outcome which it knows.
func (n *node) serveInit(w http.ResponseWriter, r *http.Request, d outcome.Digest) {
	ch, track, err := n.lineup.Load().trackOf(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	var segment []byte
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		if d.IsZero() {
			d = core.OldestInit(ch.Channel, track)
		}
		segment = core.Init(ch.Channel, track, d)
	})
	if segment == nil {
		fail(w, r, refuse(http.StatusNotFound, "this store has no such init segment for the track"))
		return
	}
	n.sendSegment(w, r, ch.Tracks[track].Kind, segment)
}

func (n *node) sendSegment(w http.ResponseWriter, r *http.Request, kind config.Kind, segment []byte) {
	n.sendMedia(w, r, kind, len(segment), func(w io.Writer) error {
		_, err := w.Write(segment)
		return err
	})
}

func (n *node) sendMedia(w http.ResponseWriter, r *http.Request, kind config.Kind, size int, send func(io.Writer) error) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(policy.SendTime(size)))
	w.Header().Set("Content-Type", string(kind)+"/mp4")
	if n.links.SendBody(w, r, size, crossesIn(wire.PriorityOf(r)), send) != nil {
		panic(http.ErrAbortHandler) // closes the connection
	}
	if r.Method != http.MethodHead {
		n.metrics.served.Add(float64(size))
	}
}

// crossesIn returns how long an answer should take, on a link that needs stripes for that.
func crossesIn(p priority) time.Duration {
	if p == wire.Live {
		return policy.LiveCrossing
	}
	return policy.BackgroundCrossing
}

func (n *node) findCopy(r *http.Request) (copies []found, err error) {
	copies = make([]found, 1)
	if copies[0].ref, _, err = n.lineup.Load().slotOf(r); err != nil {
		return nil, err
	}
	var checksum outcome.Checksum
	switch text := r.URL.Query().Get("digest"); len(text) {
	case 0:
	case hex.EncodedLen(len(checksum)): // a segment's ETag
		if _, err = hex.Decode(checksum[:], []byte(text)); err != nil {
			return nil, refusal{http.StatusBadRequest, err}
		}
		var held bool
		n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
			copies[0].Copy, held = core.LookupChecksum(copies[0].ref, checksum)
		})
		if !held {
			return copies, notHeld(copies[0].ref)
		}
		return copies, nil
	default:
		if copies[0].want, err = outcome.ParseDigest(text); err != nil {
			return nil, refusal{http.StatusBadRequest, err}
		}
	}
	return copies, n.lookUp(copies)
}

func notHeld(ref store.Ref) error {
	return refuse(http.StatusNotFound, "this store holds no such copy of slot %d", ref.Slot)
}

// lookUp fills in where the copies lie.
func (n *node) lookUp(copies []found) (err error) {
	n.lookingUp.Lock()
	defer n.lookingUp.Unlock()
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		for i, c := range copies {
			var held bool
			if copies[i].Copy, held = core.Lookup(c.ref, c.want); !held {
				err = notHeld(c.ref)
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
	leave, err := n.reads.enterDisk(ctx, p, n.media.Behind())
	if err != nil {
		return err
	}
	defer leave()
	return n.media.Read(segment, c.At, c.Value)
}

package storenode

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

const (
	// skippedHeader says how many of a draft's first bytes an answer leaves out.
	skippedHeader   = "Lockstep-Skipped"
	maxDraftReaders = 8 // on one track
	draftBuffer     = 128 << 10
)

// draftTime is the longest that a peer may take to read a draft and to use it.
func draftTime(ch *config.Channel) time.Duration { return 2*ch.Duration() + 5*time.Second }

var errNoDraft = errors.New("this store has no upload of the slot that can still be complete")

type draftState uint8

const (
	growing draftState = iota
	complete
	abandoned
)

// draft is a copy as it comes from this site's encoder. It is unverified, and may never be saved.
type draft struct {
	slot  timeline.Slot
	copy  *medialog.Copy
	size  int64 // in the log so far
	state draftState
}

// drafts is a track's newest two, for peers that read them as they grow.
type drafts struct {
	mu      sync.Mutex
	bySlot  [2]*draft
	changed chan struct{} // closed at the next change; nil while nobody waits
	readers int
}

func (d *drafts) begin(slot timeline.Slot, c *medialog.Copy) *draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	begun := &draft{slot: slot, copy: c}
	if old := d.bySlot[slot&1]; old == nil || old.slot < slot || old.slot == slot && old.state == abandoned {
		d.bySlot[slot&1] = begun
		d.wake()
	}
	return begun
}

// update changes a draft that is still growing.
func (d *drafts) update(which *draft, size int64, state draftState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if which.state == growing {
		which.size, which.state = size, state
		d.wake()
	}
}

func (d *drafts) wake() {
	if d.changed != nil {
		close(d.changed)
		d.changed = nil
	}
}

// sofar returns a slot's draft as it stands, or an empty one.
func (d *drafts) sofar(slot timeline.Slot) draft {
	d.mu.Lock()
	defer d.mu.Unlock()
	if found := d.bySlot[slot&1]; found != nil && found.slot == slot {
		return *found
	}
	return draft{}
}

// await returns a slot's draft once it has size bytes or is complete.
func (d *drafts) await(ctx context.Context, slot timeline.Slot, size int64) (draft, error) {
	for {
		d.mu.Lock()
		found := draft{slot: slot - 1}
		if newest := d.bySlot[slot&1]; newest != nil {
			found = *newest
		}
		if d.changed == nil {
			d.changed = make(chan struct{})
		}
		changed := d.changed
		d.mu.Unlock()
		switch {
		case found.slot < slot:
		case found.slot > slot || found.state == abandoned:
			return draft{}, errNoDraft
		case found.size >= size || found.state == complete:
			return found, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return draft{}, errNoDraft
		}
	}
}

func (d *drafts) addReaders(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readers += n
	return d.readers
}

// writeTo writes the draft's bytes [from, to).
func (d draft) writeTo(w io.Writer, from, to int64) error {
	buffer := make([]byte, min(to-from, draftBuffer))
	for ; from < to; from += int64(len(buffer)) {
		part := buffer[:min(to-from, int64(len(buffer)))]
		if err := d.copy.Peek(part, from); err != nil {
			return err
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// startsWith reports whether the draft's first bytes are those that prefix stands for.
func (d draft) startsWith(prefix outcome.Value) bool {
	var hasher outcome.Hasher
	return int64(prefix.Size) <= d.size && d.writeTo(&hasher, 0, int64(prefix.Size)) == nil && hasher.Value() == prefix
}

// serveDraft sends a slot's upload as it arrives, less the start that the peer has too. The answer
// ends cleanly only if the copy is complete.
func (n *node) serveDraft(w http.ResponseWriter, r *http.Request) {
	ref, in, err := n.lineup.Load().slotOf(r)
	if err != nil {
		fail(w, r, err)
		return
	}
	size, sizeErr := strconv.ParseUint(r.URL.Query().Get("have"), 10, 32)
	digest, digestErr := outcome.ParseDigest(r.URL.Query().Get("digest"))
	if sizeErr != nil || digestErr != nil {
		fail(w, r, refuse(http.StatusBadRequest, "expected ?have=BYTES&digest=DIGEST, for the start of the copy that the caller has"))
		return
	}
	defer in.drafts.addReaders(-1)
	if in.drafts.addReaders(1) > maxDraftReaders {
		fail(w, r, errBusy)
		return
	}
	deadline := time.Now().Add(draftTime(ref.Channel))
	ctx, cancel := context.WithDeadline(r.Context(), deadline)
	defer cancel()
	d, err := in.drafts.await(ctx, ref.Slot, int64(size))
	if err != nil {
		fail(w, r, refusal{http.StatusNotFound, err})
		return
	}
	var sent int64
	if d.startsWith(outcome.Value{Digest: digest, Size: uint32(size)}) {
		sent = int64(size)
	}
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(deadline)
	w.Header().Set(skippedHeader, strconv.FormatInt(sent, 10))
	for first := d.copy; err == nil && d.copy == first && d.writeTo(w, sent, d.size) == nil; {
		n.metrics.served.Add(float64(d.size - sent))
		if d.state == complete {
			return
		}
		if sent, err = d.size, control.Flush(); err == nil {
			d, err = in.drafts.await(ctx, ref.Slot, sent+1)
		}
	}
	panic(http.ErrAbortHandler) // ends the answer uncleanly
}

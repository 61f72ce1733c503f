package storenode

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/trunk"
)

var errNoDraft = fmt.Errorf("%w: no upload of the slot can still be complete", trunk.ErrNotHeld)

// draft is a copy as it comes from this site's encoder. It is unverified, and may never be saved.
type draft struct {
	slot timeline.Slot
	stager
	progress // under the lock of its track's drafts
}

// progress is what readers may know of a draft.
type progress struct {
	readable  int64
	digest    outcome.Digest // once it is complete
	abandoned bool
}

// drafts is a track's newest two, for peers that read them as they grow.
type drafts struct {
	mu      sync.Mutex
	bySlot  [2]*draft
	readers []*draftReader
}

func (all *drafts) begin(d *draft) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if old := all.bySlot[d.slot&1]; old == nil || old.slot < d.slot || old.slot == d.slot && old.abandoned {
		all.bySlot[d.slot&1] = d
		all.wake(func(r *draftReader) bool { return r.slot < d.slot-1 })
	}
}

// update changes a draft that is still growing.
func (all *drafts) update(d *draft, to progress) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if d.digest.IsZero() && !d.abandoned {
		d.progress = to
		all.wake(func(r *draftReader) bool { return r.slot == d.slot })
	}
}

func (all *drafts) wake(concerns func(*draftReader) bool) {
	for _, r := range all.readers {
		if concerns(r) {
			r.more()
		}
	}
}

// draftReader is a trunk.Source that sends a slot's upload as it arrives, or once it does.
type draftReader struct {
	all   *drafts
	slot  timeline.Slot
	more  func()
	draft *draft // the first that it found
	sent  int64
}

func (all *drafts) read(slot timeline.Slot, more func()) *draftReader {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := &draftReader{all: all, slot: slot, more: more}
	all.readers = append(all.readers, r)
	return r
}

func (r *draftReader) look() progress {
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	if r.draft == nil {
		newest := r.all.bySlot[r.slot&1]
		if newest == nil || newest.slot != r.slot {
			return progress{abandoned: newest != nil && newest.slot > r.slot}
		}
		r.draft = newest
	}
	return r.draft.progress
}

func (r *draftReader) Digest() outcome.Digest { return r.look().digest }

func (r *draftReader) Read(p []byte) (int, error) {
	state := r.look()
	if state.abandoned {
		return 0, errNoDraft
	}
	if p = p[:min(int64(len(p)), state.readable-r.sent)]; len(p) > 0 && r.draft.readAt(p, r.sent) != nil {
		return 0, errNoDraft
	}
	if r.sent += int64(len(p)); r.sent == state.readable && !state.digest.IsZero() {
		return len(p), io.EOF
	}
	return len(p), nil
}

func (r *draftReader) Close() error {
	r.all.mu.Lock()
	defer r.all.mu.Unlock()
	r.all.readers = slices.DeleteFunc(r.all.readers, func(other *draftReader) bool { return other == r })
	return nil
}

package medialog

import "lockstep/internal/base/disk"

// The ring has a firm part, which follows the head, and holds what is unwritten and the live edge. The rest
// holds older bytes until the archives have read them, which costs a third of reading them from the disk
// (journal/store-bytes.md). That part is loose: the host may take it, like a cache of files. Every read is verified,
// so one that finds its bytes taken goes to the disk.
const (
	hostShare = 3       // the ring is at most a third of the host's memory, unless its firm part is more
	ringStep  = 4 * mib // it is loosened and mapped by so much, which is whole huge pages
	mapLead   = 8 * ringStep
)

// loosen lets the host take the bytes that have left the firm part.
//
// Invariant: no loose page has an unwritten byte. Those lie within half the firm size after Log.written, which
// only this goroutine moves. A page that is written after it was loosened is the process's own again.
func (w *writer) loosen() {
	overwritable := w.written + w.firm - int64(len(w.ring)) // older positions share their pages with what comes next
	w.loosened = max(w.loosened, (overwritable+ringStep-1)/ringStep*ringStep)
	for ; w.loosened+ringStep <= w.written-w.firm; w.loosened += ringStep {
		disk.Loosen(w.ringFrom(w.loosened)[:ringStep])
	}
}

// mapAhead has pages ready before the head reaches them, since their faults would be taken with the lock held.
func (l *Log) mapAhead() {
	for mapped := int64(0); ; {
		l.mu.Lock()
		head := l.head
		l.mu.Unlock()
		if mapped = max(mapped, head/ringStep*ringStep); mapped < max(head+mapLead, l.firm) {
			pages := l.ringFrom(mapped)
			disk.Populate(pages[:min(len(pages), ringStep)])
			mapped += ringStep
			wake(l.wakeMapper)
		}
		select {
		case <-l.stop:
			return
		case <-l.wakeMapper:
		}
	}
}

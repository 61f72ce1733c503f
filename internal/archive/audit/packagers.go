package audit

import (
	"context"

	"lockstep/internal/archive/object"
	"lockstep/internal/packager/segments"
)

// segmentFromPackagers returns a segment that some packager still has from serving viewers, or nil. One that does not answer
// is asked only once, and holds up nothing: it promised to keep no copy, and `repair` restores any that turns up. Unheard names it.
func (a *audit) segmentFromPackagers(ctx context.Context, track int, seg object.Segment) []byte {
	path := segments.HeldPath(segments.Ref{Channel: a.ch, Track: track, Slot: seg.Slot}, seg.Value)
	for _, node := range a.cluster.Packagers() {
		if _, silent := a.silent.Load(node.Name); silent {
			continue
		}
		b, err := download(ctx, a.creds.Client(node.Name), "https://"+node.Address+path, int64(seg.Size))
		if err != nil {
			a.silent.Store(node.Name, true)
		} else if b != nil && seg.Matches(b) {
			return b
		}
	}
	return nil
}

// Unheard names the packagers that did not say whether they have a copy of some segment that no store or archive has.
func (v *Verifier) Unheard() (names []string) {
	for _, node := range v.cluster.Packagers() {
		if _, silent := v.silent.Load(node.Name); silent {
			names = append(names, node.Name)
		}
	}
	return names
}

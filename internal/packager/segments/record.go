package segments

import (
	"context"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/wire"
)

// Decided is a segment, and what the stores chose for it.
type Decided struct {
	Ref
	Choice outcome.Choice
}

// Run returns the first segment, and as many after it as can come in the same answer.
func Run(all []Decided) []Decided {
	return all[:wire.RunLength(all, func(d Decided) uint32 { return d.Choice.Size })]
}

// Record returns a Run of one channel for the archive to record: its first segment at least, and
// maybe not all. The archive bounds its own reads, so none is shed. It leaves nothing in memory, since
// the archive reads each segment once.
func (s *Shelf) Record(ctx context.Context, run []Decided) (bodies [][]byte, err error) {
	bodies = make([][]byte, len(run))
	var lacking []Decided
	for i, d := range run {
		if segment := s.cached(d.key()); segment != nil {
			bodies[i] = segment.Bytes
		} else {
			lacking = append(lacking, d)
		}
	}
	fetched := s.fetchRun(ctx, lacking)
	for i, d := range run {
		switch {
		case bodies[i] != nil:
		case fetched != nil:
			bodies[i], fetched = fetched[0], fetched[1:]
		default:
			ctx, cancel := context.WithTimeout(ctx, rewindLimits.Timeout)
			bodies[i], err = s.fetch(ctx, d.Ref, d.Choice, true)
			if cancel(); err != nil && i == 0 {
				return nil, err
			} else if err != nil {
				return slices.Clip(bodies[:i]), nil
			}
		}
	}
	return bodies, nil
}

// fetchRun asks each store once for all the segments, and returns nil if none delivers them all.
func (s *Shelf) fetchRun(ctx context.Context, run []Decided) [][]byte {
	if len(run) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rewindLimits.Timeout)
	defer cancel()
	r, shared := race{shelf: s, low: true}, run[0].Choice
	names := make([]wire.RunCopy, len(run))
	for i, d := range run {
		names[i] = wire.RunCopy{Channel: d.Channel.Name, Track: d.Track, Slot: d.Slot, Digest: d.Choice.Digest}
		r.want, shared.Holders = append(r.want, d.Choice), shared.Holders&d.Choice.Holders
	}
	r.path = wire.RunPath(names)
	bodies, _ := r.run(ctx, s.sources.Holders(run[0].Ref, shared)) // the reads of single segments will tell why
	return bodies
}

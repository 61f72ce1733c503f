package segments

import (
	"context"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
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
// the archive reads each segment once. The bytes last until scratch is released.
func (s *Cache) Record(ctx context.Context, run []Decided, scratch *Scratch) (bodies [][]byte, err error) {
	if s.sources.Overloaded() {
		if !s.recordTurns.await(ctx) {
			return nil, ctx.Err()
		}
		defer s.recordTurns.release()
	}
	how := terms{priority: wire.Recording, scratch: scratch}
	bodies = make([][]byte, len(run))
	uncached := make([]outcome.Value, 0, len(run))
	for i, d := range run {
		if segment := s.cached(d.key()); segment != nil {
			bodies[i] = segment.Bytes
			segment.unrecorded.Store(false)
		} else {
			uncached = append(uncached, d.Choice.Value)
		}
	}
	lacking := make([]Decided, 0, len(uncached))
	kept := s.kept(uncached, scratch)
	for i, d := range run {
		if bodies[i] != nil {
			continue
		}
		if bodies[i], kept = kept[0], kept[1:]; bodies[i] == nil {
			lacking = append(lacking, d)
		}
	}
	fetched := s.fetchRun(ctx, lacking, how)
	cameInARun := fetched != nil
	for i, d := range run {
		switch {
		case bodies[i] != nil:
		case len(fetched) > 0:
			bodies[i], fetched = fetched[0], fetched[1:]
		case cameInARun:
			return slices.Clip(bodies[:i]), nil // the rest make another
		default:
			ctx, cancel := context.WithTimeout(ctx, rewindLimits.Timeout)
			bodies[i], _, err = s.fetch(ctx, d, how)
			if cancel(); err != nil && i == 0 {
				return nil, err
			} else if err != nil {
				return slices.Clip(bodies[:i]), nil
			}
		}
	}
	return bodies, nil
}

// fetchRun asks each store once, and returns as many of the first segments as one delivers, or nil. A channel's holders change
// with its route and when it is moved, so the store that is best for the first may lack the last.
func (s *Cache) fetchRun(ctx context.Context, run []Decided, how terms) [][]byte {
	if len(run) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rewindLimits.Timeout)
	defer cancel()
	how.takesStart = true
	bodies, _ := s.raceFor(run, how).run(ctx, nil, s.holdersOf(run[0], how.priority)) // the reads of single segments will tell why
	return bodies
}

// raceFor returns a race whose one answer is the segments.
func (s *Cache) raceFor(run []Decided, how terms) *race {
	r, names := &race{cache: s, want: run, terms: how}, make([]wire.RunCopy, len(run))
	for i, d := range run {
		names[i] = wire.RunCopy{Channel: d.Channel.Name, Track: d.Track, Slot: d.Slot, Digest: d.Choice.Digest}
	}
	if r.path = wire.RunPath(names); how.takesStart {
		r.path += "&" + wire.StartOfRun
	}
	return r
}

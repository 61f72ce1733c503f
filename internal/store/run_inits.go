package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/wire"
)

// runInitsRecord is the kind of record that has a track's runInits. The number is a released format.
const runInitsRecord uint8 = 40

// MaxRuns is how many named runs of encoders a track remembers. The one that has been quiet for longest makes way.
const MaxRuns = 8

// runInits is the init segment that each named run of this site's encoders sent last. The run that was heard last is last.
type runInits []runInit

type runInit struct {
	run    string
	digest outcome.Digest
	fresh  bool // the run has sent it since this store started
}

// hear makes a run the newest, and returns it. It returns nil if the run is not known.
func (all runInits) hear(run string) *runInit {
	i := slices.IndexFunc(all, func(known runInit) bool { return known.run == run })
	if i < 0 {
		return nil
	}
	heard := all[i]
	copy(all[i:], all[i+1:])
	all[len(all)-1] = heard
	return &all[len(all)-1]
}

func (all *runInits) code(c *codec.Coder) {
	codec.Slice(c, (*[]runInit)(all), MaxRuns, func(c *codec.Coder, r *runInit) {
		codec.Bytes(c, &r.run)
		fields.Digest(c, &r.digest)
	})
}

func (t *track) appendRunInits(b []byte) []byte {
	if len(t.inits.runs) == 0 {
		return b
	}
	return t.appendRecord(b, runInitsRecord, t.inits.runs.code)
}

// PutRunInit is PutInit for a run that has a name. It leaves every other run's init segment as it was.
func (s *Store) PutRunInit(ref Ref, run string, segment []byte, now timeline.Instant) error {
	s.advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	in, sent := &t.inits, runInit{run: run, digest: outcome.DigestOf(segment), fresh: true}
	known := in.runs.hear(run)
	unchanged := known != nil && known.digest == sent.digest
	if known != nil {
		*known = sent
	} else {
		in.runs = append(in.runs[max(0, len(in.runs)+1-MaxRuns):], sent)
	}
	if !unchanged {
		t.hearInit(&wire.Init{Digest: sent.digest, Bytes: segment})
		s.commits.next.records = t.appendRunInits(s.commits.next.records)
	}
	return nil
}

// RunInit is OwnInit for a run that has a name.
func (s *Store) RunInit(ref Ref, run string) (segment []byte, sure bool) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil, false
	}
	known := t.inits.runs.hear(run)
	if known == nil {
		return nil, false
	}
	return t.inits.find(known.digest), known.fresh || s.witnessesHeard()
}

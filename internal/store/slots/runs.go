package slots

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
)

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

func (t *Track) appendRunInits(b []byte) []byte {
	if len(t.inits.runs) == 0 {
		return b
	}
	return t.AppendRecord(b, RunInitsRecord, t.inits.runs.code)
}

// PutRunInit is PutOwnInit for a run that has a name. It leaves every other run's init segment as it was,
// and reports whether the bytes are new to the track.
func (t *Track) PutRunInit(run string, segment []byte) (isNew bool) {
	in, sent := &t.inits, runInit{run: run, digest: outcome.DigestOf(segment), fresh: true}
	known := in.runs.hear(run)
	unchanged := known != nil && known.digest == sent.digest
	if known != nil {
		*known = sent
	} else {
		in.runs = append(in.runs[max(0, len(in.runs)+1-MaxRuns):], sent)
	}
	if unchanged {
		return false
	}
	isNew = t.KeepNamed(sent.digest, segment)
	t.Channel.Commits.Records = t.appendRunInits(t.Channel.Commits.Records)
	return isNew
}

// RunInit is OwnInit for a run that has a name. Asking makes that run the newest.
func (t *Track) RunInit(run string) (segment []byte, fresh, known bool) {
	heard := t.inits.runs.hear(run)
	if heard == nil {
		return nil, false, false
	}
	return t.inits.find(heard.digest), heard.fresh, true
}

// HasInitOf reports whether a run, which may have no name, has sent an init segment. Unlike RunInit, it changes nothing.
func (t *Track) HasInitOf(run string) bool {
	if run == "" {
		segment, _ := t.OwnInit()
		return segment != nil
	}
	return slices.ContainsFunc(t.inits.runs, func(known runInit) bool { return known.run == run })
}

// CarryOwnInits takes what this site's encoders sent to the same track of an earlier booking. Many send that only once.
func (t *Track) CarryOwnInits(from *Track) {
	for _, sent := range from.inits.runs {
		t.PutRunInit(sent.run, from.inits.find(sent.digest))
		t.inits.runs.hear(sent.run).fresh = sent.fresh
	}
	if own := from.inits.find(from.inits.own); own != nil {
		t.PutOwnInit(own)
		t.inits.fresh = from.inits.fresh
	}
}

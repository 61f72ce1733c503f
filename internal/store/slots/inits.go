package slots

import (
	"bytes"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/late"
)

// SpareInits is how many init segments a track may gain before it drops those that nothing names.
const SpareInits = 8

// inits is a track's init segments. An outcome names one by its digest, so they need no agreement.
// They are small: they travel in messages, and are kept in the votes log. Presentation records are kept among the lead track's.
//
// Invariant: a store takes a copy of an undecided slot only if it has that copy's init segment. So
// whatever is saved at two sites can be decoded at both.
type inits struct {
	last   namedInit   // what find returned last, which every slot asks for again
	known  []namedInit // oldest first
	runs   runInits
	own    outcome.Digest // what this site's encoder sent last, if it names no run; zero until it has sent one
	fresh  bool           // it has sent own since this store started
	hashed outcome.Digest // what DigestOfInit returned last
	needed int            // how many were known after the last pruning
}

type namedInit struct {
	digest outcome.Digest
	bytes  []byte
}

func (in *inits) find(d outcome.Digest) []byte {
	if in.last.digest == d && in.last.bytes != nil {
		return in.last.bytes
	}
	for _, known := range slices.Backward(in.known) {
		if known.digest == d {
			in.last = known
			return known.bytes
		}
	}
	return nil
}

// add reports whether the segment is new.
func (in *inits) add(d outcome.Digest, segment []byte) bool {
	isNew := in.find(d) == nil
	if isNew {
		in.known = append(in.known, namedInit{d, segment})
	}
	return isNew
}

// Init returns the init segment or presentation record with that digest, or nil.
func (t *Track) Init(d outcome.Digest) []byte { return t.inits.find(d) }

// AllInits yields every one, oldest first.
func (t *Track) AllInits(yield func([]byte) bool) {
	for _, known := range t.inits.known {
		if !yield(known.bytes) {
			return
		}
	}
}

// PutOwnInit keeps the init segment that this site's encoder sent last with no run's name, and keeps the slice.
func (t *Track) PutOwnInit(segment []byte) {
	d, in := outcome.DigestOf(segment), &t.inits
	in.fresh = true
	if in.own == d {
		return
	}
	in.own = d
	in.add(d, segment)
	t.saveInit(d)
	t.pruneInits()
}

// OwnInit returns that init segment, or nil. fresh says that it has come since the store started.
func (t *Track) OwnInit() (segment []byte, fresh bool) {
	in := &t.inits
	return in.find(in.own), in.fresh
}

// DigestOfInit returns an init segment's digest. That takes no hashing if it is the same as the last time, and was kept.
func (t *Track) DigestOfInit(segment []byte) outcome.Digest {
	in := &t.inits
	kept := in.find(in.hashed)
	if in.hashed.IsZero() || kept == nil || !bytes.Equal(kept, segment) {
		in.hashed = outcome.DigestOf(segment)
	}
	return in.hashed
}

// SalvageInits keeps all that another track has.
func (t *Track) SalvageInits(from *Track) {
	for _, known := range from.inits.known {
		t.inits.add(known.digest, known.bytes)
		t.saveInit(known.digest)
	}
}

// DoubtOwnInit makes the encoder send its init segment again, unless it has since the start.
func (t *Track) DoubtOwnInit() {
	if !t.inits.fresh {
		t.inits.own = outcome.Digest{}
	}
	t.inits.runs = slices.DeleteFunc(t.inits.runs, func(known runInit) bool { return !known.fresh })
}

// KeepNamed saves an init segment or a presentation record, and reports whether it is new.
func (t *Track) KeepNamed(d outcome.Digest, coded []byte) bool {
	isNew := t.inits.add(d, coded)
	if isNew {
		t.saveInit(d)
		t.pruneInits()
	}
	return isNew
}

// LackedInits returns the init segments and presentation records that the ledger names, and that are not here.
func (t *Track) LackedInits() (lacked []outcome.Digest) {
	for i := range t.ledger {
		for d := range t.ledger[i].Val.Needs {
			if t.inits.find(d) == nil && !slices.Contains(lacked, d) {
				lacked = append(lacked, d)
			}
		}
	}
	return lacked
}

// pruneInits drops the init segments that no slot names, but for the newest few, whose slots may be
// still to come. Their records go with the next checkpoint.
func (t *Track) pruneInits() {
	in := &t.inits
	if len(in.known) <= 2*in.needed+SpareInits {
		return
	}
	named := map[outcome.Digest]bool{in.own: true, t.Channel.RecordDigest: true}
	for _, run := range in.runs {
		named[run.digest] = true
	}
	newest := map[bool]int{} // by whether they are presentation records
	for _, known := range slices.Backward(in.known) {
		isRecord := presentation.Is(known.bytes)
		newest[isRecord]++
		if newest[isRecord] <= SpareInits {
			named[known.digest] = true
		}
	}
	note := func(names outcome.Names) { named[names.GapInit()], named[names.Record()] = true, true }
	for i := range t.ledger {
		named[t.ledger[i].Val.Init] = true
		note(t.ledger[i].Val.Names)
	}
	for sp := range t.Ranges(BeforeAll, config.Forever) {
		for _, c := range sp.Val.copies {
			named[c.Init] = true
		}
		for _, r := range sp.Val.Records {
			note(r.Offer.Names)
			note(r.Vote.Names)
		}
	}
	t.Channel.LateCopies.EachHeld(t.Channel.ID, func(_ late.Key, c Copy) { named[c.Init] = true })
	in.known = slices.DeleteFunc(in.known, func(known namedInit) bool { return !named[known.digest] })
	in.needed, in.last = len(in.known), namedInit{}
}

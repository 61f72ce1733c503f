package segments

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/hedge"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A protected channel's clear media goes from the stores or the archive to its first owner, and no further. That owner
// encrypts each slot once, and the region's other packagers take the result. One that no owner answers does the work itself.

// Protected is a decided segment or part, with all else that its encrypted bytes depend on.
type Protected struct {
	Decided
	Record        outcome.InitName // the presentation record that has its key
	ParameterSets bool             // see NeedsParameterSets
}

// Encrypter makes a slot's encrypted bytes from those that were decided, which it must not change. It may block.
type Encrypter interface {
	Encrypt(ctx context.Context, p Protected, decided []byte) ([]byte, error)
}

// IsProtected reports whether viewers may have the segment only encrypted.
func (r Ref) IsProtected() bool { return r.Channel.Encrypts(r.Track) }

func (j Joint) encryptedKey() key {
	k := j.key()
	k.encrypted = true
	return k
}

// CachedEncrypted is Cached for an encrypted Joint. A segment that has no parts is a Joint of one.
func (s *Cache) CachedEncrypted(j Joint, live bool) *Segment {
	return s.serve(j.Ref, s.cached(j.encryptedKey()), live)
}

// Encrypted loads a Joint encrypted and calls done once. It is a gap if any of its parts is. trace returns
// those parts, and may block; Encrypted does not.
func (s *Cache) Encrypted(j Joint, live bool, by Encrypter, trace func(context.Context) ([]Protected, error), done func(*Segment, error)) {
	e := encryption{s, s.classOf(live), by, true}
	e.joins.Do(j.encryptedKey(), func(ctx context.Context) (*Segment, error) {
		return e.unlessCached(j, func() (*Segment, error) {
			parts, err := trace(ctx)
			if err != nil {
				return nil, err
			}
			return e.join(ctx, parts)
		})
	}, s.counted(done))
}

func (s *Cache) classOf(live bool) *class {
	if live {
		return &s.live
	}
	return &s.rewind
}

// encryption is one viewer's or proxy's need of encrypted media.
type encryption struct {
	*Cache
	*class
	by        Encrypter
	viaOwners bool
}

// unlessCached returns a Joint from memory, or else makes and keeps it.
func (e encryption) unlessCached(j Joint, build func() (*Segment, error)) (*Segment, error) {
	segment := e.cached(j.encryptedKey())
	if segment != nil {
		return segment, nil
	}
	segment, err := build()
	if err == nil {
		e.cache.Put(j.encryptedKey(), segment, int64(cap(segment.Bytes))+entryBytes)
	}
	return segment, err
}

func (e encryption) join(ctx context.Context, parts []Protected) (*Segment, error) {
	choices := make([]outcome.Choice, len(parts))
	for i, p := range parts {
		choices[i] = p.Choice
	}
	if slices.ContainsFunc(choices, outcome.Choice.IsGap) {
		return &Segment{}, nil
	}
	release, err := e.joinRoom.take(ctx, choices...)
	if err != nil {
		return nil, err
	}
	defer release()
	var loads []pending
	for _, p := range parts {
		loads = append(loads, e.part(p))
	}
	if len(loads) == 1 {
		return loads[0].wait(ctx)
	}
	var bodies [][]byte
	for _, load := range loads {
		part, err := load.wait(ctx)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, part.Bytes)
	}
	return segmentOf(slices.Concat(bodies...)), nil
}

// part starts to load one slot encrypted.
func (e encryption) part(p Protected) pending {
	j, load := Joint{p.Ref, 1}, newPending()
	e.encryptions.Do(j.encryptedKey(), func(ctx context.Context) (*Segment, error) {
		return e.unlessCached(j, func() (*Segment, error) { return e.fromAnyPackager(ctx, p) })
	}, load.done)
	return load
}

// fromAnyPackager asks the owners in turn, and then this packager. An owner that has failed is asked last.
func (e encryption) fromAnyPackager(ctx context.Context, p Protected) (*Segment, error) {
	var here route
	var routes []route
	if e.viaOwners {
		for _, owner := range e.sources.Owners(p.Ref) {
			routes = append(routes, route{owner, owner.Name})
		}
	}
	routes = append(routes, here)
	low, patience := e.priority != wire.Live, slowAfter
	if low {
		patience *= lowPatience
	}
	var ownErr error
	suspect := func(r route) {
		if r != here {
			e.suspects.Add(r.suspicion(low))
		}
	}
	segment, ok := hedge.Race[route, *Segment]{
		Silent: patience, Slow: patience, Overtaken: suspect,
		Next: func() (next route, ok bool) {
			if len(routes) == 0 {
				return next, false
			}
			i := e.best(routes, low)
			next = routes[i]
			routes = slices.Delete(routes, i, i+1)
			return next, true
		},
		Try: func(ctx context.Context, r route) (*Segment, error) {
			if r == here {
				return e.encryptHere(ctx, p)
			}
			return e.fromOwner(ctx, r.via, p)
		},
		Failed: func(r route, why error) {
			suspect(r)
			if r == here {
				ownErr = why
			}
		},
	}.Run(ctx)
	if !ok {
		return nil, errors.Join(ownErr, ctx.Err())
	}
	return segment, nil
}

func (e encryption) encryptHere(ctx context.Context, p Protected) (*Segment, error) {
	r, load := read{class: e.class, Ref: p.Ref, chosen: known(p.Choice)}, newPending()
	if e.priority == wire.Live {
		e.watch(p.Ref)
	} else { // the outcome may be from an archive, and then no store need be asked
		r.chosen = func() (outcome.Choice, bool) { return e.sources.Choice(p.Ref) }
	}
	e.load(r, load.done)
	decided, err := load.wait(ctx)
	if err != nil {
		return nil, err
	}
	if decided.value.Checksum != p.Choice.Checksum && !p.Choice.Matches(decided.Bytes) {
		return nil, errOtherBytes
	}
	var body []byte
	err = flight.Contain(func() (err error) {
		body, err = e.by.Encrypt(ctx, p, decided.Bytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	e.Stats.Encrypted.Add(1)
	return segmentOf(body), nil
}

func segmentOf(body []byte) *Segment {
	return newSegment(body, outcome.Value{Checksum: outcome.ChecksumOf(body), Size: uint32(len(body))})
}

// pending turns a load's callback into something to wait for.
type pending chan loaded

type loaded struct {
	segment *Segment
	err     error
}

func newPending() pending { return make(pending, 1) }

func (p pending) done(segment *Segment, err error) { p <- loaded{segment, err} }

func (p pending) wait(ctx context.Context) (*Segment, error) {
	select {
	case result := <-p:
		return result.segment, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

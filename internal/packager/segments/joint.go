package segments

import (
	"context"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Joint names consecutive parts of one segment, from Ref's slot on, as viewers get them: the whole
// segment, or one part.
type Joint struct {
	Ref
	Parts int64
}

func (j Joint) key() key {
	k := j.Ref.key()
	k.joined = j.Parts
	return k
}

// Ancestry is what was decided for one track's parts, from the first of a segment on.
type Ancestry struct {
	Choices []outcome.Choice
	Inits   outcome.Inits // all that Choices name
}

// NeedsParameterSets reports whether the last of a segment's parts so far may not decode as it is.
//
// A playlist can name another init segment only between segments, but any site's part may follow any
// other's, and sites may differ in their parameter sets. From such a change on, each part brings its own.
// A decoder keeps those into the next segment, so a first part brings its own too, as the stand-in's always do.
func NeedsParameterSets(ch *config.Channel, track int, parts []outcome.Choice) bool {
	changed := slices.ContainsFunc(parts, func(c outcome.Choice) bool { return c.Init != parts[0].Init })
	return ch.Tracks[track].Kind == config.Video && (changed || ch.External && len(parts) == 1)
}

// CachedJoint is Cached for a Joint.
func (s *Cache) CachedJoint(j Joint, live bool) *Segment {
	return s.serve(j.Ref, s.cached(j.key()), live)
}

// Join loads a Joint and calls done once. It is a gap if any of its parts is. trace returns the Ancestry
// of its last part, and may block; Join does not.
func (s *Cache) Join(j Joint, live bool, trace func(context.Context) (Ancestry, error), done func(*Segment, error)) {
	c := s.classOf(live)
	c.joins.Do(j.key(), func(ctx context.Context) (*Segment, error) {
		if segment := s.cached(j.key()); segment != nil {
			return segment, nil
		}
		ancestry, err := trace(ctx)
		if err != nil {
			return nil, err
		}
		segment := &Segment{}
		if own := ancestry.Choices[int64(len(ancestry.Choices))-j.Parts:]; !slices.ContainsFunc(own, outcome.Choice.IsGap) {
			release, err := c.joinRoom.take(ctx, own...)
			if err != nil {
				return nil, err
			}
			defer release()
			if segment, err = s.join(j, live, ancestry); err != nil {
				return nil, err
			}
		}
		c.cache.Put(j.key(), segment, int64(cap(segment.Bytes))+entryBytes)
		return segment, nil
	}, done)
}

func (s *Cache) join(j Joint, live bool, a Ancestry) (*Segment, error) {
	before := len(a.Choices) - int(j.Parts)
	bodies, results := make([][]byte, j.Parts), make(chan error, j.Parts)
	for i, choice := range a.Choices[before:] {
		ref := Ref{j.Channel, j.Track, j.Slot + int64(i)}
		loaded := func(part *Segment, err error) {
			if err == nil && !choice.Matches(part.Bytes) {
				err = errOtherBytes
			}
			if err == nil {
				bodies[i] = part.Bytes
			}
			results <- err
		}
		if live {
			s.Live(ref, choice, loaded)
		} else {
			s.Rewind(ref, loaded)
		}
	}
	for range bodies {
		if err := <-results; err != nil {
			return nil, err
		}
	}
	for i, choice := range a.Choices[before:] {
		if !NeedsParameterSets(j.Channel, j.Track, a.Choices[:before+i+1]) {
			continue
		}
		init, err := cmaf.ParseInit(a.Inits.Of(j.Track, choice.Value))
		if err == nil {
			bodies[i], err = cmaf.SelfDescribing(bodies[i], init)
		}
		if err != nil {
			return nil, err
		}
	}
	body := slices.Concat(bodies...)
	return segmentOf(body), nil
}

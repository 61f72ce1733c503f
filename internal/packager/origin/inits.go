package origin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"lockstep/internal/base/weighted"
	"lockstep/internal/outcome"
)

// A protected channel has a presentation record for each key, so a long manifest needs hundreds from the archive, and
// needs them again with each slot. They are kept, and read initReaders at a time.
const archivedInitBytes, initReaders = 64 << 20, 16

// archivedInits is the init segments and records that have been read from archives. Their digests name them, so they never change.
type archivedInits struct {
	kept  *weighted.LRU[archivedInit, []byte]
	reads *singleflight.Group
}

type archivedInit struct {
	channel string
	name    outcome.InitName
}

func newArchivedInits() archivedInits {
	return archivedInits{weighted.New[archivedInit, []byte](archivedInitBytes, nil), new(singleflight.Group)}
}

// knownInit is namedInit for what is in memory. It returns nil for anything else.
func (c *channel) knownInit(s *state, name outcome.InitName) []byte {
	for _, inits := range []outcome.Inits{s.Inits, s.FirstInits} {
		if inits[name] != nil {
			return inits[name]
		}
	}
	init, _ := c.origin.past.inits.kept.Get(archivedInit{c.name, name})
	return init
}

// namedInit returns an init segment or presentation record that an outcome names.
func (c *channel) namedInit(ctx context.Context, s *state, name outcome.InitName) ([]byte, error) {
	init := c.knownInit(s, name)
	if init != nil {
		return init, nil
	}
	archived, key := c.origin.past.inits, archivedInit{c.name, name}
	read, err, _ := archived.reads.Do(fmt.Sprint(key), func() (any, error) {
		init, err := c.core(s).ArchivedInit(ctx, s.Channel, name)
		if err == nil && !name.Digest.IsZero() {
			archived.kept.Put(key, init, int64(cap(init))+madeEntryBytes)
		}
		return init, err
	})
	return read.([]byte), err
}

// initsOf returns a state's init segments, and any others that rows name.
func (c *channel) initsOf(ctx context.Context, s *state, rows []outcome.Row) (outcome.Inits, error) {
	lacking := slices.Collect(s.Inits.Lacking(rows))
	if len(lacking) == 0 {
		return s.Inits, nil
	}
	found := make([][]byte, len(lacking))
	readers, whileWell := errgroup.WithContext(ctx)
	readers.SetLimit(initReaders)
	for i, name := range lacking {
		found[i] = c.knownInit(s, name)
		if found[i] != nil {
			continue
		}
		readers.Go(func() (err error) {
			if whileWell.Err() != nil {
				return whileWell.Err()
			}
			found[i], err = c.namedInit(ctx, s, name) // other requests may share the read, so a failure here does not end it
			return err
		})
	}
	err := readers.Wait()
	if err != nil {
		return nil, err
	}
	all := outcome.Inits{}
	maps.Copy(all, s.Inits)
	for i, name := range lacking {
		all[name] = found[i]
	}
	return all, nil
}

// Package keysource fetches a period's keys from a SPEKE 2.0 server, a CPIX file or the built-in source, and wraps them.
// Its errors go into logs and status, so none has anything that a server sent.
package keysource

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"github.com/google/uuid"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

// Sources is one store's way to all key servers. The zero Sources is ready, and safe for concurrent use.
type Sources struct {
	mu      sync.Mutex
	servers map[string]*server // by name
	files   map[string]*file   // likewise
}

// Fetch returns the set for a request. The only error that comes with a set is a presentation.LackingClassError.
func (s *Sources) Fetch(ctx context.Context, c *config.Cluster, r presentation.KeyRequest, w *wrapping.Key) (*presentation.KeySet, error) {
	name := r.Channel.Protect.Keys
	var set presentation.KeySet
	var err error
	switch source := c.KeyServers[name]; {
	case r.TimesOnly && source.CPIX == "": // it was a file when it gave the set
	case name == config.BuiltInKeys:
		set.Keys = builtIn(r, w)
	case source.SPEKE != "":
		set.Keys, err = s.ask(ctx, c, r, w)
	default:
		set, err = s.read(c, r, w)
	}
	if err != nil {
		err = fmt.Errorf("key server %s: %w", name, err)
		if !errors.As(err, new(presentation.LackingClassError)) {
			return nil, err
		}
	}
	set.From, set.Layout, set.WrappingID = r.From, presentation.CBCS, w.ID()
	return &set, err
}

// propose returns a new id and IV for each class. The ids are random, since a server may give two requests different keys, and
// players keep a key by its id. With derived ids, two stores that both asked could publish two keys under one.
func propose(r presentation.KeyRequest) (keys []presentation.Key) {
	for _, class := range r.Classes() {
		k := presentation.Key{Class: class, ID: uuid.New()}
		_, _ = rand.Read(k.IV[:]) // it never fails
		keys = append(keys, k)
	}
	return keys
}

func builtIn(r presentation.KeyRequest, w *wrapping.Key) []presentation.Key {
	keys := propose(r)
	for i, k := range keys {
		keys[i].Wrapped = w.Wrap(k.ID, w.BuiltIn(r.Channel.Name, k.ID))
		keys[i].Systems = []presentation.Signalling{{System: config.ClearKey}}
	}
	return keys
}

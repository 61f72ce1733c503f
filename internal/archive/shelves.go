package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

const (
	readTimeout = 5 * time.Second // for one index or segment from one shelf
	avoidFor    = 10 * time.Second
)

// Credentials makes clients that prove who calls and check who answers.
type Credentials interface {
	Client(peer string) *http.Client
}

// shelves is the places that a read may be tried, best first. A region appears once for each of
// its packagers.
type shelves []*shelf

// otherRegions returns a shelf for every packager outside the region. Each region leans on the one
// after it, and each of its packagers on a different one there, so that none serves everybody.
func otherRegions(cluster *config.Cluster, region, reader string, creds Credentials) shelves {
	at := slices.IndexFunc(cluster.Regions, func(r config.Region) bool { return r.Name == region })
	seat := max(slices.IndexFunc(cluster.Regions[at].Packagers, func(p config.Packager) bool { return p.Name == reader }), 0)
	var others shelves
	for _, other := range slices.Concat(cluster.Regions[at+1:], cluster.Regions[:at]) {
		for i := range other.Packagers {
			p := other.Packagers[(seat+i)%len(other.Packagers)]
			others = append(others, &shelf{region: other.Name, Reader: blob.Remote{Client: creds.Client(p.Name), URL: "https://" + p.Address}})
		}
	}
	return others
}

// inOrder puts the shelves that lately failed last, so that an outage costs one timeout, not one
// for each read.
func (all shelves) inOrder() shelves {
	var good, bad shelves
	now := timeline.Mono()
	for _, s := range all {
		if time.Duration(s.avoided.Load()) > now {
			bad = append(bad, s)
		} else {
			good = append(good, s)
		}
	}
	return append(good, bad...)
}

// first returns the first good answer. It fails with ErrExpired, ErrNotArchived or object.ErrLost
// only if every region answered; one that could not may hold what is asked for.
func first[T any](ctx context.Context, all shelves, read func(context.Context, *shelf) (T, error)) (T, error) {
	var (
		none     T
		verdicts = map[string]error{} // by region
		failures = map[string]error{}
	)
	for _, s := range all.inOrder() {
		if verdicts[s.region] != nil {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, readTimeout)
		answer, err := read(attempt, s)
		cancel()
		switch {
		case err == nil:
			return answer, nil
		case ctx.Err() != nil:
			return none, ctx.Err()
		case errors.Is(err, ErrExpired), errors.Is(err, blob.ErrNotFound), errors.Is(err, object.ErrLost):
			verdicts[s.region] = err
			delete(failures, s.region)
		case errors.Is(err, object.ErrDamaged), errors.Is(err, errForeign):
			failures[s.region] = err
		default:
			failures[s.region] = err
			s.avoided.Store(int64(timeline.Mono() + avoidFor))
		}
	}
	return none, summarise(verdicts, failures)
}

func summarise(verdicts, failures map[string]error) error {
	if len(failures) > 0 {
		var causes []string
		for region, err := range failures {
			causes = append(causes, region+": "+err.Error())
		}
		slices.Sort(causes)
		return fmt.Errorf("no archive can be read (%s)", strings.Join(causes, "; "))
	}
	for _, verdict := range []error{object.ErrLost, ErrExpired} {
		for _, err := range verdicts {
			if errors.Is(err, verdict) {
				return verdict
			}
		}
	}
	return ErrNotArchived
}

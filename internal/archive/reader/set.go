package reader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/base/hedge"
	"lockstep/internal/plan/config"
)

const (
	// ReadTimeout is how long one reader has for one index or segment.
	ReadTimeout = 5 * time.Second

	// A reader has silentAfter to start answering before the next is asked too, and then slowAfter in
	// all. So a hung archive and a silent region together cost well under two seconds.
	silentAfter = 350 * time.Millisecond
	slowAfter   = time.Second

	// waysPerRegion bounds what a silent region costs, however many packagers it has.
	waysPerRegion = 3
)

// ErrNoWholeCopy says that every region answered, and that whoever has the object has it damaged.
var ErrNoWholeCopy = errors.New("no region has a whole copy")

// Credentials makes clients that prove who calls and check who answers.
type Credentials interface {
	Client(peer string) *http.Client
}

// Set is the readers that a read may try, best first. A region may appear more than once.
type Set struct {
	readers  []*Reader
	suspects *hedge.Suspects[*Reader]
}

// Others returns readers for every region but the named one, through their packagers. Each region
// leans on the one after it, and each reader on other packagers there, so that none serves everybody.
// Every region is tried once before any is tried twice.
func Others(cluster *config.Cluster, region, reader string, creds Credentials) Set {
	at := slices.IndexFunc(cluster.Regions, func(r config.Region) bool { return r.Name == region })
	regions := slices.Concat(cluster.Regions[at+1:], cluster.Regions[:max(at, 0)])
	seat := int(config.NameID(reader) >> 33)
	set := Set{suspects: new(hedge.Suspects[*Reader])}
	for way := range waysPerRegion {
		for _, other := range regions {
			if way < len(other.Packagers) {
				p := other.Packagers[(seat+way)%len(other.Packagers)]
				set.readers = append(set.readers, &Reader{Region: other.Name, Reader: blob.Remote{Client: creds.Client(p.Name), URL: "https://" + p.Address}})
			}
		}
	}
	return set
}

// Alone returns a set of one reader.
func Alone(s *Reader) Set { return Set{[]*Reader{s}, new(hedge.Suspects[*Reader])} }

// After returns the set with one more reader at its front.
func (set Set) After(first *Reader) Set {
	return Set{slices.Concat([]*Reader{first}, set.readers), set.suspects}
}

// One returns the readers of a single region, which changes with turn.
func (set Set) One(turn int) Set {
	if len(set.readers) == 0 {
		return set
	}
	return set.Only(func(region string) bool { return region == set.readers[turn%len(set.readers)].Region })
}

// Only returns the readers of some regions.
func (set Set) Only(keep func(region string) bool) Set {
	return Set{slices.DeleteFunc(slices.Clone(set.readers), func(s *Reader) bool { return !keep(s.Region) }), set.suspects}
}

// isVerdict reports whether an error is a region's word on what it holds, not a failure to deliver.
func isVerdict(err error) bool {
	return IsHarm(err) || errors.Is(err, object.ErrLost)
}

// Lacking reports whether First's error says that asking again will not help.
func Lacking(err error) bool {
	return isVerdict(err) || errors.Is(err, ErrNotArchived) || errors.Is(err, ErrNoWholeCopy)
}

// First returns the first good answer. Its error is Lacking only if every region answered, since one
// that could not may hold what is asked for. read is called from several goroutines at once.
func First[T any](ctx context.Context, set Set, read func(context.Context, *Reader) (T, error)) (T, error) {
	rest, said := slices.Clone(set.readers), map[string]error{} // by region
	answer, ok := hedge.Race[*Reader, T]{
		Silent: silentAfter, Slow: slowAfter,
		Next: func() (*Reader, bool) {
			if len(rest) == 0 {
				return nil, false
			}
			i := max(0, slices.IndexFunc(rest, func(s *Reader) bool { return !set.suspects.Has(s) }))
			next := rest[i]
			rest = slices.Delete(rest, i, i+1)
			return next, true
		},
		Try: func(ctx context.Context, s *Reader) (T, error) {
			ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
			defer cancel()
			return read(ctx, s)
		},
		Failed: func(s *Reader, err error) {
			if !isVerdict(said[s.Region]) {
				said[s.Region] = err
			}
			if errors.Is(err, object.ErrTakenDown) {
				rest = nil // a region that still has the bytes is only late
			} else if isVerdict(err) {
				rest = slices.DeleteFunc(rest, func(other *Reader) bool { return other.Region == s.Region })
			} else if !errors.Is(err, ErrForeign) {
				set.suspects.Add(s)
			}
		},
		Overtaken: set.suspects.Add,
	}.Run(ctx)
	switch {
	case ok:
		return answer, nil
	case ctx.Err() != nil:
		return answer, ctx.Err()
	}
	return answer, summarise(said)
}

func summarise(said map[string]error) error {
	var causes []string
	for region, err := range said {
		causes = append(causes, region+": "+err.Error())
	}
	slices.Sort(causes)
	all := slices.Collect(maps.Values(said))
	if errors.Is(errors.Join(all...), object.ErrTakenDown) {
		return object.ErrTakenDown
	}
	if slices.ContainsFunc(all, func(err error) bool { return !isVerdict(err) }) {
		return fmt.Errorf("no archive can be read (%s)", strings.Join(causes, "; "))
	}
	switch joined := errors.Join(all...); {
	case errors.Is(joined, object.ErrDamaged):
		return fmt.Errorf("%w (%s)", ErrNoWholeCopy, strings.Join(causes, "; "))
	case errors.Is(joined, object.ErrLost):
		return object.ErrLost
	}
	return ErrNotArchived
}

// Each asks every region at once. It returns the answers by region, and why the others gave none.
func Each[T any](ctx context.Context, set Set, read func(context.Context, *Reader) (T, error)) (map[string]T, error) {
	regions := map[string][]*Reader{}
	for _, s := range set.readers {
		regions[s.Region] = append(regions[s.Region], s)
	}
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]T{}
		failed  error
	)
	for region, readers := range regions {
		asking.Go(func() {
			answer, err := First(ctx, Set{readers, set.suspects}, read)
			mu.Lock()
			defer mu.Unlock()
			if failed = errors.Join(failed, err); err == nil {
				answers[region] = answer
			}
		})
	}
	asking.Wait()
	return answers, failed
}

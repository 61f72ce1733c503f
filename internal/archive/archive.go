// Package archive records every channel into a region's archive, and reads history back from this
// region or any other.
//
// A channel's archive is a chain of indexes, each starting where the one before ends. They are
// written in order, each only after the track objects and init segments that it refers to are
// durable. So the newest index alone proves that every slot below its end is archived, and is all
// that a packager needs in order to resume.
package archive

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/archive/blob"
	"lockstep/internal/config"
	"lockstep/internal/monitor"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/timeline"
)

// Live is what the packager knows from the stores. It is called from many goroutines.
type Live interface {
	// Rows returns the outcomes of [from, to), or false unless all are decided and none is below Floor.
	Rows(ch *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool)
	// Floor returns the slot below which only archives know the outcomes.
	Floor(ch *config.Channel) timeline.Slot
	// Inits returns the decided init segments in ladder order; nil where there is none yet.
	Inits(ch *config.Channel) [][]byte
	// Segments fetches a segments.Run at the lowest priority: its first at least, and maybe not all.
	Segments(ctx context.Context, run []segments.Decided) ([][]byte, error)
	// Archived says that this region durably holds every slot below the given one, or has held it
	// until its retention ran out.
	Archived(ch *config.Channel, below timeline.Slot)
}

// Archive is one packager's access to its region's archive. It is safe for concurrent use.
type Archive struct {
	config     *config.Live
	packager   string
	span       int64 // fixed for the life of the process
	live       Live
	creds      Credentials
	complaints *monitor.Complaints

	store   blob.Store
	own     *shelf
	others  atomic.Pointer[shelves]
	indexes *lru.Cache[cacheKey, cachedIndex]

	colleagues sync.Map // *colleague by name

	turns  *semaphore.Weighted
	pace   *pace
	counts counts

	mu         sync.Mutex
	channels   map[string]*recorder // replaced, never changed
	troubledAt time.Duration        // when a turn on a channel of its own last failed or was slow
	newest     time.Time            // the end of the newest slot archived on any channel
}

// New returns a packager's archive. It does no I/O, so a packager starts while its archive is down.
func New(cfg *config.Live, packager string, live Live, creds Credentials, log *slog.Logger) (*Archive, error) {
	region, ok := regionOf(cfg.Current(), packager)
	if !ok {
		return nil, fmt.Errorf("no region has a packager named %q", packager)
	}
	store, err := blob.Open(region.Archive)
	if err != nil {
		return nil, err
	}
	return newOn(store, cfg, packager, live, creds, log)
}

func newOn(store blob.Store, cfg *config.Live, packager string, live Live, creds Credentials, log *slog.Logger) (*Archive, error) {
	cluster := cfg.Current()
	region, _ := regionOf(cluster, packager)
	indexes, err := lru.New[cacheKey, cachedIndex](int(max(cachedSlots/cluster.ArchiveSpan, 2*readAhead)))
	if err != nil {
		return nil, err
	}
	a := &Archive{
		config: cfg, packager: packager, span: cluster.ArchiveSpan, live: live, creds: creds, complaints: monitor.NewComplaints(log),
		store: store, own: &shelf{Reader: store, region: region.Name}, indexes: indexes,
		turns: semaphore.NewWeighted(turnBudget), pace: newPace(),
	}
	a.meetRegions(cluster)
	return a, nil
}

func (a *Archive) meetRegions(cluster *config.Cluster) {
	others := otherRegions(cluster, a.own.region, a.packager, a.creds)
	a.others.Store(&others)
}

func regionOf(cluster *config.Cluster, packager string) (config.Region, bool) {
	for _, region := range cluster.Regions {
		if slices.ContainsFunc(region.Packagers, func(p config.Packager) bool { return p.Name == packager }) {
			return region, true
		}
	}
	return config.Region{}, false
}

// Handler serves this region's objects to other regions, under /archive/. It checks no credential.
func (a *Archive) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", blob.Handler(a.store))
	mux.HandleFunc("GET "+alivePath, answerAlive)
	return mux
}

func (a *Archive) complain(message string, err error) {
	a.complaints.Add("archive: "+message, "error", err)
}

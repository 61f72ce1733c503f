// Package archive runs one packager's part in its region's archive. It holds the ownership record, decides which
// channels this packager records, and gives each job its turns. The jobs are packages of their own:
//
//	record    extends each channel's chain as slots are decided
//	worker    copies, checks and deletes the rest, as reconcile says by the catalog
//	schedule  says which archived channels need a worker
//	repair    finds damage, and erases takedowns
//	late      keeps the late copies of gaps
//	playback  reads for viewers
//	audit     is the operator's tools
//
// They stand on ownership (whose an archive is), reader (checked reads), object (the format) and blob.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/playback"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/repair"
	"lockstep/internal/archive/spread"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/base/monitor"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/mtls"
)

// harmQueue bounds what viewers' reads may ask to have repaired. The scrub or a later read finds the rest.
const harmQueue = 64

var errUnclaimed = errors.New("this region's archive is not claimed")

// Live is the packager's side of the archive. It is called from many goroutines.
type Live interface {
	record.Live
	// End returns the slot at which the channel was decided to end, or config.Forever.
	End(ch *config.Channel) timeline.Slot
	// Claimed says which archive this packager finds in its region's place. With id 0 it can vouch for none, and what was
	// reported before is in doubt. A packager that merely starts or stops says nothing.
	Claimed(id uint64)
	// Archived gives the report that the packager is to repeat to the stores. With the zero report it no longer speaks for the channel.
	Archived(ch *config.Channel, report wire.Archived)
	// Unreadable takes the place of Archived until that is next called. What was reported of this one channel is in doubt.
	Unreadable(ch *config.Channel)
}

// Credentials is how a packager proves who it is, and which cluster's.
type Credentials interface {
	reader.Credentials
	ClusterID() string
}

// Archive is one packager's access to its region's archive. It is safe for concurrent use.
type Archive struct {
	*playback.Reader

	// CatalogOf may be set before Run. It returns a catalog with the rules of a channel outside the packager's share, or nil.
	CatalogOf func(channel string) *catalog.State
	// MustYield may be too. It reports whether a channel's stores need their time for live slots.
	MustYield func(*config.Channel) bool
	// HoldersBehind may be too. See record.Writer.
	HoldersBehind func(*config.Channel, timeline.Slot) bool

	config     *config.Live
	control    Log // nil if the plan is fixed; there is then no catalog
	packager   string
	span       int64 // fixed for the life of the process
	live       Live
	creds      Credentials
	log        *slog.Logger
	complaints *monitor.Complaints
	open       func(config.Archive) (blob.Store, error)
	mounts     func() map[string]mount
	confirmed  func() bool // the share of the plan is up to date

	others  atomic.Pointer[reader.Set]
	former  atomic.Pointer[[]*reader.Reader] // see former.go
	places  []config.Archive                 // likewise; only Run touches it
	session atomic.Pointer[session]          // nil while the archive is not claimed
	trouble atomic.Pointer[trouble]          // with the ownership record; nil if there is none
	newest  atomic.Int64                     // the catalog.Time at the end of the newest slot decided on any channel
	aired   atomic.Int64                     // the same for slots that have media
	changed chan struct{}
	harms   chan repair.Harm

	reach     atomic.Pointer[ownership.Reach]
	reachPath string // empty for a packager with no data folder

	era atomic.Uint64

	canary     ownership.Canary // only the current session's vouch touches it
	rolledBack atomic.Bool      // a canary has been lost since the packager started

	recording, repairing *semaphore.Weighted // memory for turns
	pace                 *record.Pace
	listing              *rate.Limiter
	counts               counts
}

// New returns a packager's archive. It does not touch the archive, so a packager starts while that is down.
func New(cfg *config.Live, control Log, packager string, live Live, creds Credentials, log *slog.Logger) (*Archive, error) {
	return newOn(spread.Open, cfg, control, packager, live, creds, log)
}

func newOn(open func(config.Archive) (blob.Store, error), cfg *config.Live, control Log, packager string, live Live, creds Credentials, log *slog.Logger) (*Archive, error) {
	cluster := cfg.Current()
	region, ok := regionOf(cluster, packager)
	if !ok {
		return nil, fmt.Errorf("no region has a packager named %q", packager)
	}
	if _, err := open(region.Archive); err != nil {
		return nil, err
	}
	a := &Archive{
		config: cfg, control: control, packager: packager, span: cluster.ArchiveSpan, live: live, creds: creds, log: log,
		complaints: monitor.NewComplaints(log), open: open, mounts: hostMounts, confirmed: cfg.Confirmed, canary: ownership.Canary{Packager: packager},
		changed: make(chan struct{}, 1), harms: make(chan repair.Harm, harmQueue),
		recording: semaphore.NewWeighted(turnBudget), repairing: semaphore.NewWeighted(repairBudget), pace: record.NewPace(),
		listing: rate.NewLimiter(pagesPerSecond, pagesPerSecond*int(maxLookEvery/time.Second)),
	}
	a.Reader = playback.NewReader(&reader.Reader{Reader: claimed{a}, Region: thisRegion}, a.otherRegions, a.viewersCatalog, a.span, func(h repair.Harm) {
		select {
		case a.harms <- h:
		default:
		}
	})
	a.Unowed = func(channel string) {
		if t := a.session.Load(); t != nil {
			t.playedUnowed.Store(channel, true)
		}
	}
	a.former.Store(new([]*reader.Reader))
	a.loadReach(cluster.Packager(packager).Data)
	cfg.OnChange(a.reconfigure)
	a.reconfigure(cfg.Current())
	return a, nil
}

// thisRegion names the packager's own reader. No region can have this name.
const thisRegion = "this region"

func (a *Archive) reconfigure(cluster *config.Cluster) {
	region, _ := regionOf(cluster, a.packager)
	others := reader.Others(cluster, region.Name, a.packager, a.creds)
	a.others.Store(&others)
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// Era rises whenever the packager drops what it knew of the archives, or a region comes to want more of a channel. Rows read in an
// earlier era must not be listed, since they may have been deleted meanwhile. It never waits.
func (a *Archive) Era(channel string) uint64 {
	return a.era.Load() + a.viewersCatalog(channel).Widened(channel)
}

func (a *Archive) beginEra() {
	a.Forget() // first, so that the new era starts with no index of the old
	a.era.Add(1)
}

// otherRegions returns their archives, and those that this region has moved from.
func (a *Archive) otherRegions() reader.Set {
	set := *a.others.Load()
	for _, r := range *a.former.Load() {
		set = set.After(r)
	}
	return set
}

func regionOf(cluster *config.Cluster, packager string) (config.Region, bool) {
	for _, region := range cluster.Regions {
		if slices.ContainsFunc(region.Packagers, func(p config.Packager) bool { return p.Name == packager }) {
			return region, true
		}
	}
	return config.Region{}, false
}

// claimed reads the region's archive only while it is claimed, so that nobody is given what another cluster wrote there.
type claimed struct{ *Archive }

func (c claimed) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if t := c.session.Load(); t != nil {
		return t.writer.Store.Get(ctx, key, offset, length)
	}
	return nil, errUnclaimed
}

func (c claimed) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	if t := c.session.Load(); t != nil {
		return t.writer.Store.List(ctx, dir, after, limit)
	}
	return nil, errUnclaimed
}

// Handler serves this region's objects to other packagers, under /archive/. It checks no credential.
func (a *Archive) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", blob.Handler(claimed{a}))
	mux.Handle(ownership.FormerPath+"/", http.StripPrefix(ownership.FormerPath, blob.Handler(leftBehind{a})))
	mux.HandleFunc("GET "+stuckPath, a.answerStuck)
	mux.HandleFunc("GET "+ownership.ReachPath, a.answerReach)
	mux.HandleFunc("GET "+ownership.CatalogPath+"{channel}", a.answerCatalog)
	mux.HandleFunc("GET "+upgrade.RememberedPath, a.answerRemembered)
	return mux
}

// answerCatalog gives the operator's tools a channel's rules. Without a quorum it answers from the share, so they go on working.
func (a *Archive) answerCatalog(w http.ResponseWriter, r *http.Request) {
	name, rules := r.PathValue("channel"), a.catalog()
	if rules.Known() {
		_ = a.control.Sync(r.Context()) // nothing is deleted while that fails
		rules = a.control.CatalogOf(name)
	}
	var err error
	if rules == nil {
		_, rules, err = a.control.Find(r.Context(), name)
	}
	if rules == nil {
		http.Error(w, fmt.Sprint("the catalog has no word on that channel: ", err), http.StatusServiceUnavailable)
		return
	}
	mtls.Reply(w, rules.Share([]string{name}))
}

func (a *Archive) complain(message string, err error) {
	a.complaints.Add("archive: "+message, "error", err)
}

// trouble is why a packager cannot vouch for its archive.
type trouble struct {
	cause error
	since time.Duration
}

func (a *Archive) noteTrouble(cause error) {
	if cause == nil {
		a.trouble.Store(nil)
		return
	}
	now := trouble{cause, timeline.Mono()}
	if before := a.trouble.Load(); before != nil {
		now.since = before.since
	}
	a.trouble.Store(&now)
	if errors.Is(cause, ownership.ErrRefused) {
		a.complain("nothing is recorded in this region", cause)
	} else {
		a.complain("its claim cannot be checked", cause)
	}
}

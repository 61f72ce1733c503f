// Package config is the one YAML file that describes a cluster, checked and with defaults filled in.
// A Cluster is never changed once loaded: a reload makes a new one.
package config

import (
	"time"

	"lockstep/internal/outcome"
)

// Cluster is every node and channel of one deployment.
type Cluster struct {
	Credentials string // folder with the CA's certificate and this node's own
	Source      *Source
	Sites       [outcome.Sites]Site
	Regions     []Region
	Channels    []*Channel
	Outputs     []Output // by name
	Revoked     []string // the users whose credentials no longer count, in order
	KeyServers  map[string]KeyServer
	Webhooks    map[string]Webhook

	Window        int64         // slots in a live manifest
	MaxSourceSkew time.Duration // how far a source may be from a host's clock
	WaitForSite   time.Duration // how long an old slot that no other site witnessed waits for the third site
	RepairAfter   time.Duration // how long a site waits for a second matching copy before it moves bytes
	// Standby has the third site of each route stream from both ends, so that a death leaves nothing to move.
	// That takes about 200 ms off the slot of a death. It is off because three times the bytes cross, which on narrow
	// paths costs as much as it gains. Turn it on where links are wide. See journal/lag-through-a-loss.md.
	Standby     bool
	Retention   time.Duration // how long stores keep segments that two regions have archived
	ArchiveSpan int64         // slots in an archive object
	// ManualPlacement keeps the cluster from giving channels other nodes by itself, even when theirs have failed.
	ManualPlacement bool
	// SpreadEpochs has the cluster give new channels their epochs (epochs.go), so that they do not all queue at one instant. With 500
	// channels in a group, that about halves the lag. It is off when the key is absent because those channels' segments no longer start
	// on even seconds, which older files and scripts may rely on, and stores batch less. Turn it on from about a hundred channels
	// in a group; `init` does. See journal/spread-epochs.md.
	SpreadEpochs bool

	// Edition is the number under which this node knows the file's plan, which orders plans. It is no part of the file.
	Edition uint64
	// Inherited says that the plan is the file that was in force before an upgrade, and that the control log has yet to begin.
	Inherited bool
	// Gate is no part of the file either.
	Gate Gate
	// Nor are the names of the stores that have left the plan.
	Departed []string
	// Cancelled has the fingerprints of the bookings that were lately deleted before their starts.
	Cancelled []uint64

	index  *index                     // see Place
	others func(name string) *Channel // see Also
}

// Source is the simulator of contribution feeds.
type Source struct {
	Name    string
	Address string // control endpoint, over mutual TLS
	Listen  string // defaults to Address
	Seed    uint64
	Inputs  [outcome.Sites]Input
}

// Input is what the simulated path from the source does to one site's frames.
type Input struct {
	Delay, Jitter            time.Duration
	Loss, Duplicate, Reorder float64       // probability for each frame
	Dropout, DropoutEvery    time.Duration // length of a drop-out, and the mean time between them on a channel
}

// Site is one place that votes on every channel, and encodes it unless it is the tiebreaker.
type Site struct {
	Name      string
	Encoders  []Encoder
	Stores    []Store
	DrainFrom time.Time // from then on its pictures are the last choice; zero if never
	Ingest    string    // an address that leads outside encoders to any of its stores; may be empty
	// Tiebreaker says that it encodes nothing; see tiebreaker.go.
	Tiebreaker bool
}

// Encoder is one process of the synthetic encoder.
type Encoder struct {
	Name    string
	Group   string        // it cuts that group's channels
	Address string        // UDP, for frames
	Listen  string        // defaults to Address
	Differ  bool          // make bytes unlike any other site's, as real encoders do
	Beside  string        // a store whose name places its channels, in place of its own
	Keep    time.Duration // how long it holds in memory a segment that no store has taken; 0 for its default
	Data    string        // its folder; empty for the default
	Habits  Habits
	Drain   bool // its channels are to be moved to others
	Gateway
}

// Store is one voter. It votes on its share of the channels for slots that start in [From, Until).
type Store struct {
	Name        string
	Site        outcome.Site
	Group       string
	Address     string // mutual TLS: ingest, copies and links
	Listen      string // defaults to Address
	Data        string
	From, Until time.Time // zero for no bound
	MaxDisk     int64     // bytes; 0 for the whole file system
	Member      bool      // see Site.Member
	Drain       bool      // its channels are to be moved to others
}

// Region is one place that serves viewers and keeps an archive.
type Region struct {
	Name      string
	URL       string // where viewers reach it, for the list of backups in manifests; may be empty
	Packagers []Packager
	Archive   Archive
}

// Packager is one origin for viewers.
type Packager struct {
	Name                  string
	Region                string
	Group                 string
	Viewers               string // address for viewers
	Address               string // mutual TLS: status, metrics, and archive reads by other regions
	Listen                string // defaults to Address
	Data                  string
	Cache                 int64  // bytes of segments kept in memory
	ViewerCert, ViewerKey string // PEM files that turn on TLS for viewers
	Drain                 bool   // its channels are to be moved to others
}

// Archive is where a region records: a folder, or a bucket if S3 is set.
type Archive struct {
	Dir       string
	S3        *S3
	Retention time.Duration // 0 keeps everything
	Spread    int           // over so many folders or prefixes; 0 is one. See Places
}

// S3 names a bucket. Keys come from the usual AWS environment variables.
type S3 struct {
	Endpoint, Region, Bucket, Prefix string // Endpoint is a URL
	Role                             bool   // keys come from the host's or container's role instead
}

// Stores returns every site's stores.
func (c *Cluster) Stores() []Store {
	var all []Store
	for _, site := range c.Sites {
		all = append(all, site.Stores...)
	}
	return all
}

// Packagers returns every region's packagers.
func (c *Cluster) Packagers() []Packager {
	var all []Packager
	for _, region := range c.Regions {
		all = append(all, region.Packagers...)
	}
	return all
}

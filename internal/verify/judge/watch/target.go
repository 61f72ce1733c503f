package watch

import (
	"crypto/tls"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"lockstep/internal/archive/reader"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
)

// Target is a cluster, and how to reach it.
type Target struct {
	Cluster judge.Cluster
	Origins []Origin // in the order of Cluster.Origins
	Stores  []Store
	Source  *source.Client // nil if real encoders feed every channel
	History time.Duration  // the shortest time for which a region keeps its archive; 0 if all keep everything

	toCome int // how many of the last channels do not exist yet; see Expect

	archives map[string]*reader.Reader // by packager
	span     int64                     // the cluster's archive_span

	creds *pki.Credentials

	mu      sync.RWMutex
	gained  []Store                    // by later plans
	planned map[string]*config.Channel // as the last plan to have each had it
	sites   [outcome.Sites]config.Site // of the last plan
	duties  judge.Duties               // a store has each channel that it has voted on or is to
	ending  map[string]*config.Channel // those that had an end in the last plan to have them
}

// Origin is where viewers reach one packager.
type Origin struct {
	Address string
	TLS     *tls.Config // nil for plain HTTP
	// Output is asked in place of /live/, with Secret. See Target.Through.
	Output, Secret string
}

// Store is where an operator reaches one store.
type Store struct {
	Name   string
	Site   int
	URL    string
	Client *http.Client
}

// NewTarget describes the cluster of a cluster file, reached with the operator's credential.
func NewTarget(c *config.Cluster, creds *pki.Credentials) *Target {
	t := &Target{Cluster: judge.Cluster{Window: c.Window, Keeps: c.Retention}, duties: judge.Duties{}, ending: map[string]*config.Channel{}}
	t.creds, t.archives, t.span, t.planned = creds, map[string]*reader.Reader{}, c.ArchiveSpan, map[string]*config.Channel{}
	for _, site := range c.Sites {
		t.Cluster.Sites = append(t.Cluster.Sites, site.Name)
		if site.Tiebreaker {
			t.Cluster.Tiebreaker = site.Name
		}
	}
	for _, s := range c.Stores() {
		t.Stores = append(t.Stores, t.reach(s))
	}
	for _, ch := range c.Channels {
		t.Cluster.Channels = append(t.Cluster.Channels, describe(ch))
	}
	t.Follow(c)
	for _, region := range c.Regions {
		if keeps := region.Archive.Retention; keeps > 0 && (t.History == 0 || keeps < t.History) {
			t.History = keeps
		}
		for _, p := range region.Packagers {
			t.Cluster.Origins = append(t.Cluster.Origins, judge.Origin{Name: p.Name, Region: region.Name})
			t.Origins, t.archives[p.Name] = append(t.Origins, originOf(p)), archiveOf(p, creds)
		}
	}
	if c.Source != nil {
		t.Source = &source.Client{HTTP: creds.Client(c.Source.Name), Address: c.Source.Address}
	}
	return t
}

func (t *Target) reach(s config.Store) Store {
	return Store{s.Name, int(s.Site), "https://" + s.Address, t.creds.Client(s.Name)}
}

// Expect has channels judged as they will be once they have been changed or created. Call it before New.
func (t *Target) Expect(planned []*config.Channel) {
	positions := map[string]int{}
	for i, ch := range t.Cluster.Channels {
		positions[ch.Name] = i
	}
	for _, ch := range planned {
		i, exists := positions[ch.Name]
		if exists {
			t.Cluster.Channels[i] = describe(ch)
		} else {
			t.Cluster.Channels = append(t.Cluster.Channels, describe(ch))
			t.toCome++
		}
	}
}

// Follow adds the stores that a later plan gives the channels, and notes their ends.
func (t *Target) Follow(c *config.Cluster) {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := map[string]bool{}
	for _, s := range slices.Concat(t.Stores, t.gained) {
		known[s.Name] = true
	}
	for _, s := range c.Stores() {
		if !known[s.Name] {
			t.gained = append(t.gained, t.reach(s))
		}
	}
	now := Now()
	if len(t.planned) == 0 {
		now = 0 // the first plan is as old as the cluster
	}
	sameNodes := reflect.DeepEqual(t.sites, c.Sites)
	t.sites = c.Sites
	for _, ch := range c.Channels {
		if sameNodes && t.planned[ch.Name] == ch {
			continue // a scheduler makes many changes a second, each to one channel
		}
		t.planned[ch.Name] = ch
		delete(t.ending, ch.Name)
		if ch.End != config.Forever {
			t.ending[ch.Name] = ch
		}
		for _, site := range c.Sites {
			for _, tenure := range c.Tenures(site.Stores[0].Site, ch) {
				t.duties.Note(tenure.Store, ch.Name, now)
			}
			for _, heir := range c.Heirs(site.Stores[0].Site, ch) {
				t.duties.Note(heir, ch.Name, now)
			}
			t.duties.Note(c.EncoderOf(site.Stores[0].Site, ch), ch.Name, now)
		}
	}
}

// endedBy returns the channels whose ends, as Follow last saw them, have passed. The plan drops them once they are archived.
func (t *Target) endedBy(now time.Time) (ended []judge.Channel) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, ch := range t.ending {
		if ch.End <= ch.SlotAt(now) {
			ended = append(ended, describe(ch))
		}
	}
	return ended
}

func (t *Target) votesOn(store, channel string) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	_, votes := t.duties[store][channel]
	return votes
}

// dutiesSoFar returns a copy, since the plan may go on changing.
func (t *Target) dutiesSoFar() judge.Duties {
	t.mu.RLock()
	defer t.mu.RUnlock()
	duties := judge.Duties{}
	for node, channels := range t.duties {
		duties[node] = maps.Clone(channels)
	}
	return duties
}

func describe(slots *config.Channel) judge.Channel {
	ch := slots.Joined()
	d := judge.Channel{
		Name: ch.Name, Epoch: ch.Epoch.UnixNano(), Segment: ch.Segment.String(), First: ch.First, End: ch.End,
		Slate: ch.EverSlate(), External: ch.External, Wait: judge.Time(ch.WaitForEncoder), Protected: ch.Protected(), Parts: slots.Parts,
	}
	for i, t := range ch.Tracks {
		if t.Kind == config.Text {
			continue // promises 4 and 5 are about pictures and sound, which subtitles must not disturb
		}
		first, end := ch.Span(i)
		d.Tracks = append(d.Tracks, judge.Track{
			Name: t.Name, Rate: t.Grid.Rate.String(), Phase: t.Grid.Phase.String(), Timescale: t.Grid.Timescale, First: first, End: end,
			Bitrate: t.Bitrate,
		})
	}
	blackOut(&d, slots, config.LiveOutput)
	return d
}

func originOf(p config.Packager) Origin {
	origin := Origin{Address: p.ViewerAddress()}
	if p.ViewerCert != "" {
		// The certificate is for the public name, which the cluster file does not give.
		origin.TLS = &tls.Config{InsecureSkipVerify: true}
	}
	return origin
}

// regions returns each region's origins.
func (t *Target) regions() (regions [][]int) {
	for i, origin := range t.Cluster.Origins {
		if i == 0 || origin.Region != t.Cluster.Origins[i-1].Region {
			regions = append(regions, nil)
		}
		regions[len(regions)-1] = append(regions[len(regions)-1], i)
	}
	return regions
}

// StoreOutage returns an outage, with no times, of the named store's share of its site.
func (t *Target) StoreOutage(name string, part judge.Part) judge.Outage {
	store := t.Stores[slices.IndexFunc(t.Stores, func(s Store) bool { return s.Name == name })]
	return t.ShareOutage(t.Cluster.Sites[store.Site], part, func(channel string) bool { return t.votesOn(name, channel) })
}

// ShareOutage returns an outage, with no times, of some of a site's channels.
func (t *Target) ShareOutage(site string, part judge.Part, hit func(channel string) bool) judge.Outage {
	outage := judge.Outage{Part: part, Place: site}
	for _, ch := range t.Cluster.Channels {
		if hit(ch.Name) {
			outage.Channels = append(outage.Channels, ch.Name)
		}
	}
	switch len(outage.Channels) {
	case len(t.Cluster.Channels):
		outage.Channels = nil
	case 0:
		outage.Channels = []string{""} // no channel's name, since an empty list means all
	}
	return outage
}

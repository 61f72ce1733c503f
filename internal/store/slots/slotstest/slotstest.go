// Package slotstest gives the tests of a store's parts one channel to work on, with no store around it.
package slotstest

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// First is the channel's first slot.
const First timeline.Slot = 100

// Rig is store a's view of a channel that has one video track, and slots of two seconds. It votes with the stores b and c.
type Rig struct {
	*slots.Channel
	Track *slots.Track
	B, C  *health.Peer
	Heard []*health.Peer // those that are heard at each tick; at first, both

	tb testing.TB
}

// New returns a store that has started and has had no upload, just as the first slot begins.
func New(tb testing.TB) *Rig {
	grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	if err != nil {
		tb.Fatal(err)
	}
	cfg := &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: grid.Segment, First: First, End: config.Forever,
		Order: [...]outcome.Site{0, 1, 2}, Tracks: []config.Track{{Name: "v", Kind: config.Video, Grid: grid}},
	}
	cluster := &config.Cluster{
		Channels: []*config.Channel{cfg}, Window: 6, MaxSourceSkew: config.DefaultMaxSourceSkew,
		RepairAfter: config.DefaultRepairAfter, WaitForSite: config.DefaultWaitForSite, Retention: config.DefaultRetention,
	}
	for i, name := range []string{"a", "b", "c"} {
		cluster.Sites[i] = config.Site{Name: name, Stores: []config.Store{{Name: name, Site: outcome.Site(i)}}}
	}
	clock := health.NewClock(timeline.Instant{Wall: cfg.Start(First - 5)})
	self, peers := health.NewSelf(&clock), health.NewRoster(&clock)
	self.Vouched, self.HeardAll = true, true
	peers.Meet(cluster, cluster.ShareOf("a"), 0)
	book := &slots.Book{Store: "a", Cluster: cluster, Clock: &clock, Self: &self, Peers: &peers, Commits: new(commit.Group)}

	ch := book.Add(cfg.ID())
	ch.AddTrack()
	ch.Configure(cfg)
	ch.Fingerprint, ch.LowWatermark = cfg.Fingerprint(), outcome.Outset(First)
	ch.Source = timeline.Clock{Epoch: cfg.Epoch, Segment: ch.Segment, MaxSkew: cluster.MaxSourceSkew}
	for site := range ch.Tenures {
		ch.Tenures[site] = cluster.Tenures(outcome.Site(site), cfg)
	}
	r := &Rig{Channel: ch, Track: ch.Lead(), B: peers.Named("b"), C: peers.Named("c"), tb: tb}
	r.Heard = []*health.Peer{r.B, r.C}
	voters := [...]*health.Peer{nil, r.B, r.C}
	ch.Memberships = []slots.Membership{{From: slots.BeforeAll, To: config.Forever, Member: true, Named: true, Mine: true, Peers: voters}}
	r.RunTo(First)
	return r
}

// Run lets so much time pass, with every tick on time.
func (r *Rig) Run(d time.Duration) {
	clock := r.Clock
	for end := clock.Now.Mono + d; clock.Now.Mono < end; {
		clock.Advance(timeline.Instant{Mono: clock.Now.Mono + policy.Tick, Wall: clock.Now.Wall.Add(policy.Tick)})
		clock.Tick()
		for _, p := range r.Heard {
			p.Hear(&wire.Header{Sent: clock.Running(), Echo: clock.Running()}, true)
		}
	}
}

// RunTo runs until slot n begins.
func (r *Rig) RunTo(n timeline.Slot) { r.Run(r.Cfg.Start(n).Sub(r.Clock.Now.Wall)) }

// Told takes the messages that wait for a peer.
func (r *Rig) Told(p *health.Peer) (messages []wire.Message) {
	for _, body := range p.Next.Take() {
		_, items, err := wire.Open(wire.Seal(wire.Header{}, body))
		if err != nil {
			r.tb.Fatal(err)
		}
		for _, item := range items {
			messages = append(messages, item.Message)
		}
	}
	return messages
}

// Sync makes the records so far durable, and returns them.
func (r *Rig) Sync() []byte {
	w := r.Commits.Begin(r.Commits.Durable(), r.Clock.Now.Mono)
	for _, at := range r.Commits.End().Freed {
		r.Media.Freed(at)
	}
	return w.Records
}

// Copy returns one of those bytes, which lies in that media file.
func Copy(bytes string, file uint32) slots.Copy {
	return slots.Copy{Value: outcome.Of([]byte(bytes)), At: medialog.Location{First: file, File: file}}
}

// Decide has slot n decided for the bytes of c, which are at those sites. If a's is one of them, it has the copy.
func (r *Rig) Decide(n timeline.Slot, c slots.Copy, holders outcome.SiteSet) {
	if holders.Has(r.Site) {
		r.Track.KeepOpen(r.Track.RangeOf(n), c, true)
	}
	r.Track.Enter(n, n+1, outcome.Choice{Value: c.Value, Holders: holders}, false)
}

package load

import (
	"math"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Demand is what channels take of one node.
type Demand struct {
	Cores float64
	Disk  int64 // bytes
	// Segments is how many a second pass through a store's one lock, which more cores do not widen.
	Segments float64
}

// Plus returns the sum.
func (d Demand) Plus(more Demand) Demand {
	return Demand{d.Cores + more.Cores, d.Disk + more.Disk, d.Segments + more.Segments}
}

// What one core does in a second on the machines of docs/performance.md. These only estimate a channel's cost before it is on air.
// A node that turns out to use more says so in its reports.
const (
	storeUploads, storeBytes         = 3000, 200e6
	packagerSegments, packagerBytes  = 5000, 300e6
	syntheticUploads, syntheticBytes = 5000, 300e6
	// These are of grainy 1080p60 at 20 Mbit/s. The feed is taken to be as large as the largest track, and is scaled for each.
	decodedPixels, scaledPixels, encodedPixels = 170e6, 800e6, 80e6
	hevcCosts                                  = 3
	// mendedShare is that of a copied track's segments which are taken to lack a picture, and so to be encoded.
	mendedShare = 0.2
)

// presetCosts are how many times as long each takes as no preset.
var presetCosts = map[config.Preset]float64{"": 1, "ultrafast": 0.5, "superfast": 1, "veryfast": 1.5, "faster": 2.3, "fast": 2.8, "medium": 3.2, "slow": 4.5}

// StoreDemand returns what a channel takes of its store at one site, from slot n until its next change.
func StoreDemand(c *config.Cluster, ch *config.Channel, n timeline.Slot) Demand {
	segments, bytes := rates(ch, n)
	return Demand{segments/storeUploads + bytes/storeBytes, int64(bytes * c.KeptFor(ch).Seconds()), segments}
}

// EncoderDemand is StoreDemand for its encoder.
func EncoderDemand(ch *config.Channel, n timeline.Slot) Demand {
	segments, bytes := rates(ch, n)
	return Demand{Cores: segments/syntheticUploads + bytes/syntheticBytes + ffmpegCores(ch, max(n, ch.First))}
}

// ffmpegCores returns what it takes to make a channel's pictures of its feed. Those that are copied take next to nothing, unless it conceals.
func ffmpegCores(ch *config.Channel, n timeline.Slot) (cores float64) {
	var feedPixels, encoded float64
	for i := range ch.Tracks {
		t := &ch.Tracks[i]
		if ch.Feed == nil || t.Kind != config.Video || !ch.Carries(i, n) {
			continue
		}
		pixels := float64(t.Width*t.Height) * float64(t.Grid.Rate.Num) / float64(max(t.Grid.Rate.Den, 1))
		if feedPixels = max(feedPixels, pixels); t.Copy {
			if ch.Feed.Conceal {
				cores += mendedShare * pixels * (1/decodedPixels + 1/scaledPixels + 1/encodedPixels)
			}
			continue
		}
		if ch.FormatAt(i, n).Codec == config.HEVC {
			pixels *= hevcCosts
		}
		cores, encoded = cores+pixels*presetCosts[t.Preset]/encodedPixels, encoded+1
	}
	return cores + min(encoded, 1)*feedPixels/decodedPixels + encoded*feedPixels/scaledPixels
}

// PackagerDemand is StoreDemand for each of its owners, with no viewers.
func PackagerDemand(ch *config.Channel, n timeline.Slot) Demand {
	segments, bytes := rates(ch, n)
	return Demand{Cores: segments/packagerSegments + bytes/packagerBytes}
}

// rates returns what a channel's tracks make in a second of slot n.
func rates(ch *config.Channel, n timeline.Slot) (segments, bytes float64) {
	n = max(n, ch.First)
	for i := range ch.Tracks {
		if ch.Carries(i, n) {
			segments += 1 / ch.Duration().Seconds()
		}
	}
	return segments, float64(ch.BitrateIn(n)) / 8
}

// Period is the Unix seconds [From, To).
type Period struct{ From, To int64 }

// Onward returns the period from a time on.
func Onward(from time.Time) Period { return Period{from.Unix(), math.MaxInt64} }

// Moment returns the second that a time lies in.
func Moment(at time.Time) Period { return Period{at.Unix(), at.Unix() + 1} }

// Rest returns what is left of a channel's life. It is empty if the channel has ended.
func Rest(ch *config.Channel, now time.Time) Period {
	ch = asBooked(ch, now)
	return periodOf(ch, max(ch.First, ch.SlotAt(ch.AssignsAt(now))), ch.End)
}

func periodOf(ch *config.Channel, from, to timeline.Slot) Period {
	p := Onward(ch.Start(from))
	if to != config.Forever {
		p.To = ch.Start(to).Unix()
	}
	if to != config.Forever && to == ch.End {
		p.To = reachedAt(ch, to)
	}
	return p
}

// reachedAt returns the second by which a channel is done with the slots below n. A late source needs its nodes for that much longer.
func reachedAt(ch *config.Channel, n timeline.Slot) int64 {
	return ch.Start(n).Add(-min(ch.Ahead, 0)).Unix()
}

func (p Period) overlaps(other Period) bool { return max(p.From, other.From) < min(p.To, other.To) }

// Booking is a channel's demand on one node for a period.
type Booking struct {
	Node string
	Period
	Demand
}

// Bookings returns all that the plan has a channel take of stores, encoders and packagers from now on.
func Bookings(c *config.Cluster, ch *config.Channel, now time.Time) (all []Booking) {
	ch = asBooked(ch, now)
	var stores []config.Tenure
	var encoders, owners []string
	for site := range outcome.Site(outcome.Sites) {
		stores = append(stores, c.Tenures(site, ch)...)
		if ch.IsCutByCluster() {
			encoders = append(encoders, c.EncoderOf(site, ch))
		}
	}
	for _, region := range c.Regions {
		both := c.Owners(region.Name, ch)
		owners = append(owners, both[:]...)
	}
	book := func(node string, from, to timeline.Slot, d Demand) {
		if node != "" && from < to {
			all = append(all, Booking{node, periodOf(ch, from, to), d})
		}
	}
	for n := max(ch.First, ch.SlotAt(ch.AssignsAt(now))); n < ch.End; n = ch.NextChange(n) {
		until := min(ch.NextChange(n), ch.End)
		for _, t := range stores {
			book(t.Store, max(n, t.From), min(until, t.To), StoreDemand(c, ch, n))
		}
		for _, name := range encoders {
			book(name, n, until, EncoderDemand(ch, n))
		}
		for _, name := range owners {
			book(name, n, until, PackagerDemand(ch, n))
		}
	}
	for _, t := range stores {
		// A store that is to hand over votes until a late source has come to that slot.
		if ch.Ahead < 0 && t.Store != "" && ch.First < t.To && t.To < ch.End && ch.VotingSlot(c.Store(t.Store).Site, now) < t.To {
			all = append(all, Booking{t.Store, Period{ch.Start(t.To).Unix(), reachedAt(ch, t.To)}, StoreDemand(c, ch, t.To-1)})
		}
	}
	for _, name := range owners { // they have its last spans to record
		book(name, ch.End, config.Forever, Demand{})
	}
	return all
}

package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Bursts has what channels put on each store and link as their segments end, by epoch. The zero Bursts is empty.
type Bursts struct{ calendar Calendar }

// burden is what a channel takes of one store or link.
type burden struct {
	on string
	Demand
}

// burdens names each store and link together with the channel's segment length, since only channels of one length keep in step.
// A link is charged for all that it carries while the third site is lost.
func burdens(c *config.Cluster, ch *config.Channel, now time.Time) (all []burden) {
	n := min(max(ch.First, ch.SlotAt(now)), ch.End-1)
	segments, bytes := rates(ch, n)
	length, order := ch.SegmentDuration().String(), c.Preference(ch, n)
	for i, site := range order {
		all = append(all, burden{length + " " + c.Tenures(site, ch).At(n).Store, Demand{Disk: int64(bytes), Segments: segments}})
		for _, to := range order[i+1 : outcome.Sites] {
			all = append(all, burden{fmt.Sprint(length, " ", int(site), ">", int(to)), Demand{Disk: int64(bytes)}})
		}
	}
	return all
}

func (b burden) at(epoch int) string { return fmt.Sprint(b.on, " ", epoch) }

// Put books a channel at the epoch that it has.
func (b *Bursts) Put(c *config.Cluster, ch *config.Channel, now time.Time) {
	b.book(ch, burdens(c, ch, now), ch.NearestEpoch(), Rest(ch, now))
}

func (b *Bursts) book(ch *config.Channel, all []burden, epoch int, during Period) {
	var bookings []Booking
	for _, one := range all {
		if during.From < during.To {
			bookings = append(bookings, Booking{one.at(epoch), during, one.Demand})
		}
	}
	b.calendar.Book(ch.Name, bookings)
}

// Drop forgets a channel.
func (b *Bursts) Drop(channel string) { b.calendar.Book(channel, nil) }

// Deal returns an epoch for each new channel, and books it at once, so that the next call counts it. The largest choose first.
func (b *Bursts) Deal(c *config.Cluster, channels []*config.Channel, now time.Time) map[string]time.Time {
	epochs := map[string]time.Time{}
	largestFirst := func(x, y *config.Channel) int {
		return cmp.Or(cmp.Compare(y.BitrateIn(y.First), x.BitrateIn(x.First)), cmp.Compare(x.Name, y.Name))
	}
	for _, ch := range slices.SortedFunc(slices.Values(channels), largestFirst) {
		b.Drop(ch.Name)
		all, during := burdens(c, ch, now), Rest(ch, now)
		epoch := b.lightest(all, during, int(ch.ID()>>32%config.Epochs))
		b.book(ch, all, epoch, during)
		epochs[ch.Name] = ch.NthEpoch(epoch)
	}
	return epochs
}

// lightest returns the epoch at which some burdens add least to the squares of each epoch's shares of tracks and bytes. So a large
// channel goes where there are few bytes, and a small one where there are few tracks. Of equals it takes the first from
// a given one on, so that members which cannot see each other's bookings seldom choose alike.
func (b *Bursts) lightest(all []burden, during Period, from int) (best int) {
	var cost [config.Epochs]float64
	for _, one := range all {
		var booked [config.Epochs]Demand
		total := one.Demand
		for epoch := range booked {
			booked[epoch] = b.calendar.Peak(one.at(epoch), during)
			total = total.Plus(booked[epoch])
		}
		for epoch, d := range booked {
			cost[epoch] += crowding(float64(one.Disk), float64(d.Disk), float64(total.Disk)) + crowding(one.Segments, d.Segments, total.Segments)
		}
	}
	least := math.Inf(1)
	for i := range config.Epochs {
		if epoch := (from + i) % config.Epochs; cost[epoch] < least {
			best, least = epoch, cost[epoch]
		}
	}
	return best
}

func crowding(added, booked, total float64) float64 {
	if total == 0 {
		return 0
	}
	return added / total * booked / total
}

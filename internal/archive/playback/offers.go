package playback

import (
	"sync/atomic"
	"weak"

	"github.com/zeebo/xxh3"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// offer is what the catalog says of a channel at one moment, as far as viewers are concerned. It never changes.
type offer struct {
	terms              catalog.Terms // with no duties if there is no catalog
	offered, unexpired reconcile.Slots
	widened            uint64
}

// recentOffers has the last offer of each channel, since every rewind and every poll of a long window needs one.
// It takes no lock. Channels whose names fall on one place displace each other.
type recentOffers [4096]atomic.Pointer[recentOffer]

// recentOffer is an offer, and all that it was worked out from. Neither a catalog nor a channel changes in place.
type recentOffer struct {
	offer
	rules   weak.Pointer[catalog.State] // so that a channel which nobody asks for keeps no old catalog alive
	channel *config.Channel
}

func (r *Reader) offerOf(ch *config.Channel) offer {
	rules, place := r.catalogOf(ch.Name), &r.offers[xxh3.HashString(ch.Name)%uint64(len(r.offers))]
	last := place.Load()
	if last != nil && last.channel == ch && last.rules.Value() == rules {
		return last.offer
	}
	grid, terms := reconcile.Grid{Channel: ch, Span: r.span}, rules.Terms(ch.Name)
	o := offer{terms, reconcile.Offered(grid, terms), reconcile.Unexpired(grid, terms), rules.Widened(ch.Name)}
	place.Store(&recentOffer{o, weak.Make(rules), ch})
	return o
}

package transfer

import (
	"time"

	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// Background bytes take what a link has to spare. Nobody tells a store how much that is, so it watches how long
// a peer's envelopes queue on the way here, which is the way that fetched bytes come. journal/backlog.md says why.

// headroom is the bytes that a background flow may have under way beyond its least.
type headroom struct {
	bytes int64
	at    time.Duration // running time; when the flow's last fetch ended
}

// judge takes the end of a fetch. In a round with no queue a full flow grows by a quarter, and in one with a queue it loses one.
func (h *headroom) judge(charge int64, full bool, queue, now time.Duration) {
	h.bytes, h.at = h.left(now), now
	if queue > policy.HushTime {
		h.bytes = max(h.bytes-charge/4, 0)
	} else if full {
		h.bytes = min(h.bytes+charge/4, policy.MaxFlow)
	}
}

// left forgets what a link had to spare before the flow went idle.
func (h *headroom) left(now time.Duration) int64 {
	if now-h.at > policy.FlowTime {
		return 0
	}
	return h.bytes
}

// ceiling returns how many bytes a background class may have under way from a peer.
func (s *Scheduler) ceiling(l policy.FetchClass, from *health.Peer) int64 {
	// Rewinds and archives wait for the backlog, so it may always go half as fast again as live. Repairs are of slots that are served already.
	least := policy.HushTime
	if l == policy.BacklogFetch {
		least += from.BestRoundTrip() * 3 / 2
	}
	ceiling := max(policy.HushFlow/s.siteStores(), int64(float64(s.liveRate)*least.Seconds()))
	if s.hushed() {
		return ceiling
	}
	return ceiling + s.flows[l][from.Site].headroom.left(s.book.Clock.Running())
}

func (s *Scheduler) siteStores() int64 {
	return int64(max(1, len(s.book.Cluster.Sites[s.book.Site].Stores)))
}

// rests reports whether a background flow is still making up for a segment that was larger than its ceiling. One segment
// at a time from each of a site's many stores would fill a link. So a site may be over its ceilings by one segment in all, and
// each of its stores rests until its average is down to its share of that.
func (s *Scheduler) rests(f *flow, ceiling int64) bool {
	allowed := ceiling + f.last.size/s.siteStores()
	rest := time.Duration(float64(f.last.took) * (float64(f.last.size)/float64(allowed) - 1))
	return s.book.Clock.RanSince(f.headroom.at) < min(rest, policy.LongestRest)
}

// hush keeps the links clear for the end of a slot whose last bytes must cross, in so much time. Its offers, bytes
// and votes cross one after another, so they would each wait in any queue. It is only for the burst: where epochs
// are spread, some slot is always about to end, and a flow would never find out what a link has to spare.
func (s *Scheduler) hush(in time.Duration) {
	if in < policy.FlowTime {
		s.hushedUntil = max(s.hushedUntil, s.book.Clock.Now.Mono+in+policy.Suspect)
	}
}

func (s *Scheduler) hushed() bool { return s.book.Clock.Now.Mono < s.hushedUntil }

// measureLiveRate returns how many bytes a second the store's channels put on a link: as configured, or as last decided if that is more.
// It leaves out those that only other stores of its group vote on, so that the rates of a site's stores add up to the site's.
func (s *Scheduler) measureLiveRate() (rate int64) {
	for _, ch := range s.book.Channels() {
		if !ch.Active() || !ch.IsMember() {
			continue
		}
		for i, t := range ch.Tracks {
			var decided int64
			if last := len(t.Ledger()) - 1; last >= 0 {
				decided = int64(t.Ledger()[last].Val.Size)
			}
			rate += max(ch.Cfg.Tracks[i].Bitrate/8, int64(float64(onLink(decided))/ch.Cfg.Duration().Seconds()))
		}
	}
	return rate
}

package formats

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// RivalInits is the init segments that players would have to cross to reach this site's.
type RivalInits struct {
	OnAir []byte   // that of the newest media in the live window; nil if it has none
	Sites [][]byte // what other sites have lately said that their encoders send

	Delays []int64 // and how late, in ticks, if they differ in that
}

// RivalInits returns the track's.
func (t *Track) RivalInits() (rivals RivalInits) {
	for _, sp := range slices.Backward(t.Ledger().Within(t.ch.LiveFrom(), config.Forever)) {
		if !sp.Val.IsGap() {
			rivals.OnAir = t.Init(sp.Val.Init)
			break
		}
	}
	for _, other := range t.inits.sites {
		if other.bytes != nil && t.ch.Clock.Since(other.heardAt) < time.Duration(t.ch.Cluster.Window)*t.ch.Segment {
			rivals.Sites = append(rivals.Sites, other.bytes)
		}
	}
	rivals.Delays = t.rivalDelays()
	return rivals
}

// SegmentInits returns the init segments of the other parts of part n's segment: the decided ones, or else those of known copies.
func (t *Track) SegmentInits(n timeline.Slot) (inits [][]byte, decided bool) {
	var seen []outcome.Digest
	add := func(from timeline.Slot, v outcome.Value) {
		if from == n || v.IsGap() || slices.Contains(seen, v.Init) {
			return
		}
		if seen = append(seen, v.Init); t.Init(v.Init) != nil {
			inits = append(inits, t.Init(v.Init))
		}
	}
	from := t.ch.Cfg.SegmentStart(n)
	to := from + t.ch.Cfg.Slots(1)
	for _, e := range t.Ledger().Within(from, to) {
		add(e.From, e.Val.Value)
	}
	if len(inits) > 0 {
		return inits, true
	}
	ranges := t.Open().Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		add(r.From, r.Val.OwnValue())
		for site := range r.Val.Records {
			add(r.From, r.Val.Records[site].Offer.Value)
		}
	}
	return inits, false
}

// AwaitsFormat is slots.Track.AwaitsFormat, and asks for the init segment if that is what the range waits for.
func (t *Track) AwaitsFormat(sp *slots.Span) bool {
	awaits := t.Track.AwaitsFormat(sp)
	if awaits {
		first, _ := t.FirstPart(sp.From)
		t.WantInit(sp.From, first)
	}
	return awaits
}

// An init segment does not say how late its encoder presents the media. So where that matters and is not declared, sites
// tell each other, and two that agree outvote what is on air.

// announcedDelays is what the other sites have said of their encoders' parts. It is not kept on disk.
type announcedDelays [outcome.Sites]struct {
	heard   bool
	ticks   int64
	heardAt time.Duration
}

// AnnounceDelay tells the other sites by how many ticks this site's encoder presents a part late.
func (t *Track) AnnounceDelay(ticks int64) {
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		t.ch.Tell(p, &wire.Delay{Track: t.Index, Ticks: ticks})
	}
}

// HearDelay takes the same from another site.
func (t *Track) HearDelay(p *health.Peer, m *wire.Delay) {
	said := &t.inits.delays[p.Site]
	said.heard, said.ticks, said.heardAt = true, m.Ticks, t.ch.Clock.Now.Mono
}

// rivalDelays returns those that other sites have announced within the live window.
func (t *Track) rivalDelays() (delays []int64) {
	for _, said := range t.inits.delays {
		if said.heard && t.ch.Clock.Since(said.heardAt) < time.Duration(t.ch.Cluster.Window)*t.ch.Segment {
			delays = append(delays, said.ticks)
		}
	}
	return delays
}

package source

import (
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// dice is the chances of one frame on its way to one site.
type dice uint64

// What a frame's dice are thrown for.
const (
	forLoss = iota
	forJitter
	forReorder
	forDuplicate
	forDuplicateJitter
)

func (d dice) hits(purpose uint64, probability float64) bool {
	return probability > 0 && float64(feed.Mix(uint64(d), purpose)>>11) < probability*(1<<53)
}

func (d dice) upTo(purpose uint64, limit time.Duration) time.Duration {
	return time.Duration(feed.Mix(uint64(d), purpose) % uint64(limit+1))
}

// inDropout places one drop-out at random in each period of a channel's own time.
func inDropout(in *config.Input, seed uint64, t time.Duration) bool {
	if in.Dropout == 0 {
		return false
	}
	start := dice(seed).upTo(uint64(t/in.DropoutEvery), in.DropoutEvery-in.Dropout)
	into := t%in.DropoutEvery - start
	return 0 <= into && into < in.Dropout
}

// dispatch puts a stream's next frame on its way to each site.
func (s *Source) dispatch(st *stream, due time.Duration) {
	ch, k := st.channel, st.next
	t := st.Grid.FrameTime(k)
	frame := feed.Frame{Channel: ch.id, Stream: st.index, Token: feed.TokenOf(st.seed, k), Timestamp: timeline.PTSOf(t - ch.offset)}
	for site := range outcome.Site(outcome.Sites) {
		in, e := &s.cluster.Source.Inputs[site], s.effects(st, site, due)
		pathSeed := feed.Mix(ch.seed, uint64(site))
		d := dice(feed.Mix(pathSeed, uint64(k)<<8|uint64(st.index)))
		p, extra := packet{frame: frame, outlet: ch.outlets[site], due: due}, e.late
		if p.outlet == nil {
			continue
		}
		if e.drop || d.hits(forLoss, in.Loss) || inDropout(in, pathSeed, t) || s.transit.full() {
			s.ledger.note(st, site, k, k+1, Withheld, 0, s.now)
			continue
		}
		if e.black {
			p.frame.Token = feed.Black
			s.ledger.note(st, site, k, k+1, Blackened, 0, s.now)
		}
		if d.hits(forReorder, in.Reorder) {
			extra += (st.Grid.FrameTime(k+1) - t) * 3 / 2
		}
		if extra > 0 {
			s.ledger.note(st, site, k, k+1, Delayed, extra, s.now)
		}
		if extra > 0 || ch.clock.changed {
			p.odd = &oddFrame{st, k, extra}
		}
		if e.shift != 0 {
			p.frame.Timestamp = timeline.PTSOf(t - ch.offset + e.shift)
		}
		arrives := due + in.Delay + d.upTo(forJitter, in.Jitter) + extra
		s.transit.add(arrives, p)
		if d.hits(forDuplicate, in.Duplicate) {
			s.transit.add(arrives+d.upTo(forDuplicateJitter, in.Jitter), p)
		}
		if e.double {
			s.transit.add(arrives+e.doubleBy, p)
		}
		if e.wildBy != 0 {
			p.frame.Timestamp = timeline.PTSOf(t - ch.offset + e.wildBy)
			s.transit.add(arrives, p)
		}
	}
}

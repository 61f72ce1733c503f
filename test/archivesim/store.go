package archivesim

import (
	"slices"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/protocol/holdings"
)

// store is a site's copies, and the reports by which it frees them.
type store struct {
	copies  [maxChannels]spans
	saved   [maxChannels]spans // all that has been decided
	reports [maxChannels][]holdings.Report
	down    int
	deaf    [maxRegions]int // to a region's reports
}

// saveNewSpans puts each span that has just ended at two sites or three.
func (w *world) saveNewSpans(c *channel) {
	for n := range (w.decided(c) &^ w.stores[0].saved[c.n]).all {
		without := w.rand.IntN(len(w.stores) + 1)
		for i := range w.stores {
			w.stores[i].saved[c.n] |= one(n)
			if i != without {
				w.stores[i].copies[c.n] |= one(n)
			}
		}
	}
}

func (p *packager) report(c *channel, report reconcile.Report) {
	p.judge.checkReport(p.region, c, report)
	told := holdings.Report{Region: report.Region, Archive: report.Archive, Verified: report.Held, Terms: c.ForStores(report.Terms)}
	for i := range p.stores {
		s := &p.stores[i]
		if s.down > 0 || s.deaf[p.region.n] > 0 || p.cutOff > 0 {
			continue
		}
		others := slices.DeleteFunc(s.reports[c.n], func(r holdings.Report) bool { return r.Region == report.Region })
		s.reports[c.n] = append(others, told)
	}
}

func (w *world) free(s *store) {
	for _, c := range w.channels {
		if s.down > 0 || s.copies[c.n] == 0 {
			continue
		}
		proof := holdings.Freeable(holdings.NewestTerms(s.reports[c.n]), s.reports[c.n])
		freed := s.copies[c.n] & c.spans(proof.Twice.Intersect(reconcile.Range(c.Channel.First, c.Channel.End)))
		for n := range freed.all {
			w.judge.checkFreeing(s, c, n)
		}
		s.copies[c.n] &^= freed
	}
}

// stored returns the spans of which any store has a copy.
func (w *world) stored(c *channel) (copies spans) {
	for _, s := range w.stores {
		copies |= s.copies[c.n]
	}
	return copies
}

package catalog

import (
	"errors"
	"slices"
)

func (c Rewind) check(s *State, _ Time) error {
	return unless(c.To > 0 && c.To < s.Mark, errors.New("the mark is not ahead of that time"))
}

// apply counts as a change of rules that wants more, so nothing that a node has said under the old Mark holds.
func (c Rewind) apply(s *State, _ Time) {
	was, past := s.Clone(), Range(0, c.To)
	s.Serial, s.Mark, s.Latest = s.Serial+1, c.To, c.To
	by := was.Mark - c.To
	for name, r := range was.Regions {
		r.Retention.Wait, r.Left, r.Reprieved = r.Retention.Wait.sooner(by), r.Left.sooner(by), r.Reprieved.sooner(by)
		r.Start, r.Replaced, r.Abandoned = min(r.Start, c.To), min(r.Replaced, c.To), min(r.Abandoned, c.To)
		r.Archives = slices.Clone(r.Archives)
		for i := range r.Archives {
			r.Archives[i].Reached = min(r.Archives[i].Reached, c.To)
		}
		r.Excused = r.ordinary(c.To).excusing(was.Regions[name].ordinary(was.Mark).excused().Intersect(past)).Excused
		r.Widened, r.Behind = s.Serial, s.Serial
		s.Regions[name] = r
	}
	for channel, old := range was.Channels {
		ch := old
		ch.Retention.Wait, ch.Holds = ch.Retention.Wait.sooner(by), slices.Clone(ch.Holds)
		for i := range ch.Holds {
			ch.Holds[i].Lapses = ch.Holds[i].Lapses.sooner(by)
		}
		for name := range s.Regions {
			standing := s.pair(name, ch).excusing(was.pair(name, old).excused().Intersect(past))
			standing.Abandoned = min(standing.Abandoned, c.To)
			ch = ch.with(name, standing)
		}
		s.Channels[channel] = ch
	}
}

// sooner returns the notice with as long to run, under a Mark that is so much lower.
func (w Wait) sooner(by Time) Wait {
	w.Due = max(w.Due-by, 0)
	return w
}

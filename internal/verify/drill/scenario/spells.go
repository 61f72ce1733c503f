package scenario

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// A spell is as rented machines were measured to have them.
const (
	shortestSpell, longestSpell = 2 * time.Second, time.Minute
	leastShare, mostShare       = 0.2, 0.7
)

// spells turns a step of Spells into one for each spell, so that Count of its nodes have one at any moment. Any other step stays whole.
func (c cast) spells(whole Step) (steps []Step) {
	if whole.Do != Spells {
		return []Step{whole}
	}
	end, free := whole.At+whole.For, slices.Clone(whole.Nodes)
	var under []Step
	for at := whole.At; at < end; {
		for len(under) < whole.Count && len(free) > 0 {
			step, i := whole, c.random.IntN(len(free))
			step.Nodes = []config.Node{free[i]}
			free = slices.Delete(free, i, i+1)
			step.At, step.For, step.Count, step.Seed = at, min(c.spellLength(), end-at), 0, c.random.Uint64()
			step.Share = math.Round(100*(leastShare+(mostShare-leastShare)*c.random.Float64())) / 100
			under, steps = append(under, step), append(steps, step)
		}
		slices.SortStableFunc(under, func(a, b Step) int { return int(a.At + a.For - b.At - b.For) })
		at, free, under = under[0].At+under[0].For, append(free, under[0].Nodes...), under[1:]
	}
	return steps
}

// spellLength draws one of 2 to 4 s as often as one of 30 to 60.
func (c cast) spellLength() time.Duration {
	times := math.Pow(float64(longestSpell)/float64(shortestSpell), c.random.Float64())
	return time.Duration(times * float64(shortestSpell)).Truncate(100 * time.Millisecond)
}

package sim

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// onInputs returns a fault of the input at one site, and the same at two or all.
func onInputs(name string, do func(dice, *input) func()) []fault {
	return []fault{
		{name, true, func(w *world, site outcome.Site) func() { return do(w.dice, &w.sites[site].input) }},
		{name + " at two sites or all", false, func(w *world, site outcome.Site) func() {
			hit := []outcome.Site{site, (site + 1) % outcome.Sites, (site + 2) % outcome.Sites}
			return each(hit[:pick(w.dice, 2, 3)], func(s outcome.Site) func() { return do(w.dice, &w.sites[s].input) })
		}},
	}
}

var inputFaults = slices.Concat(
	onInputs("input lost", func(_ dice, in *input) func() { return together(add(&in.dropped[0], 1), add(&in.dropped[1], 1)) }),
	onInputs("one stream lost", func(d dice, in *input) func() { return add(&in.dropped[d.IntN(2)], 1) }),
	onInputs("frames lost, reordered and doubled", func(d dice, in *input) func() {
		return together(add(&in.loss, pick(d, 0, 2, 5)), add(&in.jitter, pick(d, 0, 400*ms)), add(&in.double, pick(d, 0, 30)))
	}),
	onInputs("input late", func(d dice, in *input) func() {
		if in.late != 0 {
			return nothing
		}
		return add(&in.late, pick(d, 300*ms, time.Second, 4*time.Second))
	}),
)

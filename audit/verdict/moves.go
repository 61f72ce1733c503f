package verdict

import (
	"cmp"
	"net/http"
	"slices"

	"lockstep/audit/record"
)

// holding is a store that showed a segment as soon as it was listed, and so had the channel at about that time.
type holding struct {
	at    record.Millis
	store int
}

// holdings returns them by channel and site, in order of time.
func (w *world) holdings() [][3][]holding {
	all := make([][3][]holding, len(w.cluster.Channels))
	for _, b := range w.Bodies {
		if site := w.site(b.Node); site >= 0 && b.Fresh && b.Status == http.StatusOK {
			all[b.Channel][site] = append(all[b.Channel][site], holding{b.Sent, int(b.Node)})
		}
	}
	for _, sites := range all {
		for _, held := range sites {
			slices.SortFunc(held, func(a, b holding) int { return cmp.Compare(a.at, b.at) })
		}
	}
	return all
}

// storesAround returns the stores that may have had a channel at a moment: those seen with it from a move's length before
// to a move's length after. Where the record does not reach that far, it may be any that has ever had it.
func (w *world) storesAround(channel int32, t record.Millis) [3][]int {
	stores := w.stores[channel]
	byTime := func(h holding, t record.Millis) int { return cmp.Compare(h.at, t) }
	for site, held := range w.held[channel] {
		first, _ := slices.BinarySearchFunc(held, t-mending, byTime)
		last, _ := slices.BinarySearchFunc(held, t+mending, byTime)
		if len(stores[site]) == 1 || first == 0 || last == len(held) {
			continue
		}
		stores[site] = slices.DeleteFunc(slices.Clone(stores[site]), func(store int) bool {
			return !slices.ContainsFunc(held[first-1:last+1], func(h holding) bool { return h.store == store })
		})
	}
	return stores
}

package load

// Unwritten returns the bytes by which a store's use of its disk is still to grow: all that it has been given in this round,
// and what its channels on air have yet to fill, since they have been there for less time than it keeps them.
func (r *Room) Unwritten(store string) int64 {
	if _, known := r.toFill[store]; !known {
		r.toFill[store] = r.leftToFill(store)
	}
	return r.toFill[store] + r.given[store].Disk
}

func (r *Room) leftToFill(store string) (bytes int64) {
	site := r.Nodes.Store(store).Site
	for _, name := range r.Channels(store, Onward(r.now)) {
		ch := r.Active[name]
		if ch == nil || ch.Present(r.now) < ch.First {
			continue
		}
		present := ch.Present(r.now)
		for _, t := range r.Nodes.Tenures(site, ch) {
			if t.Store == store && present < min(t.To, ch.End) {
				written := ch.Segment.Times(max(present-max(t.From, ch.First), 0))
				left := max(0, 1-written.Seconds()/r.Nodes.KeptFor(ch).Seconds())
				bytes += int64(left * float64(StoreDemand(r.Nodes, ch, present).Disk))
			}
		}
	}
	return bytes
}

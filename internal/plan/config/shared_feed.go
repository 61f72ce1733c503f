package config

import "lockstep/internal/outcome"

// SharesFeed reports whether two channels get the same bytes at some site, while both are on air.
func (ch *Channel) SharesFeed(other *Channel) bool {
	if ch.Feed == nil || other.Feed == nil {
		return false
	}
	for site := range outcome.Site(outcome.Sites) {
		for _, a := range ch.Feed.Sources(site) {
			for _, b := range other.Feed.Sources(site) {
				if a.Address.Mode == Pushed && b.Address.Mode == Pushed {
					if key := ch.Feed.KeyOf(a.Address); key != "" && key == other.Feed.KeyOf(b.Address) {
						return true
					}
				} else if a.isSameFeed(b) {
					return true
				}
			}
		}
	}
	return false
}

// isSameFeed takes two that are not both pushed. Many hosts may listen on one port, so an address that names
// no host is one feed only if the two take different programmes of it.
func (s FeedSource) isSameFeed(o FeedSource) bool {
	namesNoHost := s.Address.listens() && s.Address.onEveryAddress()
	return s.Address == o.Address && (!namesNoHost || s.toldApart(o))
}

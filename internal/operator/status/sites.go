package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store/supply"
)

// fedWithin is how many segments old a site's newest complete copy may be, for its encoder to count as
// delivering. It allows for one drop-out, and for the segment that is just ending.
const fedWithin = 3

// standing is one site's part in one channel.
type standing struct {
	store             string
	hindrance, remedy string // why it cannot decide slots, and what to do; empty if it can
	hears             outcome.SiteSet
	fed, everFed      bool // its encoder delivers; or has since the store started
	tiebreaker        bool
	repairing         bool
	unsaved           bool          // its encoder has lately sent copies that the store could not keep
	restarting        bool          // its encoder has ended, and no slot that began since has been delivered
	now, delivered    timeline.Slot // as its store says
	uncovered         string        // what the other sites' encoders would not make up for; see weighCover
}

// standings is every site's part in a channel. It is zero for one that has ended, and is in an archive.
type standings [outcome.Sites]standing

// links says which store hears which.
type links map[[2]string]bool

func linksOf(got answers) links {
	all := links{}
	for name, a := range got.stores {
		for _, peer := range a.said.Peers {
			all[[2]string{name, peer.Name}] = peer.Live
		}
	}
	return all
}

// weighSites works out each site's standing, and from those whether the channel is paused.
func (c *Channel) weighSites(cluster *config.Cluster, ch *config.Channel, got answers, links links, votes []vote, listings []listing, held holdings.Channel) {
	if c.ended && !slices.ContainsFunc(votes, func(v vote) bool { return v.Archived < v.Top }) && held.SurvivesAnySite() {
		return
	}
	var records [outcome.Sites]supply.Record
	for site := range outcome.Site(outcome.Sites) {
		// A site has two stores for a channel only around a move, and hashing them all is slow.
		own := slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return v.site != cluster.Sites[site].Name })
		var v vote
		if len(own) == 1 {
			v = own[0]
		} else if v.node = cluster.Tenures(site, ch).At(c.Live).Store; len(own) > 1 {
			v = own[max(0, slices.IndexFunc(own, func(o vote) bool { return o.node == v.node }))]
		}
		c.sites[site] = standingOf(v, ch, got)
		c.sites[site].tiebreaker, records[site] = cluster.Sites[site].Tiebreaker, v.Record
	}
	if !c.ended {
		c.sites.weighCover(ch, records)
	}
	for i := range c.sites {
		for j, other := range c.sites {
			if links[[2]string{c.sites[i].store, other.store}] {
				c.sites[i].hears = c.sites[i].hears.With(outcome.Site(j))
			}
		}
	}
	// Stores that do not answer from here may still reach each other, so an edge that moves prevails.
	moving := slices.ContainsFunc(listings, func(l listing) bool { return l.Still <= ch.SegmentDuration()*3/2 })
	if len(listings) > 0 && !moving && !c.sites.havePair() && c.State != Halted && !c.ended {
		c.Health = Health{Paused, strings.Join(c.sites.obstacles(func(s standing) string { return s.hindrance }, "%s and %s do not hear each other"), "; ")}
	}
}

func standingOf(v vote, ch *config.Channel, got answers) standing {
	s := standing{store: v.node, everFed: v.Delivered > 0, fed: v.Delivered > 0 && !v.Ended && v.Now-v.Delivered < ch.Slots(fedWithin), repairing: v.Unrepaired > 0}
	s.now, s.delivered = v.Now, v.Delivered
	if a := got.stores[v.node]; a != nil && a.said.EncoderEnded > 0 {
		interrupted := v.Now - int64(a.said.EncoderEnded/ch.Duration())
		s.restarting = s.fed && v.Delivered <= interrupted+1
	}
	if a := got.stores[v.node]; a != nil {
		s.unsaved = slices.ContainsFunc(a.said.Refusals, func(r storenode.Refusal) bool { return r.Channel == ch.Name && r.IsStoresFault() })
	}
	hinder := func(hindrance, remedy string) { s.hindrance, s.remedy = v.node+" "+hindrance, remedy+" "+v.node }
	switch a := got.stores[v.node]; {
	case a == nil || a.err != nil:
		hinder("does not answer", "start")
	case a.said.Disk.VotesFailure != "":
		hinder("cannot write its votes", "repair the disk of")
	case len(a.said.AwaitsHandover) > 0:
		absent := strings.Join(a.said.AwaitsHandover, " and ")
		hinder("cannot take over without "+absent, "start "+absent+", and failing that run `lockstep recover` for")
	case a.said.LostState:
		hinder("has lost its disk, and needs both other sites", "run `lockstep recover` for")
	case !v.Voting:
		hinder("does not vote: "+cmp.Or(v.Halted, a.said.Reason), waitFor)
	case v.Held:
		hinder("abstains since its recovery", "run `lockstep recover` again for")
	case a.said.Disk.Refusal != "":
		hinder("refuses new copies", "make room on the disk of")
	}
	return s
}

// without returns the two other sites.
func (all *standings) without(site outcome.Site) (a, b standing, linked bool) {
	i, j := site.Others()
	return all[i], all[j], all[i].hears.Has(j) && all[j].hears.Has(i)
}

func (all *standings) havePair() bool {
	for site := range outcome.Site(outcome.Sites) {
		if a, b, linked := all.without(site); linked && a.hindrance == "" && b.hindrance == "" {
			return true
		}
	}
	return false
}

// obstacles words each thing that keeps two sites from deciding: a hindered site, or a broken link.
func (all *standings) obstacles(ofSite func(standing) string, ofLink string) (words []string) {
	for site := range outcome.Site(outcome.Sites) {
		if all[site].hindrance != "" {
			words = append(words, ofSite(all[site]))
		}
		if a, b, linked := all.without(site); !linked && a.hindrance == "" && b.hindrance == "" {
			words = append(words, fmt.Sprintf(ofLink, a.store, b.store))
		}
	}
	return words
}

// waitFor is the remedy for a store that does not vote yet.
const waitFor = "wait for"

// repair says what would end the first pause.
func repair(channels []Channel) string {
	for _, ch := range channels {
		if ch.State == Paused {
			return "Publishing needs two healthy sites. To mend it, " + ch.sites.remedies() + "."
		}
	}
	return ""
}

// remedies words what would give the sites a pair. A store that is starting cannot finish alone, so it is no use to wait for it.
func (all *standings) remedies() string {
	each := all.obstacles(func(s standing) string { return s.remedy }, "restore the link between %s and %s")
	if slices.ContainsFunc(all[:], func(s standing) bool { return s.hindrance == "" }) {
		return strings.Join(each, ", or ")
	}
	steps := slices.DeleteFunc(slices.Clone(each), func(remedy string) bool { return strings.HasPrefix(remedy, waitFor) })
	switch len(steps) {
	case outcome.Sites:
		return "do two of these: " + strings.Join(steps, "; ")
	case outcome.Sites - 1:
		return strings.Join(steps, ", or ")
	}
	return strings.Join(each, ", or ")
}

func (all *standings) anyFed() bool {
	return slices.ContainsFunc(all[:], func(s standing) bool { return s.fed })
}

// needed says what would go wrong without a site, or "" if nothing would.
func needed(site outcome.Site, channels []Channel) string {
	for _, ch := range channels {
		if ch.sites == (standings{}) {
			continue
		}
		a, b, linked := ch.sites.without(site)
		own := ch.sites[site]
		for _, s := range []standing{a, b} {
			replacesEncoder := !s.tiebreaker && !own.tiebreaker
			switch {
			case s.hindrance != "" && ch.ended:
				return fmt.Sprintf("segments of %s could be out of reach: no archive has them all, and %s", ch.Name, s.hindrance)
			case s.hindrance != "":
				return fmt.Sprintf("%s would pause: %s", ch.Name, s.hindrance)
			case replacesEncoder && !s.fed && ch.sites.anyFed():
				return fmt.Sprintf("%s would lack an encoder: %s gets no complete copies", ch.Name, s.store)
			case replacesEncoder && s.restarting:
				return fmt.Sprintf("%s would lack an encoder: that of %s has just stopped", ch.Name, s.store)
			case s.repairing:
				return fmt.Sprintf("segments of %s could be out of reach: %s is still fetching them", ch.Name, s.store)
			}
		}
		if own.uncovered != "" {
			return ch.Name + " " + own.uncovered
		}
		if own.unsaved && !ch.sites.anyFed() && !ch.ended {
			return fmt.Sprintf("%s would lose its only input, whose copies %s cannot save", ch.Name, own.store)
		}
		if !linked && !ch.ended {
			return fmt.Sprintf("%s would pause: %s and %s do not hear each other", ch.Name, a.store, b.store)
		}
	}
	return ""
}

// awaited counts the channels that reach other sites, and have not reached a store since it started.
func awaited(s config.Store, channels []Channel) (n int) {
	for _, ch := range channels {
		if own := ch.sites[s.Site]; own.store == s.Name && !own.tiebreaker && !own.everFed && ch.sites.anyFed() {
			n++
		}
	}
	return n
}

func (p Place) deadEncoder() (Node, bool) {
	for _, e := range p.Encoders {
		if e.State == Down {
			return e, true
		}
	}
	return Node{}, false
}

// neededToEncode covers the channels that are yet to start, of which no store lacks a copy so far.
func neededToEncode(site int, sites []Place) string {
	for i, other := range sites {
		dead, found := other.deadEncoder()
		if found && i != site {
			return fmt.Sprintf("a channel would lack an encoder: %s is down", dead.Name)
		}
	}
	return ""
}

// silence is why no site may be stopped if no store answers, since nothing is then known of the channels.
func (got answers) silence() string {
	for _, a := range got.stores {
		if a.err == nil {
			return ""
		}
	}
	return "anything could happen: no store answers"
}

// lackOfPlan says what to do if some stores run, and none of those has a plan.
func (got answers) lackOfPlan() string {
	for _, a := range got.stores {
		if a.err != nil && strings.Contains(a.err.Error(), controlnode.WaitsForPlan) && got.silence() != "" {
			return "No store has a plan. To mend that " + controlnode.WithoutPlan + "."
		}
	}
	return ""
}

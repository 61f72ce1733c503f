package status

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

// maxTrail is how many segments a manifest may trail live by.
const maxTrail = 3

// offAirAfter is how many segments in a row must be gaps on every track, for a channel to be off air.
const offAirAfter = 2

// Channel is one channel over all sites and regions.
type Channel struct {
	Name string `json:"name"`
	Health
	Live   timeline.Slot  `json:"live"`             // the slot that the source is in
	Edge   *timeline.Slot `json:"edge"`             // the newest slot that any region lists; null before the first
	LagMS  int64          `json:"lag_ms"`           // in the slowest region; it grows while the edge stands still
	Gaps   int            `json:"gaps"`             // slots of the live window with a gap on any track
	Voting []string       `json:"voting"`           // sites
	Unfed  []string       `json:"unfed,omitempty"`  // sites whose encoders deliver no complete copies of it
	Inputs []Input        `json:"inputs,omitempty"` // of a channel with a feed
	Feeds  *Feeds         `json:"feeds,omitempty"`
	// Content is the edge's, until the channel has ended.
	Content packager.Content `json:"content,omitzero"`

	sites       standings
	lastHolders outcome.SiteSet // each has a segment that is nowhere else
	bookedFor   time.Time       // if its first slot is still to come
	ended       bool            // whatever the plan says
}

// vote and listing are what one store and one packager say of a channel.
type (
	vote struct {
		site, node string
		store.ChannelStatus
	}
	listing struct {
		node    string
		stalled bool // its edge has stopped
		packager.ChannelStatus
	}
)

func channels(c *config.Cluster, got answers, at time.Time) []Channel {
	votes, listings := map[string][]vote{}, map[string][]listing{}
	for _, s := range c.Stores() {
		for _, ch := range got.stores[s.Name].said.Channels {
			votes[ch.Name] = append(votes[ch.Name], vote{c.Sites[s.Site].Name, s.Name, ch})
		}
	}
	for _, p := range c.Packagers() {
		said := got.packagers[p.Name].said
		for _, ch := range said.Channels {
			_, stalled := slices.BinarySearch(said.Stalled, ch.Name)
			listings[ch.Name] = append(listings[ch.Name], listing{p.Name, stalled, ch})
		}
	}
	links, inputs := linksOf(got), inputsOf(c, got)
	all, held := make([]Channel, len(c.Channels)), holdingsOf(c, got)
	for i, ch := range c.Channels {
		all[i] = judgeChannel(ch, votes[ch.Name], listings[ch.Name], at)
		all[i].weighSites(c, ch, got, links, votes[ch.Name], listings[ch.Name], held[ch.Name])
		all[i].countHeirs(c, ch, got, held[ch.Name])
		all[i].checkTime(c, votes[ch.Name])
		all[i].checkAbstention(ch, got, votes[ch.Name])
		all[i].checkInput(ch, votes[ch.Name], listings[ch.Name])
		all[i].Inputs = inputs[ch.Name]
		all[i].explainInputs()
		all[i].Feeds = feedsOf(votes[ch.Name])
		all[i].explainFeeds()
		all[i].explainEvidence(ch, votes[ch.Name])
		all[i].checkBlackouts(ch, at)
		all[i].explainKeys(votes[ch.Name], listings[ch.Name])
		all[i].checkHoldings(c, ch, held[ch.Name])
	}
	return all
}

// checkAbstention finds a channel that a recovery's hold keeps from starting. No packager calls it stalled, since it has never had an edge.
func (c *Channel) checkAbstention(ch *config.Channel, got answers, votes []vote) {
	i := slices.IndexFunc(votes, func(v vote) bool { return got.stores[v.node].said.AwaitsWitness })
	if i >= 0 && c.State == Starting && c.Live > ch.First+ch.Slots(maxTrail) {
		c.worsen(Late, "nothing is listed yet, and %s holds slots back; `lockstep recover` says what they need", votes[i].node)
	}
}

// checkTime finds a channel that has kept the time from before a correction of the hosts' clocks.
func (c *Channel) checkTime(cluster *config.Cluster, votes []vote) {
	most := max(cluster.MaxSourceSkew, config.DefaultMaxSourceSkew)
	far := slices.DeleteFunc(slices.Clone(votes), func(v vote) bool { return !v.Voting || v.SourceOffset.Abs() <= most })
	if len(far) >= 2 && !c.ended {
		c.worsen(Late, "its time is off by %v, and so is all that is scheduled on it; end it, and book it under a new name", far[0].SourceOffset.Abs().Round(time.Second))
	}
}

// checkInput tells a channel that has no input now from one that had a drop-out.
func (c *Channel) checkInput(ch *config.Channel, votes []vote, listings []listing) {
	isBlank := func(l listing) bool { return !l.Ended && l.Blank >= ch.Slots(offAirAfter) }
	if c.State == Gap && !c.sites.anyFed() && slices.ContainsFunc(listings, isBlank) {
		c.worsen(OffAir, "%s", whyOffAir(votes))
	}
}

// whyOffAir names an encoder whose clock seems wrong. Its first uploads might be a backlog, so no refusal shows it yet.
func whyOffAir(votes []vote) string {
	i := slices.IndexFunc(votes, func(v vote) bool { return v.Behind })
	if i < 0 {
		return "no site's encoder delivers it"
	}
	return "the encoder at " + votes[i].site + " is over max_source_skew behind; check its clock"
}

func judgeChannel(ch *config.Channel, votes []vote, listings []listing, at time.Time) Channel {
	c := Channel{Name: ch.Name, Health: Health{State: OK}, Voting: []string{}}
	// Live is where the slowest site's source is, so one site with a wild clock raises no alarm.
	c.Live = config.Forever
	for _, v := range votes {
		c.addVote(v)
		c.Live = min(c.Live, v.Now)
	}
	if len(votes) == 0 {
		c.Live = ch.SlotAt(at)
	}
	for _, l := range listings {
		c.addListing(ch, l, min(c.Live, ch.End))
	}
	switch {
	case len(listings) == 0:
		c.worsen(Down, "no packager answers for it")
	case c.State == Halted:
	case !slices.ContainsFunc(listings, func(l listing) bool { return !l.Ended }):
		c.Health, c.ended, c.Content = c.endedHealth(ch, at), true, packager.Content{}
	case c.Edge == nil && c.State != Late:
		why := "its first slot starts at "
		if ch.AwaitsPush() {
			why = "it starts with the first push after "
		}
		if c.Health = (Health{Starting, why + ch.EarliestStart().UTC().Format(time.RFC3339Nano)}); c.Live < ch.First {
			c.bookedFor = ch.EarliestStart()
		}
	case len(c.Voting) < outcome.Sites:
		c.worsen(Degraded, "%d of %d sites vote", len(c.Voting), outcome.Sites)
	case len(c.Unfed) > 0:
		c.worsen(Degraded, "no complete copies at %s", list(c.Unfed))
	}
	return c
}

// endedHealth tells of an end that is not the plan's, as when the channel's stores had missed an extension.
func (c *Channel) endedHealth(ch *config.Channel, at time.Time) Health {
	if c.Edge == nil || *c.Edge+1 == ch.End {
		return Health{State: Ended}
	}
	end, state := *c.Edge+1, Ended
	if now := ch.SlotAt(at); end < now && now < ch.End {
		state = OffAir
	}
	return Health{state, "its stores ended it for good at " + ch.Start(end).UTC().Format(time.RFC3339Nano) + ", since they had missed a change to its `end`"}
}

func (c *Channel) addVote(v vote) {
	if v.Voting && !v.Held && !v.Left && !slices.Contains(c.Voting, v.site) {
		c.Voting = append(c.Voting, v.site)
	}
	if v.Unfed {
		c.Unfed = append(c.Unfed, v.site)
	}
	if v.Halted != "" {
		c.worsen(Halted, "%s: %s", v.site, v.Halted)
	}
	if v.UnconfirmedJump > 0 {
		c.worsen(Late, "the only site with input has jumped %v ahead, and live waits that long for the skipped slots", v.UnconfirmedJump.Round(time.Second))
	}
	if len(v.Mismatched) > 0 {
		c.worsen(Degraded, "%s has it configured unlike %s", v.site, list(v.Mismatched))
	}
}

func (c *Channel) addListing(ch *config.Channel, l listing, live timeline.Slot) {
	if l.Halted {
		c.worsen(Halted, "%s saw two outcomes for one slot", l.node)
	}
	if len(l.Mismatched) > 0 {
		c.worsen(Degraded, "%s has it configured unlike %s", l.node, list(l.Mismatched))
	}
	if l.Listed && (c.Edge == nil || l.Edge > *c.Edge) {
		c.Edge, c.Content = &l.Edge, l.Content
	}
	if l.Ended {
		return
	}
	if c.Gaps = max(c.Gaps, l.Gaps); l.Gaps > 0 {
		c.worsen(Gap, "%s in the live window", count(l.Gaps, "gap"))
	}
	c.LagMS = max(c.LagMS, (l.Lag + max(0, l.Still-ch.SegmentDuration())).Milliseconds())
	switch behind := live - 1 - l.Edge; {
	case l.stalled:
		c.worsen(Late, "%s has listed nothing for %v", l.node, l.Still.Round(time.Second))
	case l.Listed && behind > ch.Slots(maxTrail):
		c.worsen(Late, "%s is %s behind", l.node, count(behind/ch.Slots(1), "segment"))
	}
}

// Recent returns the range of a channel's last n slots that are over at the source.
func (r Report) Recent(ch *config.Channel, n int64) (from, to timeline.Slot) {
	to = ch.SlotAt(r.At)
	if i := slices.IndexFunc(r.Channels, func(c Channel) bool { return c.Name == ch.Name }); i >= 0 {
		to = r.Channels[i].Live
	}
	to = min(to, ch.End)
	return to - n, to
}

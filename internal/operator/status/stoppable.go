package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/late"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const askStoppableEvery = 500 * time.Millisecond

// lateFetchedWithin allows for two rounds of an archive that is well.
const lateFetchedWithin = 2 * late.AskEvery

// AwaitStoppable returns nil as soon as a site can be stopped, or after wait why it cannot. Matches are booked and mended
// meanwhile, so each later try goes by what replan returns. Watching outside encoders and trying the links may take longer than wait.
func (c Client) AwaitStoppable(ctx context.Context, name string, wait time.Duration, replan func() *config.Cluster) error {
	first, linksAreWide, began := sightings{}, false, time.Now()
	for deadline := began.Add(wait); ; c.Cluster = replan() {
		site, err := siteOf(c.Cluster, name)
		if err != nil {
			return err
		}
		report := c.Report(ctx)
		needed, patience := first.unproven(c.Cluster, site, report.Channels)
		if why := report.unfetchedLate(c.Cluster.Sites[site], report.At.Sub(began)); why != "" {
			needed, patience = why, max(patience, lateFetchedWithin)
		}
		if report.Sites[site].Needed != "" {
			needed, patience = report.Sites[site].Needed, 0
		}
		if needed == "" && linksAreWide {
			return nil
		}
		if needed == "" {
			needed = c.narrowLink(ctx, site, report)
		}
		if linksAreWide = needed == ""; linksAreWide {
			time.Sleep(time.Until(began.Add(storenode.EndSeenWithin))) // an encoder may have been stopped just before the question
			continue                                                   // time has passed, so all else is asked again
		}
		if ctx.Err() != nil || !time.Now().Before(deadline.Add(patience)) {
			return fmt.Errorf("%s cannot be stopped now: without it, %s", name, needed)
		}
		time.Sleep(askStoppableEvery)
	}
}

// siteOf takes the name of a site, or of a host whose stores and encoders are all of one. A host may be stopped when its site may.
func siteOf(c *config.Cluster, name string) (outcome.Site, error) {
	if site, known := c.SiteNamed(name); known {
		return site, nil
	}
	sites := map[string]bool{}
	for _, n := range c.Nodes() {
		if _, isSite := c.SiteNamed(n.Place); isSite && n.Host() == name {
			sites[n.Place] = true
		}
	}
	switch names := slices.Sorted(maps.Keys(sites)); len(names) {
	case 0:
		return 0, fmt.Errorf("the cluster file has no site %q, and no store or encoder on such a host", name)
	case 1:
		return siteOf(c, names[0])
	default:
		return 0, fmt.Errorf("%s cannot be stopped: it has nodes of the sites %v", name, names)
	}
}

// unfetchedLate names a late copy that was at a site before the operator asked, and that no archive has.
// Newer ones do not count, since a track that always trails would then keep its site from ever stopping.
func (r Report) unfetchedLate(site config.Site, askedFor time.Duration) string {
	for _, s := range site.Stores {
		waited := r.stores[s.Name].said.LateUnfetched
		for _, channel := range slices.Sorted(maps.Keys(waited)) {
			if waited[channel] >= askedFor {
				return fmt.Sprintf("late copies of %s would be out of reach: no archive has fetched them from %s", channel, s.Name)
			}
		}
	}
	return ""
}

// sightings has, by channel, the slot that each site was in when it first answered. A store cannot tell that an outside encoder
// has just stopped, since some hang up after every request. So one counts only once it has delivered a slot that began after that.
type sightings map[string][outcome.Sites]timeline.Slot

// unproven names an outside encoder of another site that has yet to do so, and says how long the slowest may take.
func (first sightings) unproven(cluster *config.Cluster, without outcome.Site, channels []Channel) (why string, patience time.Duration) {
	for _, c := range channels {
		ch, seen := cluster.Channel(c.Name), first[c.Name]
		if ch == nil || ch.IsCutByCluster() || cluster.Sites[without].Tiebreaker {
			continue
		}
		for site, s := range c.sites {
			if seen[site] == 0 || s.now < seen[site] {
				seen[site] = s.now
			}
			if outcome.Site(site) != without && s.fed && !s.tiebreaker && s.delivered <= seen[site]+1 {
				why = fmt.Sprintf("%s could lack an encoder: that of %s has yet to deliver a new segment", c.Name, s.store)
				patience = max(patience, (fedWithin+3)*ch.SegmentDuration())
			}
		}
		first[c.Name] = seen
	}
	return why, patience
}

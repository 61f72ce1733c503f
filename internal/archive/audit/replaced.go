package audit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

// Replaced is the evidence that regions have had more than the archives that they answer from. An archive cannot show
// that itself: it may be an empty mount point, an older archive that hides a later one, or a restored backup.
type Replaced struct {
	span    int64
	skew    time.Duration
	regions map[string]*past
}

// past is what is known of one region, apart from what its archive holds.
type past struct {
	claimed bool            // that archive has answered with an ownership record
	staked  time.Time       // when that was made
	until   time.Time       // the latest time of the source that another archive of the region can hold, if it had one
	reach   ownership.Reach // by the word of its packagers
}

// FindReplaced asks what the catalog and its own packagers remember of each region. Call it before Recorded,
// so that what is recorded between the two raises no doubt.
func FindReplaced(ctx context.Context, cluster *config.Cluster, creds reader.Credentials) Replaced {
	r := Replaced{cluster.ArchiveSpan, cluster.MaxSourceSkew, map[string]*past{}}
	var asking sync.WaitGroup
	for _, region := range cluster.Regions {
		its := new(past)
		r.regions[region.Name] = its
		asking.Go(func() { its.reach = reachOf(ctx, region, creds) })
	}
	// A region that fails here is taken as replaced, so the error adds nothing.
	claims, _ := reader.Each(ctx, reader.Others(cluster, "", "", creds), func(ctx context.Context, s *reader.Reader) (ownership.Claim, error) {
		c, err := ownership.Read(ctx, s)
		if errors.Is(err, blob.ErrNotFound) {
			return c, nil
		}
		return c, err
	})
	asking.Wait()

	now := time.Now()
	for _, region := range cluster.Regions {
		claim, answered := claims[region.Name]
		var since int64
		if answered {
			since = r.replacedAt(region.Name, claim, now)
		} else if len(region.Packagers) > 0 {
			since = now.Unix()
		}
		r.regions[region.Name].claimed = answered && claim.ID != 0
		if r.regions[region.Name].staked = time.Unix(claim.Staked, 0); since != 0 {
			r.regions[region.Name].until = time.Unix(since, 0).Add(cluster.MaxSourceSkew)
		}
	}
	return r
}

// replacedAt returns when a region's archive took another's place, at the latest, in POSIX seconds. It is 0 if the region has had no other.
func (r Replaced) replacedAt(region string, found ownership.Claim, now time.Time) int64 {
	var newest catalog.Region
	for _, p := range r.regions {
		newest = later(newest, p.reach.Regions[region])
	}
	replaced := newest.Replaced.UTC().Unix()
	at := slices.IndexFunc(newest.Archives, func(a catalog.Archive) bool { return a.ID == uint64(found.ID) })
	switch {
	case at >= 0 && at == len(newest.Archives)-1:
		return replaced
	case at < 0 && found.Staked > replaced: // the catalog has yet to hear of it
		return found.Staked
	}
	return now.Unix() // it has come back, and hides one that may have been in use until now
}

// later returns that record of a region which knows more of its archives.
func later(a, b catalog.Region) catalog.Region {
	if b.Replaced > a.Replaced || len(a.Archives) == 0 {
		return b
	}
	return a
}

// reachOf returns the furthest that any of a region's packagers has seen. One that does not answer adds nothing, but that
// the rest may not be all: the stores tell which owners are out of reach.
func reachOf(ctx context.Context, region config.Region, creds reader.Credentials) ownership.Reach {
	ctx, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
	defer cancel()
	var asking sync.WaitGroup
	answers, furthest := make([]ownership.Reach, len(region.Packagers)), ownership.Reach{Below: map[string]timeline.Slot{}, Regions: map[string]catalog.Region{}}
	for i, p := range region.Packagers {
		asking.Go(func() {
			_ = mtls.Call(ctx, creds.Client(p.Name), http.MethodGet, "https://"+p.Address+ownership.ReachPath, nil, &answers[i])
		})
	}
	asking.Wait()
	for _, reach := range answers {
		furthest.Since = max(furthest.Since, cmp.Or(reach.Since, time.Now().Unix()))
		for name, record := range reach.Regions {
			furthest.Regions[name] = later(furthest.Regions[name], record)
		}
		for key, n := range reach.Below {
			furthest.Below[key] = max(furthest.Below[key], n)
		}
	}
	return furthest
}

// Beyond returns the regions that may have had more of a channel than all that answered.
func (r Replaced) Beyond(ch *config.Channel, all Recording) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.regions)), func(region string) bool {
		return min(r.mayReach(r.regions[region], ch, all), ch.End, all.End) <= all.Below
	})
}

// Unwitnessed returns the regions of which only their own archive says how far they had recorded a channel. An old backup of
// such an archive cannot be told from the newest.
func (r Replaced) Unwitnessed(ch *config.Channel, all Recording, now time.Time) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.regions)), func(region string) bool {
		p := r.regions[region]
		_, seen := p.reach.Below[ownership.ReachKey(ch)]
		seen = seen && time.Unix(p.reach.Since, 0).Before(ch.Start(all.Below))
		return all.Below >= min(ch.End, all.End, ch.SlotAt(now)) || seen || r.remembers(p, ch, all)
	})
}

// remembers reports whether a region's packagers have been there since before the end of the recordings. Their notes may be behind,
// so they never speak for an archive that is younger than that.
func (r Replaced) remembers(p *past, ch *config.Channel, all Recording) bool {
	return p.claimed && time.Unix(max(p.reach.Since, p.staked.Unix()), 0).Add(r.skew).Before(ch.Start(all.Below))
}

// mayReach returns the slot below which a region may have recorded a channel.
func (r Replaced) mayReach(p *past, ch *config.Channel, all Recording) timeline.Slot {
	reach := max(ch.First, p.reach.Below[ownership.ReachKey(ch)])
	// What any archive can add was recorded after all.Below began. If the packagers remember that far, no bound by time is needed.
	if !r.remembers(p, ch, all) && p.until.After(ch.Start(ch.First)) {
		reach = max(reach, ch.SlotAt(p.until))
	}
	// If every archive is unmounted, none remembers another. They are then all empty, and younger than the channel's first span.
	if firstEnds := object.SpanEnd(ch, r.span, ch.First, 1); all.Below == ch.First && p.staked.After(ch.Start(firstEnds)) {
		reach = max(reach, firstEnds)
	}
	return reach
}

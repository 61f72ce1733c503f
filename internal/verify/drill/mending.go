package drill

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/report"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge/watch"
)

const (
	// mendedWithin is how long a fault that is to be mended excuses anything.
	mendedWithin = 15 * time.Second
	// lookEvery is how often the stores are asked how far the mending has come.
	lookEvery   = 500 * time.Millisecond
	lookTimeout = 2 * time.Second
	// countedAtOnce is how many channels have their copies counted at a time.
	countedAtOnce = 16
)

// Mending is how many seconds after a fault the last of its nodes' channels was whole again, by the stores' own accounts.
// A time is 0 if the drill ended first.
type Mending struct {
	What     string `json:"what"`
	Channels int    `json:"channels"`
	// Voters is when three stores that the fault spared voted on the live slot.
	Voters float64 `json:"three_voters_s"`
	// Encoders is the start of the first segment since the fault that the site's encoder completed at that store.
	Encoders float64 `json:"three_encoders_s"`
	// Copies is when every unarchived segment from before then was at two of the spared stores.
	Copies float64 `json:"two_copies_s"`
}

func (m Mending) String() string {
	after := func(seconds float64) string {
		if seconds == 0 {
			return "never"
		}
		return fmt.Sprintf("after %.1f s", seconds)
	}
	return fmt.Sprintf("After %q, its %d channels had three voters %s, three encoders %s, and two copies of everything %s.",
		m.What, m.Channels, after(m.Voters), after(m.Encoders), after(m.Copies))
}

// patient is a channel that has lost its store or encoder at a site.
type patient struct {
	*config.Channel
	site outcome.Site
	// Each is 0 until it is reached.
	voters, encoders, copies time.Duration
	mendedIn                 timeline.Slot
}

// timeMending follows the channels of the nodes that a step has just hit.
func (d *director) timeMending(ctx context.Context, step scenario.Step) {
	began, plan := time.Now(), d.plan.Current()
	var patients []*patient
	for _, ch := range plan.Channels {
		for site := range outcome.Site(outcome.Sites) {
			n := ch.SlotAt(began)
			onAir := ch.First <= n && ch.SlotAt(began.Add(2*mendedWithin)) < ch.End && ch.FromSource()
			if onAir && (step.Hits(plan.Tenures(site, ch).At(n).Store) || step.Hits(plan.EncoderOf(site, ch))) {
				patients = append(patients, &patient{Channel: ch, site: site})
			}
		}
	}
	isWhole := func(p *patient) bool { return min(p.voters, p.encoders, p.copies) > 0 }
	for left := slices.Clone(patients); len(left) > 0 && timeline.Sleep(ctx, lookEvery); left = slices.DeleteFunc(left, isWhole) {
		look := checkup{d, step, began, map[string]map[string]report.ChannelStatus{}}
		for _, p := range left {
			look.examine(ctx, p)
		}
		// Counting copies may wait for a store that another fault has hit, which would spoil the other two times.
		if !slices.ContainsFunc(left, func(p *patient) bool { return min(p.voters, p.encoders) == 0 }) || time.Since(began) > 2*mendedWithin {
			look.countCopies(ctx, left)
		}
	}
	last := func(of func(*patient) time.Duration) (seconds float64) {
		for _, p := range patients {
			if of(p) == 0 {
				return 0
			}
			seconds = max(seconds, of(p).Seconds())
		}
		return seconds
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mendings = append(d.mendings, Mending{
		What: step.String(), Channels: len(patients),
		Voters:   last(func(p *patient) time.Duration { return p.voters }),
		Encoders: last(func(p *patient) time.Duration { return p.encoders }),
		Copies:   last(func(p *patient) time.Duration { return p.copies }),
	})
}

// checkup is one round of questions to the stores.
type checkup struct {
	*director
	step     scenario.Step
	began    time.Time
	statuses map[string]map[string]report.ChannelStatus // by store and channel
}

func (c checkup) examine(ctx context.Context, p *patient) {
	plan := c.plan.Current()
	ch := plan.Channel(p.Name)
	if ch == nil {
		return
	}
	store := plan.Tenures(p.site, ch).At(ch.SlotFrom(time.Now())).Store
	said := c.status(ctx, store)[ch.Name]
	if p.voters == 0 && said.Voting && !said.Left && said.Now >= said.VotersFrom {
		p.voters, p.mendedIn = time.Since(c.began), said.Now
	}
	beganAtSource := c.began.Add(said.SourceOffset.Round(time.Second)) // less is the input's delay
	if p.encoders == 0 && said.Delivered > ch.SlotAt(beganAtSource)+1 && !c.step.Hits(plan.EncoderOf(p.site, ch)) {
		p.encoders = ch.Start(said.Delivered - 1).Sub(beganAtSource)
	}
}

// countCopies stops at the first batch with a channel that lacks a copy, since only the last to be whole sets the time.
// So each round costs the stores one batch, and each channel is asked after about once in all.
func (c checkup) countCopies(ctx context.Context, patients []*patient) {
	plan := c.plan.Current()
	due := slices.DeleteFunc(slices.Clone(patients), func(p *patient) bool { return plan.Channel(p.Name) == nil || p.copies > 0 || p.voters == 0 })
	for batch := range slices.Chunk(due, countedAtOnce) {
		stores := make([][]string, len(batch))
		for i, p := range batch { // which fetches every status that the goroutines read
			stores[i] = slices.DeleteFunc(plan.Voters(plan.Channel(p.Name)), func(store string) bool { return len(c.status(ctx, store)) == 0 })
		}
		var counting sync.WaitGroup
		for i, p := range batch {
			counting.Go(func() {
				if c.hasTwoCopies(ctx, stores[i], p) {
					p.copies = time.Since(c.began)
				}
			})
		}
		counting.Wait()
		if slices.ContainsFunc(batch, func(p *patient) bool { return p.copies == 0 }) {
			return
		}
	}
}

func (c checkup) hasTwoCopies(ctx context.Context, stores []string, p *patient) bool {
	from := p.First
	for _, store := range stores {
		from = max(from, c.status(ctx, store)[p.Name].Archived)
	}
	type segment struct {
		slot  timeline.Slot
		track int
	}
	holders := map[segment]outcome.SiteSet{}
	for _, store := range stores {
		var slots []report.SlotReport
		err := c.ask(ctx, store, fmt.Sprintf("/slots/%s?from=%d&to=%d", p.Name, from, max(from, p.mendedIn)), &slots)
		if err != nil {
			return false
		}
		for _, slot := range slots {
			for i, track := range slot.Tracks {
				if track.Held {
					holders[segment{slot.Slot, i}] |= outcome.Only(c.cluster.Store(store).Site)
				} else if track.State == "media" {
					holders[segment{slot.Slot, i}] |= 0
				}
			}
		}
	}
	for _, sites := range holders {
		if sites.Count() < 2 {
			return false
		}
	}
	return len(stores) >= 2
}

// status is empty for a store that does not answer.
func (c checkup) status(ctx context.Context, store string) map[string]report.ChannelStatus {
	if c.statuses[store] == nil {
		var said report.Status
		_ = c.ask(ctx, store, "/status", &said)
		c.statuses[store] = map[string]report.ChannelStatus{}
		for _, ch := range said.Channels {
			c.statuses[store][ch.Name] = ch
		}
	}
	return c.statuses[store]
}

// ask leaves the answer empty for a store that the step has hit.
func (c checkup) ask(ctx context.Context, name, path string, answer any) error {
	i := slices.IndexFunc(c.target.Stores, func(s watch.Store) bool { return s.Name == name })
	if i < 0 || c.step.Hits(name) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	return mtls.Call(ctx, c.target.Stores[i].Client, http.MethodGet, c.target.Stores[i].URL+path, nil, answer)
}

// Package upgrade reads the retentions, holds and marks that earlier releases kept in their archives, for the catalog.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spans"
	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

// Region is what there is to read of one region.
type Region struct {
	Archive blob.Reader
	// Remembered is what its packagers have in their data folders, as far as that could be had.
	Remembered []Record
}

// Import returns the commands that take a new catalog to what is in force under a plan: the longest retention and every
// hold that the plan, an archive, its packagers or another region knows of. What keeps more than the plan gets a whole new notice.
//
// It writes nothing. The first command suspends deleting, so the rest may be committed in any number of entries, in order.
// Every region's archive must answer, since one that is left out might have a hold.
func Import(ctx context.Context, plan *config.Cluster, regions map[string]Region, now time.Time) ([]catalog.Command, error) {
	i := &importer{plan: plan, regions: regions, now: now}
	i.add(catalog.Command{Suspend: &catalog.Suspend{On: true}})
	i.add(i.state.Follow(plan)...)
	i.planned = i.state.Serial
	for _, region := range plan.Regions {
		if regions[region.Name].Archive == nil {
			return nil, fmt.Errorf("region %s's archive is not given", region.Name)
		}
	}
	for _, step := range []func(context.Context, string) error{i.importRules, i.findNewest} {
		if err := i.inEachRegion(ctx, step); err != nil {
			return nil, err
		}
	}
	i.add(catalog.Command{Advance: &catalog.Advance{Mark: min(i.newest, catalog.At(now)), Latest: max(i.newest, catalog.At(now))}})
	if err := cmp.Or(i.inEachRegion(ctx, i.importMarks), i.refused); err != nil {
		return nil, err
	}
	return i.commands, nil
}

type importer struct {
	plan    *config.Cluster
	regions map[string]Region
	now     time.Time

	state    catalog.State // that the commands so far lead to
	commands []catalog.Command
	refused  error
	planned  uint64       // the state's Serial once it has the plan's rules
	newest   catalog.Time // the end of the newest index anywhere
}

func (i *importer) add(commands ...catalog.Command) {
	for _, c := range commands {
		i.commands, i.refused = append(i.commands, c), cmp.Or(i.refused, i.state.Apply(c, i.now))
	}
}

func (i *importer) inEachRegion(ctx context.Context, step func(context.Context, string) error) error {
	for _, region := range i.plan.Regions {
		if err := step(ctx, region.Name); err != nil {
			return fmt.Errorf("region %s's archive: %w", region.Name, err)
		}
	}
	return nil
}

func (i *importer) reader(region string) *reader.Reader {
	return &reader.Reader{Reader: i.regions[region].Archive, Region: region}
}

func (i *importer) importRules(ctx context.Context, region string) error {
	records, own := slices.Clone(i.regions[region].Remembered), i.regions[region].Archive
	claim, err := ownership.Read(ctx, own)
	if err == nil {
		var record Record
		record, err = ReadRecord(ctx, own, claim)
		records = append(records, record)
		i.add(catalog.Command{Claim: &catalog.Claim{Region: region, Archive: uint64(claim.ID), Used: i.isReprieved(region, claim)}})
	}
	// The first release made no claim, and went by the plan alone. Its archive is claimed when a packager takes it up.
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	for _, other := range i.plan.Regions {
		account, err := readAccount(ctx, i.regions[other.Name].Archive, region)
		if err == nil {
			records = append(records, account.Record)
		} else if !reader.IsHarm(err) {
			return fmt.Errorf("what %s has noted of it: %w", other.Name, err)
		}
	}
	i.confirmInForce(region, records)
	for _, record := range records {
		i.importRecord(region, record)
	}
	return nil
}

// isReprieved reports whether a claim still protects recordings that had outlived their retention when it was made.
// Used alone does not say so, because 01d3ce3 set it on any archive that it claimed while no other region answered.
func (i *importer) isReprieved(region string, claim ownership.Claim) bool {
	staked := time.Unix(claim.Staked, 0)
	if !claim.Used || i.now.Sub(staked) >= catalog.Notice {
		return false
	}
	position := slices.IndexFunc(i.plan.Regions, func(r config.Region) bool { return r.Name == region })
	return slices.ContainsFunc(i.plan.Channels, func(ch *config.Channel) bool {
		retention := cmp.Or(ch.ArchiveRetention, i.plan.Regions[position].Archive.Retention)
		return retention != 0 && staked.Sub(ch.Start(ch.First)) > retention
	})
}

// confirmInForce ends the notice that a new catalog gives to a channel's own retention, if every record says that it is in force already.
func (i *importer) confirmInForce(region string, records []Record) {
	for _, ch := range i.plan.Channels {
		mayKeepMore := func(r Record) bool {
			return cmp.Or(r.Channels[ch.Name].Keeps, catalog.Forever) > ch.ArchiveRetention
		}
		if len(records) > 0 && !slices.ContainsFunc(records, mayKeepMore) {
			i.add(catalog.Command{Confirm: &catalog.Confirm{Region: region, Channel: ch.Name, Serial: i.planned}})
		}
	}
}

func (i *importer) importRecord(region string, record Record) {
	i.add(catalog.Command{Import: &catalog.Import{Region: region, Retention: cmp.Or(record.Own.Keeps, catalog.Forever)}})
	for _, ch := range i.plan.Channels {
		_, hasTerms := record.Channels[ch.Name]
		if !hasTerms && ch.ArchiveRetention != 0 { // its own had yet to be recorded
			i.importTerms(region, ch.Name, Terms{InForce: record.Own})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(record.Channels)) {
		i.importTerms(region, name, record.Channels[name])
	}
}

func (i *importer) importTerms(region, channel string, terms Terms) {
	c, ch := catalog.Import{Region: region, Channel: channel}, i.plan.Channel(channel)
	for _, h := range terms.Holds {
		c.Held = c.Held.Union(i.heldBy(ch, h))
	}
	keeps := cmp.Or(terms.Keeps, catalog.Forever)
	if ch == nil { // it has left the plan, so its terms stand with no notice until it is put back
		known := i.state.Channels[channel]
		for _, h := range known.Holds {
			c.Held = c.Held.Union(catalog.Range(h.From, h.Until))
		}
		i.add(catalog.Command{SetChannel: &catalog.SetChannel{Channel: channel, Retention: max(keeps, known.Retention.Planned), Held: c.Held}})
		return
	}
	duty, _ := i.state.Terms(channel).Of(region)
	if keeps > duty.Keeps {
		c.Retention = keeps
	}
	if c.Retention != 0 || !c.Held.Within(catalog.Held(ch, i.plan.ArchiveSpan, ch.Holds)) {
		i.add(catalog.Command{Import: &c})
	}
}

// heldBy returns the times that a hold keeps. ch is nil if the channel has left the plan, and its spans are then not known.
func (i *importer) heldBy(ch *config.Channel, h config.Hold) catalog.Set {
	if ch != nil {
		return catalog.Held(ch, i.plan.ArchiveSpan, []config.Hold{h})
	}
	longestSpan, until := config.MaxSegment*time.Duration(i.plan.ArchiveSpan), catalog.Never
	if !h.Until.IsZero() {
		until = catalog.At(h.Until).Add(longestSpan)
	}
	return catalog.Range(catalog.At(h.From).Add(-longestSpan), until)
}

func (i *importer) findNewest(ctx context.Context, region string) error {
	for _, ch := range i.plan.Channels {
		from, found, err := i.reader(region).Last(ctx, object.Indexes(ch), object.MaxSlot)
		if err != nil {
			return err
		}
		if found {
			_, to := reconcile.Grid{Channel: ch, Span: i.plan.ArchiveSpan}.SpanAt(from)
			i.newest = max(i.newest, catalog.StartOf(ch, to))
		}
	}
	return nil
}

// importMarks excuses what lies under an archive's own mark of expiry and is not there, where the rules do not explain that.
// The retention was shorter then, or a hold came late, or the archive started there.
func (i *importer) importMarks(ctx context.Context, region string) error {
	own := i.reader(region)
	for _, ch := range i.plan.Channels {
		mark, err := ExpiredBelow(ctx, own, ch)
		if err != nil {
			return err
		}
		g := reconcile.Grid{Channel: ch, Span: i.plan.ArchiveSpan}
		duty, _ := i.state.Terms(ch.Name).Of(region)
		gone, err := spans.Lacking(ctx, own, g, g.Touching(duty.Owed).Intersect(g.Below(mark)))
		if err != nil {
			return err
		}
		if len(gone) > 0 {
			i.add(catalog.Command{Import: &catalog.Import{Region: region, Channel: ch.Name, Expired: g.Times(gone)}})
		}
	}
	return nil
}

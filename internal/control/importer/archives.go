package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// notes is what one archive says of itself.
type notes struct {
	claim     ownership.Claim
	record    ownership.Record
	takedowns config.Takedowns
	removed   []config.Removal
}

// addArchives adds what the archives know. Their takedowns and removed channels outlast the loss of every store's disk.
func (s Survey) addArchives(ctx context.Context, c *config.Cluster, in *draft.Inheritance) error {
	for _, region := range c.Regions {
		if slices.Contains(s.Without, region.Name) {
			continue
		}
		n, err := s.notesOf(ctx, region)
		if err != nil {
			return fmt.Errorf("the archive of %s may keep more than the plan says, and cannot be read: %w", region.Name, err)
		}
		in.Takedowns = in.Takedowns.With(n.takedowns...)
		in.Removals = config.JoinRemovals(c, time.Now(), n.removed, in.Removals)
		in.Catalog = append(in.Catalog, n.commands(c, region)...)
	}
	return nil
}

func (s Survey) notesOf(ctx context.Context, region config.Region) (n notes, err error) {
	var failures []error
	for _, p := range region.Packagers {
		for _, address := range s.addresses(p.Name, p.Address) {
			n, err = readNotes(ctx, blob.Remote{Client: s.Client(p.Name), URL: "https://" + address})
			if err == nil {
				return n, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", p.Name, err))
		}
	}
	return n, errors.Join(failures...)
}

func readNotes(ctx context.Context, archive blob.Reader) (n notes, err error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	n.claim, err = ownership.Read(ctx, archive)
	if err == nil {
		n.record, err = n.claim.Record(ctx, archive)
	}
	if err == nil {
		n.takedowns, err = ownership.Takedowns(ctx, archive)
	}
	if err == nil {
		n.removed, err = ownership.ReadRemoved(ctx, archive)
	}
	return n, err
}

// commands returns those that give the catalog the archive's id, and whatever it keeps beyond the plan. That gets a new notice.
func (n notes) commands(c *config.Cluster, region config.Region) []catalog.Command {
	forever := func(retention time.Duration) time.Duration { return cmp.Or(retention, catalog.Forever) }
	commands := []catalog.Command{{Claim: &catalog.Claim{Region: region.Name, Archive: uint64(n.claim.ID)}}}
	if kept := forever(n.record.Own.InForce); kept > forever(region.Archive.Retention) {
		commands = append(commands, catalog.Command{Import: &catalog.Import{Region: region.Name, Retention: kept}})
	}
	// A channel whose first retention the archive has yet to record is still kept as long as the rest.
	names := slices.Collect(maps.Keys(n.record.Channels))
	for _, ch := range c.Channels {
		if ch.ArchiveRetention != 0 {
			names = append(names, ch.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		terms, ch := n.record.Channels.Of(name, n.record.Own), c.Channel(name)
		beyond := catalog.Import{Region: region.Name, Channel: name}
		if ch == nil || forever(terms.InForce) > forever(ch.RetentionIn(region)) {
			beyond.Retention = forever(terms.InForce)
		}
		for _, hold := range terms.Holds {
			beyond.Held = beyond.Held.Union(heldBy(hold.Hold, ch, c.ArchiveSpan))
		}
		if ch != nil {
			beyond.Held = beyond.Held.Minus(catalog.Held(ch, c.ArchiveSpan, ch.Holds))
		}
		if beyond.Retention != 0 || len(beyond.Held) > 0 {
			commands = append(commands, catalog.Command{Import: &beyond})
		}
	}
	return commands
}

// heldBy returns the times that a hold keeps. ch is nil if the channel has been removed, and its spans are then not known.
func heldBy(hold config.Hold, ch *config.Channel, archiveSpan int64) catalog.Set {
	if ch != nil {
		return catalog.Held(ch, archiveSpan, []config.Hold{hold})
	}
	longestSpan, until := config.MaxSegment*time.Duration(archiveSpan), catalog.Never
	if !hold.Until.IsZero() {
		until = catalog.At(hold.Until.Add(longestSpan))
	}
	return catalog.Range(catalog.At(hold.From.Add(-longestSpan)), until)
}

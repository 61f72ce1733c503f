package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Archive is the kind of an event that an admin's command to the catalog makes.
const Archive document.Kind = "archive"

// followPlan adds the commands that give the catalog the change's retentions and holds, so that both commit together.
func (d *Draft) followPlan(edits []*edit, nodes *config.Cluster) {
	var commands []catalog.Command
	if d.change.Topology != nil {
		d.state.ReadCatalog(func(c *catalog.State) { commands = c.FollowRegions(nodes.Regions) })
	}
	for _, e := range edits {
		if e.is != nil {
			d.state.ReadCatalog(func(c *catalog.State) { commands = append(commands, c.FollowChannel(e.is, nodes.ArchiveSpan)...) })
		}
	}
	d.change.Catalog = append(commands, d.change.Catalog...)
}

// Command gives the catalog an admin's command: one that ends notices, gives up what is lost, or stops or resumes deleting.
func (d *Draft) Command(command catalog.Command) error {
	d.needAdmin("confirm, give up or suspend anything in the archives")
	var err error
	d.state.ReadCatalog(func(c *catalog.State) { err = c.Check(command, d.now) })
	if err != nil {
		return mistake("", err)
	}
	d.change.Catalog = append(d.change.Catalog, command)
	d.note("command", Archive, "", canonical(command))
	return nil
}

// reached returns how far each region's archive has had every channel, earliest first.
func reached(s *state.State, nodes *config.Cluster) (times []time.Time) {
	s.ReadCatalog(func(c *catalog.State) {
		for _, region := range nodes.Regions {
			var at catalog.Time
			if archives := c.Regions[region.Name].Archives; len(archives) > 0 {
				at = archives[len(archives)-1].Reached
			}
			times = append(times, at.UTC())
		}
	})
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// Archivable returns those of LongEnded that the catalog shows every region to have come to the end of.
func Archivable(s *state.State, now time.Time) []string { return ended(s, now, true) }

// LongEnded returns the active channels that the stores may be asked to let go, since retention has passed since their ends.
func LongEnded(s *state.State, now time.Time) []string { return ended(s, now, false) }

func ended(s *state.State, now time.Time, onlyReached bool) (names []string) {
	topology := s.Topology()
	if topology == nil {
		return nil
	}
	nodes, err := topology.Parsed()
	if err != nil {
		return nil
	}
	recorded, freed := reached(s, nodes.Nodes())[0], now.Add(-nodes.Nodes().Retention)
	hasPassed := func(t time.Time) bool {
		return (!onlyReached || !t.Truncate(time.Millisecond).After(recorded)) && !t.After(freed)
	}
	active, _ := s.Tagged(state.ActiveTag)
	for _, ch := range active {
		if !ch.End.IsZero() && hasPassed(ch.End) && hasPassed(ch.Restored) {
			names = append(names, ch.Name)
		}
	}
	return names
}

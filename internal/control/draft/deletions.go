package draft

import (
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// Archives only let a deleted channel's recording expire, and no tool shows it. So a deletion waits for holds and erasures.

// keepRecording leaves in a deleted channel's record what describes its recording, if it has one.
func (d *Draft) keepRecording(e *edit) {
	if e.was == nil || !d.hasStarted(e.was) || wasPutBack(e.record) { // the keys of one that was put back may be wrong
		return
	}
	e.next.Recorded = &state.Channel{Name: e.record.Name, Stage: state.Archived, Keys: withoutPicture(e.record.Keys), Ladders: e.record.Ladders}
}

// checkRightsOutlast refuses a deletion that would cut a hold's notice short, and notes the takedowns that must be erased first.
func (d *Draft) checkRightsOutlast(ch *config.Channel) error {
	var held bool
	d.state.ReadCatalog(func(c *catalog.State) { held = c.Holds(ch.Name) })
	if held {
		return refuse(Mistake, "channel %s has a hold that stands until its day's notice is over; wait, or run `lockstep archive confirm --retention` for each region", ch.Name)
	}
	takedowns := d.state.Takedowns(ch.Name)
	d.read(state.TakedownsKey(ch.Name), takedowns.Revision)
	d.toErase = append(d.toErase, takedowns.Value...)
	return nil
}

// ErasingPackagers returns, for a finished draft, those whose word CheckErased needs.
func (d *Draft) ErasingPackagers() []config.Packager {
	if len(d.toErase) == 0 {
		return nil
	}
	return d.finished.Nodes().Packagers()
}

// CheckErased refuses to delete a channel until each region has erased its takedowns. It takes those that are erased, by region.
func (d *Draft) CheckErased(erased map[string]config.Takedowns) error {
	for _, t := range d.toErase {
		for _, region := range d.finished.Nodes().Regions {
			if !erased[region.Name].Has(t) {
				return refuse(Mistake, "channel %s has a takedown that region %s is not known to have erased; delete it once `lockstep archive list` says so of every region", t.Channel, region.Name)
			}
		}
	}
	return nil
}

// checkRebooking keeps an operator from shortening a booking's retention by deleting it and booking it again.
func (d *Draft) checkRebooking(nodes *config.Cluster, is *config.Channel) {
	was := *is
	d.state.ReadCatalog(func(c *catalog.State) { was.ArchiveRetention = c.Channels[is.Name].Retention.Planned })
	if was.ArchiveRetention != 0 {
		d.needAdmin(nodes.AdminOnlyFor(&was, is, d.now))
	}
}

// checkRights makes those checks of every edit.
func (d *Draft) checkRights(nodes *config.Cluster) error {
	for _, e := range d.edits {
		switch {
		case e.was == nil && e.is != nil && e.record != nil:
			d.checkRebooking(nodes, e.is)
		case e.was != nil && e.is == nil && d.hasStarted(e.was):
			err := d.checkRightsOutlast(e.was)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

package draft

import (
	"maps"
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// lose is the action of an event that tells of a fork's change which the plan does not have.
const lose = "lose"

// noteLost puts in the history how a fork's channels differ from the plan's. Each of the fork's nodes reports it, so a
// difference is noted only once. records are in the order of their revisions.
func (d *Draft) noteLost(records []*state.Channel) error {
	nodes, err := d.nodes()
	if err != nil {
		return err
	}
	newest := map[string]*state.Channel{}
	for _, record := range records {
		newest[record.Name] = record
	}
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		ours, theirs := d.record(name), newest[name]
		history := d.state.History(document.Channel, name, 0)
		lost := theirs.Keys
		switch {
		case !theirs.Exists() && !ours.Exists():
			continue
		case !theirs.Exists():
			lost = document.Of(document.Keys{"stage": state.Deleted})
		case d.canRestore(nodes, theirs):
			d.edit(name).next.Lost = theirs
			d.note(lose, document.Channel, name, lost)
			continue
		case ours == nil:
			lost = d.keepName(nodes, theirs)
		case ours.Exists():
			lost = withoutHolds(ours.Keys).PatchTo(withoutHolds(theirs.Keys))
		case len(history) > 0 && history[len(history)-1].Action == lose:
			continue // an earlier node of the fork has made the record
		}
		isNoted := slices.ContainsFunc(history, func(e *state.Event) bool { return e.Action == lose && e.Change == lost })
		if len(lost.Keys()) > 0 && !isNoted {
			d.note(lose, document.Channel, name, lost)
		}
	}
	return nil
}

func withoutHolds(channel document.Document) document.Document {
	keys := channel.Keys()
	delete(keys, "holds")
	return document.Of(keys)
}

// keepName records a fork's channel as deleted if it has started, since archives and caches may have its segments.
// It is for one whose group the plan lacks, and returns the keys with which its recording can be put back.
func (d *Draft) keepName(nodes *config.Topology, theirs *state.Channel) document.Document {
	recorded, ended := d.endedByNow(nodes, theirs)
	if ended == nil {
		return theirs.Keys
	}
	d.putDeleted(nodes, ended, nil)
	return recorded.Keys
}

// endedByNow returns a channel as an archived one, whose end is no later than now. It returns nil for one that has yet to start.
func (d *Draft) endedByNow(nodes *config.Topology, record *state.Channel) (*state.Channel, *config.Channel) {
	recorded := *record
	recorded.Stage = state.Archived // which can be read even if the plan lacks its group
	ch, err := recorded.Read(nodes)
	if err != nil || ch.First >= ch.SlotFrom(d.now) {
		return nil, nil
	}
	joined := ch.Joined()
	if end := joined.SlotFrom(d.now); end < joined.End {
		keys := record.Keys.Keys()
		keys["end"] = timeText(joined.Start(end))
		recorded.Keys = document.Of(keys)
	}
	ended, err := recorded.Read(nodes)
	if err != nil { // as when it has changes after that end
		ended, recorded.Keys = ch, record.Keys
	}
	return &recorded, ended
}

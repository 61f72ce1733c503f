package draft

import (
	"maps"
	"slices"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// MaxLadders is the most ladders in a plan.
const MaxLadders = config.MaxChannels

// Ladder returns a ladder's tracks as they were before the draft. They are empty if there is no such ladder.
func (d *Draft) Ladder(name string) document.Document {
	tracks, known := d.ladders[name]
	if !known {
		ladder := d.state.Ladder(name)
		d.read(state.LadderKey(name), ladder.Revision)
		tracks, d.ladders[name] = ladder.Value, ladder.Value
	}
	return tracks
}

// SetLadder gives a ladder its tracks, or deletes it if they are empty. The active channels that name it change with it, which
// is refused for any that has started. Archived ones keep it as it was.
func (d *Draft) SetLadder(name string, tracks document.Document) {
	if tracks != d.Ladder(name) {
		d.change.Ladders[name] = tracks
	}
}

func (d *Draft) finishLadders(nodes *config.Topology) error {
	if len(d.change.Ladders) > 0 && d.state.LadderCount() >= MaxLadders && !slices.Contains(slices.Collect(maps.Values(d.change.Ladders)), "") {
		return refuse(Mistake, "a plan has at most %d ladders", MaxLadders)
	}
	for _, name := range slices.Sorted(maps.Keys(d.change.Ladders)) {
		tracks := d.change.Ladders[name]
		if tracks != "" {
			_, err := nodes.ReadChannels(document.Tree(nil), document.Tree(document.Keys{name: tracks.Value()}))
			if err != nil {
				return mistake("ladder "+name, err)
			}
			if err := d.checkTrackKeys(name, tracks); err != nil {
				return err
			}
		}
		for _, record := range d.tagged(state.LadderTag(name)) {
			d.edit(record.Name)
		}
		d.noteChange(document.Ladder, name, d.Ladder(name), tracks)
	}
	return nil
}

// laddersOf returns those of the ladders that a channel names which exist. record is the channel's, if it has one.
func (d *Draft) laddersOf(keys document.Keys, record *state.Channel) document.Keys {
	var own document.Keys
	if record.Exists() {
		own = record.Ladders.Keys()
	}
	ladders := document.Keys{}
	for _, name := range document.LaddersOf(keys) {
		tracks, edited := d.change.Ladders[name]
		switch {
		case own[name] != nil && (!edited || record.Stage == state.Archived):
			ladders[name] = own[name]
		case edited:
			ladders[name] = tracks.Value()
		default:
			ladders[name] = d.Ladder(name).Value()
		}
	}
	maps.DeleteFunc(ladders, func(_ string, tracks any) bool { return tracks == nil })
	return ladders
}

package draft

import (
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Life returns a channel's, and makes the change depend on it.
func (d *Draft) Life(name string) state.Life {
	life := d.state.Life(name)
	d.read(state.LifeKey(name), life.Revision)
	return life
}

// Reach records a milestone of an active channel, unless it has that already. One that is recorded has ended too.
func (d *Draft) Reach(name string, turn state.Turn, detail string) {
	record, life := d.record(name), d.Life(name)
	isRepeat := turn == life.Input || turn == life.Reached || life.IsOver() && turn != state.Recorded
	if record == nil || record.Stage != state.Active || isRepeat || !d.topology.Gate().Writes(outcome.Recorded) {
		return
	}
	if turn == state.Recorded {
		d.Reach(name, state.Ended, "")
	}
	d.change.Milestones, d.measures = append(d.change.Milestones, &state.Milestone{ID: rand.Text(), Type: turn, Channel: name, Detail: detail}), true
}

// finishMilestones gives them their channels' times as the change leaves those, and their receivers.
func (d *Draft) finishMilestones(nodes *config.Cluster) {
	for _, m := range d.change.Milestones {
		record := d.record(m.Channel)
		if e := d.edits[state.ChannelKey(m.Channel)]; e != nil {
			record = &e.next
		}
		m.Start, m.End = record.Start, record.End
	}
	if len(d.change.Milestones) > 0 {
		d.change.Webhooks = slices.Sorted(maps.Keys(nodes.Webhooks))
	}
}

// StartWithPush starts a channel that awaits one, with the segment in which it came, since when its encoders have kept it.
// From then on its keys are an ordinary channel's.
func (d *Draft) StartWithPush(name string, cameAt time.Time) error {
	record, ch, err := d.parsed(name)
	if err != nil || !ch.AwaitsPush() || d.hasStarted(ch) {
		return err
	}
	joined := ch.Joined()
	start := joined.Start(max(joined.SlotAt(cameAt), joined.EarliestSlot()))
	keys := record.Keys.Keys()
	keys["start"] = timeText(start)
	delete(keys, "start_with_push")
	// No node has made anything of those slots, so one that hears late only joins late.
	d.edit(name).notice = start.Sub(d.now) - joined.Duration()/2
	return d.SetChannel(name, keys)
}

// checkTriggers refuses keys that an earlier release could not read.
func (d *Draft) checkTriggers(e *edit) error {
	if d.topology.Gate().Writes(outcome.Recorded) || e.is == nil {
		return nil
	}
	if keys := e.next.Keys.Keys(); keys["start_with_push"] != nil || keys["end_after_silence"] != nil {
		return refuse(Conflict, "channel %s can have start_with_push or end_after_silence only once every store and packager is upgraded", e.is.Name)
	}
	return nil
}

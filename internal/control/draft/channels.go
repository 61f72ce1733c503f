package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// StartNotice is how long nodes get to hear of a channel that is to start as soon as it can. It is less than config.MinNotice
// because nothing that has been published is at stake: a node that hears later only joins later.
const StartNotice = time.Second

// edit is what a draft does to one channel.
type edit struct {
	record *state.Channel // as it is in the state; nil if there is none
	next   state.Channel  // as it is to be; Finish fills in what follows from its keys
	notice time.Duration
	// reports says that the edit records what the stores have done, and so is held to no rule.
	reports bool
	assigns bool // see onlyAssigns

	endByClocks time.Time // see setOwnEnd

	was, is *config.Channel // nil where there is no channel
}

// record returns the record that has a name in any letter case, or nil.
func (d *Draft) record(name string) *state.Channel {
	key := state.ChannelKey(name)
	record, known := d.records[key]
	if !known {
		record = d.state.Channel(name)
		d.remember(key, record)
	}
	return record
}

func (d *Draft) remember(key string, record *state.Channel) {
	d.records[key] = record
	if record == nil {
		d.read(key, 0)
	} else {
		d.read(key, record.Revision)
	}
}

// Channel returns the record of a channel that exists, as it was before the draft.
func (d *Draft) Channel(name string) (*state.Channel, error) {
	record := d.record(name)
	if !record.Exists() || record.Name != name {
		return nil, refuse(NotFound, "there is no channel named %.80q", name)
	}
	return record, nil
}

// tagged returns the channels that have a tag, and makes the change depend on there being no others.
func (d *Draft) tagged(tag string) []*state.Channel {
	records, revision := d.state.Tagged(tag)
	d.read(state.TagKey(tag), revision)
	return records
}

// edit returns the edit of a channel, which at first changes nothing.
func (d *Draft) edit(name string) *edit {
	key := state.ChannelKey(name)
	if d.edits[key] == nil {
		e := &edit{record: d.record(name), next: state.Channel{Name: name, Stage: state.Deleted}, notice: config.MinNotice}
		if e.record != nil {
			e.next = *e.record
		}
		d.edits[key] = e
	}
	return d.edits[key]
}

// SetChannel gives a channel all its keys, whether it exists or not.
func (d *Draft) SetChannel(name string, keys document.Keys) error {
	err := config.CheckName(name)
	if err != nil {
		return mistake("name", err)
	}
	if given, named := keys["name"]; named && document.Text(given) != name {
		return refuse(Mistake, "name: must be left out, or be %q", name)
	}
	keys["name"] = name
	archived := keys[archivedKey] != nil && keys[archivedKey] != false
	delete(keys, archivedKey)
	e := d.edit(name)
	switch {
	case e.next.Stage == state.Deleted:
		e.next = state.Channel{Name: name, Stage: state.Active, Removals: e.next.Removals}
		if archived && d.topology == nil || slices.ContainsFunc(e.next.Removals, func(r config.Removal) bool { return r.End != 0 }) {
			e.next.Stage = state.Archived // it can only come back as it was, and the stores have let it go
		}
	case e.next.Name != name:
		return refuse(Conflict, "channel %s exists, and letter case does not tell names apart", e.next.Name)
	}
	if archived && e.next.Stage != state.Archived {
		return refuse(Mistake, "channel %s: %s: is only for a channel that the cluster has archived", name, archivedKey)
	}
	keepRebooked(keys, e.next.Keys)
	d.keepEpoch(keys, e.next.Keys)
	keepStreamKey(keys, e.next.Keys)
	d.fillInBlackouts(name, keys)
	e.next.Keys = document.Of(document.WithoutNulls(keys))
	return e.keepPassphrases()
}

// CreateChannel adds a channel, and reports whether it is new. With no `start` it starts as soon as it can, and with no `group`
// it is placed. If the channel exists, the keys must be those that created it or those that it has.
func (d *Draft) CreateChannel(name string, keys document.Keys) (created bool, err error) {
	document.WithoutNulls(keys)
	if keys["name"] == nil {
		keys["name"] = name
	}
	request := Digest(document.Of(keys))
	if record, err := d.Channel(name); err == nil {
		keepRebooked(keys, record.Keys)
		d.keepEpoch(keys, record.Keys)
		keepStreamKey(keys, record.Keys)
		if record.Request != request && record.Keys != withPassphrasesOf(document.Of(keys), record.Keys) {
			return false, refuse(Conflict, "channel %s exists, with other keys; choose another name, change it with PATCH, or replace it by giving its ETag in If-Match", name)
		}
		return false, nil
	}
	nodes, err := d.nodes()
	if err != nil {
		return false, err
	}
	record := d.record(name)
	if record != nil && record.Lost != nil {
		keys = withLostKeys(record.Lost, keys, request)
	}
	soon := keys["start"] == nil
	d.fillIn(nodes, keys)
	err = d.SetChannel(name, keys)
	if err != nil {
		return false, err
	}
	e := d.edit(name)
	e.next.Request = request
	if soon {
		e.notice = StartNotice
	}
	return true, nil
}

func timeText(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// PatchChannel changes a channel by a JSON merge patch.
func (d *Draft) PatchChannel(name string, patch document.Keys) error {
	record, err := d.Channel(name)
	if err != nil {
		return err
	}
	keys, err := record.Keys.Patched(document.Of(patch))
	if err != nil {
		return mistake("the patch", err)
	}
	_, hasEnd := patch["end"]
	if hasEnd {
		d.AskEnd(name)
	}
	if patch["blackouts"] != nil {
		d.askBlackouts(name)
	}
	merged := keys.Keys()
	dropOutgrownEpoch(merged, patch, record.Keys)
	return d.SetChannel(name, merged)
}

// EndChannel ends a channel as soon as it can, unless it ends by then anyway.
func (d *Draft) EndChannel(name string) error {
	record, ch, err := d.parsed(name)
	if err != nil {
		return err
	}
	joined := ch.Joined()
	end := joined.SlotFrom(ch.TimeAt(d.now).Add(config.MinNotice))
	switch {
	case end <= joined.First:
		return refuse(Mistake, "channel %s has not started; delete it, or give it an `end`", name)
	case end >= joined.End:
		return nil
	}
	return d.setOwnEnd(record, joined.Start(end), joined.Start(end).Add(-ch.Ahead))
}

// DeleteChannel takes a channel out of the plan. Its recording is then no longer served.
func (d *Draft) DeleteChannel(name string) error {
	_, err := d.Channel(name)
	if err != nil {
		return err
	}
	e := d.edit(name)
	e.next = state.Channel{Name: name, Stage: state.Deleted, Removals: e.next.Removals}
	return nil
}

// NoteLaterEnd gives a channel the end that its stores have decided, if that is after the plan's. They had then missed a change,
// and what they published must stay within reach of takedowns and the archives' tools. It reports whether it is.
func (d *Draft) NoteLaterEnd(name string, end timeline.Slot) (isLater bool) {
	record, ch, err := d.parsed(name)
	isLater = err == nil && record.Stage == state.Active && end > ch.End
	if isLater {
		d.reportEnd(record, ch.Start(end))
	}
	return isLater
}

func (d *Draft) reportEnd(record *state.Channel, end time.Time) *edit {
	keys, e := record.Keys.Keys(), d.edit(record.Name)
	if !e.reports { // each of its stores may say so
		d.note("end-differed", document.Channel, record.Name, document.Of(document.WithoutNulls(document.Keys{"asked": keys["end"], "end": timeText(end)})))
	}
	if d.recordsAired() {
		e.next.Aired.AskedEnd = record.End
	}
	keys["end"] = timeText(end)
	e.next.Keys, e.reports = document.Of(keys), true
	return e
}

// ArchiveChannel takes a channel that has ended out of its nodes' shares. The caller must know that the archives have all of it.
func (d *Draft) ArchiveChannel(name string) error {
	record, ch, err := d.parsed(name)
	if err != nil || record.Stage == state.Archived {
		return err
	}
	nodes, _ := d.nodes() // parsed has checked it
	if retention := nodes.With(ch).Retention; ch.End > ch.SlotFrom(d.now.Add(-retention)) {
		return refuse(Mistake, "stores hold channel %s until retention (%s) has passed since its end", name, retention)
	}
	d.edit(name).next.Stage = state.Archived
	d.note("archive", document.Channel, name, "")
	d.Reach(name, state.Recorded, "")
	return nil
}

// parsed returns a channel that exists, as it was before the draft.
func (d *Draft) parsed(name string) (*state.Channel, *config.Channel, error) {
	nodes, err := d.nodes()
	if err != nil {
		return nil, nil, err
	}
	record, err := d.Channel(name)
	if err != nil {
		return nil, nil, err
	}
	ch, err := record.Read(nodes)
	return record, ch, err
}

// Keys returns a channel's keys as the finished draft leaves them. They last changed at revision, which is 0 if the draft
// changes them.
func (d *Draft) Keys(name string) (keys document.Document, revision uint64) {
	record, e := d.record(name), d.edits[state.ChannelKey(name)]
	if e == nil || record != nil && record.Keys == e.next.Keys && record.Ladders == e.next.Ladders {
		return record.Keys, record.KeysRevision
	}
	return e.next.Keys, 0
}

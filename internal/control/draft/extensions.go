package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

// A channel's voters end it when two of their plans say so, and they never wait for the log. So an extension that has been
// committed still comes to nothing unless two sites hear of it in time. This file has what the API needs to tell which it is.

// AskEnd notes that the request says where a channel ends. A repeated request changes nothing, and is still owed a true answer.
func (d *Draft) AskEnd(name string) { d.askedEnds[name] = true }

// Extensions returns, for a finished draft, the ends that channels must be sure to reach before the request is done.
func (d *Draft) Extensions() map[string]timeline.Slot {
	ends := map[string]timeline.Slot{}
	for _, e := range d.edits {
		asked := d.askedEnds[e.next.Name]
		if e.is != nil && !e.next.FormerEnd.IsZero() && (asked || !e.next.End.Equal(e.before().End)) {
			ends[e.next.Name] = e.is.End
		}
	}
	if d.file == nil {
		return ends
	}
	for name, keys := range d.file.Channels { // an earlier call may have made the extension
		record := d.state.Channel(name)
		if record == nil || record.Stage != state.Active || record.FormerEnd.IsZero() {
			continue
		}
		if e := d.edits[state.ChannelKey(name)]; e != nil && (e.is == nil || e.next.FormerEnd.IsZero() || !e.next.End.Equal(record.End)) {
			continue // this request takes its place
		}
		if record.EndedEarly && len(d.change.Events) > 0 && keys.Keys()["end"] == nil {
			continue
		}
		asked, merged := *record, record.Keys.Keys()
		merged["end"] = keys.Keys()["end"]
		asked.Keys = document.Of(document.WithoutNulls(merged))
		nodes, _ := d.nodes() // Finish has checked it
		ch, err := asked.Read(nodes)
		if err == nil { // or else the API has since moved the channel's start past that end
			ends[record.Name] = ch.End
		}
	}
	return ends
}

// extended returns a channel whose end a finished draft puts off, or "".
func (d *Draft) extended() string {
	for _, record := range d.change.Channels {
		if e := d.edits[state.ChannelKey(record.Name)]; e != nil && e.extends() {
			return record.Name
		}
	}
	return ""
}

func (e *edit) extends() bool {
	return e.was != nil && e.is != nil && e.is.End > e.was.End && !e.next.FormerEnd.IsZero()
}

// Extends reports whether a finished draft puts off a channel's end.
func (d *Draft) Extends() bool { return d.extended() != "" }

// CheckExtension refuses a finished draft that puts off an end and changes anything else. Stores may make nothing of the
// extension, and the rest could not be taken back.
func (d *Draft) CheckExtension() error {
	name := d.extended()
	isMore := func(e *state.Event) bool {
		return e.Kind != document.Channel || e.Name != name || len(e.Change.Keys()) != 1
	}
	if name == "" || len(d.change.Events) == 1 && !isMore(d.change.Events[0]) {
		return nil
	}
	return refuse(Mistake, "channel %s: a later `end` must be the only change in its call or file, since it may come too late for the stores; "+
		"make it first, as with `lockstep channel set %s end=TIME`, and then the rest", name, name)
}

// noteFormerEnd keeps the earliest end that a store which has missed changes might go by.
func (e *edit) noteFormerEnd() {
	switch {
	case e.was == nil || e.was.Fingerprint() != e.is.Fingerprint():
		e.next.FormerEnd = time.Time{}
	case e.reports || e.is.End <= e.was.End:
	case e.next.FormerEnd.IsZero() || e.record.End.Before(e.next.FormerEnd):
		e.next.FormerEnd = e.record.End
	}
}

// Unconfirmed returns the active channels that have an extension with no verdict in the plan.
func Unconfirmed(s *state.State) (names []string) {
	active, _ := s.Tagged(state.ActiveTag)
	for _, ch := range active {
		if !ch.FormerEnd.IsZero() && !ch.EndedEarly {
			names = append(names, ch.Name)
		}
	}
	return names
}

// PastFormerEnd returns the active channels that stores which missed an extension would have ended by now.
func PastFormerEnd(s *state.State, now time.Time) (names []string) {
	active, _ := s.Tagged(state.ActiveTag)
	for _, ch := range active {
		if !ch.FormerEnd.IsZero() && !ch.FormerEnd.After(now.Add(ch.Ahead)) && !ch.EndedEarly {
			names = append(names, ch.Name)
		}
	}
	return names
}

// PastEnd returns the ends of the active channels that should have ended by now.
func PastEnd(s *state.State, now time.Time) map[string]time.Time {
	ends := map[string]time.Time{}
	active, _ := s.Tagged(state.ActiveTag)
	for _, ch := range active {
		if !ch.End.IsZero() && !ch.End.After(now.Add(ch.Ahead)) {
			ends[ch.Name] = ch.End
		}
	}
	return ends
}

// Started returns the active channels that are past their start.
func Started(s *state.State, now time.Time) (names []string) {
	active, _ := s.Tagged(state.ActiveTag)
	for _, ch := range active {
		if ch.Start.Before(now) && !ch.EndedEarly {
			names = append(names, ch.Name)
		}
	}
	return names
}

// NoteEarlyEnd gives a channel the end that its stores have decided, if that is before the plan's.
func (d *Draft) NoteEarlyEnd(name string, end timeline.Slot) {
	record, ch, err := d.parsed(name)
	if err == nil && record.Stage == state.Active && end < ch.End {
		d.reportEnd(record, ch.Start(end)).next.EndedEarly = true
	}
}

// NoteTaken records that no former end of a channel can come about, unless its keys have changed since the stores were asked.
// It reports whether it did. Later requests then need no word from the stores.
func (d *Draft) NoteTaken(name string, x *Extension) bool {
	record, _, err := d.parsed(name)
	if err != nil || record.Stage != state.Active || record.FormerEnd.IsZero() || record.EndedEarly || record.KeysRevision != x.revision {
		return false
	}
	e := d.edit(name)
	e.next.FormerEnd, e.reports, d.measures = time.Time{}, true, true
	return true
}

// Verdict is what has become of an extension.
type Verdict int

// The verdicts. The last two are final.
const (
	Unheard Verdict = iota // too few sites are known to have it
	Taken                  // the channel cannot end sooner, unless a later change says so
	Missed                 // the channel has ended sooner
)

// Extension gathers the stores' word on whether a channel will run to an end.
type Extension struct {
	Channel *config.Channel
	Verdict Verdict
	EndedAt timeline.Slot // if it is Missed

	end      timeline.Slot
	revision uint64 // of the channel's keys
	edition  uint64 // of the plan in which the channel last changed
	now      timeline.Slot
	sites    [outcome.Sites]config.Tenures
	has      map[string]bool // by store that has answered: whether it has taken the end
}

// Extension begins with what the plan alone shows. A later change that ends or deletes the channel sooner has taken its place.
func (d *Draft) Extension(name string, end timeline.Slot) *Extension {
	record, ch, err := d.parsed(name)
	switch {
	case err == nil && record.EndedEarly && ch.End < end:
		return &Extension{Channel: ch, Verdict: Missed, EndedAt: ch.End}
	case err != nil || record.Stage != state.Active:
		return &Extension{Verdict: Taken}
	}
	x := &Extension{Channel: ch, end: min(end, ch.End), revision: record.KeysRevision, edition: d.topology.EditionAt(record.KeysRevision), has: map[string]bool{}}
	x.now = min(max(ch.Present(d.now), ch.First), x.end-1)
	nodes, _ := d.nodes() // parsed has checked it
	for site := range outcome.Site(outcome.Sites) {
		x.sites[site] = nodes.Nodes().Lineage(site, ch)
	}
	return x
}

// Stores returns those to ask.
func (x *Extension) Stores() (names []string) {
	for _, t := range slices.Concat(x.sites[:]...) {
		if t.Store != "" && !slices.Contains(names, t.Store) {
			names = append(names, t.Store)
		}
	}
	return names
}

// Follow takes the channel's latest record. Stores may skip to a later change that has brought the end forward again.
func (x *Extension) Follow(record *state.Channel) {
	if record.Exists() && !record.End.IsZero() && !record.EndedEarly {
		x.end = min(x.end, x.Channel.SlotFrom(record.End))
	}
}

// Hear takes a store's word.
func (x *Extension) Hear(store string, says voterset.Ending) {
	if x.Verdict != Unheard {
		return
	}
	x.has[store] = x.has[store] || says.Edition >= x.edition && says.NotBefore >= x.end
	taken := 0
	for _, tenures := range x.sites {
		if !slices.ContainsFunc(tenures, x.mayEndSooner) {
			taken++
		}
	}
	switch {
	case says.Decided != 0 && says.Decided < x.end:
		x.Verdict, x.EndedAt = Missed, says.Decided
	case says.Decided != 0 || taken >= outcome.Sites-1:
		x.Verdict = Taken
	}
}

// mayEndSooner counts a silent store only if it has slots to come. An earlier one may be dead, and its successor then takes its seat.
func (x *Extension) mayEndSooner(t config.Tenure) bool {
	has, answered := x.has[t.Store]
	return !has && t.From < x.end && (answered || t.To > x.now)
}

// Package draft validates a change of the plan, and turns it into an entry for the control log.
//
// A Draft is an optimistic transaction. It reads a member's state, which may be behind, and notes the revision of all that it
// reads. Those become the entry's conditions, so the change commits only if it was validated against the plan as it then is.
// The rules are package config's. They are run on the channels that the change touches, and on no others.
package draft

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Draft is one change that is being prepared. It is not safe for concurrent use.
type Draft struct {
	// Loads says where there is room. A member replaces it with its own, which has nodes' reports and has read the plan already.
	Loads *load.Tracker
	// AskFingerprints may be set too. It is called only for a new channel whose start has passed.
	AskFingerprints AskFingerprints

	state  *state.State
	now    time.Time
	change state.Change

	// What has been read, so that a second reading gives the same.
	topology *state.Topology
	ladders  map[string]document.Document
	records  map[string]*state.Channel // by state.ChannelKey

	// What is to be. Finish validates it.
	nextTopology document.Document
	opensGate    bool
	started      []string         // see NoteStarted
	edits        map[string]*edit // by state.ChannelKey
	finished     *config.Topology // as Finish has found it to be

	dealt []string // the channels whose epochs Loads counts already

	toErase   []config.Takedown // see CheckErased
	adminOnly string
	measures  bool // it records a measurement, which is no event of the history

	inquiries      []Inquiry
	earlier        []EarlierBooking
	removedStores  []string
	publishedBelow int64 // the slot that a takedown needs a store to have reached, or 0

	// What the request asks for, whether or not the plan has it already.
	askedEnds      map[string]bool // by channel
	askedBlackouts []string        // channels
	file           *document.File
	drift          []string

	mayArchive []string // see archivable
}

// New begins a change that the named user asks for at the time now.
func New(s *state.State, who string, now time.Time) *Draft {
	d := &Draft{
		Loads: load.NewTracker(s), state: s, now: now, topology: s.Topology(),
		change:  state.Change{Who: who, Conditions: map[string]uint64{state.TopologyKey: 0}, Ladders: map[string]document.Document{}},
		ladders: map[string]document.Document{}, records: map[string]*state.Channel{}, edits: map[string]*edit{}, askedEnds: map[string]bool{},
	}
	if d.topology != nil {
		d.read(state.TopologyKey, d.topology.Revision)
	}
	return d
}

// read makes the change depend on a key. The first reading counts, so a key that has changed since makes the change stale.
func (d *Draft) read(key string, revision uint64) {
	if _, known := d.change.Conditions[key]; !known || key == state.TopologyKey {
		d.change.Conditions[key] = revision
	}
}

// Now returns the time at which the change is judged.
func (d *Draft) Now() time.Time { return d.now }

// Current reports whether the state still has all that the draft has read. After a barrier, that makes a refusal final.
func (d *Draft) Current() bool { return d.state.Holds(d.change.Conditions) }

// AdminOnly returns a step of the finished change that only an admin may take, or "".
func (d *Draft) AdminOnly() string { return d.adminOnly }

func (d *Draft) needAdmin(step string) {
	if d.adminOnly == "" {
		d.adminOnly = step
	}
}

func (d *Draft) note(action string, kind document.Kind, name string, change document.Document) {
	if kind == document.Channel && action != lose { // what is lost is nowhere else
		change = d.AbridgePicture(change)
	}
	d.change.Events = append(d.change.Events, &state.Event{Action: action, Kind: kind, Name: name, Change: change})
}

// noteChange records how a thing goes from one value to another, either of which may be empty.
func (d *Draft) noteChange(kind document.Kind, name string, was, is document.Document) {
	switch {
	case was == is:
	case was == "":
		d.note("create", kind, name, is)
	case is == "":
		d.note("delete", kind, name, "")
	default:
		d.note("change", kind, name, was.PatchTo(is))
	}
}

// Receipt returns the record of an earlier request with that key, or nil.
func (d *Draft) Receipt(key string) *state.Receipt {
	receipt := d.state.Receipt(key)
	if receipt == nil {
		d.read(state.ReceiptKey(key), 0)
	}
	return receipt
}

// Finish validates all that has been set, and returns the change. That is nil if the plan is already as it would leave it.
func (d *Draft) Finish() (*state.Change, error) {
	old, err := d.nodes()
	if err != nil {
		return nil, err
	}
	next, err := d.finishTopology(old)
	if err != nil {
		return nil, err
	}
	d.finished = next
	err = d.finishLadders(next)
	if err != nil {
		return nil, err
	}
	err = d.finishChannels(old, next)
	if err == nil {
		err = d.checkRights(next.Nodes())
	}
	if err != nil || len(d.change.Events) == 0 && !d.measures && d.change.Applied == nil {
		return nil, err
	}
	d.finishMilestones(next.Nodes())
	return &d.change, nil
}

// Unchanged returns a change that does nothing, and commits only if all that the draft has read still holds.
func (d *Draft) Unchanged() *state.Change {
	return &state.Change{Who: d.change.Who, Conditions: d.change.Conditions}
}

// ErrNotSeeded says that the log has no plan yet.
var ErrNotSeeded = errors.New("the control log has no plan yet")

func (d *Draft) nodes() (*config.Topology, error) {
	if d.topology == nil {
		return nil, ErrNotSeeded
	}
	return d.topology.Parsed()
}

// Reason is why a change is refused.
type Reason int

// The reasons.
const (
	Mistake  Reason = iota // it is wrong in itself, or breaks a rule of the plan
	Conflict               // it collides with what another change has made
	NotFound
)

// Refusal is the error for a change that the plan does not take. Nothing of it has been made.
type Refusal struct {
	Reason Reason
	Cause  string
}

func (r *Refusal) Error() string { return r.Cause }

func refuse(reason Reason, format string, args ...any) error {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

// mistake turns one of package config's errors into a Refusal. Documents have no lines to name.
func mistake(subject string, err error) error {
	cause := err.Error()
	if mistakes, ok := errors.AsType[config.Mistakes](err); ok {
		var causes []string
		for _, m := range mistakes {
			causes = append(causes, withoutLines.Replace(m.Cause))
		}
		cause = strings.Join(causes, "; ")
	}
	if subject != "" {
		cause = subject + ": " + cause
	}
	return &Refusal{Mistake, cause}
}

var withoutLines = strings.NewReplacer(" on line 0", "", " (line 0)", "")

package catalog

import (
	"errors"
	"fmt"
	"time"
)

// Command is one change of the catalog. Exactly one field is set. Each is safe to repeat.
type Command struct {
	// From the plan; see Follow.
	SetRegion    *SetRegion    `json:"set_region,omitempty"`
	RemoveRegion *RemoveRegion `json:"remove_region,omitempty"`
	SetChannel   *SetChannel   `json:"set_channel,omitempty"`

	// From operators, an upgrade or a recovery.
	Confirm *Confirm `json:"confirm,omitempty"`
	Abandon *Abandon `json:"abandon,omitempty"`
	Suspend *Suspend `json:"suspend,omitempty"`
	Import  *Import  `json:"import,omitempty"`

	// From the packagers' progress; see Tally.
	Advance *Advance `json:"advance,omitempty"`
	Rewind  *Rewind  `json:"rewind,omitempty"`
	Claim   *Claim   `json:"claim,omitempty"`
	Reach   *Reach   `json:"reach,omitempty"`
	CatchUp *CatchUp `json:"catch_up,omitempty"`
	Regain  *Regain  `json:"regain,omitempty"`
}

// SetRegion adds a region, or changes its retention. A longer one is in force at once, and a shorter one after a notice.
type SetRegion struct {
	Region    string        `json:"region"`
	Retention time.Duration `json:"retention_ns,omitzero"` // 0 is for ever
}

// RemoveRegion takes a region out. What it alone owed expires after a notice.
type RemoveRegion struct {
	Region string `json:"region"`
}

// SetChannel gives a channel's own retention and all its holds. Whatever keeps less waits for a notice.
type SetChannel struct {
	Channel   string        `json:"channel"`
	Begins    Time          `json:"begins,omitzero"`
	Retention time.Duration `json:"retention_ns,omitzero"` // 0 is each region's
	Held      Set           `json:"held,omitempty"`        // in whole spans
}

// Confirm ends the notices that are running in a region: of one channel, or with no Channel, all.
type Confirm struct {
	Region  string `json:"region"`
	Channel string `json:"channel,omitzero"`
	// Serial is the state that the operator saw. Later notices go on, so a repeated command cannot end one.
	Serial uint64 `json:"serial"`
}

// Abandon gives up whatever a region lacks before a time: of one channel, or with no Channel, of all. It deletes nothing.
type Abandon struct {
	Region  string `json:"region"`
	Channel string `json:"channel,omitzero"`
	Before  Time   `json:"before,omitzero"`
	// Missing gives up just these times of the Channel, so that a later loss of what lies between them is still reported.
	Missing Set `json:"missing,omitempty"`
}

// Suspend sets State.Suspended.
type Suspend struct {
	On bool `json:"on"`
}

// Import adds rules that were in force outside the catalog, as in an earlier release's archive. Where they keep more than
// the plan they get a new notice. With no Channel it gives the region's retention.
type Import struct {
	Region    string        `json:"region"`
	Channel   string        `json:"channel,omitzero"`
	Retention time.Duration `json:"retention_ns,omitzero"` // Forever is for ever, and 0 adds nothing
	Held      Set           `json:"held,omitempty"`
	// Expired is what the region had deleted or given up of the channel.
	Expired Set `json:"expired,omitempty"`
}

// Advance raises the Mark. A lower one changes only Latest.
type Advance struct {
	Mark   Time `json:"mark"`
	Latest Time `json:"latest"`
}

// Rewind takes the catalog back to the present, after the cluster's time was ahead and has been corrected. What has expired of the
// past stays so, and all that is to come is kept as any recording is. It needs outcome.Accounted.
type Rewind struct {
	To Time `json:"to"`
}

// Claim says that a region records in an archive. Nothing is deleted from one that it has not claimed.
type Claim struct {
	Region  string `json:"region"`
	Archive uint64 `json:"archive,string"`
	// Used says that the place had recordings before the region came to it.
	Used bool `json:"used,omitzero"`
}

// Reach says that an archive has had every channel up to a time.
type Reach struct {
	Region  string `json:"region"`
	Archive uint64 `json:"archive,string"`
	Reached Time   `json:"reached"`
}

// CatchUp says that a region has copied all that it wants and another owes, by the rules at Serial. It then owes that too.
// Every packager of the region must have said so, since one that follows older rules may still be deleting.
type CatchUp struct {
	Region string `json:"region"`
	Serial uint64 `json:"serial"`
}

// Regain says that a region has whole spans which had expired and are wanted again, as from a backup under a late hold, or which had been given up. It then
// owes them, so that a second loss is reported. It counts only if the region had caught up, and so stopped deleting, before they were seen.
type Regain struct {
	Region  string `json:"region"`
	Channel string `json:"channel"`
	Whole   Set    `json:"whole"`
	// Restored is the part of Whole that an operator had given up.
	Restored Set `json:"restored,omitempty"`
	// CaughtUp is the region's, from before it listed them.
	CaughtUp uint64 `json:"caught_up"`
}

// change is a Command's one field.
type change interface {
	// check returns why the change is refused. apply is called only if it is not.
	check(s *State, now Time) error
	apply(s *State, now Time)
}

func (c Command) change() (change, error) {
	var set []change
	set = appendSet(set, c.SetRegion)
	set = appendSet(set, c.RemoveRegion)
	set = appendSet(set, c.SetChannel)
	set = appendSet(set, c.Confirm)
	set = appendSet(set, c.Abandon)
	set = appendSet(set, c.Suspend)
	set = appendSet(set, c.Import)
	set = appendSet(set, c.Advance)
	set = appendSet(set, c.Rewind)
	set = appendSet(set, c.Claim)
	set = appendSet(set, c.Reach)
	set = appendSet(set, c.CatchUp)
	set = appendSet(set, c.Regain)
	if len(set) != 1 {
		return nil, fmt.Errorf("a command to the catalog makes one change, and this makes %d", len(set))
	}
	return set[0], nil
}

func appendSet[T change](set []change, field *T) []change {
	if field == nil {
		return set
	}
	return append(set, *field)
}

// Check returns why Apply would refuse a command, and changes nothing.
func (s *State) Check(c Command, at time.Time) error {
	change, err := c.change()
	if err != nil {
		return err
	}
	return change.check(s, s.now(at))
}

// Apply carries out a command whose entry in the log has the given time. If it returns an error, it has changed nothing.
func (s *State) Apply(c Command, at time.Time) error {
	if err := s.Check(c, at); err != nil {
		return err
	}
	if s.Regions == nil {
		s.Regions = map[string]Region{}
	}
	if s.Channels == nil {
		s.Channels = map[string]Channel{}
	}
	change, _ := c.change() // Check has passed it
	change.apply(s, s.now(at))
	return nil
}

// now returns the latest that the present could be, so that a clock that is behind cuts no notice short.
func (s *State) now(at time.Time) Time { return max(At(at), s.Latest, s.Mark) }

var (
	errNoName    = errors.New("the name is empty")
	errNegative  = errors.New("a retention or time is negative")
	errBadRanges = errors.New("the ranges are not in order")
)

func (s *State) checkKnown(region string) error {
	if _, known := s.Regions[region]; !known {
		return fmt.Errorf("the catalog has no region %q", region)
	}
	return nil
}

func (s *State) checkPresent(region string) error {
	if s.Regions[region].hasLeft() {
		return fmt.Errorf("region %q has left the plan", region)
	}
	return s.checkKnown(region)
}

func (s *State) checkSerial(serial uint64) error {
	if serial > s.Serial {
		return fmt.Errorf("the catalog is at change %d, not %d", s.Serial, serial)
	}
	return nil
}

// unless returns err if a condition does not hold.
func unless(holds bool, err error) error {
	if holds {
		return nil
	}
	return err
}

package catalog

// This file has the commands that record how far time and the archives have come.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrSuspended refuses to raise the Mark. An import may set the first.
var ErrSuspended = errors.New("deleting is suspended until an operator confirms the catalog")

func (c Advance) check(s *State, _ Time) error {
	return cmp.Or(unless(!s.Suspended || c.Mark <= s.Mark || s.Mark == 0, ErrSuspended), unless(c.Mark >= 0, errNegative),
		unless(c.Mark <= c.Latest, errors.New("the mark would be ahead of the present")))
}

func (c Advance) apply(s *State, _ Time) { s.Mark, s.Latest = max(s.Mark, c.Mark), c.Latest }

func (c Claim) check(s *State, _ Time) error {
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		r := s.Regions[name]
		isItsLatest := len(r.Archives) > 0 && r.Archives[len(r.Archives)-1].ID == c.Archive
		if name != c.Region && !r.hasLeft() && isItsLatest {
			return fmt.Errorf("archive %016x is region %s's; give %s a folder or prefix of its own", c.Archive, name, c.Region)
		}
	}
	return cmp.Or(s.checkPresent(c.Region), unless(c.Archive != 0, errors.New("the archive has no id")))
}

func (c Claim) apply(s *State, now Time) {
	r := s.Regions[c.Region]
	if len(r.Archives) > 0 && r.Archives[len(r.Archives)-1].ID != c.Archive {
		r.Replaced = now
	}
	if i := indexOf(r.Archives, c.Archive); i >= 0 {
		r.Archives = slices.Concat(r.Archives[:i], r.Archives[i+1:], r.Archives[i:i+1])
		s.Regions[c.Region] = r
		return
	}
	// What a later archive has is the region's own, perhaps from a backup, and the catalog has the rules for that.
	if c.Used && len(r.Archives) == 0 {
		r.Reprieved = s.newWait(now)
	}
	kept := r.Archives[max(len(r.Archives)+1-maxArchives, 0):]
	r.Archives = slices.Concat(kept, []Archive{{ID: c.Archive}})
	s.Regions[c.Region] = r
	for _, name := range slices.Sorted(maps.Keys(s.Regions)) {
		if name != c.Region && indexOf(s.Regions[name].Archives, c.Archive) >= 0 {
			s.rename(name, c, now)
		}
	}
}

// rename follows a claim of an archive that another region had. The claimant keeps it as long, and if that region has left,
// takes on what it owed.
func (s *State) rename(oldName string, c Claim, now Time) {
	old, wait := s.Regions[oldName], s.newWait(now)
	s.keepAtLeast(c.Region, old.ordinary(s.Mark).keeps(), wait)
	if old.hasLeft() && !s.isGone(old) {
		s.takeOn(c.Region, []string{oldName}, s.Serial)
	}
	moved := indexOf(old.Archives, c.Archive)
	Reach{c.Region, c.Archive, old.Archives[moved].Reached}.apply(s, now)
	if old.hasLeft() {
		old.Archives = slices.Delete(slices.Clone(old.Archives), moved, moved+1)
		s.Regions[oldName] = old
	}
	s.noteNewSource()
}

// noteNewSource has every region catch up again, since what a region that had left owes can be copied once more.
func (s *State) noteNewSource() {
	for name, r := range s.Regions {
		r.Widened, r.Behind = s.Serial, s.Serial
		s.Regions[name] = r
	}
}

func (c Reach) check(s *State, _ Time) error {
	claimed := indexOf(s.Regions[c.Region].Archives, c.Archive) >= 0
	return cmp.Or(s.checkKnown(c.Region), unless(claimed, fmt.Errorf("region %s has not claimed archive %016x", c.Region, c.Archive)))
}

func (c Reach) apply(s *State, _ Time) {
	r := s.Regions[c.Region]
	r.Archives = slices.Clone(r.Archives)
	archive := &r.Archives[indexOf(r.Archives, c.Archive)]
	archive.Reached = max(archive.Reached, c.Reached)
	s.Regions[c.Region] = r
}

func (c CatchUp) check(s *State, _ Time) error {
	current := c.Serial >= s.Regions[c.Region].Widened
	return cmp.Or(s.checkPresent(c.Region), s.checkSerial(c.Serial), unless(current, fmt.Errorf("region %s has come to want more since", c.Region)))
}

func (c CatchUp) apply(s *State, _ Time) {
	if c.Serial <= s.Regions[c.Region].CaughtUp {
		return
	}
	var sources []string
	for name, r := range s.Regions {
		if name != c.Region && !r.hasLeft() {
			sources = append(sources, name)
		}
	}
	s.takeOn(c.Region, sources, c.Serial)
	r := s.Regions[c.Region]
	r.CaughtUp = c.Serial
	s.Regions[c.Region] = r
}

func (c Regain) check(s *State, _ Time) error {
	if !c.Whole.IsValid() || !c.Restored.IsValid() {
		return errBadRanges
	}
	before := s.pair(c.Region, s.channel(c.Channel))
	after := before
	after.standing = c.standing(s)
	isSettled := c.CaughtUp >= before.region.Behind
	return cmp.Or(s.checkPresent(c.Region), unless(c.Channel != "", errNoName),
		unless(isSettled, fmt.Errorf("region %s may still have been deleting", c.Region)),
		unless(len(after.standing.Excused)/2 <= maxGivenUp, fmt.Errorf("channel %s would have over %d expired ranges", c.Channel, maxGivenUp)),
		unless(!after.owed().Within(before.owed()), fmt.Errorf("region %s would owe no more", c.Region)))
}

// standing returns the channel's after the command.
func (c Regain) standing(s *State) Standing {
	p := s.pair(c.Region, s.channel(c.Channel))
	p.standing.GivenUp = p.standing.GivenUp.Minus(c.Restored)
	return p.excusing(p.excused().Minus(c.Whole.Intersect(p.wanted())))
}

func (c Regain) apply(s *State, _ Time) {
	next := c.standing(s)
	s.changeStanding(c.Region, c.Channel, func(standing *Standing) { *standing = next })

	// A region that is catching up has not had to copy these spans so far, so its word on this channel is out of date.
	ch := s.Channels[c.Channel]
	ch.Widened = s.Serial
	s.Channels[c.Channel] = ch
	for name, r := range s.Regions {
		if r.CaughtUp < r.Behind {
			r.Behind = s.Serial
			s.Regions[name] = r
		}
	}
}

// takeOn makes a region owe what it wants of all that the sources owe, so nothing that has expired is owed again.
// It leaves out the channels of which more has been wanted since a Serial.
func (s *State) takeOn(name string, sources []string, serial uint64) {
	before := s.Regions[name]
	after := before
	after.Start = 0
	for channel, ch := range s.Channels {
		if before.Start == 0 && len(ch.In[name].Excused) == 0 {
			continue
		}
		excused := s.pair(name, ch).excused()
		for _, source := range sources {
			if ch.Widened <= serial {
				excused = excused.Minus(s.pair(source, ch).owed())
			}
		}
		s.Channels[channel] = ch.with(name, pair{s.Mark, after, ch, ch.In[name]}.excusing(excused))
	}
	excused := before.ordinary(s.Mark).excused()
	for _, source := range sources {
		excused = excused.Minus(s.Regions[source].ordinary(s.Mark).owed())
	}
	after.Excused = after.ordinary(s.Mark).excusing(excused).Excused
	s.Regions[name] = after
}

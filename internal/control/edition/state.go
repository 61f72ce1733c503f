package edition

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// State is what one node has made of the files that it has seen. It does no I/O, and a copy of it can
// be changed without harm to the original.
type State struct {
	Cluster string `json:"cluster"` // its id
	InUse   *File  `json:"in_use"`
	Pending *File  `json:"pending,omitempty"` // accepted, and not yet in force
	Shared  bool   `json:"shared"`
	// Edits is how far InUse's number has been raised by files with the same plan that no two stores have had.
	Edits uint64 `json:"edits,omitempty"`
	// Highest is the highest number that it has accepted. A peer may have counted on that, so none is used twice.
	Highest uint64 `json:"highest,omitempty"`
	// Seen is the highest number under which a node that asks this store follows a file. It is above the stores' own
	// if they have all lost their history, and the next file must outrank it too.
	Seen uint64 `json:"-"`
	// Own says that an operator gave this node its newest file, which it has not merely fetched.
	Own bool `json:"own,omitempty"`
	// Fresh says that it started with nothing kept, and that no operator has given it a file since.
	Fresh bool `json:"fresh,omitempty"`
	// Vouched says that an operator has since had it recover on its own file.
	Vouched bool `json:"vouched,omitempty"`
	// Era is the latest in which stores have had the node's plan, or 0 for the first. It never falls.
	Era Era `json:"era,omitempty"`
	// SeenEra is the latest era of a node that asks this store.
	SeenEra Era `json:"-"`
	// Weighed is the last time that the node kept its file against a later era's.
	Weighed weighing `json:"-"`
	// IsStore says that it may bring a file into force. Other nodes go by the stores, which may still drop the file.
	IsStore bool `json:"-"`
	// OnDisk is the Text of the node's own file when it last judged that, and Refusal the verdict. A
	// restart does not judge it again.
	OnDisk  string `json:"on_disk"`
	Refusal string `json:"refusal,omitempty"`
	// Refused is that file, if it was refused and can be parsed.
	Refused *File `json:"-"`
}

// Reports is the stores' latest word, by name. A store's own is among them.
type Reports map[string]Report

func (s State) newest() *File {
	if s.Pending != nil {
		return s.Pending
	}
	return s.InUse
}

// agreed returns the number that two stores have had for the plan in use. Any later plan has a higher one.
func (s State) agreed() uint64 { return s.InUse.Number - s.Edits }

// Report returns the node's word on its files.
func (s State) Report() Report {
	return Report{
		InUse: s.InUse.Edition, Accepted: s.newest().Edition, Shared: s.Shared, Edited: s.Edits > 0,
		Removals: len(s.InUse.Removed), Replaced: len(s.InUse.Replaced), Era: s.era(), Seen: s.Seen,
		Hearsay: s.InUse.Hearsay, Recalled: s.InUse.Recalled, Vouched: s.Vouched && s.onFirstFile(),
	}
}

// NextNumber returns the number for a file that came with none.
func (s State) NextNumber(heard Reports) uint64 {
	number := max(s.newest().Number, s.Seen)
	for _, r := range heard {
		if r.InUse.Plan == s.InUse.Plan {
			number = max(number, r.InUse.Number)
		}
	}
	return number + 1
}

// twoSites reports whether stores at two sites say something. Only those of the file in use count, so
// that stores which a file adds cannot bring it into force.
func (s State) twoSites(heard Reports, says func(Report) bool) bool {
	var sites outcome.SiteSet
	for name, r := range heard {
		if store := s.InUse.cluster.Store(name); store != nil && says(r) {
			sites = sites.With(store.Site)
		}
	}
	return bits.OnesCount8(uint8(sites)) >= 2
}

// Hear draws what follows from the stores' reports, short of fetching a file.
func (s *State) Hear(heard Reports) {
	if s.Pending != nil {
		s.pursue(heard)
	}
	if s.Refused != nil {
		s.relent(heard)
	}
	s.share(heard)
	s.joinEra(heard)
	if s.IsStore {
		s.rank(heard)
		s.corroborate(heard)
	}
	if s.IsStore && s.Pending != nil && s.Pending.Number <= s.InUse.Number {
		s.overtake()
	}
}

// overtake deals with a pending file whose number the file in use has reached, by what other stores gave that one.
// It could never come into force so. It came to this store after the file in use, so it goes back on top.
func (s *State) overtake() { s.hold(s.Pending, max(s.Highest, s.InUse.Number)+1) }

// share notes that two stores have had the file in use, and under which number. As in pursue, nodes go
// up to the highest, and only a number that two sites have counts against later files.
func (s *State) share(heard Reports) {
	text, agreed, highest := s.InUse.Text, s.agreed(), s.InUse.Number
	for _, r := range heard {
		if r.Accepted.Text == text && s.Edits > 0 {
			highest = max(highest, r.Accepted.Number)
		}
		if r.InUse.Text != text {
			continue
		}
		if highest = max(highest, r.InUse.Number); r.Shared {
			agreed, s.Shared = max(agreed, r.InUse.Number), true
		}
	}
	is := func(e Edition) bool { return e.Text == text && (e.Number >= highest || highest == agreed) }
	has := func(r Report) bool { return is(r.Accepted) || is(r.InUse) }
	if !s.Shared && s.twoSites(s.founders(heard), has) {
		agreed, s.Shared = highest, true
	}
	if s.Shared {
		agreed = max(agreed, 1) // so that it outranks any file that a node merely started on
		highest = agreed
	}
	if s.Edits = highest - agreed; highest != s.InUse.Number {
		inUse := *s.InUse
		inUse.Number, s.InUse = highest, &inUse
	}
}

// rank gives the store's core the number under which its plan is in force. The core compares that with its
// peers' to tell whether it has missed a plan, and a store that started empty has read its file as number 0.
// That file keeps its own number unless it is shared, since it may be a stale copy with the same plan.
func (s *State) rank(heard Reports) {
	number := s.InUse.Number
	for _, r := range heard {
		if r.InUse.Plan == s.InUse.Plan && !r.Edited {
			number = max(number, r.InUse.Number)
		}
	}
	if number > s.InUse.cluster.Edition {
		ranked := s.InUse.numbered(number)
		ranked.Number, s.InUse = s.InUse.Number, ranked
	}
}

// founders leaves, for a node with no history, only the first group's reports. A group that is being
// added starts on a file that is not yet in force, and must not take its own word for the cluster's.
func (s State) founders(heard Reports) Reports {
	if s.InUse.Number > 0 {
		return heard
	}
	return heard.of(s.InUse.cluster.Groups()[0].AllStores())
}

func (heard Reports) of(stores []config.Store) Reports {
	theirs := Reports{}
	for _, store := range stores {
		if r, ok := heard[store.Name]; ok {
			theirs[store.Name] = r
		}
	}
	return theirs
}

// pursue brings the pending file into use if a store has, or if enough stores have accepted it.
//
// Each node numbers a file that is copied by hand for itself, so the numbers may differ. Stores go up to the highest,
// and the file comes into force under one that two sites have. One of those two accepts any later file, which so gets
// a higher number. A node that kept a number of its own could take a later file for an earlier.
func (s *State) pursue(heard Reports) {
	is := func(e Edition) bool { return e.Plan == s.Pending.Plan && e.Number > s.agreed() }
	var inUse, highest uint64
	for name, r := range heard {
		if s.InUse.cluster.Store(name) == nil {
			continue
		}
		if is(r.InUse) && !r.Edited {
			inUse = max(inUse, r.InUse.Number)
		}
		if is(r.Accepted) {
			highest = max(highest, r.Accepted.Number)
		}
	}
	agree := func(r Report) bool { return is(r.Accepted) && r.Accepted.Number == highest }
	switch {
	case inUse != 0:
		s.second(inUse)
	case !s.IsStore:
	case s.twoSites(heard, agree) && heard.twoOfEach(s.Pending.concerned, func(r Report) bool { return is(r.Accepted) }):
		s.Use(s.Pending.numbered(highest), false)
	case highest > s.Pending.Number:
		s.hold(s.Pending, highest)
	}
}

// second follows the pending file, whose plan a store has in force under the given number.
//
// That store may be on an earlier file with the same plan. So a store keeps its own number on top, as an edit:
// other nodes may have counted on the numbers between, and would take this file for an earlier one.
func (s *State) second(inForce uint64) {
	word := s.Pending
	s.Use(word.numbered(inForce), false)
	if s.IsStore && word.Number > inForce {
		s.InUse, s.Edits = word, word.Number-inForce
	}
}

// Source returns the store with the newest file that this node has missed and may fetch, or "".
func (s State) Source(heard Reports) (name string) {
	best, era := s.Report(), s.latestEra(heard)
	best.InUse.Number = s.agreed()
	for _, store := range slices.Sorted(maps.Keys(heard)) {
		r := heard[store]
		ownIsLater := r.InUse.Plan == s.InUse.Plan && r.InUse.Number <= s.InUse.Number && s.Edits > 0
		if r.Shared && !r.Era.precedes(era) && r.InUse.Text != s.InUse.Text && !ownIsLater && s.outranks(r, best, heard) {
			name, best = store, r
		}
	}
	return name
}

// outranks reports whether a's file, which is shared, replaces b's. Changes that were made apart can
// have the same number. The one that two sites follow then stands, or else any that all agree on.
func (s State) outranks(a, b Report, heard Reports) bool {
	followed := func(e Edition) bool {
		return s.twoSites(heard, func(r Report) bool { return r.InUse.Text == e.Text })
	}
	switch {
	case a.InUse.Number == 1 && b.InUse.Number == 0:
		// The cluster has had no change, so a file with its plan has missed none: it has this host's own addresses.
		return a.InUse.Plan != b.InUse.Plan
	case a.InUse.Number != b.InUse.Number:
		return a.InUse.Number > b.InUse.Number
	case !b.Shared:
		return a.InUse.Plan != b.InUse.Plan
	case followed(a.InUse) != followed(b.InUse):
		return followed(a.InUse)
	}
	return a.InUse.Text > b.InUse.Text
}

// Standing takes the voter sets of the node's own channels. A change to one of those needs two of its voter set,
// so while two have accepted nothing newer, none is in force.
func (s State) Standing(heard Reports, own ...config.VoterSet) config.Standing {
	standing := config.Standing{Number: s.InUse.Number, Digest: s.InUse.Text, Plan: s.InUse.Plan, Pending: s.Pending != nil}
	backed := s.twoSites(heard, func(r Report) bool { return r.InUse.Plan == s.InUse.Plan })
	for _, r := range heard {
		overtaken := r.InUse.Number > s.agreed() && r.InUse.Plan != s.InUse.Plan
		standing.Behind = standing.Behind || overtaken && (r.Shared || !backed)
	}
	unchanged := heard.twoOfEach(own, func(r Report) bool { return r.Accepted.Plan == s.InUse.Plan && (s.IsStore || !r.Hearsay) })
	standing.Confirmed = backed && unchanged && !standing.Behind && !standing.Pending
	return standing
}

// parse reads the files again, after state has been decoded.
func (s *State) parse(dir string, now time.Time) error {
	if s.InUse == nil {
		return errors.New("it has no file")
	}
	for _, f := range []**File{&s.InUse, &s.Pending} {
		if *f == nil {
			continue
		}
		read, err := (*f).reread(dir)
		if err != nil {
			return err
		}
		if read.Text != (*f).Text {
			return fmt.Errorf("file %d is damaged", read.Number)
		}
		*f = read
	}
	if s.Pending != nil {
		s.Pending.concerned = config.Concerned(s.InUse.cluster, s.Pending.cluster, now)
	}
	return nil
}

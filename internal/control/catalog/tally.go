package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// The Mark moves every sixteenth of the shortest retention, within these bounds.
	minAdvanceEvery = time.Second
	maxAdvanceEvery = time.Minute
	// idleAdvanceEvery is for a cluster that deletes nothing. Its notices still have to end.
	idleAdvanceEvery = time.Hour

	// farAhead is more than members' times differ by, also after a restart.
	farAhead = 2 * time.Minute
	// beyondAnySource is more than a source may be ahead by. A slot that is later still was decided under a wrong time.
	beyondAnySource = 2 * time.Hour

	// ReachEvery is how far an archive comes, at most, before that is recorded.
	ReachEvery = 10 * time.Minute
)

// AdvanceEvery returns how often the Mark should move. It looks at every record.
func (s *State) AdvanceEvery() time.Duration {
	shortest := s.ShortestRetention()
	if shortest == Forever {
		return idleAdvanceEvery
	}
	return min(max(shortest/16, minAdvanceEvery), maxAdvanceEvery)
}

// Progress is what a packager tells the log's leader. It is not logged, and is repeated for as long as it is true.
type Progress struct {
	Region   string `json:"region"`
	Packager string `json:"packager"`
	Archive  uint64 `json:"archive,string"` // that it finds in its region's place; 0 if it can vouch for none
	Used     bool   `json:"used,omitzero"`  // as in Claim
	// Newest is the end of the newest slot that it has seen decided, on any channel.
	Newest Time `json:"newest,omitzero"`
	// Aired is the same for slots that have media.
	Aired Time `json:"aired,omitzero"`
	// Clock is its proven time; see timeline.Instant.Proven.
	Clock Time `json:"clock,omitzero"`
	// Reached is as in Reach, and CaughtUp as CatchUp's Serial, each for all the channels that it owns. With none, Reached is Never.
	Reached  Time   `json:"reached,omitzero"`
	CaughtUp uint64 `json:"caught_up,omitzero"`
	// Edition is that of the plan by which it chose those channels.
	Edition uint64 `json:"edition,omitzero"`
	// Regained is for one of its channels at a time.
	Regained *Regain `json:"regained,omitempty"`
}

// Tally turns the progress of every packager into a few commands: an Advance a minute, and a Reach for each region
// every few minutes, however many channels and packagers there are. It runs at the log's leader, and a new leader starts an empty one.
type Tally struct {
	// Retention, if it is set, is the stores'. A channel or a store can leave the plan once that has passed and the archives
	// have its slots, so a Reach is recorded at least four times in it.
	Retention time.Duration
	// Editions has the last edition of the plan that handed each packager a channel. Its word from before that leaves the channel out,
	// as the old owner's may by now, so it counts for no progress.
	Editions map[string]uint64
	// Excused are the packagers that are silent and own no active channel. They hold back no Reach.
	Excused map[string]bool
	// Idle says that every channel which has started is archived, so no slot will show the time.
	Idle bool
	// Assumed is how much of the leader's time may not have passed. Sources and packagers may go by the same clocks, so the Mark stays that far back.
	Assumed time.Duration
	// MayRewind says that the leader's time is beyond doubt, and that every member knows a Rewind.
	MayRewind bool

	heard map[string]Progress // by packager

	every       time.Duration // AdvanceEvery
	everySerial uint64        // when that was worked out
}

// Hear takes a packager's latest word.
func (t *Tally) Hear(p Progress) {
	if t.heard == nil {
		t.heard = map[string]Progress{}
	}
	t.heard[p.Packager] = p
}

// Due returns the commands to propose now, each as an entry of its own. packagers has the names of each region's, by the plan.
func (t *Tally) Due(s *State, packagers map[string][]string, at time.Time) (commands []Command) {
	// The word of a packager that has left must not count when its region is put back.
	maps.DeleteFunc(t.heard, func(name string, word Progress) bool { return !slices.Contains(packagers[word.Region], name) })
	if t.MayRewind && !s.Suspended && s.Mark > At(at.Add(farAhead)) {
		clear(t.heard)
		return []Command{{Rewind: &Rewind{At(at)}}}
	}
	var newest Time
	for _, word := range t.heard {
		newest = max(newest, word.Newest)
	}
	reachable := newest
	if newest > At(at.Add(beyondAnySource)) {
		reachable = At(at.Truncate(maxAdvanceEvery))
	}
	for _, region := range slices.Sorted(maps.Keys(packagers)) {
		commands = append(commands, t.dueIn(s, region, t.wordsOf(packagers[region]), reachable)...)
	}
	if t.every == 0 || t.everySerial != s.Serial {
		t.every, t.everySerial = s.AdvanceEvery(), s.Serial
	}
	if t.Idle {
		newest = max(newest, t.agreedClock())
	}
	// The Mark is the earlier of the two, so that neither a clock nor a source that jumps ahead deletes anything early.
	advance := Advance{Mark: min(At(at.Add(-t.Assumed)), newest), Latest: max(At(at), newest)}
	if s.Suspended {
		advance.Mark = min(advance.Mark, s.Mark)
	}
	clockIsBehind := newest >= max(s.Latest, At(at)).Add(maxAdvanceEvery)
	if newest > 0 && (advance.Mark >= s.Mark.Add(t.every) || clockIsBehind) {
		commands = append(commands, Command{Advance: &advance})
	}
	return slices.DeleteFunc(commands, func(c Command) bool { return s.Check(c, at) != nil })
}

// agreedClock returns the time that two packagers' clocks have reached, or that of the only one.
func (t *Tally) agreedClock() Time {
	clocks := []Time{0}
	for _, word := range t.heard {
		clocks = append(clocks, word.Clock)
	}
	slices.Sort(clocks)
	return clocks[max(len(clocks)-2, min(len(clocks)-1, 1))]
}

// wordsOf returns what counts of some packagers' progress.
func (t *Tally) wordsOf(packagers []string) (words []Progress) {
	anyExcused := slices.ContainsFunc(packagers, func(name string) bool { return t.Excused[name] })
	for _, name := range packagers {
		word := t.heard[name]
		if word.Edition < t.Editions[name] {
			word.Reached, word.CaughtUp = 0, 0
		}
		if anyExcused { // it still answers for its share of the archived channels
			word.CaughtUp = 0
		}
		if !t.Excused[name] {
			words = append(words, word)
		}
	}
	return words
}

// dueIn returns one region's commands. A packager that has not been heard has an empty word, and holds back all but claims.
func (t *Tally) dueIn(s *State, region string, words []Progress, newest Time) (commands []Command) {
	if len(words) == 0 {
		return nil
	}
	r, all := s.Regions[region], words[0]
	// A claim makes every store and packager fetch its whole share, so an archive is claimed once, however many packagers find it.
	claimed := slices.Clone(r.Archives)
	for _, word := range words {
		if word.Archive != 0 && indexOf(claimed, word.Archive) < 0 {
			commands, claimed = append(commands, Command{Claim: &Claim{region, word.Archive, word.Used}}), append(claimed, Archive{ID: word.Archive})
		}
		if word.Regained != nil && word.Regained.Region == region {
			commands = append(commands, Command{Regain: new(*word.Regained)})
		}
		if word.Archive != all.Archive {
			all.Archive = 0
		}
		all.Reached, all.CaughtUp = min(all.Reached, word.Reached), min(all.CaughtUp, word.CaughtUp)
	}
	i := indexOf(r.Archives, all.Archive)
	if i < 0 {
		return commands
	}
	if i != len(r.Archives)-1 { // only on every packager's word, or two that differ would take turns
		commands = append(commands, Command{Claim: &Claim{Region: region, Archive: all.Archive}})
	}
	// With nothing on air it comes no further, and the channels that have ended wait for this to be archived.
	isAtRest := all.Reached > newest && newest > r.Archives[i].Reached
	all.Reached = min(all.Reached, newest)
	if isAtRest || all.Reached >= r.Archives[i].Reached.Add(min(ReachEvery, cmp.Or(t.Retention/4, ReachEvery))) {
		commands = append(commands, Command{Reach: &Reach{region, all.Archive, all.Reached}})
	}
	if r.CaughtUp < r.Behind && r.CaughtUp < all.CaughtUp {
		commands = append(commands, Command{CatchUp: &CatchUp{region, all.CaughtUp}})
	}
	return commands
}

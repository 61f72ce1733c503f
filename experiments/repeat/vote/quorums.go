// Package vote decides one slot among five stores, for the time in which a site is away. It has no I/O and no notion of time.
//
// It is internal/protocol/paxos with "two of three" replaced by a table of quorums. The records are the same.
// A vote for media still means that the store holds the bytes, so a slot is saved if its quorum spans two sites.
package vote

// Voter is a seat. The first three are today's voters, and only they lead ballots.
type Voter uint8

// The seats. Each standby is another store at its primary's site.
const (
	Away Voter = iota // the store of the site that is away
	PrimaryB
	PrimaryC
	StandbyB
	StandbyC
	Voters
)

// Site returns the voter's site, of which 0 is away.
func (v Voter) Site() int { return [Voters]int{0, 1, 2, 1, 2}[v] }

// IsStandby reports whether the voter has no encoder, and no seat while all sites are there.
func (v Voter) IsStandby() bool { return v >= StandbyB }

func (v Voter) String() string { return [Voters]string{"A1", "B1", "C1", "B2", "C2"}[v] }

// Set is some voters.
type Set uint8

// Everyone is the largest set.
const Everyone Set = 1<<Voters - 1

// With returns the set and one more voter.
func (s Set) With(v Voter) Set { return s | 1<<v }

// Has reports whether a voter is in the set.
func (s Set) Has(v Voter) bool { return s&(1<<v) != 0 }

// Sites counts the sites that have a voter in the set.
func (s Set) Sites() (n int) {
	var seen [3]bool
	for v := range Voters {
		if s.Has(v) && !seen[v.Site()] {
			seen[v.Site()] = true
			n++
		}
	}
	return n
}

// Quorums has a bit for each set that is enough: to open ballot 0, to promise, to decide, to seal, and to show a packager that it is fresh.
type Quorums uint32

var (
	// Today is two of three.
	Today = weighted([Voters]int{Away: 1, PrimaryB: 1, PrimaryC: 1})

	// StandingBy is four of seven. The two primaries are still enough, so a slot that is on time never hears of the standbys.
	// Either primary is enough with both standbys. No site weighs over three, so every quorum spans two sites, and any two sites have one.
	StandingBy = weighted([Voters]int{Away: 1, PrimaryB: 2, PrimaryC: 2, StandbyB: 1, StandbyC: 1})
)

// QuorumsOf lists the sets that a rule accepts.
func QuorumsOf(enough func(Set) bool) (q Quorums) {
	for s := range Everyone + 1 {
		if enough(s) {
			q |= 1 << s
		}
	}
	return q
}

// Has reports whether a set is a quorum.
func (q Quorums) Has(s Set) bool { return q&(1<<s) != 0 }

// weighted returns the sets that have over half of the weight, any two of which meet.
func weighted(weights [Voters]int) Quorums {
	return QuorumsOf(func(s Set) bool {
		lead := 0
		for v, weight := range weights {
			if !s.Has(Voter(v)) {
				weight = -weight
			}
			lead += weight
		}
		return lead > 0
	})
}

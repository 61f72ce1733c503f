// Package evidence compares what the sites' encoders say of their inputs, so that the best copy of a slot is published.
//
// Rank orders the copies whose evidence is known, and Case.Awaits says whether the rest is worth waiting for. Both are pure,
// and package policy acts on them. A Book holds one channel's evidence, and what came of it.
// See journal/best-copy.md.
package evidence

import (
	"slices"

	"lockstep/internal/outcome"
)

// ScoreMargin is how far below the best a score must be to lose. Less is within what two healthy encoders differ by.
const ScoreMargin = 10

// Set is each site's evidence for one track's slot.
type Set [outcome.Sites]outcome.Evidence

// Reason says why a copy ranks below another. They are judged in this order.
type Reason uint8

// The reasons.
const (
	Best           Reason = iota // no copy ranks above it
	InactiveInput                // it is from the input that is not active
	Superseded                   // another site has placed the input in this slot by a later anchor
	OtherProgramme               // its site has been showing other pictures or sound, so it gains nothing when the programme is blank
	Black
	Frozen
	Silent
	LowScore
	Thinned     // another copy of what looks like the same programme has more pictures
	Outvoted    // its payload differs from that of two sites which agree
	OtherStream // no two payloads agree, and its site's have not been the feed's
	Smaller     // no two payloads agree, and damage only ever takes bytes away
	Recoded     // it lost for one of the last three, and is another encoding of the winner's programme; see recoded.go
	reasons
)

var reasonNames = [reasons]string{"", "inactive input", "superseded anchor", "another programme", "black", "frozen", "silent", "low score", "fewer pictures", "outvoted", "another stream", "smaller payload", "another encoding"}

func (r Reason) String() string { return reasonNames[r] }

// Place is where one copy stands.
type Place struct {
	Level  int // how many copies rank above it
	Reason Reason
}

// Ranking has each site's Place. A site that states no evidence ranks neither above nor below any.
type Ranking [outcome.Sites]Place

// Losers returns the sites that some other ranks above.
func (r Ranking) Losers() (sites outcome.SiteSet) {
	for site, place := range r {
		if place.Level > 0 {
			sites = sites.With(outcome.Site(site))
		}
	}
	return sites
}

// criterion returns what a copy is marked down by, among copies that are level so far. Those include itself.
type criterion func(e outcome.Evidence, level []outcome.Evidence) (demerit int64, why Reason)

// Rank orders the copies, given the slot's active input. Each criterion only breaks the ties that those before it have left.
func Rank(set Set, active uint8) (ranking Ranking) {
	if set.unanimous() {
		return ranking
	}
	set.reconcile()
	byInput := func(e outcome.Evidence, _ []outcome.Evidence) (int64, Reason) {
		return oneIf(isInactive(e, active)), InactiveInput
	}
	for _, judge := range [...]criterion{byInput, byAnchor, byProgramme, byBlank, byBlack, byScore, byPictures, byMajority, byLikeness, byStream, bySize} {
		ranking.refine(&set, judge)
	}
	return ranking
}

// unanimous reports whether all that is stated is the same, as it is in nearly every slot.
func (set *Set) unanimous() bool {
	for i, e := range set {
		next := set[(i+1)%outcome.Sites]
		if e.Stated() && next.Stated() && e != next {
			return false
		}
	}
	return true
}

// reconcile gives copies of the same payload the same measures. They can differ only by where each encoder's run began.
func (set *Set) reconcile() {
	for i := range set {
		for _, other := range set {
			if e := &set[i]; e.SamePayload(other) {
				e.Black, e.Frozen, e.Silent = min(e.Black, other.Black), min(e.Frozen, other.Frozen), min(e.Silent, other.Silent)
				e.Losses = min(e.Losses, other.Losses)
				if e.Anchor.Precedes(other.Anchor) {
					e.Anchor = other.Anchor
				}
				e.OtherStream, e.OtherProgramme = e.OtherStream && other.OtherStream, e.OtherProgramme && other.OtherProgramme
			}
		}
	}
}

func (r *Ranking) refine(set *Set, judge criterion) {
	before := *r
	tied := func(a, b int) bool { return set[a].Stated() && set[b].Stated() && before[a].Level == before[b].Level }
	var demerits [outcome.Sites]int64
	var whys [outcome.Sites]Reason
	level := make([]outcome.Evidence, 0, outcome.Sites)
	for site, e := range set {
		level = level[:0]
		for other := range set {
			if tied(site, other) {
				level = append(level, set[other])
			}
		}
		if len(level) > 1 {
			demerits[site], whys[site] = judge(e, level)
		}
	}
	for site := range set {
		for other := range set {
			if tied(site, other) && demerits[other] < demerits[site] {
				r[site].Level++
			}
		}
		if before[site].Level == 0 && r[site].Level > 0 {
			r[site].Reason = whys[site]
		}
	}
}

func oneIf(holds bool) int64 {
	if holds {
		return 1
	}
	return 0
}

func isInactive(e outcome.Evidence, active uint8) bool { return e.Measured && e.Input != active }

// byAnchor goes by the copies alone, so a store that has missed a decision ranks as the others do.
func byAnchor(e outcome.Evidence, level []outcome.Evidence) (later int64, why Reason) {
	for _, other := range level {
		later += oneIf(e.Anchor.Precedes(other.Anchor))
	}
	return later, Superseded
}

func byProgramme(e outcome.Evidence, _ []outcome.Evidence) (int64, Reason) {
	return oneIf(e.OtherProgramme), OtherProgramme
}

// blanker reports whether e is black, frozen or silent for longer than other. Pictures must differ by over a fifth, since
// damage stirs a picture or two of a still programme, and must not win by that.
func blanker(e, other outcome.Evidence) bool {
	return e.Silent > other.Silent || markedlyMore(e.Blank(), other.Blank())
}

func markedlyMore(a, b int64) bool { return a*4 > b*5 }

// blankReason names what a slot mostly is.
func blankReason(e outcome.Evidence) Reason {
	switch {
	case e.Silent > 0:
		return Silent
	case e.Black >= e.Frozen:
		return Black
	}
	return Frozen
}

func byBlank(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	loses := slices.ContainsFunc(level, func(other outcome.Evidence) bool { return !isPoor(other) && blanker(e, other) })
	return oneIf(loses) * e.Blank(), blankReason(e)
}

// byBlack prefers a still picture to a black one. A site that had frozen before the programme went black gains nothing by that.
func byBlack(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	loses := slices.ContainsFunc(level, func(other outcome.Evidence) bool {
		return other.Measured && other.Losses <= e.Losses && markedlyMore(int64(e.Black), int64(other.Black))
	})
	return oneIf(loses), Black
}

func byScore(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	var behind int64
	for _, other := range level {
		if !other.Scored && isPoor(e) {
			other.Score = outcome.MaxScore // Lockstep's encoder has found nothing worse
		}
		behind = max(behind, int64(other.Score)-int64(e.Score))
	}
	return oneIf(e.Scored && behind >= ScoreMargin) * behind, LowScore
}

func byPictures(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	loses := slices.ContainsFunc(level, func(other outcome.Evidence) bool {
		return hasLayoutOf(other, e) && markedlyMore(int64(other.Pictures), int64(e.Pictures))
	})
	return oneIf(loses), Thinned
}

func agreeing(e outcome.Evidence, all []outcome.Evidence) (count int) {
	for _, other := range all {
		if e.SamePayload(other) {
			count++
		}
	}
	return count
}

func byMajority(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	twoAgree := slices.ContainsFunc(level, func(other outcome.Evidence) bool { return agreeing(other, level) > 1 })
	return oneIf(twoAgree && agreeing(e, level) == 1), Outvoted
}

// byLikeness is the majority of sites that are fed different encodings.
func byLikeness(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	unlike := slices.DeleteFunc(slices.Clone(level), func(other outcome.Evidence) bool { return Alike(e, other) })
	return oneIf(e.Measured && len(unlike) == 2 && Alike(unlike[0], unlike[1]) && !unlike[0].SharesFrame(unlike[1])), Outvoted
}

// byStream keeps a site with another stream from winning by size, when one of the two that outvoted it goes down.
func byStream(e outcome.Evidence, _ []outcome.Evidence) (int64, Reason) {
	return oneIf(e.OtherStream), OtherStream
}

func bySize(e outcome.Evidence, level []outcome.Evidence) (int64, Reason) {
	var largest uint32
	for _, other := range level {
		largest = max(largest, other.Size)
	}
	return oneIf(e.Measured) * int64(largest-e.Size), Smaller
}

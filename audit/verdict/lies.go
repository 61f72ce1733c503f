package verdict

import (
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/audit/record"
)

// A lie changes a shallow copy of a real record into what a faulty cluster would have left. It replaces the lists
// that it changes, so that the original stays as it is.
type lie func(*record.Record)

// everyThird changes a copy of a list.
func everyThird[T any](list *[]T, change func(*T)) {
	*list = slices.Clone(*list)
	for i := 0; i < len(*list); i += 3 {
		change(&(*list)[i])
	}
}

func inManifests(change func(*record.Manifest)) lie {
	return func(r *record.Record) { everyThird(&r.Manifests, change) }
}

func inEntries(change func(*record.Sighting)) lie {
	return func(r *record.Record) { everyThird(&r.Sightings, change) }
}

func inBodies(change func(*record.Body)) lie {
	return func(r *record.Record) { everyThird(&r.Bodies, change) }
}

func inViews(change func(*record.View)) lie {
	return func(r *record.Record) { everyThird(&r.Views, change) }
}

func inCalls(change func(*record.Call)) lie {
	return func(r *record.Record) {
		everyThird(&r.Calls, func(c *record.Call) { c.Tries = slices.Clone(c.Tries); change(c) })
	}
}

// answering changes the status of calls that ended with another.
func answering(was, status int32) lie {
	return inCalls(func(c *record.Call) {
		if c.Last().Status == was {
			c.Tries[len(c.Tries)-1].Status = status
		}
	})
}

func inPictures(change func(number int32) int32) lie {
	return func(r *record.Record) {
		everyThird(&r.Pictures, func(p *record.Pictures) {
			p.Numbers = slices.Clone(p.Numbers)
			for i, number := range p.Numbers {
				p.Numbers[i] = change(number)
			}
		})
	}
}

func inPieces(change func(*record.Piece)) lie {
	return func(r *record.Record) {
		everyThird(&r.SplitListings, func(l *record.SplitListing) { everyThird(&l.Pieces, change) })
	}
}

func inShares(change func(*record.Share)) lie {
	return func(r *record.Record) {
		everyThird(&r.SplitBodies, func(b *record.SplitBody) { everyThird(&b.Shares, change) })
	}
}

func slated(slate bool) lie {
	return inViews(func(v *record.View) { everyThird(&v.Entries, func(e *record.Entry) { e.Slate = slate }) })
}

// lies has one for each check.
var lies = map[Check]lie{
	WrongCut:     inEntries(func(s *record.Sighting) { s.Name++ }),
	WrongSegment: inBodies(func(b *record.Body) { b.Shape.Samples-- }),
	Unsaved:      inBodies(func(b *record.Body) { b.Status = http.StatusNotFound }),
	Unrepaired:   inBodies(func(b *record.Body) { b.Status = http.StatusNotFound }),
	Unfetchable:  inBodies(func(b *record.Body) { b.Status = http.StatusServiceUnavailable }),
	TwoBodies:    inBodies(func(b *record.Body) { b.Hash++ }),
	WrongCopy:    inBodies(func(b *record.Body) { b.Media++ }), // a protected segment decrypts to other samples
	GapServed:    inBodies(func(b *record.Body) { b.Status = http.StatusOK }),
	WrongMarker:  inBodies(func(b *record.Body) { b.Status = http.StatusOK }),
	Clear:        inBodies(func(b *record.Body) { b.Sealed = false }),

	Backwards:    inManifests(func(m *record.Manifest) { m.Last-- }),
	WrongRange:   inManifests(func(m *record.Manifest) { m.First-- }),
	DroppedEarly: inManifests(func(m *record.Manifest) { m.First++ }),
	TooShort:     inManifests(func(m *record.Manifest) { m.First = m.Last }),
	TwoManifests: inManifests(func(m *record.Manifest) { m.Hash++ }),
	Malformed:    inManifests(func(m *record.Manifest) { m.Problem = "cut short" }),
	Cacheable:    inManifests(func(m *record.Manifest) { m.MaxAge++ }),
	Late:         fallBehind,
	Refused:      inManifests(func(m *record.Manifest) { m.Status = http.StatusServiceUnavailable }),
	CueLost:      inManifests(func(m *record.Manifest) { m.Breaks = nil }),
	CueChanged:   inManifests(func(m *record.Manifest) { everyThird(&m.Breaks, func(b *record.Break) { b.Section++ }) }),
	CueInvented: inManifests(func(m *record.Manifest) {
		everyThird(&m.Breaks, func(b *record.Break) { b.ID, b.Start = "other", b.Start+700 })
	}),
	NeedlessSkip: skipAhead,

	Rewritten:      inEntries(func(s *record.Sighting) { s.Init += "2" }),
	NeedlessPeriod: inEntries(func(s *record.Sighting) { s.Period.ID = s.Slot }),
	AvoidableGap:   inEntries(func(s *record.Sighting) { s.Gap = true }),
	EarlyGap:       inEntries(func(s *record.Sighting) { s.Gap = true }),
	Invented:       inEntries(func(s *record.Sighting) { s.Gap = false }),
	HiddenInDASH:   inEntries(func(s *record.Sighting) { s.Absent = s.DASH }),
	UnmarkedGap:    inEntries(func(s *record.Sighting) { s.Gap = s.Gap && !s.DASH }),
	Unfilled:       inEntries(func(s *record.Sighting) { s.DASH = true }),

	WrongArchive: func(r *record.Record) { everyThird(&r.Filed, func(f *record.Filed) { f.Hash++ }) },
	Unarchived:   func(r *record.Record) { r.Filed = r.Filed[:len(r.Filed)/4] },
	Unobserved:   func(r *record.Record) { r.Bodies = nil },

	ChangeLost:   func(r *record.Record) { everyThird(&r.Changes, func(c *record.Change) { c.Value = 0 }) },
	WrongHistory: func(r *record.Record) { everyThird(&r.Changes, func(c *record.Change) { c.Who = record.Reader }) },
	ChangeTwice:  func(r *record.Record) { r.Changes = slices.Repeat(r.Changes, 2) },
	WrongEnd: func(r *record.Record) {
		everyThird(&r.Matches, func(m *record.Match) { everyThird(&m.Recordings, func(r *record.Manifest) { r.Last-- }) })
	},
	ChangeInvented:  answering(http.StatusOK, http.StatusPreconditionFailed),
	RoleIgnored:     answering(http.StatusForbidden, http.StatusOK),
	APIRefused:      answering(http.StatusOK, http.StatusServiceUnavailable),
	ChangeReordered: inCalls(func(c *record.Call) { c.Tries[0].Sent += 2000 }),
	StaleRead:       inCalls(func(c *record.Call) { c.Tries[0].Sent += 2000 }),
	WrongCondition:  inCalls(func(c *record.Call) { c.Base = 0 }),
	WrongRepeat:     inCalls(func(c *record.Call) { c.Tries[0].Hash++ }),

	WrongPicture:   inPictures(func(number int32) int32 { return number &^ 1 }),
	Seam:           inPictures(func(number int32) int32 { return number + 1 }),
	NeedlessBackup: inPictures(func(number int32) int32 { return record.Backup<<record.FrameBits | number%(1<<record.FrameBits) }),

	WrongOutput:      inViews(func(v *record.View) { v.Hash++ }),
	OutputBackwards:  inViews(func(v *record.View) { v.Slot-- }),
	OutputLate:       inViews(func(v *record.View) { v.Sent += 6000 }),
	TooEarly:         inViews(func(v *record.View) { v.Sent -= 2000 }),
	IntruderServed:   inViews(func(v *record.View) { v.Intruder = true }),
	BlackoutLeak:     slated(false),
	BlackoutInvented: slated(true),

	PushLost:     inPictures(func(number int32) int32 { return number + 1 }),
	PushRepeated: inPictures(func(number int32) int32 { return number &^ 1 }),
	PushMistimed: inPictures(func(number int32) int32 { return number - 125 }),

	WrongSplice:    inPieces(func(p *record.Piece) { p.From++ }),
	UncutBreak:     inPieces(func(p *record.Piece) { p.Cues, p.Opens = "", false }),
	SplitRewritten: inPieces(func(p *record.Piece) { p.Init += "2" }),
	SplitLate:      func(r *record.Record) { everyThird(&r.SplitListings, func(l *record.SplitListing) { l.Sent += 6000 }) },
	WrongPiece:     inShares(func(s *record.Share) { s.Same = max(0, s.Same-1) }),
	SplitLeak:      inShares(func(s *record.Share) { s.Same = max(1, s.Same) }),
}

// fallBehind has every manifest come three segments later.
func fallBehind(r *record.Record) {
	r.Manifests = slices.Clone(r.Manifests)
	for i := range r.Manifests {
		r.Manifests[i].Took += 6000
	}
}

// skipAhead has live jump from its first window to a short one, with nothing listed in between.
func skipAhead(r *record.Record) {
	i := slices.IndexFunc(r.Manifests, func(m record.Manifest) bool { return parsed(&m) })
	if i < 0 {
		return
	}
	edge := r.Manifests[i].Last
	resumed := edge + 12
	r.Manifests = slices.DeleteFunc(slices.Clone(r.Manifests), func(m record.Manifest) bool { return edge < m.Last && m.Last < resumed+2 })
	for i, m := range r.Manifests {
		if m.Last > edge {
			r.Manifests[i].First = max(m.First, resumed)
		}
	}
}

// catchLies reports which checks find more in a record once their lie is in it.
func catchLies(r *record.Record, honest *Report) (map[Check]bool, error) {
	caught := map[Check]bool{}
	var mu sync.Mutex
	var judges errgroup.Group
	judges.SetLimit(4) // each has a copy of one of the record's lists
	for check, tell := range lies {
		judges.Go(func() error {
			changed := *r
			tell(&changed)
			report, err := Judge(&changed)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			caught[check] = len(report.Findings[check]) > len(honest.Findings[check])
			return nil
		})
	}
	err := judges.Wait()
	return caught, err
}

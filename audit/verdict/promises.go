package verdict

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"lockstep/audit/record"
)

// Promise is something that users are told, and the checks that cover it.
type Promise struct {
	Name   string
	Checks []Check
}

// Promises has every check once.
var Promises = []Promise{
	{"1. Exact boundaries", []Check{WrongCut, WrongSegment}},
	{"2. Listed means saved", []Check{Unsaved, Unrepaired, TwoBodies, WrongCopy, Unfetchable}},
	{"3. Manifests only move forward", []Check{Backwards, Rewritten, WrongRange, DroppedEarly, TooShort, NeedlessSkip, TwoManifests, Malformed, Cacheable, NeedlessPeriod}},
	{"4. Gaps are explicit, and never avoidable", []Check{AvoidableGap, EarlyGap, Invented, GapServed, HiddenInDASH, UnmarkedGap, WrongMarker}},
	{"5. At most three segments behind", []Check{Late, Refused, Unfilled}},
	{"Archives", []Check{WrongArchive, Unarchived}},
	{"Ad breaks", []Check{CueChanged, CueLost, CueInvented}},
	{"The control API", []Check{ChangeLost, ChangeTwice, ChangeInvented, ChangeReordered, StaleRead, WrongCondition, WrongRepeat, WrongHistory, RoleIgnored, APIRefused, WrongEnd}},
	{"Feeds", []Check{WrongPicture, Seam, NeedlessBackup}},
	{"Pushes", []Check{PushLost, PushRepeated, PushMistimed}},
	{"Outputs that split", []Check{WrongSplice, UncutBreak, WrongPiece, SplitRewritten, SplitLate, SplitLeak}},
	{"Encryption", []Check{Clear}},
	{"Outputs and blackouts", []Check{WrongOutput, OutputBackwards, OutputLate, TooEarly, IntruderServed, BlackoutLeak, BlackoutInvented}},
	{"The audit saw enough", []Check{Unobserved}},
}

// Total adds up the verdicts on several records. It is safe for concurrent use.
type Total struct {
	mu     sync.Mutex
	checks map[Check]tally
}

type tally struct{ tried, failed, caught int }

// Add judges a record, and then judges it again with each lie.
func (t *Total) Add(r *record.Record) error {
	report, err := Judge(r)
	if err != nil {
		return err
	}
	caught, err := catchLies(r, report)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.checks == nil {
		t.checks = map[Check]tally{}
	}
	for check := range lies {
		sum := t.checks[check]
		sum.tried, sum.failed = sum.tried+report.Tried[check], sum.failed+len(report.Findings[check])
		if caught[check] {
			sum.caught++
		}
		t.checks[check] = sum
	}
	return err
}

// Print writes each promise's verdict. It fails unless every check held, and caught its lie in some record.
func (t *Total) Print(w io.Writer) (err error) {
	fmt.Fprintf(w, "%-22s %10s %8s %s\n", "", "tried", "failed", "records in which it caught a lie")
	for _, promise := range Promises {
		verdict, rows := "held", ""
		for _, check := range promise.Checks {
			sum := t.checks[check]
			rows += fmt.Sprintf("  %-20s %10d %8d %d\n", check, sum.tried, sum.failed, sum.caught)
			if sum.failed > 0 {
				verdict = "BROKEN"
			} else if sum.caught == 0 && verdict == "held" {
				verdict = "NOT SHOWN"
			}
		}
		fmt.Fprintf(w, "%s: %s\n%s", promise.Name, verdict, rows)
		if verdict != "held" {
			err = errors.New("not every promise was seen to hold")
		}
	}
	return err
}

package inputs

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"
)

// Slot is what a slot decodes to.
type Slot struct {
	Number              int
	NoPictures, NoSound bool // that track has a gap
	Name, First         int  // of the programme, and the number of the slot's first picture
	Black, Frozen       int  // pictures
	Silent              time.Duration
	Fault               string // the first: a damaged, missing or repeated picture, or sound that is out of sync or another programme's
}

func (s *Slot) fault(format string, args ...any) {
	s.Fault = cmp.Or(s.Fault, fmt.Sprintf(format, args...))
}

// Lost reports whether either track has a gap.
func (s Slot) Lost() bool { return s.NoPictures || s.NoSound }

// Shift is the same for slots between which no picture was skipped or repeated.
func (s Slot) Shift() int { return s.First - s.Number*PerSlot }

// Slots follow each other.
type Slots []Slot

func (slots Slots) String() string {
	var text strings.Builder
	for _, s := range slots {
		fmt.Fprintf(&text, "%+v\n", s)
	}
	return text.String()
}

// Want is the most that may be amiss with some slots. Its zero value is an unbroken programme.
type Want struct {
	Lost  int // slots
	Steps int // places between slots where pictures are skipped or repeated, or the programme changes
	Step  int // pictures that are skipped or repeated at one of those
}

// Expect fails the test if more is amiss than is wanted, or if any slot has a fault or is at all black, frozen or silent.
func (slots Slots) Expect(t testing.TB, want Want) {
	t.Helper()
	var got Want
	var last *Slot
	for _, s := range slots {
		if s.Fault != "" || s.Black > 0 || s.Frozen > 0 || s.Silent > 0 {
			t.Errorf("slot %d is not the programme:\n%s", s.Number, slots)
			return
		}
		if s.Lost() {
			got.Lost++
		}
		if s.NoPictures {
			continue
		}
		if last != nil && (s.Shift() != last.Shift() || s.Name != last.Name) {
			got.Steps, got.Step = got.Steps+1, max(got.Step, s.Shift()-last.Shift(), last.Shift()-s.Shift())
		}
		last = &s
	}
	if got.Lost > want.Lost || got.Steps > want.Steps || got.Step > want.Step {
		t.Errorf("got %+v, want at most %+v:\n%s", got, want, slots)
	}
	t.Logf("slots %d to %d: %+v", slots[0].Number, slots[len(slots)-1].Number, got)
}

package agenda

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

// visits returns the channels of each age that are visited at that time, if each takes so many steps.
func visits(q *Queue, now time.Duration, steps int) (channels [Ages][]uint64) {
	q.VisitDue(now, func(channel uint64, a Age) int {
		channels[a] = append(channels[a], channel)
		return steps
	}, func() bool { return false })
	return channels
}

func TestAChannelIsVisitedOnceAtTheEarliestTimeAskedFor(t *testing.T) {
	var q Queue
	one, two := q.NewEntry(1), q.NewEntry(2)
	one.Wake(Live, 30)
	one.Wake(Live, 20)
	two.Wake(Live, 10)
	early, due := visits(&q, 9, 1), visits(&q, 40, 1)
	if len(early[Live]) > 0 || !slices.Equal(due[Live], []uint64{2, 1}) || !one.Asleep(Live) {
		t.Errorf("visits: %v early, and then %v", early, due)
	}
}

func TestEachAgeHasItsOwnShareOfATick(t *testing.T) {
	var q Queue
	one, two := q.NewEntry(1), q.NewEntry(2)
	one.WakeAll(1)
	two.WakeAll(2)
	for want := uint64(1); want <= 2; want++ {
		got := visits(&q, 2, policy.LiveSteps+policy.OldSteps)
		if !slices.Equal(got[Live], []uint64{want}) || !slices.Equal(got[Old], []uint64{want}) {
			t.Errorf("tick %d visits %v", want, got)
		}
	}
}

func TestARestPutsAVisitOff(t *testing.T) {
	var q Queue
	e := q.NewEntry(1)
	rest := q.Rest(Live, false, 0)
	e.RestUntil(Live, rest)
	e.Wake(Live, 0)
	during, after := visits(&q, rest-1, 1), visits(&q, rest, 1)
	if len(during[Live]) != 0 || len(after[Live]) != 1 {
		t.Errorf("visits: %v during the rest, and %v after", during, after)
	}
}

func TestAHelpingWaitsUntilThePeerHasReadTheLast(t *testing.T) {
	var u Unsent
	var sent []uint64
	resend := func(channel uint64, a Age) int {
		sent = append(sent, channel)
		return Helping[a]
	}
	for _, channel := range []uint64{1, 1, 2} {
		u.Add(channel, Live)
	}
	u.Serve(policy.Chores, 0, false, resend)
	u.Serve(2*policy.Chores, 0, false, resend)
	unread := len(sent)
	u.Serve(3*policy.Chores, policy.Chores, false, resend)
	if unread != 1 || !slices.Equal(sent, []uint64{1, 2}) {
		t.Errorf("it sent %v, %d of them before the peer had read any", sent, unread)
	}
}

package verdict

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"lockstep/audit/record"
)

// call adds one with a single try, at a-store.
func (s story) call(kind string, value int64, sent record.Millis, status int32) *record.Call {
	tries := []record.Exchange{{Sent: sent, Took: 100, Status: status}}
	s.Calls = append(s.Calls, record.Call{Kind: kind, User: "ana", Names: []string{"ch"}, Value: value, Tries: tries})
	return &s.Calls[len(s.Calls)-1]
}

// commit adds a value to every member's history.
func (s story) commit(value int64, at record.Millis) {
	revision := int64(len(s.Changes) + 1)
	for _, node := range []int32{0, 2, 4} {
		s.Changes = append(s.Changes, record.Change{Node: node, Revision: revision, At: at, Who: "ana", Name: "ch", Value: value})
	}
}

// swap sets 3, at 22 s, if the value is still base.
func (s story) swap(base int64, status int32) {
	c := s.call(record.Set, 3, 22000, status)
	c.Conditional, c.Base = true, base
}

// view asks south for a slot's video on an output.
func (s story) view(output string, slot int64, at record.Millis, status int32) *record.View {
	s.Views = append(s.Views, record.View{Exchange: record.Exchange{Node: south, Sent: at, Took: 1, Status: status, Hash: 1}, Output: output, Slot: slot, Path: "segment"})
	return &s.Views[len(s.Views)-1]
}

func (s story) playlist(output string, last int64, at record.Millis) {
	v := s.view(output, last, at, 200)
	v.Path, v.Entries = "", []record.Entry{s.Sightings[2*last].Entry}
}

// decode has a slot show a head end's pictures, from one on.
func (s story) decode(slot int64, headEnd, first int32) {
	p := record.Pictures{Slot: slot}
	for i := range int32(50) {
		p.Numbers = append(p.Numbers, headEnd<<record.FrameBits+first+i)
	}
	s.Pictures = append(s.Pictures, p)
}

// protect has packagers serve other bytes than the stores have, with the same samples.
func (s story) protect() {
	s.Cluster = bytes.Replace(s.Cluster, []byte("ladder: l,"), []byte("ladder: l, protect: {keys: built-in},"), 1)
	for i := range s.Manifests {
		s.Manifests[i].Keyed = true
	}
	for i, b := range s.Bodies {
		if b.Node >= north {
			s.Bodies[i].Sealed, s.Bodies[i].Hash = true, 78
		}
	}
}

// refuseMatchAfterLosses empties a's disk as a match ends and b's at a later moment. North then refuses its recording.
func (s story) refuseMatchAfterLosses(second int64) {
	s.fault(record.EmptyDisk, 2000, 2100, "a-store")
	s.fault(record.EmptyDisk, second, second+100, "b-store")
	refused := record.Manifest{Exchange: record.Exchange{Node: north, Sent: 40000, Took: 1, Status: 503}}
	s.Matches = []record.Match{{Start: s.Start, End: time.Unix(2, 0), Planned: time.Unix(2, 0), Recordings: []record.Manifest{refused}}}
}

// operated is flawless, with the values 1 and 2 set at 20 s and 21 s, two outputs, and slots 4 and 5 blacked out on one.
func operated() story {
	s := flawless()
	s.Cluster = append(s.Cluster, "outputs: {abroad: {}, later: {delay: 6s}}"...)
	s.Blackouts = []record.Blackout{{First: 3, Last: 5}, {First: 4, Last: 5, Confirmed: true}}
	for value, at := range map[int64]record.Millis{1: 20000, 2: 21000} {
		s.call(record.Set, value, at, 200)
	}
	s.commit(1, 20050)
	s.commit(2, 21050)
	return s
}

func TestChecksOfOperatorsOutputsFeedsAndKeys(t *testing.T) {
	const none = Check("")
	for _, c := range []struct {
		name   string
		want   Check
		change func(story)
	}{
		{"flawless", none, func(story) {}},
		{"a confirmed change is not in the history", ChangeLost, func(s story) { s.call(record.Set, 3, 1000, 200) }},
		{"one that got no answer is not", none, func(s story) { s.call(record.Set, 3, 22000, 0).Tries[0].Problem = record.HungUp }},
		{"one that got no answer is made later", none, func(s story) { s.call(record.Set, 3, 22000, 0).Tries[0].Problem = record.HungUp; s.commit(3, 30000) }},
		{"a repeat is made again", ChangeTwice, func(s story) { s.commit(1, 30000) }},
		{"a repeat is refused", WrongRepeat, func(s story) { s.Calls[0].Repeats = []record.Exchange{{Status: 409}} }},
		{"a dry run is made", ChangeInvented, func(s story) { s.call(record.DryRun, 3, 22000, 200); s.commit(3, 22050) }},
		{"a refused change is made", ChangeInvented, func(s story) { s.swap(2, 409); s.commit(3, 22050) }},
		{"a fresh ETag is taken", none, func(s story) { s.swap(2, 200); s.commit(3, 22050) }},
		{"a stale ETag is refused", none, func(s story) { s.swap(1, 412) }},
		{"a stale ETag is taken", WrongCondition, func(s story) { s.swap(1, 200); s.commit(3, 22050) }},
		{"a fresh ETag is refused", WrongCondition, func(s story) { s.swap(2, 412) }},
		{"a read misses a change that is under way", none, func(s story) { s.call(record.Get, 1, 21099, 200) }},
		{"a read misses one that was confirmed", StaleRead, func(s story) { s.call(record.Get, 1, 21100, 200) }},
		{"members have different histories", WrongHistory, func(s story) { s.Changes[1].Hash++ }},
		{"the history names another user", WrongHistory, func(s story) { s.Calls[0].User = "ben" }},
		{"a reader is obeyed", RoleIgnored, func(s story) { s.call(record.Forbidden, 3, 22000, 200) }},
		{"503 with one site down", APIRefused, func(s story) { s.call(record.Get, 0, 39000, 503); s.fault(record.Kill, 38000, 40000, "b") }},
		{"503 with two down", none, func(s story) { s.call(record.Get, 0, 39000, 503); s.fault(record.Kill, 38000, 40000, "b", "c") }},
		{"a match ends before its confirmed end", WrongEnd, func(s story) {
			ended := record.Manifest{Exchange: record.Exchange{Node: north, Status: 200}, Last: 4, Type: "ENDED"}
			s.Matches = []record.Match{{Start: s.Start, End: time.Unix(12, 0), Planned: time.Unix(10, 0), Recordings: []record.Manifest{ended}}}
		}},
		{"an ended match is refused after two disks were lost together", none, func(s story) { s.refuseMatchAfterLosses(3000) }},
		{"it is refused though there was time to mend it", WrongEnd, func(s story) { s.refuseMatchAfterLosses(25000) }},
		{"a lost store is not replaced", Late, func(s story) {
			s.fault(record.Lose, 1, 1, "a-store")
			s.fault(record.Kill, 18000, 29000, "b")
			s.stall(31000)
		}},
		{"there was no time to replace it", none, func(s story) {
			s.fault(record.Lose, 14000, 14000, "a-store")
			s.fault(record.Kill, 18000, 29000, "b")
			s.stall(31000)
		}},
		{"protected", none, story.protect},
		{"a clear segment", Clear, func(s story) { s.protect(); s.Bodies[9].Sealed = false }},
		{"a region encrypts differently", TwoBodies, func(s story) { s.protect(); s.Bodies[9].Hash++ }},
		{"it decrypts to what no two sites have", Unsaved, func(s story) { s.protect(); s.Bodies[0].Media, s.Bodies[1].Media = 1, 1 }},
		{"a hidden slot is gone", none, func(s story) { s.view("abroad", 4, 20000, 410) }},
		{"a blackout begins later than was asked", none, func(s story) { s.view("abroad", 3, 20000, 200) }},
		{"a hidden slot is served", BlackoutLeak, func(s story) { s.view("abroad", 5, 20000, 200) }},
		{"a hidden slot is listed", BlackoutLeak, func(s story) { s.playlist("abroad", 5, 12400) }},
		{"another output hides it", BlackoutInvented, func(s story) { s.view("later", 4, 20000, 410) }},
		{"an output has other bytes than live", WrongOutput, func(s story) { s.view("abroad", 7, 20000, 200).Live = 2 }},
		{"no secret is asked for", IntruderServed, func(s story) { s.view("abroad", 7, 20000, 200).Intruder = true }},
		{"a delay is kept", none, func(s story) { s.playlist("later", 7, 22300) }},
		{"a delay is a slot short", TooEarly, func(s story) { s.view("later", 8, 22300, 200) }},
		{"an output stands still", OutputLate, func(s story) { s.playlist("abroad", 7, 24001) }},
		{"an output goes back", OutputBackwards, func(s story) { s.playlist("abroad", 8, 18400); s.playlist("abroad", 7, 18500) }},
		{"pictures go on", none, func(s story) { s.decode(7, 2, 0); s.decode(8, 2, 50) }},
		{"a picture is skipped between slots", Seam, func(s story) { s.decode(7, 2, 0); s.decode(8, 2, 51) }},
		{"a picture is black", WrongPicture, func(s story) { s.decode(7, 2, 0); s.Pictures[0].Numbers[49] = 0 }},
		{"the backup airs for no reason", NeedlessBackup, func(s story) { s.decode(7, record.Backup, 0) }},
		{"the backup stands in", none, func(s story) { s.decode(7, record.Backup, 0); s.fault(record.NoPrimary, 1000, 2000) }},
		{"the primary never returns", NeedlessBackup, func(s story) { s.decode(14, record.Backup, 0); s.fault(record.NoPrimary, 1000, 2000) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := operated()
			c.change(s)
			report, err := Judge(s.Record)
			if err != nil {
				t.Fatal(err)
			}
			want := slices.DeleteFunc([]Check{c.want}, func(check Check) bool { return check == none })
			if !slices.Equal(report.Broken(), want) {
				t.Errorf("want only %q; got %v", c.want, report.Findings)
			}
		})
	}
}

func TestEveryPromisesChecksHaveLies(t *testing.T) {
	var checks []Check
	for _, promise := range Promises {
		checks = append(checks, promise.Checks...)
	}
	slices.Sort(checks)
	if !slices.Equal(checks, slices.Sorted(maps.Keys(lies))) {
		t.Errorf("the promises have %v, and the lies %v", checks, slices.Sorted(maps.Keys(lies)))
	}
}

func TestAPromiseThatARecordDoesNotExerciseIsNotHeld(t *testing.T) {
	var total Total
	err := total.Add(flawless().Record)
	if err != nil || total.checks[WrongCut].caught != 1 || total.checks[ChangeLost].caught != 0 {
		t.Fatalf("%v: %+v", err, total.checks)
	}
	if total.Print(io.Discard) == nil {
		t.Error("a record with no operators passed")
	}
}

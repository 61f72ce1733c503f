package verdict

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/audit/record"
)

func (s story) edit(old, new string) {
	s.Cluster = bytes.Replace(s.Cluster, []byte(old), []byte(new), 1)
}

func (s story) tiebreak() { s.edit(", encoders: [{name: c-encoder}]", "") }

// push has the venue connected to a's encoder for a time.
func (s story) push(from, to int64) {
	s.edit("ladder: l, start", "ladder: l, feed: {input: push}, start")
	s.fault(record.Push, from, to, "a-encoder")
}

// air has a slot show the camera's pictures from a moment on, and returns their numbers.
func (s story) air(slot, from int64) []int32 {
	first := record.PictureAt(time.UnixMilli(from))
	s.decode(slot, 0, first)
	return s.Pictures[len(s.Pictures)-1].Numbers
}

// list has south give a live playlist of the output that splits, whose segments from slot 7's on start and end at these milliseconds.
func (s story) list(at record.Millis, bounds ...int64) []record.Piece {
	l := record.SplitListing{Exchange: record.Exchange{Node: south, Sent: at, Took: 1, Status: 200}}
	for i, from := range bounds[:len(bounds)-1] {
		l.Pieces = append(l.Pieces, record.Piece{Number: int64(7 + i), From: 25 * from, To: 25 * bounds[i+1], URI: fmt.Sprint(from)})
	}
	s.SplitListings = append(s.SplitListings, l)
	return l.Pieces
}

// longBreak signals a break from 16.6 s, in slot 8, until long after the record, and has live list it.
func (s story) longBreak() {
	s.fault(record.Cue, 16600, 99000)
	for i, m := range s.Manifests {
		if m.Last >= 8 {
			s.Manifests[i].Breaks = []record.Break{{Start: 16600, Planned: 82400}}
		}
	}
	for i, seen := range s.Sightings {
		if seen.Slot >= 8 {
			s.Sightings[i].Cues = map[bool]string{true: "CUE-OUT:", false: "CUE-OUT-CONT:"}[seen.Slot == 8]
		}
	}
}

// readPiece reads slot 7 on the output that splits. So many of its 50 samples are live's.
func (s story) readPiece(same int) *record.SplitBody {
	s.SplitBodies = append(s.SplitBodies, record.SplitBody{
		Exchange: record.Exchange{Node: south, Sent: 20000, Took: 1, Status: 200, Hash: 1}, Piece: record.Piece{From: 350000, To: 400000},
		Shape: record.Shape{Start: 350000, Samples: 50, Shortest: 1000, Longest: 1000}, Shares: []record.Share{{Slot: 7, Samples: 50, Same: same}},
	})
	return &s.SplitBodies[len(s.SplitBodies)-1]
}

func TestChecksOfTiebreakersPushesAndSplits(t *testing.T) {
	const none = Check("")
	hide := func(s story) {
		s.Blackouts = []record.Blackout{{First: 7, Last: 7}, {First: 7, Last: 7, Confirmed: true}}
	}
	for _, c := range []struct {
		name   string
		want   Check
		change func(story)
	}{
		{"a tiebreaker has no frames to fill a gap with", none, func(s story) { s.tiebreak(); s.gap(18300); s.drop("video", "a", "b") }},
		{"the other encoding site has", AvoidableGap, func(s story) { s.tiebreak(); s.gap(18300); s.drop("video", "a") }},
		{"media that neither encoding site had", Invented, func(s story) { s.tiebreak(); s.drop("video", "a", "b") }},

		{"a gap while the venue is away", none, func(s story) { s.push(1, 16500); s.gap(18300) }},
		{"a gap while it pushes", AvoidableGap, func(s story) { s.push(1, 40000); s.gap(18300) }},
		{"a gap beside a blackout after it connected", none, func(s story) { s.push(1, 40000); s.gap(18300); hide(s) }},
		{"a gap while its gateway is paused", none, func(s story) { s.push(1, 40000); s.gap(18300); s.fault(record.Pause, 16000, 19000, "a-encoder") }},
		{"its pictures go on", none, func(s story) { s.push(1, 40000); s.air(7, 14000); s.air(8, 16000) }},
		{"one is lost between slots", PushLost, func(s story) { s.push(1, 40000); s.air(7, 14000); s.air(8, 16040) }},
		{"one is lost between connections", none, func(s story) { s.push(1, 16000); s.push(16020, 40000); s.air(7, 14000); s.air(8, 16040) }},
		{"one is shown twice", PushRepeated, func(s story) { s.push(1, 40000); s.air(7, 14000); s.air(8, 15960) }},
		{"the last fills its segment", none, func(s story) { s.push(1, 15950); n := s.air(7, 14000); n[49] = n[48] }},
		{"they air three segments after they came", PushMistimed, func(s story) { s.push(1, 40000); s.air(7, 8000) }},
		{"one is not the camera's", WrongPicture, func(s story) { s.push(1, 40000); s.air(7, 14000)[9] = 0 }},

		{"a cut at the splice", none, func(s story) { s.longBreak(); s.list(20400, 14000, 16000, 16600, 20000)[2].Cues = "CUE-OUT:" }},
		{"a cut with no tag", UncutBreak, func(s story) { s.longBreak(); s.list(20400, 14000, 16000, 16600, 20000) }},
		{"no cut", UncutBreak, func(s story) { s.longBreak(); s.list(20400, 14000, 16000, 18000, 20000)[1].Cues = "CUE-OUT:" }},
		{"no cut in a slot with a gap", none, func(s story) { s.longBreak(); s.rightGap(); s.list(20400, 14000, 16000, 18000, 20000) }},
		{"a cut with no cue", WrongSplice, func(s story) { s.list(20400, 14000, 16000, 16600, 20000) }},
		{"a hole", WrongSplice, func(s story) { s.list(20400, 14000, 16000, 18000, 20000)[0].To -= 1000 }},
		{"an entry changes", SplitRewritten, func(s story) { s.list(18400, 14000, 16000, 18000); s.list(18500, 14000, 16000, 18000)[0].Init = "2" }},
		{"the edge goes back", SplitRewritten, func(s story) { s.list(18400, 14000, 16000, 18000); s.list(18500, 14000, 16000) }},
		{"the edge stands still", SplitLate, func(s story) { s.list(24001, 14000, 16000) }},
		{"a piece has live's samples", none, func(s story) { s.readPiece(50) }},
		{"it has another", WrongPiece, func(s story) { s.readPiece(49) }},
		{"it is short", WrongPiece, func(s story) { s.readPiece(50).Shape.Samples-- }},
		{"it has two bodies", WrongPiece, func(s story) { s.readPiece(50); s.readPiece(50).Hash++ }},
		{"a blackout hides it", none, func(s story) { hide(s); s.readPiece(0) }},
		{"a blackout leaves a sample", SplitLeak, func(s story) { hide(s); s.readPiece(1) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := flawless()
			c.change(s)
			report, err := Judge(s.Record)
			if err != nil {
				t.Fatal(err)
			}
			if want := slices.DeleteFunc([]Check{c.want}, func(check Check) bool { return check == none }); !slices.Equal(report.Broken(), want) {
				t.Errorf("want only %q; got %v", c.want, report.Findings)
			}
		})
	}
}

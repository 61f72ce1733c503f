package verdict

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/audit/record"
)

// Nodes 0, 2 and 4 are the stores, and 6 and 7 the packagers. Slot N is from 2N s to 2N+2 s.
const clusterFile = `
window: 3
source: {name: source}
sites:
  - {name: a, stores: [{name: a-store}], encoders: [{name: a-encoder, differ: true}]}
  - {name: b, stores: [{name: b-store}], encoders: [{name: b-encoder}]}
  - {name: c, stores: [{name: c-store}], encoders: [{name: c-encoder}]}
regions: [{name: north, packagers: [{name: n}]}, {name: south, packagers: [{name: s}]}]
ladders: {l: [{name: v, kind: video, rate: 25, timescale: 25000}, {name: s, kind: audio, rate: 25, timescale: 25000}]}
channels: [{name: ch, ladder: l, start: "1970-01-01T00:00:00Z"}]
`

const slots, north, south = 20, 6, 7

type story struct{ *record.Record }

// flawless lists every slot 300 ms after its end, and reads slot 5 at once (round 1) and later (round 2).
func flawless() story {
	s := story{&record.Record{Cluster: []byte(clusterFile), Start: time.Unix(0, 0), End: slots*2000 + 500}}
	for slot := range int64(slots) {
		at := record.Millis(slot*2000 + 2300)
		for track := range int32(2) {
			e := record.Entry{Track: track, Slot: slot, Name: slot * 50000, Length: 2e6, Date: slot * 2000}
			s.Sightings = append(s.Sightings, record.Sighting{Entry: e, At: at})
		}
		for _, node := range []int32{north, south} {
			e := record.Exchange{Node: node, Sent: at - 1990, Took: 1990, Status: 200, Hash: uint64(slot)}
			s.Manifests = append(s.Manifests, record.Manifest{Exchange: e, Follower: true, Form: record.Blocking, To: slot, First: max(0, slot-2), Last: slot})
		}
	}
	for slot := range int64(slots) {
		e := record.Exchange{Node: north, Sent: record.Millis(slot*2000 + 2300), Took: 1, Status: 200}
		s.Manifests = append(s.Manifests,
			record.Manifest{Exchange: e, Follower: true, DASH: true, First: max(0, slot-2), Last: slot},
			record.Manifest{Exchange: e, Follower: true, DASH: true, Form: record.Event, Type: "EVENT", Last: slot},
			record.Manifest{Exchange: e, Follower: true, Form: record.Event, Type: "EVENT", Last: slot})
	}
	for i, at := range []record.Millis{12310, 39000} {
		for _, node := range []int32{0, 2, 4, north, south} {
			s.Bodies = append(s.Bodies, record.Body{
				Exchange: record.Exchange{Node: node, Sent: at, Took: 5, Status: 200, Hash: 77},
				Slot:     5, Round: int32(i + 1), Fresh: i == 0,
				Shape: record.Shape{Start: 250000, Samples: 50, Shortest: 1000, Longest: 1000},
			})
		}
	}
	s.dash(record.Entry{Length: 50000})
	return s
}

// marker reads a slot's URL under gap/.
func (s story) marker(slot int64, status int32) {
	s.Bodies = append(s.Bodies, record.Body{Exchange: record.Exchange{Node: south, Sent: 30000, Took: 5, Status: status}, Slot: slot, Marker: true})
}

// rightGap makes the video of slot 8 a gap, for good cause.
func (s story) rightGap() {
	s.gap(18300)
	s.drop("video", "a", "b", "c")
}

// drop withholds one kind of slot 8's frames.
func (s story) drop(only string, sites ...string) {
	s.fault(record.Drop, 16500, 16800, sites...)
	s.Faults[len(s.Faults)-1].Only = only
}

func (s story) fault(kind string, from, to int64, nodes ...string) {
	s.Faults = append(s.Faults, record.Fault{Kind: kind, Nodes: nodes, Channels: []string{"ch"}, From: time.UnixMilli(from), To: time.UnixMilli(to)})
}

func (s story) cut(from, to int64, sides ...[]string) {
	s.Faults = append(s.Faults, record.Fault{Kind: record.Partition, Sides: sides, From: time.UnixMilli(from), To: time.UnixMilli(to)})
}

// gap makes the video of slot 8, from 16 s to 18 s, a gap that is listed at a moment.
func (s story) gap(at record.Millis) { s.Sightings[16].Gap, s.Sightings[16].At = true, at }

// stall has south list nothing from slot 8, which ends at 18 s, until a moment.
func (s story) stall(until record.Millis) {
	s.Manifests = slices.DeleteFunc(s.Manifests, func(m record.Manifest) bool { return m.Node == south && m.Last >= 8 && m.Sent < until })
	last := int64(until-2300) / 2000
	s.poll(until-1, last)
	s.Manifests[len(s.Manifests)-1].Follower = true
}

// withhold takes two sites down from 17 s to 29 s, and has north's follower of one form get slot 8 only at a moment.
func (s story) withhold(form string, until record.Millis) {
	s.fault(record.Kill, 17000, 29000, "a", "b")
	var resumed record.Manifest
	s.Manifests = slices.DeleteFunc(s.Manifests, func(m record.Manifest) bool {
		held := formOf(&m) == form && m.Last >= 8 && m.Sent < until
		if held {
			resumed = m
		}
		return held
	})
	resumed.Sent = until - resumed.Took
	s.Manifests = append(s.Manifests, resumed)
}

// refuse has north answer 503 for a live MPD.
func (s story) refuse(at record.Millis) {
	s.Manifests = append(s.Manifests, record.Manifest{Exchange: record.Exchange{Node: north, Sent: at, Took: 1, Status: 503}, Follower: true, DASH: true})
}

// period has a live MPD show a slot's sound in a Period.
func (s story) period(slot, id int64) *record.Period {
	p := record.Period{ID: id, Start: time.Duration(id) * 2 * time.Second, Offset: id * 50000}
	s.dash(record.Entry{Track: 1, Slot: slot, Name: slot * 50000, Length: 50000, Period: p})
	return &s.Sightings[len(s.Sightings)-1].Period
}

func (s story) poll(at record.Millis, last int64) {
	e := record.Exchange{Node: south, Sent: at, Took: 1, Status: 200, Hash: uint64(last)}
	s.Manifests = append(s.Manifests, record.Manifest{Exchange: e, First: last - 2, Last: last})
}

// rotThenLoss damages a's disk at 13 s and empties b's at a moment. Slot 5 is then refused.
func (s story) rotThenLoss(at int64) {
	s.fault(record.Corrupt, 13000, 13000, "a-store")
	s.fault(record.EmptyDisk, at, at+100, "b-store")
	s.Bodies[9].Status = 503
}

// file puts a slot's video in as many archives as there are hashes.
func (s story) file(slot int64, hashes ...uint64) {
	s.ReadArchives = true
	for region, hash := range hashes {
		shape := record.Shape{Start: slot * 50000, Samples: 50, Shortest: 1000, Longest: 1000}
		s.Filed = append(s.Filed, record.Filed{Region: int32(region), Slot: slot, Hash: hash, Shape: shape})
	}
}

// age lets the record last, with the regions stopped, until slot 0 is due in the archives. Its audio is in both.
func (s story) age() {
	s.End = archived
	s.fault(record.Kill, 40500, archived, "north", "south")
	s.file(0, 2, 2)
	s.Filed[0].Track, s.Filed[1].Track = 1, 1
}

func (s story) dash(e record.Entry) {
	e.DASH = true
	s.Sightings = append(s.Sightings, record.Sighting{Entry: e})
}

// halve gives the channel parts of 1 s.
func (s story) halve() {
	s.Cluster = bytes.Replace(s.Cluster, []byte("ladder: l,"), []byte("ladder: l, part: 1,"), 1)
}

// part lists a part of the video as soon as it has ended.
func (s story) part(number int64, gap bool) *record.Sighting {
	e := record.Entry{Part: true, Slot: number, Gap: gap, Name: number * 25000, Length: 1e6}
	s.Sightings = append(s.Sightings, record.Sighting{Entry: e, At: record.Millis(number*1000 + 1300)})
	return &s.Sightings[len(s.Sightings)-1]
}

func (s story) readInit(name string, status int32, hash uint64) {
	s.Bodies = append(s.Bodies, record.Body{Exchange: record.Exchange{Node: south, Sent: 30000, Took: 5, Status: status, Hash: hash}, Slot: record.Init, Init: name})
}

// cue signals a break from within slot 8 to within slot 10.
func (s story) cue() { s.fault(record.Cue, 16500, 21500) }

// adBreak signals it, and lists it rightly.
func (s story) adBreak() {
	s.cue()
	for i, m := range s.Manifests {
		if m.First <= 10 && m.Last >= 8 {
			s.Manifests[i].Breaks = []record.Break{{ID: "1", Start: 16500, Planned: 5000}}
		}
	}
	for i, e := range s.Sightings {
		s.Sightings[i].Cues = map[int64]string{8: "#EXT-X-CUE-OUT:5.000\n", 9: "#EXT-X-CUE-OUT-CONT:\n", 10: "#EXT-X-CUE-IN\n"}[e.Slot]
	}
}

func TestEachCheckCanFailAndOnlyItsExcusesHold(t *testing.T) {
	const none = Check("")
	for _, c := range []struct {
		name   string
		want   Check
		change func(story)
	}{
		{"flawless", none, func(story) {}},
		{"a break", none, story.adBreak},
		{"a break that one answer lacks", CueLost, func(s story) { s.adBreak(); s.Manifests[19].Breaks = nil }},
		{"a break that was never listed", CueLost, story.cue},
		{"a cue that two dead sites never heard", none, func(s story) { s.cue(); s.fault(record.Kill, 12000, 17000, "a", "b") }},
		{"a break with no CUE-IN", CueLost, func(s story) { s.adBreak(); s.Sightings[20].Cues, s.Sightings[21].Cues = "", "" }},
		{"a break with other bytes in one region", CueChanged, func(s story) { s.adBreak(); s.Manifests[19].Breaks[0].Section++ }},
		{"tracks with different CUE tags", CueChanged, func(s story) { s.Sightings[7].Cues = "#EXT-X-CUE-IN\n" }},
		{"a break that nobody signalled", CueInvented, func(s story) { s.adBreak(); s.Faults = nil }},
		{"name a tick off", WrongCut, func(s story) { s.Sightings[6].Name++ }},
		{"length a microsecond off", WrongCut, func(s story) { s.Sightings[6].Length++ }},
		{"date off", WrongCut, func(s story) { s.Sightings[6].Date-- }},
		{"DASH length off", WrongCut, func(s story) { s.dash(record.Entry{Slot: 1, Name: 50000, Length: 49000}) }},
		{"a frame short", WrongSegment, func(s story) { s.Bodies[3].Shape.Samples-- }},
		{"no keyframe", WrongSegment, func(s story) { s.Bodies[3].Shape.NoKeyframe = true }},
		{"at two sites", none, func(s story) { s.Bodies[0].Status = 404 }},
		{"at one site", Unsaved, func(s story) { s.Bodies[0].Status, s.Bodies[1].Status = 404, 404 }},
		{"other bytes at two sites", Unsaved, func(s story) { s.Bodies[0].Hash, s.Bodies[1].Hash = 1, 1 }},
		{"at one site, and another died once the slot had ended", none, func(s story) {
			s.Bodies[0].Status, s.Bodies[1].Status = 0, 404
			s.fault(record.Kill, 12200, 14000, "a-store")
		}},
		{"at one site, and another was dead all through the slot", Unsaved, func(s story) {
			s.Bodies[0].Status, s.Bodies[1].Status = 0, 404
			s.fault(record.Kill, 8000, 14000, "a-store")
		}},
		{"at one site, and another was paused all through the slot", Unsaved, func(s story) {
			s.Bodies[0].Status, s.Bodies[1].Status = 0, 404
			s.fault(record.Pause, 8000, 14000, "a")
		}},
		{"no site ever answers", Unobserved, func(s story) {
			for _, read := range []int{0, 1, 2, 5, 6, 7} {
				s.Bodies[read].Status = 0
			}
		}},
		{"at one site, and a disk was lost", none, func(s story) {
			s.Bodies[0].Status, s.Bodies[1].Status = 404, 404
			s.fault(record.EmptyDisk, 12200, 12250, "a-store")
		}},
		{"a lost disk is not refilled", Unrepaired, func(s story) {
			s.Bodies[5].Status, s.Bodies[6].Status = 404, 404
			s.fault(record.EmptyDisk, 14000, 15000, "a-store")
		}},
		{"another body later", TwoBodies, func(s story) { s.Bodies[9].Hash++ }},
		{"denied, even in an outage", Unfetchable, func(s story) { s.Bodies[9].Status = 404; s.fault(record.Kill, 38000, 40000, "a", "b") }},
		{"refused with one site down", Unfetchable, func(s story) { s.Bodies[9].Status = 503; s.fault(record.Kill, 38000, 40000, "a") }},
		{"refused with two down", none, func(s story) { s.Bodies[9].Status = 503; s.fault(record.Kill, 38000, 40000, "a", "b") }},
		{"lost with one disk", Unfetchable, func(s story) { s.Bodies[9].Status = 503; s.fault(record.EmptyDisk, 13000, 14000, "a") }},
		{"lost with two disks", none, func(s story) { s.Bodies[9].Status = 503; s.fault(record.Corrupt, 13000, 14000, "a", "b") }},
		{"older than an earlier answer", Backwards, func(s story) { s.poll(12300, 4) }},
		{"older than a concurrent answer", none, func(s story) { s.poll(12299, 4) }},
		{"media becomes a gap", Rewritten, func(s story) { s.Sightings = append(s.Sightings, s.Sightings[6]); s.Sightings[2*slots+1].Gap = true }},
		{"DASH leaves a segment out", HiddenInDASH, func(s story) { s.dash(record.Entry{Slot: 3, Absent: true}) }},
		{"DASH calls a segment a gap", HiddenInDASH, func(s story) { s.dash(record.Entry{Slot: 3, Gap: true, Name: 150000, Length: 50000}) }},
		{"DASH hides a segment that it had listed", HiddenInDASH, func(s story) { s.dash(record.Entry{Absent: true}) }},
		{"DASH drops audio with the video", HiddenInDASH, func(s story) { s.rightGap(); s.dash(record.Entry{Track: 1, Slot: 8, Absent: true}) }},
		{"DASH marks a gap", none, func(s story) { s.rightGap(); s.dash(record.Entry{Slot: 8, Gap: true, Name: 400000, Length: 50000}) }},
		{"DASH leaves a gap out", UnmarkedGap, func(s story) { s.rightGap(); s.dash(record.Entry{Slot: 8, Absent: true}) }},
		{"DASH lists a gap as media", UnmarkedGap, func(s story) { s.rightGap(); s.dash(record.Entry{Slot: 8, Name: 400000, Length: 50000}) }},
		{"DASH gives a gap another length", WrongCut, func(s story) { s.rightGap(); s.dash(record.Entry{Slot: 8, Gap: true, Name: 400000, Length: 49000}) }},
		{"a slot changes its Period", Rewritten, func(s story) { s.period(3, 1); s.period(3, 2) }},
		{"a slot keeps its Period", none, func(s story) { s.period(3, 2); s.period(3, 2); s.period(9, 2) }},
		{"a Period's start changes", Rewritten, func(s story) { s.period(3, 2); s.period(3, 2).Start++ }},
		{"a Period's offset changes", Rewritten, func(s story) { s.period(3, 2); s.period(4, 2).Offset++ }},
		{"a Period that had ended goes on", Rewritten, func(s story) { s.period(2, 2); s.period(15, 1) }},
		{"a Period for no reason", NeedlessPeriod, func(s story) { s.period(8, 8) }},
		{"a Period for no reason, before the window", NeedlessPeriod, func(s story) { s.period(15, 8) }},
		{"Periods at a gap and after it", none, func(s story) { s.rightGap(); s.period(8, 8); s.period(9, 9) }},
		{"a Period at a new init segment", none, func(s story) { s.Sightings[16].Init = "b"; s.period(8, 8) }},
		{"a Period before a gap", NeedlessPeriod, func(s story) { s.rightGap(); s.period(7, 7) }},
		{"a second Period after a gap", NeedlessPeriod, func(s story) { s.rightGap(); s.period(10, 10) }},
		{"Periods around a pause", none, func(s story) { s.fault(record.Kill, 17000, 21000, "a", "b"); s.period(5, 5); s.period(13, 13) }},
		{"a Period long before a pause", NeedlessPeriod, func(s story) { s.fault(record.Kill, 17000, 21000, "a", "b"); s.period(4, 4) }},
		{"a Period long after a pause", NeedlessPeriod, func(s story) { s.fault(record.Kill, 17000, 21000, "a", "b"); s.period(14, 14) }},
		{"a Period with a store cut off", none, func(s story) { s.cut(17000, 21000, []string{"a"}, []string{"b", "c"}); s.period(8, 8) }},
		{"a Period with one link cut", NeedlessPeriod, func(s story) { s.cut(17000, 21000, []string{"a"}, []string{"b"}); s.period(8, 8) }},
		{"a Period with a region and an encoder down", NeedlessPeriod, func(s story) { s.fault(record.Kill, 17000, 21000, "south", "a-encoder"); s.period(8, 8) }},
		{"a DASH recording is short", WrongRange, func(s story) {
			s.poll(30000, 7)
			m := &s.Manifests[len(s.Manifests)-1]
			m.DASH, m.Form, m.Type, m.From, m.To = true, record.Finished, "VOD", 5, 8
		}},
		{"no MPD seen", Unobserved, func(s story) { s.Sightings = s.Sightings[:2*slots] }},
		{"markers for gaps alone", none, func(s story) { s.rightGap(); s.marker(8, 200); s.marker(7, 404) }},
		{"a gap has no marker", WrongMarker, func(s story) { s.rightGap(); s.marker(8, 404) }},
		{"a gap's marker has other bytes", WrongMarker, func(s story) { s.rightGap(); s.marker(8, 200); s.Bodies[10].Problem = "no styp" }},
		{"media has a marker", WrongMarker, func(s story) { s.marker(7, 200) }},
		{"pictures lost though only sound was dropped", AvoidableGap, func(s story) { s.gap(18300); s.drop("audio", "a", "b"); s.drop("video", "c") }},
		{"a site shows its losing copy at first", none, func(s story) { s.Bodies[0].Hash = 1 }},
		{"a site goes on showing its losing copy", WrongCopy, func(s story) { s.Bodies[5].Hash = 1 }},
		{"a copy differs though encoders do not", WrongCopy, func(s story) {
			s.Cluster = bytes.Replace(s.Cluster, []byte("differ: true"), []byte("differ: false"), 1)
			s.Bodies[0].Hash = 1
		}},
		{"lost with two disks, 14 s apart", none, func(s story) { s.rotThenLoss(27000) }},
		{"lost with two disks, 16 s apart", Unfetchable, func(s story) { s.rotThenLoss(29000) }},
		{"lost with two disks, and no way to repair between", none, func(s story) { s.rotThenLoss(29000); s.fault(record.Pause, 20000, 21000, "b") }},
		{"archives agree", none, func(s story) { s.file(5, 77, 77) }},
		{"archives hold other bytes than were served", WrongArchive, func(s story) { s.file(5, 78, 78) }},
		{"archives differ", WrongArchive, func(s story) { s.file(6, 1, 2) }},
		{"an archive has another slot's segment", WrongArchive, func(s story) { s.file(6, 1); s.Filed[0].Shape.Start = 0 }},
		{"an archive has a gap for a segment", WrongArchive, func(s story) { s.file(6, 0); s.Filed[0].Gap = true }},
		{"an archive's object is damaged", WrongArchive, func(s story) { s.file(6, 1); s.Filed[0].Problem = "its index is damaged" }},
		{"in two archives in time", none, func(s story) { s.age(); s.file(0, 1, 1) }},
		{"in one archive for too long", Unarchived, func(s story) { s.age(); s.file(0, 1) }},
		{"a blocking reload may be kept for a second", none, func(s story) { s.Manifests[20].MaxAge = 1 }},
		{"a blocking reload may be kept for two", Cacheable, func(s story) { s.Manifests[20].MaxAge = 2 }},
		{"a poll may be kept", Cacheable, func(s story) { s.poll(12400, 5); s.Manifests[len(s.Manifests)-1].MaxAge = 1 }},
		{"an error may be kept", Cacheable, func(s story) { s.marker(7, 404); s.Bodies[10].MaxAge = 1 }},
		{"window keeps too much", WrongRange, func(s story) { s.Manifests[20].First-- }},
		{"append-only form drops", WrongRange, func(s story) { m := &s.Manifests[20]; m.Form, m.Type, m.From = record.Event, "EVENT", 2 }},
		{"regions render apart", TwoManifests, func(s story) { s.Manifests[20].Hash++ }},
		{"gap for no reason", AvoidableGap, func(s story) { s.gap(18300) }},
		{"gap with one site fed", AvoidableGap, func(s story) { s.gap(18300); s.fault(record.FailedDrop, 16500, 16800, "a", "b") }},
		{"gap with the fed site dead", none, func(s story) {
			s.gap(21000)
			s.fault(record.Drop, 16500, 16800, "a", "b")
			s.fault(record.Kill, 17000, 30000, "c")
		}},
		{"gap before the deadline", EarlyGap, func(s story) {
			s.gap(20900)
			s.fault(record.Drop, 16500, 16800, "a", "b")
			s.cut(15000, 30000, []string{"c"}, []string{"a", "b"})
		}},
		{"gap after all paused, though a site kept it", AvoidableGap, func(s story) { s.gap(30000); s.fault(record.Kill, 19600, 29000, "everything") }},
		{"gap since an encoder is slow to rejoin", AvoidableGap, func(s story) {
			s.gap(18300)
			s.fault(record.Drop, 16500, 16800, "a", "b")
			s.fault(record.Kill, 10000, 13900, "c-encoder")
		}},
		{"media with no site fed", Invented, func(s story) { s.fault(record.Drop, 16500, 16800, "a", "b", "c") }},
		{"a gap has a body", GapServed, func(s story) {
			s.gap(18300)
			s.fault(record.Kill, 16000, 17000, "source")
			s.Bodies[9].Slot, s.Bodies[9].Shape.Start = 8, 400000
		}},
		{"three segments behind", none, func(s story) { s.stall(24000) }},
		{"a millisecond more", Late, func(s story) { s.stall(24001) }},
		{"late with one site down", Late, func(s story) { s.stall(25000); s.fault(record.Kill, 17000, 30000, "a") }},
		{"paused with two sites down", none, func(s story) { s.stall(30000); s.fault(record.Kill, 17000, 29000, "a", "b") }},
		{"late with all encoders starved", Late, func(s story) {
			s.stall(30000)
			s.fault(record.Starve, 17000, 29000, "a-encoder", "b-encoder", "c-encoder")
		}},
		{"late with two encoders starved", Late, func(s story) { s.stall(30000); s.fault(record.Starve, 17000, 29000, "a-encoder", "b-encoder") }},
		{"gap since all encoders were starved", none, func(s story) {
			s.gap(21000)
			s.fault(record.Starve, 17000, 29000, "a-encoder", "b-encoder", "c-encoder")
		}},
		{"gap though the starved encoders were back by the slot's end", AvoidableGap, func(s story) {
			s.gap(21000)
			s.fault(record.Starve, 10000, 17500, "a-encoder", "b-encoder", "c-encoder")
		}},
		{"slow to resume", Late, func(s story) { s.stall(36000); s.fault(record.Kill, 17000, 29000, "a", "b") }},
		{"the live MPD resumes in time", none, func(s story) { s.withhold(liveMPD, 34900) }},
		{"the live MPD is slow to resume", Late, func(s story) { s.withhold(liveMPD, 35200) }},
		{"a start= playlist is slow to resume", Late, func(s story) { s.withhold("start= HLS", 35200) }},
		{"a start= MPD is slow to resume", Late, func(s story) { s.withhold("start= MPD", 35200) }},
		{"the live MPD is refused while catching up", none, func(s story) { s.withhold(liveMPD, 34900); s.refuse(34800) }},
		{"the live MPD is refused after that", Refused, func(s story) { s.withhold(liveMPD, 34900); s.refuse(35200) }},
		{"no MPD followed", Unobserved, func(s story) { s.Manifests = s.Manifests[:2*slots] }},
		{"late in reach of one site", Late, func(s story) { s.stall(30000); s.cut(17000, 29000, []string{"south"}, []string{"a", "b"}) }},
		{"paused in reach of none", none, func(s story) { s.stall(30000); s.cut(17000, 29000, []string{"south"}, []string{"a", "b", "c"}) }},
		{"paused with one site wiped and one down", none, func(s story) {
			s.stall(30000)
			s.fault(record.EmptyDisk, 17000, 18000, "a-store")
			s.fault(record.Kill, 17000, 29000, "b")
		}},
		{"denied a manifest, even in an outage", Refused, func(s story) { s.Manifests[20].Status = 404; s.fault(record.Kill, 20000, 23000, "a", "b") }},
		{"refused in good health", Refused, func(s story) { s.Manifests[20].Status = 503 }},
		{"two init segments", none, func(s story) { s.readInit("a", 200, 1); s.readInit("b", 200, 2) }},
		{"an init segment changes", TwoBodies, func(s story) { s.readInit("a", 200, 1); s.readInit("a", 200, 2) }},
		{"an init segment is denied", Unfetchable, func(s story) { s.readInit("a", 404, 0) }},
		{"DASH names another init segment", Rewritten, func(s story) { s.dash(record.Entry{Length: 50000, Init: "b"}) }},
		{"parts", none, func(s story) { s.halve(); s.rightGap(); s.part(16, true); s.part(17, false) }},
		{"a part is misnamed", WrongCut, func(s story) { s.halve(); s.part(16, false).Name++ }},
		{"a part that all had is a gap", AvoidableGap, func(s story) { s.halve(); s.rightGap(); s.part(17, true) }},
		{"media with a gap among its parts", Rewritten, func(s story) { s.halve(); s.part(16, true); s.fault(record.Kill, 16100, 16200, "source") }},
		{"a gap, though each part was at some site", AvoidableGap, func(s story) {
			s.halve()
			s.gap(18300)
			s.drop("", "a", "b")
			s.fault(record.Drop, 17500, 17800, "c")
		}},
		{"a part is taken back", Backwards, func(s story) { s.poll(13400, 5); s.Manifests[len(s.Manifests)-1].Open = 1; s.poll(13500, 5) }},
		{"gap since the fed site's store restarted", AvoidableGap, func(s story) {
			s.gap(21000)
			s.drop("", "a", "b")
			s.fault(record.Kill, 18000, 18200, "c-store")
		}},
		{"an old slot is not waited for", AvoidableGap, func(s story) {
			s.gap(35000)
			s.fault(record.Kill, 15000, 30000, "a", "b")
			s.fault(record.Kill, 15000, 39000, "c-store")
		}},
		{"a hole", Unfilled, func(s story) { s.Sightings = slices.Delete(s.Sightings, 6, 7) }},
		{"unreadable", Malformed, func(s story) { s.Manifests[0].Problem = "no #EXTM3U" }},
		{"nothing seen", Unobserved, func(s story) { s.Manifests = nil }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := flawless()
			c.change(s)
			report, err := Judge(s.Record)
			if err != nil {
				t.Fatal(err)
			}
			if c.want == none && len(report.Findings) != 0 || c.want != none && (len(report.Findings) != 1 || report.Findings[c.want] == nil) {
				t.Errorf("want only %q; got %v", c.want, report.Findings)
			}
		})
	}
}

func TestEachFormHasItsOwnTimeToComeBack(t *testing.T) {
	s := flawless()
	s.stall(31000)
	s.withhold(liveMPD, 33000)
	s.withhold("start= HLS", 34000)
	report, err := Judge(s.Record)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]record.Millis{lagResuming + liveHLS: 2000, lagResuming + liveMPD: 4000, lagResuming + "start= HLS": 5000, lagDASH: 4000} {
		var worst record.Millis
		for _, lag := range report.Lags[name] {
			worst = max(worst, lag.Waited)
		}
		if worst != want {
			t.Errorf("%s: got %d ms, want %d", name, worst, want)
		}
	}
}

func TestOnlyStartWaitsForAnAbsentSite(t *testing.T) {
	for form, late := range map[string]bool{"start= HLS": false, liveMPD: true} {
		s := flawless()
		s.withhold(form, 39000)
		s.Faults = nil
		s.fault(record.Kill, 1000, 28000, "a", "b")
		s.fault(record.Kill, 1000, 38000, "c-store")
		report, err := Judge(s.Record)
		if err != nil || (report.Findings[Late] != nil) != late {
			t.Errorf("%s: %v, %v", form, report.Findings, err)
		}
	}
}

// Site a is down, and c has the slot that b's input loses. The first two meet only when that slot is old.
func TestAnOldSlotWaitsForAnAbsentSiteAfterAnothersDropOut(t *testing.T) {
	for _, dropsOut := range []bool{false, true} {
		s := flawless()
		s.withhold("start= HLS", 39000)
		if s.Faults = nil; dropsOut {
			s.fault(record.Drop, 4500, 4800, "b")
		}
		s.fault(record.Kill, 1000, 28000, "a")
		s.fault(record.Kill, 1000, 38000, "c-store")
		report, err := Judge(s.Record)
		if err != nil || (report.Findings[Late] == nil) != dropsOut {
			t.Errorf("with a drop-out: %t: %v, %v", dropsOut, report.Findings, err)
		}
	}
}

func TestMistakenFaultsAreRefused(t *testing.T) {
	for _, f := range [][2]string{{"explode", "a"}, {record.Kill, "nowhere"}} {
		s := flawless()
		s.fault(f[0], 1, 2, f[1])
		if _, err := Judge(s.Record); err == nil {
			t.Errorf("%v was accepted", f)
		}
	}
}

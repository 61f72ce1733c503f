package judge

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// The scene is one track at 30000/1001, watched in two regions for the slots 1000 to 1019.
const (
	firstSlot, lastSlot = 1000, 1019
	victim              = 1010
	window              = 5
	ms                  = Time(time.Millisecond)
)

func endOf(slot int64) Time { return (slot + 1) * 2000 * ms }

// frameOf is the first frame of a slot, worked out without Grid.
func frameOf(slot int64) int64 { return (slot*60000 + 1000) / 1001 }

type scene struct {
	Record
	hls, dash Playlist
}

// healthy returns what a cluster that keeps every promise would show, with a lag of 300 ms.
func healthy() *scene {
	s := &scene{Record: Record{
		Cluster: Cluster{
			Channels: []Channel{{Name: "news", Segment: "2", End: Endless, Tracks: []Track{{"720p", "30000/1001", "0", 30000, 0, 0, 0}}}},
			Sites:    []string{"a", "b", "c"}, Origins: []Origin{{"north-1", "north"}, {"south-1", "south"}},
			Window: window, Keeps: time.Hour,
		},
		Start: endOf(firstSlot) + 100*ms, End: endOf(lastSlot) + 1000*ms,
		Source: &Source{}, Faults: Faults{Complete: true},
	}}
	s.hls.Followed, s.dash.DASH = []int{0, 1}, true
	for slot := int64(firstSlot - window + 1); slot <= lastSlot; slot++ {
		frames := frameOf(slot+1) - frameOf(slot)
		e := Entry{Slot: slot, Name: frameOf(slot) * 1001, Length: time.Duration(frames * 1001e9 / 30000), Date: frameOf(slot) * 1001e9 / 30000}
		s.dash.Entries = append(s.dash.Entries, e)
		e.Target = 2
		if s.hls.Entries = append(s.hls.Entries, e); slot < firstSlot {
			continue
		}
		got := endOf(slot) + 300*ms
		answer := Answer{Sent: got - 2000*ms, Got: got, First: slot - window + 1, Last: slot, Edition: slot, Hash: uint64(slot), Status: 200, Follower: true}
		read := Read{Slot: slot, Sent: got, Got: got + ms, Hash: uint64(slot), Size: 1000, Status: 200}
		read.Shape = Shape{DecodeTime: e.Name, Samples: int32(frames), Shortest: 1001, Longest: 1001, Sound: true}
		for place := range int16(2) {
			answer.Origin, read.Place, read.Copy = place, place, false
			s.hls.Answers, s.hls.Reads = append(s.hls.Answers, answer), append(s.hls.Reads, read)
			read.Copy = true
			s.hls.Reads = append(s.hls.Reads, read)
		}
		s.hls.Reads = append(s.hls.Reads, Read{Slot: slot, Sent: got, Got: got + ms, Status: 404, Place: 2, Copy: true})
		answer.Sent, answer.Edition, answer.Follower = got, endOf(slot), false
		s.dash.Answers = append(s.dash.Answers, answer)
	}
	return s
}

func find[T any](all []T, is func(T) bool) *T { return &all[slices.IndexFunc(all, is)] }

func entryOf(p *Playlist) *Entry {
	return find(p.Entries, func(e Entry) bool { return e.Slot == victim })
}

func (s *scene) answer(slot int64, origin int16) *Answer {
	return find(s.hls.Answers, func(a Answer) bool { return a.Last == slot && a.Origin == origin })
}

func (s *scene) served(origin int16) *Read {
	return find(s.hls.Reads, func(r Read) bool { return r.Slot == victim && r.Place == origin && !r.Copy })
}

// leaveToAnArchive has one site and one archive hold the victim, and returns the read of the archive.
func (s *scene) leaveToAnArchive(when Purpose) *Read {
	s.copyAt(0).Purpose, s.copyAt(1).Purpose, s.copyAt(2).Purpose, s.copyAt(1).Status = when, when, when, 404
	archived := *s.copyAt(0)
	archived.Archive, s.copyAt(1).Full = 1, true
	s.hls.Reads = append(s.hls.Reads, archived)
	return &s.hls.Reads[len(s.hls.Reads)-1]
}

func (s *scene) copyAt(site int16) *Read {
	return find(s.hls.Reads, func(r Read) bool { return r.Slot == victim && r.Place == site && r.Copy })
}

func (s *scene) readInit(name string, hash uint64) *Read {
	s.hls.Reads = append(s.hls.Reads, Read{Slot: InitSlot, Init: name, Hash: hash, Status: 200, Shape: Shape{Timescale: 30000}})
	return &s.hls.Reads[len(s.hls.Reads)-1]
}

// gap lists the victim as a gap that nobody holds.
func (s *scene) gap() {
	entryOf(&s.hls).Gap, entryOf(&s.dash).Gap = true, true
	s.served(0).Status, s.served(1).Status, s.copyAt(0).Status, s.copyAt(1).Status = 410, 410, 404, 404
}

// withhold takes 300 ms out of the victim's frames.
func (s *scene) withhold(sites ...int) {
	for _, site := range sites {
		s.Source.Losses = append(s.Source.Losses, Loss{Site: site, From: endOf(victim) - 500*ms, To: endOf(victim) - 200*ms})
	}
}

// overflow has some sites' encoders of a channel drop datagrams within a slot.
func (s *scene) overflow(channel string, slot int64, sites ...int) {
	for _, site := range sites {
		s.Source.Overflows = append(s.Source.Overflows, Overflow{site, []string{channel}, endOf(slot) - 500*ms, endOf(slot) - 200*ms})
	}
}

func between(from, to Time) Window { return Window{From: time.Unix(0, from), To: time.Unix(0, to)} }

// outage starts as the victim does.
func (s *scene) outage(lasts Time, part Part, place, peer string) {
	from := endOf(victim - 1)
	s.Faults.Outages = append(s.Faults.Outages, Outage{Window: between(from, from+lasts), Part: part, Place: place, Peer: peer})
}

// stopStores stops every store as the victim starts, and leaves the encoders running.
func (s *scene) stopStores(lasts Time) {
	for _, site := range s.Cluster.Sites {
		s.outage(lasts, Store, site, "")
		s.Faults.Outages[len(s.Faults.Outages)-1].Resent = true
	}
}

// stall keeps the south from listing anything from the victim's end until so much later.
func (s *scene) stall(lasts Time) {
	until := endOf(victim) + lasts
	for slot := int64(victim); slot <= lastSlot && s.answer(slot, 1).Got < until; slot++ {
		a := s.answer(slot, 1)
		a.Sent, a.Got = endOf(victim-1)+300*ms, until
	}
}

// resume pauses publishing so many slots before the victim, whose window then starts at first.
func (s *scene) resume(paused, first int64) {
	for _, site := range s.Cluster.Sites[:2] {
		s.Faults.Outages = append(s.Faults.Outages, Outage{Window: between(endOf(victim-paused-1), endOf(victim)), Part: Store, Place: site})
	}
	for _, p := range []*Playlist{&s.hls, &s.dash} {
		p.Answers = slices.DeleteFunc(p.Answers, func(a Answer) bool { return victim-paused <= a.Last && a.Last < victim })
		for i := range p.Answers {
			if a := &p.Answers[i]; a.Last >= victim {
				a.First = max(a.First, first)
			}
		}
	}
}

func (s *scene) file(t testing.TB) []byte {
	var file bytes.Buffer
	w := NewWriter(&file)
	early, late := s.hls, Playlist{Track: s.hls.Track, Answers: s.hls.Answers[len(s.hls.Answers)/2:]}
	early.Answers = s.hls.Answers[:len(s.hls.Answers)/2]
	w.Add(0, []*Playlist{&early, &s.dash})
	w.Add(0, []*Playlist{&late})
	if err := w.Finish(&s.Record); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func verdictOn(t *testing.T, scenes ...*scene) *Report {
	t.Helper()
	var files []*File
	for _, s := range scenes {
		file, err := Open(bytes.NewReader(s.file(t)))
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	report, err := Judge(Faults{}, files...)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestEachViolationIsCaught(t *testing.T) {
	for _, c := range []struct {
		name  string
		want  Kind
		spoil func(*scene)
	}{
		{"named a frame off", WrongLength, func(s *scene) { entryOf(&s.hls).Name += 1001 }},
		{"a flat 2 s", WrongLength, func(s *scene) { entryOf(&s.hls).Length = 2 * time.Second }},
		{"misdated in DASH", WrongLength, func(s *scene) { entryOf(&s.dash).Date += 5 * ms }},
		{"over the target duration", WrongLength, func(s *scene) { entryOf(&s.hls).Target = 1 }},
		{"a frame short", WrongLength, func(s *scene) { s.served(0).Shape.Samples-- }},
		{"a stretched frame", WrongLength, func(s *scene) { s.served(0).Shape.Longest *= 2 }},
		{"a cut-off body", WrongLength, func(s *scene) { s.served(0).Shape.Sound = false }},
		{"silent filler", WrongLength, func(s *scene) { s.served(0).Shape.Filler = true }},
		{"at one site", Unsaved, func(s *scene) { s.copyAt(1).Status = 404 }},
		{"other bytes at the second site", Unsaved, func(s *scene) { s.copyAt(1).Hash++ }},
		{"a second site that was down throughout", Unsaved, func(s *scene) { s.copyAt(1).Status = 0; s.outage(9000*ms, Store, "b", "") }},
		{"not at two sites again by the end", Unsaved, func(s *scene) {
			s.outage(3000*ms, Disk, "b", "")
			s.copyAt(0).Purpose, s.copyAt(1).Purpose, s.copyAt(2).Purpose, s.copyAt(1).Status = AtEnd, AtEnd, AtEnd, 404
		}},
		{"other bytes in the archive that would stand in for a site", Unsaved, func(s *scene) { s.leaveToAnArchive(AtEnd).Hash++ }},
		{"an archive in place of a site when it is listed", Unsaved, func(s *scene) { s.leaveToAnArchive(AtListing) }},
		{"a protected channel that is served clear", Clear, func(s *scene) { s.Cluster.Channels[0].Protected = true }},
		{"two bodies", Different, func(s *scene) { s.served(1).Hash++ }},
		{"a segment whose init segment changes", Different, func(s *scene) {
			e := *entryOf(&s.hls)
			e.Init = "init-2.mp4"
			s.hls.Entries = append(s.hls.Entries, e)
		}},
		{"another init segment in DASH", Different, func(s *scene) { entryOf(&s.dash).Init = "init-2.mp4" }},
		{"two bodies of one init segment", Different, func(s *scene) { s.readInit("init-1.mp4", 1); s.readInit("init-1.mp4", 2) }},
		{"an init segment that is not found", Unfetchable, func(s *scene) { s.readInit("init-1.mp4", 1).Status = 404 }},
		{"two manifests", Different, func(s *scene) { s.answer(victim, 1).Hash++ }},
		{"media that becomes a gap", Different, func(s *scene) {
			e := *entryOf(&s.hls)
			e.Gap = true
			s.hls.Entries = append(s.hls.Entries, e)
		}},
		{"a gap that serves media", Different, func(s *scene) { s.gap(); s.withhold(0, 1, 2); s.served(1).Status = 200 }},
		{"a hole in DASH alone", Different, func(s *scene) { *entryOf(&s.dash) = Entry{Slot: victim, Gap: true} }},
		{"a gap in DASH alone", Different, func(s *scene) { entryOf(&s.dash).Gap = true }},
		{"a gap that DASH lists as media", Different, func(s *scene) { s.gap(); s.withhold(0, 1, 2); entryOf(&s.dash).Gap = false }},
		{"a gap that DASH skips and does not mark", Different, func(s *scene) {
			s.gap()
			s.withhold(0, 1, 2)
			*entryOf(&s.dash) = Entry{Slot: victim, Gap: true}
		}},
		{"an MPD without its oldest segment", Different, func(s *scene) { s.dash.Answers[len(s.dash.Answers)-1].First++ }},
		{"an MPD without its newest segment", Different, func(s *scene) { s.dash.Answers[victim-firstSlot].Last-- }},
		{"an MPD without the track", Different, func(s *scene) { a := &s.dash.Answers[victim-firstSlot]; a.First, a.Last = 0, -1 }},
		{"not found", Unfetchable, func(s *scene) { s.served(1).Status = 404 }},
		{"not found, though the region is cut off", Unfetchable, func(s *scene) { s.served(1).Status = 404; s.outage(9000*ms, Packager, "south", "") }},
		{"refused with no fault", Unfetchable, func(s *scene) { s.served(1).Status = 503 }},
		{"an older edge after a newer", Backwards, func(s *scene) {
			stale := *s.answer(victim-1, 1)
			stale.Sent, stale.Got, stale.Follower = s.answer(victim, 0).Got+ms, s.answer(victim, 0).Got+2*ms, false
			s.hls.Answers = append(s.hls.Answers, stale)
		}},
		{"dropped early", Backwards, func(s *scene) { s.answer(victim, 0).First++ }},
		{"a short window after too short a pause", Backwards, func(s *scene) { s.resume(window-2, victim-2); s.dash.Answers = nil }},
		{"a window of two segments", Backwards, func(s *scene) { s.resume(window-1, victim-1); s.dash.Answers = nil }},
		{"an append-only form that drops", Backwards, func(s *scene) {
			s.hls.Rewinds = []Rewind{{Answer: *s.answer(victim, 0), From: firstSlot, To: Endless}}
		}},
		{"a gap with no loss", AvoidableGap, func(s *scene) { s.gap() }},
		{"a gap that one site could fill", AvoidableGap, func(s *scene) { s.gap(); s.withhold(0, 1) }},
		{"a gap after a pause, with a copy at the survivor", AvoidableGap, func(s *scene) {
			s.gap()
			s.outage(9000*ms, Store, "b", "")
			s.outage(9000*ms, Store, "c", "")
		}},
		{"a gap after every store was stopped, though encoders kept the slot", AvoidableGap, func(s *scene) { s.gap(); s.stopStores(3000 * ms) }},
		{"a gap beside a copy, with no source", AvoidableGap, func(s *scene) { s.gap(); s.Source, s.copyAt(2).Status = nil, 200 }},
		{"a gap while every encoder's socket overflowed", RigFault, func(s *scene) { s.gap(); s.overflow("news", victim, 0, 1, 2) }},
		{"a gap while two of them did", AvoidableGap, func(s *scene) { s.gap(); s.overflow("news", victim, 0, 1) }},
		{"a gap after they did", AvoidableGap, func(s *scene) { s.gap(); s.overflow("news", victim-1, 0, 1, 2) }},
		{"a gap while other channels' did", AvoidableGap, func(s *scene) { s.gap(); s.overflow("sport", victim, 0, 1, 2) }},
		{"media from no frames", Invented, func(s *scene) { s.withhold(0, 1, 2) }},
		{"just over three segments", Late, func(s *scene) { s.stall(6001 * ms) }},
		{"late with one site down", Late, func(s *scene) { s.stall(6001 * ms); s.outage(9000*ms, Store, "c", "") }},
		{"slow to resume", Late, func(s *scene) { s.stall(11001 * ms); s.outage(8000*ms, Quorum, "", "") }},
		{"never listed", Late, func(s *scene) {
			s.hls.Answers = slices.DeleteFunc(s.hls.Answers, func(a Answer) bool { return a.Origin == 1 && a.Last >= victim })
		}},
		{"a stuck MPD", Late, func(s *scene) {
			s.dash.Answers = s.dash.Answers[:1]
			s.dash.Answers[0].Sent, s.dash.Answers[0].Got = endOf(victim), endOf(victim)
		}},
		{"a manifest that does not parse", Malformed, func(s *scene) { s.hls.Flaws = []string{"not a whole playlist"} }},
		{"nothing seen", Unobserved, func(s *scene) { s.hls, s.dash = Playlist{}, Playlist{DASH: true} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := healthy()
			c.spoil(s)
			report := verdictOn(t, s)
			maps.DeleteFunc(report.ByKind, func(_ Kind, count int) bool { return count == 0 })
			if report.Clean() || len(report.ByKind) != 1 || report.ByKind[c.want] == 0 {
				t.Errorf("want only %s, got:\n%v", c.want, report)
			}
		})
	}
}

func TestAGapOnOneTrackDoesNotExcuseHidingAnother(t *testing.T) {
	lost, hidden := healthy(), healthy()
	lost.gap()
	lost.withhold(0, 1, 2)
	for i := range lost.Source.Losses {
		lost.Source.Losses[i].Track = "720p"
	}
	ch := &lost.Cluster.Channels[0]
	ch.Tracks = append(ch.Tracks, Track{"360p", "30000/1001", "0", 30000, 0, 0, 0})
	hidden.Record, hidden.hls.Track, hidden.dash.Track = lost.Record, 1, 1
	if report := verdictOn(t, lost, hidden); !report.Clean() {
		t.Fatalf("with the other track listed:\n%v", report)
	}
	*entryOf(&hidden.dash) = Entry{Slot: victim, Gap: true}
	if report := verdictOn(t, lost, hidden); report.BadSlots != 1 || report.Examples[0].Playlist != "news/360p" {
		t.Errorf("with the other track left out:\n%v", report)
	}
}

func TestWhatThePromisesAllowIsClean(t *testing.T) {
	for name, change := range map[string]func(*scene){
		"a short window after a long pause": func(s *scene) { s.resume(window-1, victim-2) },
		"health":                            func(*scene) {},
		"exactly three segments":            func(s *scene) { s.stall(6000 * ms) },
		"a gap with no copy":                func(s *scene) { s.gap(); s.withhold(0, 1, 2) },
		"two init segments": func(s *scene) {
			entryOf(&s.hls).Init, entryOf(&s.dash).Init = "init-2.mp4", "init-2.mp4"
			s.readInit("init-1.mp4", 1)
			s.readInit("init-2.mp4", 2)
		},
		"a repair": func(s *scene) { s.withhold(0, 2) },
		"a copy out of reach": func(s *scene) {
			s.gap()
			s.withhold(0, 1)
			s.outage(9000*ms, Link, "c", "a")
			s.outage(9000*ms, Link, "b", "c")
		},
		"stores stopped for longer than encoders keep a slot": func(s *scene) { s.gap(); s.stopStores(130_000 * ms) },
		"stores stopped, and then the encoder that kept the slot": func(s *scene) {
			s.gap()
			s.withhold(0, 1)
			s.stopStores(3000 * ms)
			lost := between(endOf(victim)+2000*ms, endOf(victim)+2100*ms)
			s.Faults.Outages = append(s.Faults.Outages, Outage{Window: lost, Part: Encoder, Place: "c"})
		},
		"a pause":               func(s *scene) { s.stall(11000 * ms); s.outage(8000*ms, Quorum, "", "") },
		"a region that is down": func(s *scene) { s.stall(11000 * ms); s.served(1).Status = 0; s.outage(8000*ms, Packager, "south", "") },
		"a region that is down from before the watch until after it": func(s *scene) {
			isSouths := func(a Answer) bool { return a.Origin == 1 }
			s.hls.Answers, s.dash.Answers = slices.DeleteFunc(s.hls.Answers, isSouths), slices.DeleteFunc(s.dash.Answers, isSouths)
			s.Faults.Outages = []Outage{{Window: between(s.Start, s.End), Part: Packager, Place: "south"}}
		},
		"a lost disk beside an outage": func(s *scene) {
			s.stall(11000 * ms)
			s.outage(100*ms, Disk, "b", "")
			s.outage(8000*ms, Store, "c", "")
		},
		"a source that falls behind": func(s *scene) {
			s.stall(7000 * ms)
			s.Source.Clock = []ClockChange{{"news", endOf(victim - 1), endOf(victim-1) - 1000*ms, 0}}
		},
	} {
		s := healthy()
		change(s)
		if report := verdictOn(t, s); !report.Clean() {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestGapsThatTheSourceExcusesAreCounted(t *testing.T) {
	for _, c := range []struct {
		doubtful, skipped bool
		want              int
	}{{false, false, 0}, {true, false, 1}, {false, true, 1}} {
		s := healthy()
		s.gap()
		s.withhold(0, 1, 2)
		s.Source.Losses[2].Doubtful, s.Source.Losses[2].Skipped = c.doubtful, c.skipped
		if report := verdictOn(t, s); !report.Clean() || report.Seen.SourceGaps != c.want {
			t.Errorf("%+v:\n%v", c, report)
		}
	}
}

func TestLagIsReportedByTheSourcesClock(t *testing.T) {
	s := healthy()
	s.stall(1500 * ms)
	s.Ahead = 50 * time.Millisecond
	s.Faults.Windows = []Window{between(endOf(victim), endOf(victim+1))}
	report := verdictOn(t, s)
	if want := (Spread{38, 250, 1450, 1450, 1450}); report.Lag.Media != want {
		t.Errorf("lag is %+v, want %+v", report.Lag.Media, want)
	}
	if report.Lag.WindowMedia.Count != 2 || report.Windows[0].Media != report.Lag.WindowMedia || report.LongestWait.Millis != 3200 || report.WorstPlaylist.Origin != "south-1" || len(report.Series) != 19 {
		t.Errorf("got %+v", report)
	}
}

func TestObserversAreJudgedTogether(t *testing.T) {
	one, other := healthy(), healthy()
	other.served(0).Hash, other.served(1).Hash, other.copyAt(0).Hash, other.copyAt(1).Hash = 7, 7, 7, 7
	if !verdictOn(t, other).Clean() || verdictOn(t, one, other).ByKind[Different] != 1 {
		t.Error("two observers that each saw one body did not show that there are two")
	}
}

func TestAnOutageMustNameARealPlace(t *testing.T) {
	s := healthy()
	s.outage(ms, Link, "a", "nowhere")
	if err := s.Cluster.CheckFaults(s.Faults); err == nil || !strings.Contains(err.Error(), `"nowhere"`) {
		t.Errorf("got %v", err)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(healthy().file(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Open(bytes.NewReader(data))
		if err != nil {
			return
		}
		if report, err := Judge(Faults{}, file); err == nil && report.Clean() != (report.BadSlots+report.ByKind[Unobserved] == 0) {
			t.Errorf("the verdict and the count disagree:\n%v", report)
		}
	})
}

func TestASegmentThatIsNotServedIsCountedApartFromDelays(t *testing.T) {
	s := healthy()
	s.refuseManifest()
	if report := verdictOn(t, s); report.Clean() || report.Unserved != 0 {
		t.Fatalf("a live manifest's 503 counts as %d, and gives %v", report.Unserved, report.Examples)
	}
	s.served(1).Status = 503
	if got := verdictOn(t, s).Unserved; got != 1 {
		t.Errorf("a refused segment counts as %d", got)
	}
}

func TestAnArchiveStandsInOnlyForAFullSiteAndOnlyOnce(t *testing.T) {
	roomy, shared := healthy(), healthy()
	roomy.leaveToAnArchive(AtEnd)
	roomy.copyAt(1).Full = false

	again := *shared.leaveToAnArchive(AtEnd)
	again.Place, shared.copyAt(0).Status, shared.copyAt(0).Full = 1, 404, true
	shared.hls.Reads = append(shared.hls.Reads, again)
	for name, s := range map[string]*scene{"a site with room has dropped its copy": roomy, "two regions read one archive": shared} {
		if verdictOn(t, s).Clean() {
			t.Errorf("it passes though %s", name)
		}
	}
}

func TestAnArchiveThatWasReadStandsInForASiteAtTheEnd(t *testing.T) {
	s := healthy()
	s.leaveToAnArchive(AtEnd)
	if report := verdictOn(t, s); !report.Clean() {
		t.Error(report)
	}
}

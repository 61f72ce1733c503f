package judge

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
)

// judgeReads checks the bytes: one body for each URL, of the right shape, saved at two sites.
func (t *track) judgeReads() {
	inits := map[string][]Read{}
	for _, p := range t.playlists {
		for _, r := range p.Reads {
			if t.channel.Protected && !r.Copy && r.Status == http.StatusOK && !r.Shape.Encrypted {
				t.blame(Clear, r.Slot, "%s served %s clear, or under another key than is listed", t.origin(r.Place), cmp.Or(r.Init, "it"))
			}
			if r.Slot == InitSlot {
				inits[r.Init] = append(inits[r.Init], r)
			} else if !t.absent(r.Slot) {
				t.reads[r.Slot] = append(t.reads[r.Slot], r)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(inits)) {
		if body := t.judgeServed(InitSlot, inits[name]); body != nil && body.Shape.Timescale != t.timescale {
			t.blame(WrongLength, InitSlot, "%s has timescale %d, not %d", name, body.Shape.Timescale, t.timescale)
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(t.reads)) {
		if t.entries[slot].Gap {
			t.judgeGapReads(slot)
			continue
		}
		body := t.judgeServed(slot, t.reads[slot])
		if body != nil {
			t.judgeShape(*body)
		}
		if t.entries[slot].IsCut() {
			body = nil // two sites must hold the same copy of its slot
		}
		if gap, known := t.isGap(slot); known && !gap && !t.channel.Joined() {
			t.judgeSaved(slot, body, AtListing)
			t.judgeSaved(slot, body, AtEnd)
		}
	}
}

// judgeServed checks what origins gave for one listed URL, and returns the first body.
func (t *track) judgeServed(slot int64, reads []Read) (body *Read) {
	for _, r := range reads {
		switch {
		case r.Copy:
		case r.Status != http.StatusOK:
			if t.mayFail(r) {
				t.report.Seen.Refused++
			} else {
				t.report.Unserved++
				t.blame(Unfetchable, slot, "%s, asked at %.3f s, gave at %.3f s: %s",
					t.origin(r.Place), t.since(r.Sent), t.since(r.Got), cmp.Or(r.Cause, strconv.Itoa(int(r.Status))))
			}
		case body == nil:
			body = &r
			t.report.Seen.Bodies++
		default:
			t.report.Seen.Bodies++
			if r.Hash != body.Hash || r.Size != body.Size {
				t.blame(Different, slot, "%s at %.3f s and %s at %.3f s served different bytes",
					t.origin(body.Place), t.since(body.Got), t.origin(r.Place), t.since(r.Got))
			}
		}
	}
	return body
}

// mayFail reports whether an origin had a reason not to serve. It never has one to deny that a
// listed segment exists.
func (t *track) mayFail(r Read) bool {
	if r.Status != 0 && r.Status < http.StatusInternalServerError && r.Status != http.StatusTooManyRequests {
		return false
	}
	rewound := r.Purpose == ByViewer && r.Slot != InitSlot && r.Sent > t.liveUntil(r.Slot)
	shed := (rewound || r.Purpose == InStorm) && r.Status != 0
	return shed || r.Purpose != AtEnd && t.health.unable[r.Place].touches(r.Sent, r.Got+margin)
}

func (t *track) judgeShape(r Read) {
	t.report.Seen.Segments++
	if !t.channel.Cut && !t.entries[r.Slot].IsCut() {
		t.weigh(r.Size)
	}
	ticks := t.grid.frameTicks()
	switch got, want := r.Shape, t.boundsOf(t.entries[r.Slot], r.Slot); {
	case !got.Sound:
		t.blame(WrongLength, r.Slot, "the body is cut off, has a hole, or does not start on a keyframe")
	case got.Filler && !t.entries[r.Slot].IsCut():
		t.blame(WrongLength, r.Slot, "the body is filler, but is not listed as such")
	case got.DecodeTime != want.Name || int64(got.Samples) != want.Frames:
		t.blame(WrongLength, r.Slot, "%d samples from %d, not %d from %d", got.Samples, got.DecodeTime, want.Frames, want.Name)
	case int64(got.Shortest) != ticks || int64(got.Longest) != ticks:
		t.blame(WrongLength, r.Slot, "samples of %d to %d ticks, not %d", got.Shortest, got.Longest, ticks)
	}
}

// judgeSaved checks that two sites held the body. A site that did not answer gets the benefit of the
// doubt only if it was out of order when asked, and could have saved the segment before that.
// At the end, archives may stand in for sites.
func (t *track) judgeSaved(slot int64, body *Read, when Purpose) {
	var asked Time
	holders := map[uint64][]int16{}
	var doubtful []int16
	statuses := map[string]int16{}
	end := t.end(slot)
	for _, r := range t.reads[slot] {
		if !r.Copy || r.Purpose != when || r.Archive != 0 {
			continue
		}
		asked = max(asked, r.Got)
		statuses[t.record.Cluster.Sites[r.Place]] = r.Status
		silent := r.Status != http.StatusOK && r.Status != http.StatusNotFound
		down := t.health.down[r.Place]
		switch {
		case r.Status == http.StatusOK:
			holders[r.Content()] = append(holders[r.Content()], r.Place)
		case r.Got-end > Time(t.record.Cluster.Keeps), // it may have been freed
			when == AtListing && t.health.spoilt[r.Place].touches(end, r.Got),
			silent && down.touches(r.Sent-startUp, r.Got+margin) && down.after(end-margin) < r.Sent:
			doubtful = append(doubtful, r.Place)
		}
	}
	if asked == 0 {
		return
	}
	var sure []int16
	for hash, sites := range holders {
		if sites = distinct(sites); (body == nil || hash == body.Content()) && len(sites) > len(sure) {
			sure = sites
		}
	}
	standIns := 0
	if when == AtEnd && body != nil {
		standIns = t.record.Cluster.StandIns(t.reads[slot], body.Content())
	}
	switch {
	case len(sure)+standIns >= 2:
		t.report.Seen.Saved++
	case len(distinct(append(doubtful, sure...))) >= 2:
		t.report.Seen.SavedUnknown++
	default:
		t.blame(Unsaved, slot, "at %.3f s only %d sites held the listed bytes; they answered %v", t.since(asked), len(sure), statuses)
	}
}

// StandIns returns how many sites' copies of one segment the archives replace, by the reads at the end. Each archive that gave
// the same content replaces one. It may for a site that has been short of room. For a site that has lost a store, it may
// only if the segment is archived in full: in two archives, or in the only region's.
func (c *Cluster) StandIns(reads []Read, content uint64) int {
	archives, excused := map[uint64]bool{}, map[int16]bool{}
	for _, r := range reads {
		if r.Archive != 0 && r.Status == http.StatusOK && r.Content() == content {
			archives[r.Archive] = true
		}
	}
	hasTwoRegions := slices.ContainsFunc(c.Origins, func(o Origin) bool { return o.Region != c.Origins[0].Region })
	isArchived := len(archives) >= 2 || !hasTwoRegions
	for _, r := range reads {
		if r.Full && r.Status == http.StatusNotFound || r.Lost && r.Status != http.StatusOK && isArchived {
			excused[r.Place] = true
		}
	}
	return min(len(archives), len(excused))
}

func distinct(sites []int16) []int16 {
	slices.Sort(sites)
	return slices.Compact(sites)
}

func (t *track) judgeGapReads(slot int64) {
	for _, r := range t.reads[slot] {
		if !r.Copy && r.Status == http.StatusOK && (!t.channel.Slate || !r.Shape.Filler) {
			t.blame(Different, slot, "listed as a gap, but %s served media", t.origin(r.Place))
		}
	}
}

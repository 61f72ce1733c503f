package judge

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// rounding is how far a length or date in a manifest's text may be from the exact value.
const rounding = time.Millisecond

// judgeEntries checks that each entry is its slot's, and that no slot was ever listed in two ways.
func (t *track) judgeEntries() {
	dash, delays := map[int64]Entry{}, t.delays()
	for _, p := range t.playlists {
		t.count(p)
		for _, flaw := range p.Flaws {
			t.blame(Malformed, InitSlot, "%s", flaw)
		}
		seen := t.entries
		if p.DASH {
			seen = dash
		}
		for _, e := range p.Entries {
			if e.Gap && t.absent(e.Slot) {
				continue
			}
			if old, ok := seen[e.Slot]; ok && old != e {
				t.blame(Different, e.Slot, "listed as %+v and as %+v", old, e)
			} else {
				seen[e.Slot] = e
			}
			if !p.DASH || !e.leftOut() {
				t.judgeBounds(t.undelayed(e, p.DASH, delays))
			}
		}
	}
	t.report.Seen.Slots += len(t.entries)
}

// absent reports whether a slot is the channel's, but before the track was added or after it was removed.
func (t *track) absent(slot int64) bool {
	return t.whole.First <= slot && slot < t.whole.End && (slot < t.channel.First || slot >= t.channel.End)
}

func (t *track) judgeBounds(e Entry) {
	switch want := t.boundsOf(e, e.Slot); {
	case e.Slot < t.channel.First || e.Slot >= t.channel.End:
		t.blame(WrongLength, e.Slot, "listed, though the channel's slots are %d to %d", t.channel.First, t.channel.End-1)
	case e.Name != want.Name:
		t.blame(WrongLength, e.Slot, "named %d, not %d", e.Name, want.Name)
	case (e.Length - want.Length).Abs() > rounding:
		t.blame(WrongLength, e.Slot, "listed as %v long, not %v", e.Length, want.Length)
	case e.Date != 0 && time.Duration(e.Date-want.Date).Abs() > rounding:
		t.blame(WrongLength, e.Slot, "dated %v from its first frame", time.Duration(e.Date-want.Date))
	case e.Target != 0 && e.Length.Round(time.Second) > time.Duration(e.Target)*time.Second:
		t.blame(WrongLength, e.Slot, "%v long, over the target duration of %d s", e.Length, e.Target)
	}
}

// judgeOrder checks promise 3 for every viewer that could have existed: an answer may not be older
// than any that had arrived, from any region, before its request was sent.
func (t *track) judgeOrder() {
	type edition struct {
		dash   bool
		number int64
	}
	editions, shown := map[edition]Answer{}, t.shownLive()
	for _, p := range t.playlists {
		live := answered(p.Answers)
		t.judgeForward(live, true)
		for _, a := range live {
			if old, ok := editions[edition{p.DASH, a.Edition}]; ok && old.Hash != a.Hash {
				t.blame(Different, a.Last, "%s at %.3f s and %s at %.3f s gave different manifests for one edge, from slots %d and %d (DASH: %v)",
					t.origin(old.Origin), t.since(old.Got), t.origin(a.Origin), t.since(a.Got), old.First, a.First, p.DASH)
			}
			editions[edition{p.DASH, a.Edition}] = a
			whole := max(a.Last-t.playlistWindow()+1, t.channel.First)
			if oldest := t.mustStartBy(shown, whole, a.Last); !p.DASH && a.First > oldest {
				t.blame(Backwards, oldest, "%s dropped it from a window that ends at %d", t.origin(a.Origin), a.Last)
			}
		}
		t.judgeRewinds(p)
	}
}

// judgeRefusals checks that a region which owed promise 5 never refused a live manifest.
func (t *track) judgeRefusals() {
	for _, p := range t.playlists {
		for _, a := range p.Answers {
			if !a.Refusal() {
				continue
			}
			slot := t.grid.SlotAt(a.Sent)
			onAir := t.due(t.channel.First, int(a.Origin)) < a.Sent && slot < t.channel.End
			if onAir && !t.health.excused[a.Origin].touches(a.Sent, a.Got+margin) {
				if a.Status != http.StatusServiceUnavailable {
					t.report.Unserved++
				}
				t.blame(Unfetchable, slot, "%s, asked for its live manifest at %.3f s, gave %d at %.3f s",
					t.origin(a.Origin), t.since(a.Sent), a.Status, t.since(a.Got))
			}
		}
	}
}

// Refusal reports whether an origin said that it could not serve a manifest, or had none. A 400 is
// not one: HLS asks for it when a viewer waits for a slot too far ahead.
func (a Answer) Refusal() bool { return a.Status > http.StatusBadRequest }

// count adds up a playlist's requests. One MPD is in the playlist of every track, and counts once.
func (t *track) count(p *Playlist) {
	if seen := &t.report.Seen; !p.DASH || p.Track == 0 {
		seen.Manifests += len(answered(p.Answers)) + p.RepeatedAnswers
		seen.Bodies += p.RepeatedReads
		seen.Refused += p.Refused
	}
	for _, r := range p.Rewinds {
		if r.Status == http.StatusOK {
			t.report.Seen.Manifests++
		} else {
			t.report.Seen.Refused++
		}
	}
}

func answered(all []Answer) []Answer {
	return slices.DeleteFunc(slices.Clone(all), func(a Answer) bool { return a.Status != http.StatusOK })
}

func (t *track) judgeForward(answers []Answer, oldEndToo bool) {
	arrived := slices.SortedFunc(slices.Values(answers), func(a, b Answer) int { return cmp.Compare(a.Got, b.Got) })
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Compare(a.Sent, b.Sent) })
	var newest *Answer
	for _, a := range answers {
		for ; len(arrived) > 0 && arrived[0].Got < a.Sent; arrived = arrived[1:] {
			if newest == nil || arrived[0].Edition > newest.Edition {
				newest = &arrived[0]
			}
		}
		if newest == nil {
			continue
		}
		lists := a.First <= a.Last && newest.First <= newest.Last
		if a.Edition < newest.Edition || lists && (a.Last < newest.Last || oldEndToo && a.First < newest.First) {
			t.blame(Backwards, newest.Last, "%s listed %d to %d, though asked %v after %s had listed %d to %d", t.origin(a.Origin),
				a.First, a.Last, time.Duration(a.Sent-newest.Got), t.origin(newest.Origin), newest.First, newest.Last)
		}
	}
}

// judgeRewinds checks that the append-only form and recordings drop nothing.
func (t *track) judgeRewinds(p *Playlist) {
	var open []Answer
	for _, r := range p.Rewinds {
		switch {
		case r.Status != http.StatusOK && r.Final:
			t.report.Unserved++
			t.blame(Unfetchable, r.From, "at the end %s answered %d for the recording of %d to %d", t.origin(r.Origin), r.Status, r.From, r.To)
		case r.Status != http.StatusOK:
		case r.First > r.From:
			t.blame(Backwards, r.From, "asked to start here, %s started at %d", t.origin(r.Origin), r.First)
		case r.To != Endless && r.Last < r.To:
			t.blame(Backwards, r.To, "asked to end here, %s ended at %d", t.origin(r.Origin), r.Last)
		}
		if r.To == Endless {
			open = append(open, r.Answer)
		}
	}
	t.judgeForward(answered(open), false)
}

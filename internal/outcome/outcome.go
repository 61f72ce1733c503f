// Package outcome is the vocabulary that stores, packagers and archives share: what was chosen for
// a slot, and which sites hold it.
package outcome

import (
	"math/bits"
	"slices"

	"lockstep/internal/media/timeline"
)

// Sites is the number of sites in every cluster.
const Sites = 3

// Site is a site's position in the cluster file.
type Site uint8

// Others returns the two sites that are not this one, beginning with the next in the cluster file.
func (s Site) Others() (next, last Site) { return (s + 1) % Sites, (s + 2) % Sites }

// Third returns the site that is neither this one nor the other.
func (s Site) Third(other Site) Site { return 0 + 1 + 2 - s - other }

// SiteSet is a set of sites.
type SiteSet uint8

// AllSites has every site.
const AllSites SiteSet = 1<<Sites - 1

// Only returns the set of one site.
func Only(site Site) SiteSet { return 1 << site }

// Has reports whether site is in the set.
func (s SiteSet) Has(site Site) bool { return s&(1<<site) != 0 }

// With returns the set with site added.
func (s SiteSet) With(site Site) SiteSet { return s | 1<<site }

// Without returns the set with site taken out.
func (s SiteSet) Without(site Site) SiteSet { return s &^ (1 << site) }

// Count returns how many sites the set has.
func (s SiteSet) Count() int { return bits.OnesCount8(uint8(s)) }

// PauseSlots is how far a track's outcomes must trail for publishing to count as paused.
const PauseSlots = 3

// Marks are facts that are decided together with a slot's bytes. The bits are a released format. A
// node keeps and passes on those that it does not know.
type Marks uint32

// Paused is set on media unless the slot PauseSlots earlier was known to be decided. Such a slot
// starts a Period in the live MPD, which so never waits for what a pause has left undecided.
const Paused Marks = 1 << 0

// These two are decided with the lead track, after a pause longer than the live window.
const (
	// Skipped slots are never the live edge, unless the channel ends with one.
	Skipped Marks = 1 << 1
	// Resumes is set only on a slot whose whole window is Skipped but for itself. Its live window is short, and no
	// later one starts earlier.
	Resumes Marks = 1 << 2
)

// SlateFormat holds, on a gap, Unfed, and the slate.Format of a gap from before the version gate. A later gap names an init
// segment instead (see Names). With neither, a slate is like the track's first media.
const SlateFormat Marks = 0xff<<slateFormatAt | Unfed

// Unfed is set on a gap that was decided before any of its track's media. Nothing
// that is published of it depends on the media to come.
const Unfed Marks = 1 << 15

// Dated is set on a lost part that is not Unfed. If it makes its segment a gap, that keeps the date of its first part.
// No slate has this format.
const Dated Marks = 0xff << slateFormatAt

const slateFormatAt = 3

// SlateIn returns the marks of a gap whose slate has a format.
func SlateIn(format uint8) Marks { return Marks(format) << slateFormatAt }

// Slate is the inverse of SlateIn.
func (m Marks) Slate() uint8 { return uint8(m >> slateFormatAt) }

// Text is set on every outcome of a text track. Its gaps are served as empty segments, so they are not the row's.
const Text Marks = 1 << 11

// LiveOnly is the marks that only live manifests read.
const LiveOnly = Paused | Skipped | Resumes

// Unarchived is those that archives do not keep. The others settle where an ended channel's last window and its Periods start.
const Unarchived = Skipped

const (
	// Hidden stands, in the rows of one output's manifest, for a slot that is blacked out there. It is never decided.
	Hidden Marks = 1 << 12
	// Absent stands, in a Row, for a track that the channel does not have in that slot: one that is yet
	// to start, or has ended. Its Value is zero, like a gap's, but nothing is missing.
	Absent Marks = 1 << 13
	// SlateTurned says that the slate is on in a channel that opened with it off, or the reverse.
	SlateTurned Marks = 1 << 14
	// TracksTurned is every track's TrackTurned.
	TracksTurned Marks = 0xffff << 16
)

// TrackTurned says that a track has started since the channel opened, or that one which it opened
// with has ended. Like SlateTurned it is decided with one track's slot, for all the tracks.
func TrackTurned(track int) Marks { return 1 << (16 + track) }

// Has reports whether any of some marks is set.
func (m Marks) Has(some Marks) bool { return m&some != 0 }

// If returns m if set is true, and otherwise no marks.
func (m Marks) If(set bool) Marks {
	if set {
		return m
	}
	return 0
}

// Decree is what the sites agree on for one track's slot.
type Decree struct {
	Value
	Marks Marks
	Cues  Cues
	Names Names
}

// Choice is a Decree that is decided. Holders is a hint for readers: it differs between stores, and must
// never reach a manifest or an archive object.
type Choice struct {
	Value
	Marks   Marks
	Holders SiteSet
	Cues    Cues
	Names   Names
}

// IsAbsent reports whether the channel does not have the track in this slot.
func (c Choice) IsAbsent() bool { return c.Marks.Has(Absent) }

// IsLost reports whether c is a gap that viewers meet as one.
func (c Choice) IsLost() bool { return c.IsGap() && !c.Marks.Has(Absent|Text) }

// IsMissing is IsLost for subtitles too: the track has the slot, and it was decided with no copy. It takes late copies.
func (c Choice) IsMissing() bool { return c.IsGap() && !c.IsAbsent() }

// Decree returns the part of c that is the same everywhere.
func (c Choice) Decree() Decree { return Decree{c.Value, c.Marks, c.Cues, c.Names} }

// Row is the choice on every track of a channel, in the ladder's order, for the slots [From, To).
// It covers more than one slot only if every track has a gap.
type Row struct {
	From, To timeline.Slot
	Tracks   []Choice
}

// HasGap reports whether the slot lacks any of its pictures or sound.
func (r Row) HasGap() bool {
	return slices.ContainsFunc(r.Tracks, func(c Choice) bool { return c.IsLost() })
}

// HasMedia reports whether the slot has any pictures or sound.
func (r Row) HasMedia() bool {
	return slices.ContainsFunc(r.Tracks, func(c Choice) bool { return !c.IsGap() && !c.Marks.Has(Absent|Text) })
}

// Trimmed returns the row without the absent tracks at its end. How many there are depends on when
// a node heard of tracks to come, so only a trimmed row is the same everywhere.
func (r Row) Trimmed() Row {
	for len(r.Tracks) > 0 && r.Tracks[len(r.Tracks)-1].IsAbsent() {
		r.Tracks = r.Tracks[:len(r.Tracks)-1]
	}
	return r
}

// Padded returns the row with absent tracks added, up to so many tracks.
func (r Row) Padded(tracks int) Row {
	for len(r.Tracks) < tracks {
		r.Tracks = append(slices.Clip(r.Tracks), Choice{Marks: Absent})
	}
	return r
}

// Paused reports whether any track's segment was made during a pause.
func (r Row) Paused() bool { return r.Has(Paused) }

// Has reports whether any track has any of some marks.
func (r Row) Has(some Marks) bool {
	return slices.ContainsFunc(r.Tracks, func(c Choice) bool { return c.Marks.Has(some) })
}

// Bookmark is a point in a channel's history, with all that later manifests need of what came before.
type Bookmark struct {
	Below       timeline.Slot
	PeriodStart timeline.Slot // where the live MPD's Period would start if slot Below had no gap, no pause and the same Setup
	Setup       uint64        // of the row before Below, xor that of its presentation record
	Unfed       TrackSet      // tracks that are known to have had no media below
	Blackouts   BlackoutEdges
}

// BlackoutEdges says where each output's blackouts last began or ended, since a Bookmark's PeriodStart. Package presentation codes it.
type BlackoutEdges string

// Outset returns the Bookmark before a channel's first slot.
func Outset(first timeline.Slot) Bookmark {
	return Bookmark{Below: first, PeriodStart: first, Unfed: ^TrackSet(0)}
}

// TrackSet is a set of positions in a ladder.
type TrackSet uint32

// Has reports whether a track is in the set.
func (s TrackSet) Has(track int) bool { return s&(1<<track) != 0 }

// AnyOf reports whether the set has any track of a ladder of that length.
func (s TrackSet) AnyOf(tracks int) bool { return s&(1<<tracks-1) != 0 }

// After returns the set without the tracks that have media in a row.
func (s TrackSet) After(row []Choice) TrackSet {
	for track, choice := range row {
		if !choice.IsGap() {
			s &^= 1 << track
		}
	}
	return s
}

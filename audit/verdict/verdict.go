// Package verdict checks a record against the promises.
package verdict

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// Check names a way of breaking a promise. Promises says which.
type Check string

// The checks.
const (
	WrongCut       Check = "wrong-cut"
	WrongSegment   Check = "wrong-segment"
	Unsaved        Check = "unsaved"
	Unrepaired     Check = "unrepaired"
	TwoBodies      Check = "two-bodies"
	Unfetchable    Check = "unfetchable"
	Backwards      Check = "backwards"
	Rewritten      Check = "rewritten"
	WrongRange     Check = "wrong-range"
	DroppedEarly   Check = "dropped-early"
	TooShort       Check = "too-short"
	NeedlessSkip   Check = "needless-skip"
	TwoManifests   Check = "two-manifests"
	AvoidableGap   Check = "avoidable-gap"
	EarlyGap       Check = "early-gap"
	Invented       Check = "invented"
	GapServed      Check = "gap-served"
	Late           Check = "late"
	Refused        Check = "refused"
	Unfilled       Check = "unfilled"
	Malformed      Check = "malformed"
	Unobserved     Check = "unobserved"
	HiddenInDASH   Check = "hidden-in-dash"
	UnmarkedGap    Check = "unmarked-gap"
	WrongMarker    Check = "wrong-marker"
	WrongArchive   Check = "wrong-archive"
	Unarchived     Check = "unarchived"
	Cacheable      Check = "cacheable"
	WrongCopy      Check = "wrong-copy"
	NeedlessPeriod Check = "needless-period"
	CueChanged     Check = "cue-changed"
	CueLost        Check = "cue-lost"
	CueInvented    Check = "cue-invented"

	Clear            Check = "clear"
	ChangeLost       Check = "change-lost"
	ChangeTwice      Check = "change-twice"
	ChangeInvented   Check = "change-invented"
	ChangeReordered  Check = "change-reordered"
	StaleRead        Check = "stale-read"
	WrongCondition   Check = "wrong-condition"
	WrongRepeat      Check = "wrong-repeat"
	WrongHistory     Check = "wrong-history"
	RoleIgnored      Check = "role-ignored"
	APIRefused       Check = "api-refused"
	WrongEnd         Check = "wrong-end"
	WrongPicture     Check = "wrong-picture"
	Seam             Check = "seam"
	NeedlessBackup   Check = "needless-backup"
	WrongOutput      Check = "wrong-output"
	OutputBackwards  Check = "output-backwards"
	OutputLate       Check = "output-late"
	TooEarly         Check = "too-early"
	IntruderServed   Check = "intruder-served"
	BlackoutLeak     Check = "blackout-leak"
	BlackoutInvented Check = "blackout-invented"

	PushLost       Check = "push-lost"
	PushRepeated   Check = "push-repeated"
	PushMistimed   Check = "push-mistimed"
	WrongSplice    Check = "wrong-splice"
	UncutBreak     Check = "uncut-break"
	WrongPiece     Check = "wrong-piece"
	SplitRewritten Check = "split-rewritten"
	SplitLate      Check = "split-late"
	SplitLeak      Check = "split-leak"
)

// key names a slot of a track.
type key struct {
	channel, track int32
	slot           int64
	part           bool // slot counts parts
}

func slotKey(channel, track int32, slot int64) key { return key{channel, track, slot, false} }

// pieces are what the stores decide of a slot: its parts, or else itself.
func (j *judge) pieces(k key) (all []key) {
	parts := j.cluster.Channels[k.channel].Parts
	if k.part || parts == 0 {
		return []key{k}
	}
	for i := range parts {
		all = append(all, key{k.channel, k.track, k.slot*parts + i, true})
	}
	return all
}

func (j *judge) grid(k key) *layout.Track {
	return j.cluster.Channels[k.channel].Tracks[k.track].Grid(k.part)
}

// span is when a slot or a part starts and ends at the source.
func (j *judge) span(k key) (start, end record.Millis) {
	from, to := j.grid(k).Span(k.slot)
	return j.At(from), j.At(to)
}

type judge struct {
	*world
	report  *Report
	listed  map[key]record.Sighting // the first HLS entry
	cuts    map[key]layout.Cut
	duties  map[[2]int32][]record.Millis
	waited  map[int32]spans
	skipped map[int32]spans // the stretches of the source that short windows left out
	last    record.Millis   // the end of the last request
}

// Judge checks a record, whose list of faults must be complete.
func Judge(r *record.Record) (*Report, error) {
	cluster, err := layout.Parse(r.Cluster)
	if err != nil {
		return nil, err
	}
	w, err := newWorld(r, cluster)
	if err != nil {
		return nil, err
	}
	j := &judge{
		world: w, report: newReport(r, cluster), last: r.End, waited: map[int32]spans{}, skipped: map[int32]spans{},
		listed: map[key]record.Sighting{}, cuts: map[key]layout.Cut{}, duties: map[[2]int32][]record.Millis{},
	}
	byChannel := make([][]*record.Manifest, len(cluster.Channels))
	for i := range r.Manifests {
		m := &r.Manifests[i]
		byChannel[m.Channel] = append(byChannel[m.Channel], m)
		j.last = max(j.last, m.Got())
	}
	for _, b := range r.Bodies {
		j.last = max(j.last, b.Got())
	}
	j.entries()
	for channel, manifests := range byChannel {
		slices.SortFunc(manifests, func(a, b *record.Manifest) int { return cmp.Compare(a.Got(), b.Got()) })
		j.windows(int32(channel), manifests)
		j.manifests(int32(channel), manifests)
		j.lateness(int32(channel), manifests)
		j.cues(int32(channel), manifests)
	}
	j.cueTags()
	j.periods()
	j.gaps()
	j.archives(j.bodies())
	j.caching()
	j.protection()
	j.control()
	j.matches()
	j.pictures()
	j.outputs()
	j.splits()
	return j.report, nil
}

func (j *judge) cut(k key) layout.Cut {
	cut, ok := j.cuts[k]
	if !ok {
		cut = j.grid(k).Cut(k.slot)
		j.cuts[k] = cut
	}
	return cut
}

// shape is what a slot's segment must look like.
func (j *judge) shape(k key) record.Shape {
	cut := j.cut(k)
	return record.Shape{Start: cut.Name, Samples: cut.Frames, Shortest: cut.FrameTicks, Longest: cut.FrameTicks}
}

// slotSpan is when a slot starts and ends at the source.
func (j *judge) slotSpan(channel int32, slot int64) (start, end record.Millis) {
	ch := j.cluster.Channels[channel]
	return j.At(ch.Start(slot)), j.At(ch.Start(slot + 1))
}

func (j *judge) segment(channel int32) record.Millis {
	return record.Millis(j.cluster.Channels[channel].Segment().Milliseconds())
}

// owedFor is how long, at a moment, a packager had owed a channel promise 5 without a break.
func (j *judge) owedFor(channel, packager int32, at record.Millis) record.Millis {
	pair := [2]int32{channel, packager}
	if j.duties[pair] == nil {
		j.duties[pair] = j.duty(channel, packager, j.last)
	}
	return j.duties[pair][min(max(at, 0), j.last)/tick]
}

// inService reports whether a packager owed promise 5 from three segments before a request until its answer.
func (j *judge) inService(e record.Exchange) bool {
	return j.owedFor(e.Channel, e.Node, e.Got()) > e.Took+3*j.segment(e.Channel)
}

// require counts one use of a check, and a finding if it does not hold.
func (j *judge) require(holds bool, check Check, k key, at record.Millis, describe func() string) {
	j.report.Tried[check]++
	if !holds {
		unit := map[bool]string{false: "slot", true: "part"}[k.part]
		ch := j.cluster.Channels[k.channel]
		text := fmt.Sprintf("%s/%s %s %d: %s", ch.Name, ch.Tracks[k.track].Name, unit, k.slot, describe())
		j.report.Findings[check] = append(j.report.Findings[check], Finding{at, text})
	}
}

func (j *judge) answer(e record.Exchange) string {
	return fmt.Sprintf("%s answered %d after %d ms %s", j.cluster.Nodes[e.Node].Name, e.Status, e.Took, e.Problem)
}

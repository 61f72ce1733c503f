package draft

import (
	"slices"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Each new blackout makes a channel forget those that ended more than blackoutsKeptFor ago, and all but the last endedBlackoutsKept
// that have ended. What is decided keeps its blackouts, and the history has them all.
const blackoutsKeptFor, endedBlackoutsKept = 24 * time.Hour, config.MaxBlackouts / 4

func blackoutsOf(keys document.Keys) []any {
	all, _ := keys["blackouts"].([]any)
	return all
}

// fillInBlackouts gives a time to each of a channel's blackouts that has no `from`. That is now, unless the channel has one running
// on the same outputs. It is then that one, so a request is safe to repeat.
func (d *Draft) fillInBlackouts(name string, keys document.Keys) {
	for _, item := range blackoutsOf(keys) {
		b, isObject := item.(document.Keys)
		if !isObject || b["from"] != nil {
			continue
		}
		b["from"] = timeText(d.TimeOf(name))
		record, ch, err := d.parsed(name)
		if err != nil {
			continue // it is new
		}
		for i, was := range ch.Blackouts {
			if was.Covers(ch.Present(d.now)) && slices.Equal(was.Outputs, outputsOf(b)) {
				b["from"] = blackoutsOf(record.Keys.Keys())[i].(document.Keys)["from"]
			}
		}
	}
}

func outputsOf(blackout document.Keys) (names []string) {
	outputs, _ := blackout["outputs"].([]any)
	for _, name := range outputs {
		names = append(names, document.Text(name))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AddBlackout adds one to a channel's `blackouts`, unless the channel has it. With no `from` it starts at once.
func (d *Draft) AddBlackout(name string, blackout document.Keys) error {
	record, ch, err := d.parsed(name)
	if err != nil {
		return err
	}
	d.askBlackouts(name)
	document.WithoutNulls(blackout)
	keys, now := record.Keys.Keys(), ch.Present(d.now)
	var kept []any
	ended := 0
	for i, item := range slices.Backward(blackoutsOf(keys)) {
		b, written := ch.Blackouts[i], document.Of(item).Keys()
		if blackout["from"] == nil && b.Covers(now) {
			delete(written, "from")
		}
		if document.Of(written) == document.Of(blackout) {
			return nil
		}
		if b.To <= now {
			ended++
		}
		if b.To > now || ended <= endedBlackoutsKept && b.To > ch.SlotAt(d.now.Add(-blackoutsKeptFor)) {
			kept = slices.Insert(kept, 0, item)
		}
	}
	if blackout["from"] == nil {
		blackout["from"] = timeText(ch.TimeAt(d.now))
	}
	keys["blackouts"] = append(kept, blackout)
	return d.SetChannel(name, keys)
}

// EndBlackouts ends, at a time, the blackouts that are running then on exactly the outputs of which. So ending an operator's slate,
// which names none, leaves a territory's blackout as it is. If which has a From, only the one that is listed with its From and Until ends.
func (d *Draft) EndBlackouts(name string, which Blackout, at time.Time) error {
	record, ch, err := d.parsed(name)
	if err != nil {
		return err
	}
	outputs := slices.Compact(slices.Sorted(slices.Values(which.Outputs)))
	isOne := !which.From.IsZero()
	keys, found := record.Keys.Keys(), false
	for i, b := range ch.Blackouts {
		if !slices.Equal(b.Outputs, outputs) || b.From > ch.SlotAt(at) {
			continue
		}
		listed := DescribeBlackout(ch, b, d.now)
		sameStart := listed.From.Equal(which.From) || isOne && ch.SlotAt(which.From) == b.From
		sameEnd := listed.Until.Equal(which.Until) || !which.Until.IsZero() && ch.SlotFrom(which.Until) == b.To
		if isOne && (!sameStart || !sameEnd) {
			continue
		}
		found = true
		if ch.SegmentFrom(ch.SlotFrom(at)) < ch.SegmentFrom(b.To) {
			written := blackoutsOf(keys)[i].(document.Keys)
			written["until"] = timeText(at)
			if written["from"] == timeText(at) { // the channel's time has stood still
				written["until"] = timeText(at.Add(time.Millisecond))
			}
		}
	}
	if !found && isOne {
		return refuse(NotFound, "channel %s has no running blackout with those times and outputs; someone may have ended or changed it", name)
	}
	if !found {
		return refuse(NotFound, "channel %s has no blackout that has started by then, and whose outputs are exactly %.200q", name, outputs)
	}
	return d.SetChannel(name, keys)
}

// NoteBlackoutStart records what voters have fixed by an edition of the plan, if WithBlackoutStart takes it.
func (d *Draft) NoteBlackoutStart(name string, edition uint64, start config.BlackoutStart) {
	record, ch, err := d.parsed(name)
	if err != nil || record.Stage != state.Active {
		return
	}
	earlier := d.edits[state.ChannelKey(name)]
	if earlier != nil {
		ch.BlackoutStarts = earlier.next.BlackoutStarts
	}
	starts, taken := WithBlackoutStart(ch, edition, start)
	if !taken {
		return
	}
	e := d.edit(name)
	ch.BlackoutStarts, e.next.BlackoutStarts, e.reports = starts, starts, true
	d.note("blackout", document.Channel, name, canonical(DescribeBlackout(ch, start.Blackout, d.now)))
}

// WithBlackoutStart returns a channel's BlackoutStarts with the voters' word as the last, unless that is no news or out of date.
// Voters that lack the last change to the blackouts do not count, even if they name the right end: they may yet hear of a plan between, with a sooner one.
func WithBlackoutStart(ch *config.Channel, edition uint64, start config.BlackoutStart) (_ []config.BlackoutStart, taken bool) {
	if edition < ch.BlackoutsEdition || !slices.ContainsFunc(ch.Blackouts, start.Equal) || ch.IsConfirmed(start.Blackout) {
		return nil, false
	}
	before, prolonged := ch.BlackoutStart(start.Blackout)
	if prolonged {
		start = joinStarts(before, start)
	}
	others := slices.DeleteFunc(slices.Clone(ch.BlackoutStarts), func(s config.BlackoutStart) bool { return s.SameStart(start.Blackout) })
	return append(others, start), true
}

// KeptBlackoutStarts returns an edited channel's BlackoutStarts without those of the blackouts that it no longer has. Of one that
// now ends sooner, it forgets the later end, since stores may hear of this change and miss the next.
func KeptBlackoutStarts(ch *config.Channel) (kept []config.BlackoutStart) {
	for _, start := range ch.BlackoutStarts {
		var ends []timeline.Slot
		for _, b := range ch.Blackouts {
			if start.SameStart(b) {
				ends = append(ends, b.To)
			}
		}
		if len(ends) > 0 {
			start.To = min(start.To, slices.Max(ends))
			kept = append(kept, start)
		}
	}
	return kept
}

// BlackoutState is how far a blackout has come.
type BlackoutState string

// The states.
const (
	BlackoutPending BlackoutState = "pending" // the voters have yet to fix its first segment
	BlackoutBegun   BlackoutState = "begun"
	BlackoutEnding  BlackoutState = "ending" // its end was brought forward, and the voters have yet to confirm that
	BlackoutEnded   BlackoutState = "ended"
	BlackoutMissed  BlackoutState = "missed" // its last segment was decided without it
	// BlackoutCancelled was ended before its channel's start, or would have begun after its end.
	BlackoutCancelled BlackoutState = "cancelled"
)

// timelySegments is how many segments a blackout that starts at once may take to begin: the one that is being made, and the next.
const timelySegments = 2

// Blackout is one as the API reports it. Its times are those of whole segments.
type Blackout struct {
	From    time.Time     `json:"from"`
	Until   time.Time     `json:"until,omitzero"`
	Outputs []string      `json:"outputs,omitempty"`
	State   BlackoutState `json:"state"`

	// Every segment from this one on has the slate. Its number is its HLS media sequence number.
	FirstSegment *int64    `json:"first_segment,omitempty"`
	Began        time.Time `json:"began,omitzero"`
	// ConfirmedUntil is where that promise ends, while the voters have yet to confirm a later Until.
	ConfirmedUntil time.Time `json:"confirmed_until,omitzero"`
	// LapsedAt says that they confirmed it too late. The programme may have been shown from then until Began.
	LapsedAt time.Time `json:"lapsed_at,omitzero"`
	// Late says that programme was shown which it should have hidden: it was missed, it lapsed, or it began late.
	Late bool `json:"late,omitempty"`

	// AskedUntil is the end that was asked for, if the voters have gone on past it. Until is then theirs.
	AskedUntil time.Time `json:"asked_until,omitzero"`
	// EndedLate says that they went on for longer than a change may take, or that it has aired though it was CalledOff.
	EndedLate bool `json:"ended_late,omitempty"`
	CalledOff bool `json:"called_off,omitempty"`
}

// DescribeBlackout returns one of a channel's blackouts as it stands when the hosts' clocks say now.
func DescribeBlackout(ch *config.Channel, b config.Blackout, now time.Time) Blackout {
	described := describePlanned(ch, b, now)
	if c, isCut := cutOf(ch, b); isCut && b.To == lastEnd(ch.Blackouts, b) {
		return described.withCut(ch, c, now)
	}
	return described
}

func describePlanned(ch *config.Channel, b config.Blackout, now time.Time) Blackout {
	described := Blackout{From: ch.Start(b.From).UTC(), Outputs: b.Outputs, State: BlackoutPending}
	if b.To != config.Forever {
		described.Until = ch.Start(b.To).UTC()
	}
	start, recorded := ch.BlackoutStart(b)
	if !ch.Overlaps(b) {
		described.State = BlackoutCancelled
		return described
	}
	if !recorded {
		return described
	}
	described.Late = start.First >= b.To || start.LapsedAt != 0 || ch.SegmentOf(start.First)-ch.SegmentOf(max(b.From, ch.First)) > timelySegments
	if start.To < min(b.To, ch.End) {
		described.ConfirmedUntil = ch.Start(start.To).UTC()
	}
	if start.LapsedAt != 0 {
		described.LapsedAt = ch.Start(start.LapsedAt).UTC()
	}
	switch {
	case start.First >= b.To:
		described.State = BlackoutMissed
		return described
	case ch.Present(now) >= min(b.To, ch.End):
		described.State = BlackoutEnded
	default:
		described.State = BlackoutBegun
	}
	described.FirstSegment, described.Began = new(ch.SegmentOf(start.First)), ch.Start(start.First).UTC()
	return described
}

// lateAlarmLasts is for how long a late blackout is an alarm, from the last programme that it let through.
const lateAlarmLasts = 15 * time.Minute

// LateBlackouts returns those of a channel's that are an alarm now.
func LateBlackouts(ch *config.Channel, now time.Time) (late []Blackout) {
	for _, b := range ch.Blackouts {
		start, _ := ch.BlackoutStart(b)
		described := DescribeBlackout(ch, b, now)
		if described.Late && min(start.First, ch.End) > ch.Present(now.Add(-lateAlarmLasts)) {
			late = append(late, described)
		}
	}
	return late
}

package judge

import (
	"fmt"
	"slices"
	"time"
)

// Kind is a way to break a promise.
type Kind string

// The kinds of violation.
const (
	WrongLength    Kind = "wrong-length"    // promises 1 and 4: a name, length or sample count that is not the slot's
	Unsaved        Kind = "unsaved"         // promise 2: listed, but not at two sites
	Different      Kind = "different"       // promises 2 and 3: two answers for one slot or URL
	Unfetchable    Kind = "unfetchable"     // promise 2: listed, but not served
	Backwards      Kind = "backwards"       // promise 3: an older manifest after a newer one, or an entry dropped early
	AvoidableGap   Kind = "avoidable-gap"   // promise 4: a gap though a reachable site had a copy
	RigFault       Kind = "rig-fault"       // a gap that was avoidable, unless stand-in encoders dropped its frames, as they did some
	Invented       Kind = "invented"        // promise 4: media though no site got all its frames
	Black          Kind = "black"           // black pictures, though a healthy site had the programme
	Late           Kind = "late"            // promise 5
	Clear          Kind = "clear"           // a protected channel's media is not encrypted under the key that is listed
	Malformed      Kind = "malformed"       // a manifest that does not parse
	RefusedBooking Kind = "refused-booking" // the API did not start or end a channel when asked
	Unobserved     Kind = "unobserved"      // the record shows nothing to judge
)

// Kinds lists every Kind in the order of a report.
var Kinds = []Kind{WrongLength, Unsaved, Different, Unfetchable, Backwards, AvoidableGap, RigFault, Invented, Black, Late, Clear, Malformed, RefusedBooking, Unobserved}

// examplesOfKind bounds the violations that a report spells out.
const examplesOfKind = 8

// track is the evidence on one rendition, from every observer.
type track struct {
	*trial
	whole     *Channel
	channel   *Channel // with only the slots that have this track
	timescale int64
	bitrate   int64
	name      string
	grid      *Grid
	health    *health
	playlists []*Playlist
	source    *Source // its account of this channel

	entries map[int64]Entry // from HLS, which lists every slot
	reads   map[int64][]Read
	listed  map[int64]Time // when each slot was first seen in any region
	blamed  map[int64][]Kind
}

// trial is the state of one call of Judge.
type trial struct {
	record  *Record
	report  *Report
	lags    lags
	windows spans
	grids   map[string]*Grid
	outages map[string][]int // the positions of those that name a channel; under "", of those that hit all
	healths map[string]*health
	sizes   map[rendition]*sizes
}

// Judge returns the verdict on the records of observers that watched one cluster at the same time.
// known is what else is known of the faults, by the source host's clock.
func Judge(known Faults, files ...*File) (*Report, error) {
	r, err := merge(files, known)
	if err != nil {
		return nil, err
	}
	tr := &trial{record: r, report: newReport(r), grids: map[string]*Grid{}, healths: map[string]*health{}, sizes: map[rendition]*sizes{}}
	for _, w := range r.Faults.Windows {
		tr.windows = append(tr.windows, spanOf(w))
	}
	tr.outages = outagesByChannel(r.Faults.Outages)
	accounts := make([]func(channel string) *Source, len(files))
	for i, f := range files {
		accounts[i] = f.Source.byChannel()
	}
	tr.lags.byWindow = make([]period, len(tr.windows))
	refused := map[string]bool{}
	for _, refusal := range r.Faults.Refusals {
		refused[refusal.Channel] = true
		tr.report.add(Violation{Kind: RefusedBooking, Playlist: refusal.Channel, Detail: refusal.Cause})
	}
	for c := range r.Cluster.Channels {
		ch := &r.Cluster.Channels[c]
		if refused[ch.Name] {
			continue // nobody knows which slots it owes
		}
		var playlists []*Playlist
		var source *Source
		for i, f := range files {
			seen, err := f.playlists(c)
			if err != nil {
				return nil, err
			}
			if playlists = append(playlists, seen...); len(seen) > 0 && source == nil {
				source = accounts[i](ch.Name)
			}
		}
		if len(playlists) > 0 {
			tr.report.Channels++
			seen, bad := tr.report.Seen, tr.report.BadSlots
			tr.judgeBothWays(ch, playlists, source)
			tr.noteIdle(ch, seen, bad)
		}
	}
	tr.lags.summarise(tr.report, r)
	tr.report.PublishedBytes = tr.published()
	if tr.report.Seen.Slots == 0 {
		tr.report.add(Violation{Kind: Unobserved, Detail: "no region listed any slot"})
	}
	tr.judgeBlackout(known)
	return tr.report, nil
}

func (tr *trial) judgeChannel(ch *Channel, playlists []*Playlist, source *Source) []*track {
	tr.report.SourceKnown = tr.report.SourceKnown && source != nil
	tracks := make([]*track, len(ch.Tracks))
	for i := range ch.Tracks {
		grid := tr.gridOf(ch, &ch.Tracks[i])
		tracks[i] = &track{
			trial: tr, whole: ch, channel: ch.Carrying(i), name: ch.Tracks[i].Name, timescale: ch.Tracks[i].Timescale,
			grid: grid, health: tr.healthOf(ch, grid.Segment()), source: source, bitrate: ch.Tracks[i].Bitrate,
			entries: map[int64]Entry{}, reads: map[int64][]Read{}, listed: map[int64]Time{}, blamed: map[int64][]Kind{},
		}
	}
	for _, p := range playlists {
		tracks[p.Track].playlists = append(tracks[p.Track].playlists, p)
	}
	for _, t := range tracks {
		t.judgeEntries()
		t.judgeCuts()
		t.judgeOrder()
		t.judgeRefusals()
		t.judgeLag()
		t.judgeReads()
		t.judgeGaps()
		t.judgeBlack()
		t.judgeDASH()
		tr.report.BadSlots += len(t.blamed)
	}
	return tracks
}

// gridOf shares one grid, and so its cache, among tracks with the same timing.
func (tr *trial) gridOf(ch *Channel, t *Track) *Grid {
	key := fmt.Sprintln(ch.Epoch, ch.Segment, ch.Slots(1), t.Rate, t.Phase, t.Timescale)
	if tr.grids[key] == nil {
		tr.grids[key] = NewGrid(ch, t)
	}
	return tr.grids[key]
}

func outagesByChannel(outages []Outage) map[string][]int {
	positions := map[string][]int{}
	for i, o := range outages {
		if len(o.Channels) == 0 {
			positions[""] = append(positions[""], i)
		}
		for _, name := range o.Channels {
			if name != "" { // which stands for no channel at all
				positions[name] = append(positions[name], i)
			}
		}
	}
	return positions
}

// healthOf shares one health among channels that the same outages hit.
func (tr *trial) healthOf(ch *Channel, segment time.Duration) *health {
	positions := slices.Concat(tr.outages[""], tr.outages[ch.Name])
	slices.Sort(positions)
	key := fmt.Sprint(segment, ch.Wait > 0, positions)
	if tr.healths[key] == nil {
		var outages []Outage
		for _, i := range slices.Compact(positions) {
			outages = append(outages, tr.record.Faults.Outages[i])
		}
		tr.healths[key] = healthOf(&tr.record.Cluster, outages, segment, ch.Wait > 0)
		tr.report.PausedSeconds = max(tr.report.PausedSeconds, tr.healths[key].paused.seconds(tr.record.Start, tr.record.End))
	}
	return tr.healths[key]
}

// seconds returns how much of [from, to) a set of disjoint periods covers.
func (ss spans) seconds(from, to Time) (total float64) {
	for _, s := range ss {
		total += time.Duration(max(0, min(s.to, to)-max(s.from, from))).Seconds()
	}
	return total
}

// blame counts a slot as bad, once for each kind.
func (t *track) blame(kind Kind, slot int64, format string, args ...any) {
	if slices.Contains(t.blamed[slot], kind) {
		return
	}
	t.blamed[slot] = append(t.blamed[slot], kind)
	v := Violation{Kind: kind, Playlist: t.channel.Name + "/" + t.name, Slot: slot, Detail: fmt.Sprintf(format, args...)}
	if slot != InitSlot {
		v.At = t.since(t.end(slot))
	}
	t.report.add(v)
}

// end returns when a slot ended at the source, on the observers' clock.
func (t *track) end(slot int64) Time { return t.source.wall(t.grid.Bounds(slot).End) }

// liveUntil returns when a slot leaves the live window, if publishing is not behind.
func (t *track) liveUntil(slot int64) Time {
	return t.end(slot) + t.record.Cluster.Window*Time(t.grid.Segment())
}

// delay returns how long the watched output holds a slot back.
func (t *track) delay() Time { return t.channel.Delay * Time(t.grid.Segment()) }

// window returns how many slots a whole live manifest lists. Parts are listed only within the cluster's window.
func (t *track) window() int64 {
	if usual := t.record.Cluster.Window; t.channel.Window == 0 || t.channel.Cut && t.channel.Window > usual {
		return t.channel.Slots(usual)
	}
	return t.channel.Slots(t.channel.Window)
}

// since returns a moment as seconds into the record.
func (t *track) since(at Time) float64 {
	return time.Duration(at - t.record.Start).Round(time.Millisecond).Seconds()
}

func (t *track) origin(n int16) string { return t.record.Cluster.Origins[n].Name }

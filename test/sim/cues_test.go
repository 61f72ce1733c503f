package sim

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/presentation"
)

var cueSeeds = flag.Uint64("cue-seeds", 24, "how many seeds each test of ad breaks plays")

// announced is a break that the source signals on the first channel.
type announced struct {
	event      uint32
	start, end time.Duration
	cancelled  bool
	plain      bool // it is not cancelled, and runs its time
}

// signal repeats a section to some sites from after one wait until after another.
func (w *world) signal(a scte35.Action, at, from, until time.Duration, sites []outcome.Site) {
	ch := w.channels[0]
	c := feed.Cue{Channel: ch.id, Section: scte35.Insert(a, timeline.PTSOf(at-feed.Offset(ch.Channel)))}
	for wait := from; wait < until; wait += 500 * ms {
		w.after(wait, func() {
			for _, site := range sites {
				if s := w.sites[site]; s.encoder.up {
					s.encoder.later(s.input.delay, func() { s.encoder.core.Cue(c, s.encoder.instant()) })
				}
			}
		})
	}
}

// announce signals a break that starts in 4 s. It may be cancelled, or return early.
func (w *world) announce(event uint32, sites ...outcome.Site) announced {
	const notice = 4 * time.Second
	lasts := w.dice.between(4*time.Second, 12*time.Second).Truncate(ms)
	start := (w.live(w.channels[0]) + notice).Truncate(ms)
	b := announced{event: event, start: start, end: start + lasts}
	w.signal(scte35.Action{Event: event, Duration: cue.Ticks(lasts)}, start, 0, notice/2, sites)
	switch w.dice.IntN(4) {
	case 0:
		b.cancelled = true
		w.signal(scte35.Action{Verb: scte35.Cancel, Event: event}, 0, notice/2, notice, sites)
	case 1:
		b.end -= 2 * time.Second
		w.signal(scte35.Action{Verb: scte35.In, Event: event}, b.end, lasts-time.Second, lasts+2*time.Second, sites)
	default:
		b.plain = true
	}
	return b
}

// eachCuedSlot visits the breaks of each decided slot of the first channel since the run began.
func (w *world) eachCuedSlot(visit func(from, to time.Duration, breaks []cue.Break)) {
	ch := w.channels[0]
	for n := ch.Segment.Into(ch.lead); n < w.liveSlot(ch); n++ {
		if f := ch.fate(ch.Lead(), n); f.announced {
			from, to := ch.Segment.Times(n), ch.Segment.Times(n+1)
			visit(from, to, slices.DeleteFunc(cue.Unpack(f.value.Cues), func(b cue.Break) bool { return !b.Touches(from, to) }))
		}
	}
}

// demand fails unless the break is in exactly the slots that it touches, with its exact times.
func (w *world) demand(want announced) {
	var seen bool
	w.eachCuedSlot(func(from, to time.Duration, breaks []cue.Break) {
		i := slices.IndexFunc(breaks, func(b cue.Break) bool { return b.Event == want.event })
		due, ends := !want.cancelled && want.start < to && want.end >= from, want.end < to
		exact := func(b cue.Break) bool {
			unended := !ends && !b.Closed() // a range of gaps has the end in all its slots
			return b.Start == want.start && b.Opens == want.start && (unended || b.End == want.end && b.Closes == want.end)
		}
		if due != (i >= 0) || due && !exact(breaks[i]) {
			w.failf("wrong break", "the slot at %v has %+v; want %+v", from, breaks, want)
		}
		seen = seen || due && ends
	})
	if seen == want.cancelled {
		w.failf("wrong break", "the last slot of %+v is undecided", want)
	}
}

func playCues(t *testing.T, script func(*world)) {
	for n := range *cueSeeds {
		seed := n/4 + 1 + n%4*1000 + n%2*PartSeeds
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := play(seed, nil, script); r.Violation != nil {
				t.Error(r.Violation)
			}
		})
	}
}

// One site alone hears each break, and all three take a turn. Then something goes wrong.
func TestABreakThatOneSiteHeardSurvives(t *testing.T) {
	playCues(t, func(w *world) {
		w.perform(scene{"ad breaks", []setting{dutiful}, func(w *world) {
			for site := range outcome.Site(outcome.Sites) {
				b := w.announce(uint32(site), site)
				fault := func() func() { return w.dropOuts(0, 1, 2) }
				switch other := int(site+1) % outcome.Sites; w.dice.IntN(4) {
				case 0:
					fault = func() func() { return each(w.processesAt(other), (*process).kill) }
				case 1:
					fault = func() func() { return w.storeAt(outcome.Site(other)).kill() }
				case 2:
					fault = func() func() { w.source.silent++; return func() { w.source.silent-- } }
				}
				if b.plain && w.dice.chance(0.5) { // nothing more is to be heard of it
					fault = func() func() { return each(w.processesAt(int(site)), (*process).kill) }
				}
				w.runFor(w.dice.between(time.Second, 6*time.Second))
				w.during(w.dice.between(2*time.Second, 12*time.Second), fault())
				w.runFor(15*time.Second + 2*grace)
				w.demand(b)
			}
		}}, w.drawCluster())
	})
}

// Nothing but outcomes is left of the cue.
func TestABreakOutlivesEveryStoreAndEncoder(t *testing.T) {
	playCues(t, func(w *world) {
		w.perform(scene{"a restart in mid-break", []setting{dutiful}, func(w *world) {
			start := (w.live(w.channels[0]) + 2*time.Second).Truncate(ms)
			lasts := 40*time.Second + 3*w.segment()
			w.signal(scte35.Action{Event: 1, Duration: cue.Ticks(lasts)}, start, 0, time.Second, []outcome.Site{w.anySite()})
			w.runFor(3*time.Second + 3*w.segment())
			w.during(w.dice.between(time.Second, 50*time.Second), each(slices.Concat(w.processesAt(0), w.processesAt(1), w.processesAt(2)), (*process).kill))
			w.runFor(time.Minute)
			w.demand(announced{event: 1, start: start, end: start + lasts})
		}}, w.drawCluster())
	})
}

// Under any faults a break may be late or missed. But it is never invented, and starts and ends once.
func TestBreaksUnderAnyFaults(t *testing.T) {
	playCues(t, func(w *world) {
		w.build(w.drawCluster())
		all := map[uint32]announced{}
		for event := range uint32(8) {
			w.after(time.Duration(event)*7*time.Second+time.Second, func() { all[event] = w.announce(event, 0, 1, 2) })
		}
		w.round(w.drawMenu())
		opened, closed := map[uint32]time.Duration{}, map[uint32]time.Duration{}
		w.eachCuedSlot(func(from, to time.Duration, breaks []cue.Break) {
			for _, b := range breaks {
				opens, known := opened[b.Event]
				switch {
				case b.Start != all[b.Event].start:
					w.failf("invented break", "the slot at %v has %+v; want %+v", from, b, all[b.Event])
				case known && opens != b.Opens:
					w.failf("break opens twice", "the slot at %v has %+v, which opened at %v", from, b, opens)
				case closed[b.Event] != 0:
					w.failf("break goes on", "the slot at %v has %+v, which closed at %v", from, b, closed[b.Event])
				case b.Closed() && b.Closes < to:
					closed[b.Event] = b.Closes
				}
				opened[b.Event] = b.Opens
			}
		})
	})
}

// No encoder hears these. One site has no word from the control log, and every store may be down for the whole break.
func TestABreakThatAnOperatorFiresIsListed(t *testing.T) {
	playCues(t, func(w *world) {
		w.perform(scene{"fired cues", []setting{dutiful}, func(w *world) {
			ch := w.channels[0]
			for site := range outcome.Site(outcome.Sites) {
				missing := each(w.processesAt(int(site)), (*process).missFiles)
				start := (w.live(ch) + 6*time.Second).Truncate(ms)
				want := announced{event: uint32(site), start: start, end: start + 10*time.Second}
				fired := config.Cue{Event: want.event, Fired: ch.Epoch.Add(w.live(ch)), Start: ch.Epoch.Add(want.start), End: ch.Epoch.Add(want.end)}
				fire := func() {
					w.publishFile(edited(w.cluster, func(c *config.Cluster) { c.Channels[0].Cues = append(ch.Cues[:site:site], fired) }))
					w.during(2*time.Second, nothing)
				}
				fire()
				switch w.dice.IntN(3) {
				case 0:
					want.cancelled, fired.Return = true, fired.Fired
				case 1:
					want.end -= 3 * time.Second
					fired.Return = ch.Epoch.Add(want.end)
				}
				fired.Recalled = ch.Epoch.Add(w.live(ch))
				fire()
				w.during(w.dice.between(0, 20*time.Second), pick(w.dice, func() func() { return nothing }, func() func() { return each(w.stores, (*storeNode).kill) })())
				w.during(15*time.Second+2*grace, missing)
				w.demand(want)
			}
		}}, w.drawCluster())
	})
}

// Every store is down while cues come. The one site that has heard them is the last to return, when live slots are being decided.
func TestABreakWhoseCueComesWithABacklogStartsAndEndsOnce(t *testing.T) {
	playCues(t, func(w *world) {
		w.perform(scene{"cues in a backlog", []setting{dutiful}, func(w *world) {
			ch, hearer := w.channels[0], w.anySite()
			start, lasts := (w.live(ch) + 2*time.Second).Truncate(ms), w.dice.between(10*time.Second, 70*time.Second).Truncate(ms)
			out := func() {
				w.signal(scte35.Action{Event: 1, Duration: cue.Ticks(lasts)}, start, 0, time.Second, []outcome.Site{hearer})
			}
			heardBefore := w.dice.chance(0.5)
			if out(); heardBefore {
				w.runFor(3*time.Second + 2*w.segment())
			}
			if heardBefore || w.dice.chance(0.3) {
				w.signal(scte35.Action{Verb: scte35.In, Event: 1}, w.live(ch)+6*time.Second, 3*time.Second, 4*time.Second, []outcome.Site{hearer})
			}
			others := []outcome.Site{(hearer + 1) % outcome.Sites, (hearer + 2) % outcome.Sites}
			restart := w.storeAt(hearer).kill()
			w.during(40*time.Second, each([]*storeNode{w.storeAt(others[0]), w.storeAt(others[1])}, (*storeNode).kill))
			w.during(w.dice.between(0, 3*time.Second), restart)
			w.runFor(time.Minute)
			if flaws := w.flawsInBreaks(); len(flaws) > 0 {
				w.failf("broken break", "%q", flaws)
			}
			w.demandPairedTags()
		}}, w.drawCluster())
	})
}

// flawsInBreaks returns none if each slot goes on with just the breaks that the one before has left running.
func (w *world) flawsInBreaks() (flaws []string) {
	var running []cue.Break
	w.eachCuedSlot(func(from, to time.Duration, breaks []cue.Break) {
		entering := slices.DeleteFunc(slices.Clone(breaks), func(b cue.Break) bool { return b.Opens >= from })
		if !slices.EqualFunc(entering, running, cue.Break.Is) {
			flaws = append(flaws, fmt.Sprintf("the slot at %v goes on with %d breaks, where %d were running", from, len(entering), len(running)))
		}
		running = slices.DeleteFunc(breaks, func(b cue.Break) bool { return b.Closed() && b.Closes < to })
	})
	return flaws
}

// demandPairedTags renders the first channel's breaks from its start, and as every live window.
func (w *world) demandPairedTags() {
	ch := w.channels[0]
	record := (&presentation.Record{Version: outcome.Newest}).Encode()
	name := outcome.InitName{Digest: outcome.Of(record).Digest}
	var rows []outcome.Row
	for n := ch.Slots(ch.SegmentFrom(max(ch.First, ch.Segment.Into(ch.lead)))); ch.fate(ch.Lead(), n).announced; n++ {
		tracks := make([]outcome.Choice, len(ch.Tracks))
		tracks[ch.Lead()] = outcome.Choice{Cues: ch.fate(ch.Lead(), n).value.Cues, Names: outcome.NamesOf(outcome.Digest{}, name.Digest)}
		rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: tracks})
	}
	if len(rows) == 0 || rows[len(rows)-1].To < w.liveSlot(ch)-ch.Slots(outcome.PauseSlots+1) {
		w.failf("undecided", "only %d slots are decided in a row", len(rows))
	}
	l := manifest.Listing{Channel: ch.Channel, Inits: outcome.Inits{rows[0].RecordName(): record}, Rows: rows, Form: manifest.Event}
	if ch.HasParts() {
		l.Channel, l.Rows = ch.Joined(), manifest.Join(ch.Channel, rows)
	}
	if tags := cueTags(l); !wholeBreaks.MatchString(tags) {
		w.failf("unpaired tags", "from the start, they are %s", tags)
	}
	all, size, bySegment := l.Rows, int(w.cluster.Window), strings.SplitAfter(cueTags(l), ".")
	for i := range len(all) - size {
		l.Rows, l.Form = all[i:i+size], manifest.Live
		if got, want := cueTags(l), strings.Join(bySegment[i:i+size], ""); got != want {
			w.failf("changed tags", "from segment %d, they are %s, and were %s", l.Rows[0].From, got, want)
		}
		l.Before = new(all[i].Cues())
	}
}

// wholeBreaks matches what cueTags returns, if each break that opens is closed before the next.
var wholeBreaks = regexp.MustCompile(`^(\.|O\.(C\.)*(I|$))*$`)

// cueTags has an O, C or I for each CUE-OUT, CUE-OUT-CONT or CUE-IN of a playlist, and a dot for each segment.
func cueTags(l manifest.Listing) string {
	var tags []byte
	for line := range strings.Lines(string(manifest.Media(l, l.Channel.Lead(), false))) {
		tag, _, _ := strings.Cut(strings.TrimSpace(line), ":")
		tags = append(tags, map[string]string{"#EXT-X-CUE-OUT": "O", "#EXT-X-CUE-OUT-CONT": "C", "#EXT-X-CUE-IN": "I", "#EXTINF": "."}[tag]...)
	}
	return string(tags)
}

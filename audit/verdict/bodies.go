package verdict

import (
	"fmt"
	"net/http"
	"slices"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	// repair is how long all three sites must have been in touch before every segment is expected at two again.
	repair = 15_000
	// archiving is how long after its start a segment may be on the stores alone: a span, and three quarters of one.
	archiving = 105_000
	// streamed is the size above which an encoder sends a segment in several pieces.
	streamed = 32 << 10
)

// bodies checks promise 2, and promise 1 on the bytes. It returns the first body that a viewer got of each segment.
func (j *judge) bodies() map[key]record.Body {
	published := map[key]record.Body{}
	copies := map[int32][]record.Body{}
	inits := map[initKey]uint64{}
	for _, b := range j.Bodies {
		k := key{b.Channel, b.Track, b.Slot, b.Part}
		if b.Marker {
			j.marker(k, b)
			continue
		}
		if b.Slot == record.Init {
			j.initSegment(k, b, inits)
			continue
		}
		if b.Status == http.StatusOK {
			want := j.shape(k)
			j.require(b.Shape == want && b.Problem == "", WrongSegment, k, b.Got(), func() string {
				return fmt.Sprintf("%s: %+v is not %+v", j.answer(b.Exchange), b.Shape, want)
			})
		}
		switch {
		case j.site(b.Node) >= 0:
			copies[b.Round] = append(copies[b.Round], b)
		case j.listed[k].Gap:
			j.require(b.Status == http.StatusGone || j.mayRefuse(b), GapServed, k, b.Got(), func() string { return j.answer(b.Exchange) })
		default:
			j.require(b.Status == http.StatusOK || j.mayRefuse(b), Unfetchable, k, b.Got(), func() string { return j.answer(b.Exchange) })
			if first, ok := published[k]; ok && b.Status == http.StatusOK {
				j.require(first.Hash == b.Hash, TwoBodies, k, b.Got(), func() string {
					return fmt.Sprintf("%s gave %x and %s gave %x", j.cluster.Nodes[first.Node].Name, first.Hash, j.cluster.Nodes[b.Node].Name, b.Hash)
				})
			} else if b.Status == http.StatusOK {
				published[k] = b
			}
			if b.Status == http.StatusOK && j.freed(copies[b.Round]) {
				j.report.Counts["segments read after every store had freed them"]++
			}
		}
	}
	for _, round := range copies {
		k := key{round[0].Channel, round[0].Track, round[0].Slot, round[0].Part}
		if body, ok := published[k]; ok && len(round) == 3 {
			j.saved(k, j.content(body), round)
			j.sameCopies(k, j.content(body), round)
		}
	}
	onlyLater := j.report.Counts[inconclusive(Unsaved)] > 0 && j.report.Tried[Unrepaired] > 0
	j.require(j.report.Tried[Unsaved] > 0 || onlyLater, Unobserved, key{}, j.End, func() string { return "no segment was shown by two sites" })
	return published
}

type initKey struct {
	key
	name string
}

// initSegment checks that an init segment that a playlist named can be had, and that its name has one body.
func (j *judge) initSegment(k key, b record.Body, hashes map[initKey]uint64) {
	describe := func() string { return b.Init + ": " + j.answer(b.Exchange) }
	j.require(b.Status == http.StatusOK || j.mayRefuse(b), Unfetchable, k, b.Got(), describe)
	if b.Status != http.StatusOK {
		return
	}
	if first, ok := hashes[initKey{k, b.Init}]; ok {
		j.require(first == b.Hash, TwoBodies, k, b.Got(), describe)
	} else {
		hashes[initKey{k, b.Init}] = b.Hash
	}
}

// marker checks the URL that an MPD gives a gap.
func (j *judge) marker(k key, b record.Body) {
	right := b.Status == http.StatusNotFound
	if j.listed[k].Gap {
		right = b.Status == http.StatusOK && b.Problem == ""
	}
	j.require(right || j.mayRefuse(b), WrongMarker, k, b.Got(), func() string {
		return fmt.Sprintf("gap is %t, and under gap/ %s", j.listed[k].Gap, j.answer(b.Exchange))
	})
}

// differ reports whether a channel's encoders make different bytes.
func (j *judge) differ(channel int32) bool {
	return j.cluster.Channels[channel].External || j.cluster.Channels[channel].Feed || slices.ContainsFunc(j.cluster.Nodes, func(n layout.Node) bool { return n.Differ })
}

// sameCopies checks that no site shows other bytes than were published. Where encoders differ, a site may show its own
// until it has had time to learn the outcome.
func (j *judge) sameCopies(k key, hash uint64, round []record.Body) {
	differ := j.differ(k.channel)
	for _, b := range round {
		if b.Status != http.StatusOK {
			continue
		}
		if !differ || b.Sent > j.listed[k].At+repair && j.allInTouch(k.channel, b.Sent-repair, b.Got()) {
			j.require(j.content(b) == hash, WrongCopy, k, b.Got(), func() string { return fmt.Sprintf("%s with %x, not %x", j.answer(b.Exchange), j.content(b), hash) })
		}
		if b.Fresh && j.content(b) == hash && b.Size > streamed && j.dropped(k, j.site(b.Node), -dropMargin, record.Drop) {
			name := "streamed segments shown by a site that missed frames"
			if start, end := j.span(k); !j.allInTouch(k.channel, start, end) {
				name += ", with a site out"
			}
			j.report.Counts[name]++
		}
	}
}

// beyondRepair reports whether two sites' disks were harmed in [from, to], with no time for a repair in between.
func (j *judge) beyondRepair(channel int32, from, to record.Millis) bool {
	var last [3]bool // the sites harmed since the last repair
	var calm record.Millis
	for t := from; t <= to; t += tick {
		count := 0
		if calm += tick; !j.allInTouch(channel, t, t+tick) {
			calm = 0
		}
		for site := range last {
			if j.harmed(channel, site, t, min(t+tick, to)) {
				last[site], calm = true, 0
			}
			if last[site] {
				count++
			}
		}
		if count >= 2 {
			return true
		}
		if calm >= repair {
			last = [3]bool{}
		}
	}
	return false
}

func (j *judge) freed(round []record.Body) bool {
	for _, b := range round {
		if b.Status != http.StatusNotFound {
			return false
		}
	}
	return len(round) == 3
}

// mayRefuse reports whether a read may go unanswered for now. Nothing excuses a denial such as 404.
func (j *judge) mayRefuse(b record.Body) bool {
	if b.Status != 0 && b.Status != http.StatusServiceUnavailable {
		return false
	}
	if b.Retried || !j.inService(b.Exchange) {
		return true
	}
	if b.Slot == record.Init {
		return false
	}
	start, _ := j.span(key{b.Channel, b.Track, b.Slot, b.Part})
	var harmed, away int
	for site, stores := range j.stores[b.Channel] {
		switch {
		case j.harmed(b.Channel, site, start, b.Got()):
			harmed++
		case !j.linked(stores, stores, b.Sent, b.Got()):
			away++
		}
	}
	lost := j.beyondRepair(b.Channel, start, min(b.Got(), start+archiving))
	if lost {
		j.report.Counts["reads refused after two sites' disks were harmed before the archive had the segment"]++
	}
	return lost || away > 0 && away+harmed >= 2
}

// unreadable reports whether a store was asked while its reads were failing. It answers 404 for a copy that it cannot read.
func (j *judge) unreadable(b record.Body) bool {
	return slices.ContainsFunc(j.Faults, func(f record.Fault) bool {
		return f.Kind == record.Unreadable && f.Nodes[0] == j.cluster.Nodes[b.Node].Name && j.At(f.From) <= b.Got() && b.Sent <= j.At(f.To)
	})
}

func inconclusive(check Check) string {
	return "reads too few sites answered to check " + string(check)
}

// stopped reports whether no store of a site ran at any time in [from, to].
func (j *judge) stopped(site int, from, to record.Millis) bool {
	const signalling = 1000 // a fault is noted from before its signal until after the next
	stores := j.storesAt(site)
	var halted []int
	for _, f := range j.Faults {
		if (f.Kind == record.Kill || f.Kind == record.Pause) && j.At(f.From)+signalling <= from && to <= j.At(f.To)-signalling {
			nodes, _ := j.named(f.Nodes) // newWorld has checked them
			halted = append(halted, nodes...)
		}
	}
	return !slices.ContainsFunc(stores, func(store int) bool { return !slices.Contains(halted, store) })
}

// saved counts the sites that showed the published bytes, and those that may have had them: one that ran since the slot began,
// and then did not answer or had its disk harmed. A segment that rests on those counts as not checked.
func (j *judge) saved(k key, hash uint64, round []record.Body) {
	start, _ := j.span(k)
	var shown, possible int
	var at record.Millis
	for _, b := range round {
		at = max(at, b.Got())
		switch {
		case b.Status == http.StatusOK && j.content(b) == hash:
			shown++
		case j.stopped(j.site(b.Node), start, b.Got()):
		case b.Status != http.StatusOK && b.Status != http.StatusNotFound,
			j.unreadable(b),
			b.Fresh && j.harmed(k.channel, j.site(b.Node), start, b.Got()),
			touchAny(j.corrupted, j.stores[k.channel][j.site(b.Node)], start, b.Got()):
			possible++
		}
	}
	check := Unsaved
	if !round[0].Fresh {
		check = Unrepaired
		if int64(at-start) >= j.cluster.Retention.Milliseconds() || !j.allInTouch(k.channel, at-repair, at) {
			return
		}
	} else if shown >= 2 {
		j.report.Counts["segments shown by two sites as soon as listed"]++
	}
	if shown < 2 && shown+possible >= 2 {
		j.report.Counts[inconclusive(check)]++
		return
	}
	j.require(shown >= 2, check, k, at, func() string {
		text := fmt.Sprintf("%d ms after its start, %d sites have it", at-start, shown)
		for _, b := range round {
			text += "; " + j.answer(b.Exchange)
		}
		return text
	})
}

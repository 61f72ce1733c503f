package verdict

import (
	"fmt"
	"net/http"
	"sort"

	"lockstep/audit/record"
)

func parsed(m *record.Manifest) bool { return m.Status == http.StatusOK && m.Problem == "" }

// manifests checks promise 3 on a channel's answers, given in the order of their arrival. Any viewer may have got one
// answer and then sent the next request, so every answer must be as new as all that arrived before it was asked for.
func (j *judge) manifests(channel int32, all []*record.Manifest) {
	type rendering struct {
		track             int32
		dash              bool
		kind              string
		first, last, open int64
	}
	hashes := map[rendering]uint64{}
	var newest []*record.Manifest // each has a higher edge than the one before
	for _, m := range all {
		k := slotKey(channel, m.Track, m.Last)
		served := m.Status == http.StatusOK || j.mayTurnAway(m)
		j.require(served, Refused, slotKey(channel, m.Track, m.To), m.Got(), func() string { return j.describe(m) })
		if !served {
			j.report.Counts["refused: "+formOf(m)]++
		}
		if m.Status != http.StatusOK {
			continue
		}
		j.require(parsed(m), Malformed, k, m.Got(), func() string { return j.describe(m) })
		if !parsed(m) {
			continue
		}
		j.require(j.rightRange(m), WrongRange, k, m.Got(), func() string { return j.describe(m) })
		same := rendering{m.Track, m.DASH, m.Type, m.First, m.Last, m.Open}
		if hash, ok := hashes[same]; ok {
			j.require(hash == m.Hash, TwoManifests, k, m.Got(), func() string { return j.describe(m) })
		}
		hashes[same] = m.Hash
		if m.Form == record.Finished {
			continue
		}
		if n := sort.Search(len(newest), func(i int) bool { return newest[i].Got() > m.Sent }); n > 0 {
			j.require(m.Last >= newest[n-1].Last, Backwards, k, m.Got(), func() string {
				return fmt.Sprintf("%s; %d ms before it was asked, %s", j.describe(m), m.Sent-newest[n-1].Got(), j.describe(newest[n-1]))
			})
		}
		if len(newest) == 0 || m.Last > newest[len(newest)-1].Last {
			newest = append(newest, m)
		}
	}
	j.partsOnlyForward(channel, all)
	j.require(len(newest) > 1, Unobserved, key{channel: channel}, j.End, func() string { return "its edge never moved" })
	if len(newest) == 0 {
		return
	}
	for slot := newest[0].Last; slot <= newest[len(newest)-1].Last; slot++ {
		for track := range j.cluster.Channels[channel].Tracks {
			k := slotKey(channel, int32(track), slot)
			_, ok := j.listed[k]
			j.require(ok, Unfilled, k, j.End, func() string { return "no playlist or recording had it" })
		}
	}
}

// partsOnlyForward is the same check for the parts at the end of live playlists.
func (j *judge) partsOnlyForward(channel int32, all []*record.Manifest) {
	most := map[int64][]*record.Manifest{} // by last segment; each has more parts than the one before
	for _, m := range all {
		if !parsed(m) || m.DASH || m.Form > record.Blocking {
			continue
		}
		seen := most[m.Last]
		for _, earlier := range seen {
			j.require(m.Open >= earlier.Open || earlier.Got() > m.Sent, Backwards, slotKey(channel, m.Track, m.Last), m.Got(), func() string {
				return fmt.Sprintf("%s and %d parts, after %s and %d", j.describe(m), m.Open, j.describe(earlier), earlier.Open)
			})
		}
		if m.Open > 0 && (len(seen) == 0 || m.Open > seen[len(seen)-1].Open) {
			most[m.Last] = append(seen, m)
		}
	}
}

// mayTurnAway reports whether a request may go unanswered. Besides an outage, a rewind may be shed once, and HLS has a
// blocking reload give up after three target durations, which can be before its slot is late.
func (j *judge) mayTurnAway(m *record.Manifest) bool {
	waiting := m.Form >= record.Event && j.owedSince(m.Channel, m.Node, m.Got()) <= m.Took+3*j.segment(m.Channel)
	if waiting || !j.inService(m.Exchange) {
		return m.Status == 0 || m.Status == http.StatusServiceUnavailable // every request is for something that exists
	}
	if m.Status != http.StatusServiceUnavailable {
		return false
	}
	j.report.Counts["manifests that got a 503 from a packager in service"]++
	if m.Form != record.Blocking {
		return m.Retried
	}
	_, end := j.slotSpan(m.Channel, m.To)
	bound := 3 * j.segment(m.Channel)
	return m.Took >= bound && m.Got() <= end+bound
}

func (j *judge) rightRange(m *record.Manifest) bool {
	first := j.cluster.Channels[m.Channel].First
	switch m.Form {
	case record.Event:
		return m.Type == "EVENT" && m.First == max(first, m.From)
	case record.Finished:
		return m.Type == "VOD" && m.First == max(first, m.From) && m.Last == m.To
	}
	return m.Type == "" && m.First >= j.wholeFrom(m.Channel, m.Last) && m.Awaited() // windows checks a later start
}

const liveHLS, liveMPD = "live HLS", "live MPD"

// formOf names a kind of manifest.
func formOf(m *record.Manifest) string {
	form := [...]string{"live", "live", "start=", "finished"}[m.Form]
	if m.DASH {
		return form + " MPD"
	}
	return form + " HLS"
}

func (j *judge) describe(m *record.Manifest) string {
	form := [...]string{"plain", "blocking", "start=", "recording"}[m.Form]
	return fmt.Sprintf("%s (%s, DASH %t, asked %d..%d, listed %d..%d)", j.answer(m.Exchange), form, m.DASH, m.From, m.To, m.First, m.Last)
}
